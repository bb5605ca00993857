package server

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const preflightOperationID = "get-preflight"

// marketQuotes holds the quote of each market after one block. It is immutable.
type marketQuotes struct {
	blockHash ledger.Hash
	byMarket  []api.MarketQuote
}

// preflightRoute precedes almost every submission, so it renders the markets once for each block.
type preflightRoute struct {
	*Server
	quotes atomic.Pointer[marketQuotes]
}

type preflightInput struct {
	HeightInput
	AddressInput
	Market           string `query:"market" doc:"Also return this market's rules and best prices."`
	HasLedgerAccount bool   `query:"ledger_account" doc:"Also return the address's ledger account."`
}

func (r *preflightRoute) getPreflight(ctx context.Context, input *preflightInput) (api.Preflight, error) {
	balances, err := r.getBalances(ctx, &accountInput{input.HeightInput, input.AddressInput})
	if err != nil {
		return api.Preflight{}, err
	}
	node := r.getNodeStatus()
	preflight := api.Preflight{
		AsOf: balances.AsOf, State: node.State, Halt: node.Halt, Settlement: node.Settlement, CustodyAddress: r.options.Genesis.Custody.Address,
		Available: make(map[string]string, len(balances.Balances)),
	}
	if node.State != api.StateLive || preflight.Stale {
		preflight.Detail = cmp.Or(node.describeStaleness(), node.Detail)
	}
	for _, balance := range balances.Balances {
		preflight.Available[balance.Asset] = balance.Available
	}
	if input.Market != "" {
		preflight.Market, err = r.getQuote(input.Market, balances.AsOf)
		if err == nil && preflight.Market == nil {
			return r.getPreflight(ctx, input)
		}
	}
	if err == nil && input.HasLedgerAccount {
		preflight.LedgerAccount = new(api.LedgerAccount)
		*preflight.LedgerAccount, err = r.getLedgerAccount(ctx, &ledgerAccountInput{AddressInput: input.AddressInput})
	}
	return preflight, err
}

// getQuote returns the quote after the block of asOf, or nil if the node has applied another block since.
func (r *preflightRoute) getQuote(symbol string, asOf api.AsOf) (*api.MarketQuote, error) {
	market, err := r.parseMarket(symbol)
	if err != nil {
		return nil, err
	}
	quotes := r.quotes.Load()
	if quotes == nil || quotes.blockHash != asOf.BlockHash {
		quotes, err = r.readQuotes(asOf.Height)
		if err != nil {
			return nil, err
		}
		r.quotes.Store(quotes)
	}
	if quotes.blockHash != asOf.BlockHash {
		return nil, nil
	}
	return &quotes.byMarket[market], nil
}

func (r *preflightRoute) readQuotes(minHeight uint64) (*marketQuotes, error) {
	depths := make([]render.Depth, len(r.options.Genesis.Markets))
	signers, asOf, err := readState(r.Server, minHeight, func(state *exchange.State) *registry.Registry {
		for market := range depths {
			depths[market] = render.CopyDepth(state, protocol.MarketID(market), 1)
		}
		return state.Signers()
	})
	if err != nil {
		return nil, err
	}
	quotes, renderer := &marketQuotes{blockHash: asOf.BlockHash}, r.newRenderer(asOf)
	for index, depth := range depths {
		market := protocol.MarketID(index)
		quote := api.MarketQuote{
			Market: renderer.RenderMarket(market, signers), PriceBandBasisPoints: signers.Parameters()[protocol.PriceBandBasisPoints],
		}
		levels := renderer.RenderLevels(market, depth)
		if len(levels.Bids) > 0 {
			quote.Bid = levels.Bids[0].Price()
		}
		if len(levels.Asks) > 0 {
			quote.Ask = levels.Asks[0].Price()
		}
		quotes.byMarket = append(quotes.byMarket, quote)
	}
	return quotes, nil
}
