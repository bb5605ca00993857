package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// DefaultSlippageBasisPoints is how much less than its quote a Swap without a Minimum accepts.
const DefaultSlippageBasisPoints = 50

// ErrNoSwapRoute means that the books cannot fill a swap for its minimum now. Nothing was sent.
var ErrNoSwapRoute = errors.New("no route can fill the swap")

// Swap spends at most Amount of the asset From for the asset To, through one or two markets. Amounts are decimal text.
type Swap struct {
	From, To, Amount string
	// Via is the middle asset. If it is empty, the node chooses the route that receives the most.
	Via string
	// Minimum is the least to receive, net of fees. If it is empty, it is the node's quote less SlippageBasisPoints.
	Minimum string
	// SlippageBasisPoints is DefaultSlippageBasisPoints if it is nil.
	SlippageBasisPoints *uint64
	// AllowFarPrice skips the check of a quote that returns ErrFarPrice. A swap with a Minimum has no such check.
	AllowFarPrice bool
}

// GetSwapQuote returns what swap would receive now. owner, whose own orders do not count, may be zero.
func (c *Client) GetSwapQuote(ctx context.Context, owner ledger.Address, swap Swap) (*api.SwapQuote, error) {
	query := url.Values{"from": {swap.From}, "to": {swap.To}, "amount": {swap.Amount}}
	return readState[api.SwapQuote](ctx, c, "/v1/swap-quote", setQuery(setQuery(query, "via", swap.Via), "address", owner))
}

// Swap executes every leg of swap for at least its minimum, or none. The outcome's operation has the amounts in Swap.
func (t *Trader) Swap(ctx context.Context, swap Swap) (_ *api.TransactionLookup, err error) {
	ctx, registration := t.sender.registerOperation(ctx, protocol.Swap{})
	defer registration.finish(&err)
	if err := t.checkRulesVersion(ctx, protocol.SwapRulesVersion, "a swap"); err != nil {
		return nil, err
	}
	operation, err := t.buildSwap(ctx, swap)
	if err != nil {
		return nil, err
	}
	defer t.endPreflightReuse()
	return t.executeOperations(ctx, sendOptions{registration: registration}, operation)
}

func (t *Trader) buildSwap(ctx context.Context, swap Swap) (operation protocol.Swap, err error) {
	from, fromErr := t.FindAsset(ctx, swap.From)
	to, toErr := t.FindAsset(ctx, swap.To)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return operation, err
	}
	operation = protocol.Swap{ID: t.ReserveOrderIDs(protocol.SwapMarketsMax), Asset: from}
	if operation.Amount, err = t.parseMultiple(from, swap.Amount, 1); err != nil {
		return operation, fmt.Errorf("amount: %w", err)
	}
	state, err := t.readPreflight(ctx, preflightRequest{})
	if err != nil {
		return operation, err
	}
	if err := state.checkAvailable(t.Catalog().Assets[from], operation.Amount); err != nil {
		return operation, err
	}
	quote, err := t.getRetryingClient().GetSwapQuote(ctx, t.Address(), swap)
	if err != nil {
		return operation, err
	}
	if quote.Reason != nil {
		return operation, fmt.Errorf("%w (%s): %s", ErrNoSwapRoute, quote.Reason.Code, quote.Reason.Explanation)
	}
	for _, leg := range quote.Legs { // The route may lead through a token that was listed since.
		if _, err := t.FindMarket(ctx, leg.Market); err != nil {
			return operation, fmt.Errorf("node returned an invalid route: %w", err)
		}
	}
	if operation.Markets, err = parseRoute(t.Catalog(), quote, from, to, swap.Via); err != nil {
		return operation, err
	}
	operation.Minimum, err = t.computeSwapMinimum(swap, quote, to)
	return operation, err
}

// parseRoute checks the end of the node's route, because the signed minimum names no asset, and its middle asset unless via is empty.
func parseRoute(catalog *protocol.Catalog, quote *api.SwapQuote, from, to protocol.AssetID, via string) (markets []protocol.MarketID, _ error) {
	for _, leg := range quote.Legs {
		market, err := catalog.FindMarket(leg.Market)
		if err != nil {
			return nil, fmt.Errorf("node returned an invalid route: %w", err)
		}
		markets = append(markets, market)
	}
	legs, reason := catalog.ResolveRoute(nil, from, markets)
	if reason != protocol.ReasonNone || legs[len(legs)-1].Output != to {
		return nil, fmt.Errorf("node returned markets %v, which do not lead from %s to %s", markets, catalog.Assets[from].Symbol, catalog.Assets[to].Symbol)
	}
	if via != "" && (len(legs) == 1 || !strings.EqualFold(catalog.Assets[legs[0].Output].Symbol, via)) {
		return nil, fmt.Errorf("node returned markets %v, which do not lead through %.40q", markets, via)
	}
	return markets, nil
}

func (t *Trader) computeSwapMinimum(swap Swap, quote *api.SwapQuote, to protocol.AssetID) (uint64, error) {
	quoted, err := t.Catalog().ParseAmount(to, quote.Received)
	if err != nil {
		return 0, fmt.Errorf("node returned an invalid quote: %w", err)
	}
	if swap.Minimum != "" {
		minimum, err := t.parseMultiple(to, swap.Minimum, 1)
		if err != nil {
			return 0, fmt.Errorf("minimum: %w", err)
		}
		if quoted < minimum {
			return 0, fmt.Errorf("%w: it would receive %s, but its minimum is %s", ErrNoSwapRoute, t.formatFunds(to, quoted), t.formatFunds(to, minimum))
		}
		return minimum, nil
	}
	slippage := *cmp.Or(swap.SlippageBasisPoints, new(uint64(DefaultSlippageBasisPoints)))
	if slippage >= protocol.BasisPointsPerUnit {
		return 0, fmt.Errorf("slippage is %d basis points, expected less than %d", slippage, protocol.BasisPointsPerUnit)
	}
	if quote.IsFarPrice && !swap.AllowFarPrice {
		return 0, fmt.Errorf("%w: the swap would receive %s, which is %s%% less than at the reference prices",
			ErrFarPrice, t.formatFunds(to, quoted), protocol.FormatAmount(quote.ShortfallBasisPoints, 2))
	}
	return protocol.MulDivCeil(quoted, protocol.BasisPointsPerUnit-slippage, protocol.BasisPointsPerUnit), nil
}
