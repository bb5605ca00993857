package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Generated order ids have ten digits: short enough to type, and unlikely to match an open order.
const generatedOrderIDMin = 1_000_000_000

var marketSeparators = strings.NewReplacer("-", "/", "_", "/")

// normalizeMarket converts the forms that the HTTP API accepts, such as "kal-coin", to "KAL/COIN".
func normalizeMarket(market string) string { return strings.ToUpper(marketSeparators.Replace(market)) }

// Order describes a new order. Its prices and Quantity are decimal text.
type Order struct {
	// ID must differ from the ids of the trader's open orders; 0 generates one.
	ID          uint64
	Market      string
	Side        protocol.Side
	Type        protocol.OrderType
	TimeInForce protocol.TimeInForce
	// Price is in coins per token. A market order has none.
	Price    string
	Quantity string
	// TriggerPrice makes a limit order a stop order, which holds its funds and waits. A sell is placed at Price once asks at or
	// below TriggerPrice have stood for 3 s, and a buy once bids at or above it have. TimeInForce must be GTC or IOC.
	TriggerPrice string
	// StopLimitPrice, with TriggerPrice, links the stop to a limit order: the order rests at Price, and the trigger moves its
	// remainder to StopLimitPrice.
	StopLimitPrice string
	// ExpiryHeight is the last block in which the order can trade; 0 never expires.
	ExpiryHeight uint64
	// ExpiresIn, unless it is zero, ends the order that long after the call. The earlier of the two applies.
	ExpiresIn Period
	// AllowFarPrice skips the check that returns ErrFarPrice.
	AllowFarPrice bool
	// replaced is nil for a new order.
	replaced *api.Order
}

// OrderChange describes a replacement. An empty field keeps the order's. Quantity includes what the order
// has filled, so a fill that precedes the replacement is not traded again.
type OrderChange struct {
	Price    string
	Quantity string
	// TriggerPrice and StopLimitPrice change an order that waits for a trigger. Without them, it keeps its stop.
	TriggerPrice, StopLimitPrice string
	AllowFarPrice                bool
	// isReduction makes it an error if Quantity is not below the order's.
	isReduction bool
}

// PlaceOrder checks order against the market's rules, its prices and the balance, and places it.
func (t *Trader) PlaceOrder(ctx context.Context, order Order) (_ *api.TransactionLookup, err error) {
	order.ID = cmp.Or(order.ID, generatedOrderIDMin+rand.Uint64N(9*generatedOrderIDMin))
	ctx, registration := t.sender.registerCall(ctx, func() []protocol.Operation {
		return []protocol.Operation{protocol.PlaceOrder{ID: order.ID, Market: t.findKnownMarket(order.Market)}}
	})
	defer registration.finish(&err)
	if order.TriggerPrice != "" {
		if err := t.checkRulesVersion(ctx, protocol.StopRulesVersion, "a stop order"); err != nil {
			return nil, err
		}
	}
	options := sendOptions{registration: registration}
	operation, err := t.buildOrder(ctx, order, newOrder, &options)
	if err == nil && order.ExpiresIn != (Period{}) {
		var expiry Expiry
		if expiry, err = t.ResolvePeriod(ctx, order.ExpiresIn); operation.ExpiryHeight == 0 || (0 < expiry.Height && expiry.Height < operation.ExpiryHeight) {
			operation.ExpiryHeight = expiry.Height
		}
		operation.Deadline = expiry.Deadline
	}
	if err != nil {
		return nil, err
	}
	if order.Type == protocol.MarketOrder {
		defer t.endPreflightReuse()
		return t.executeOperations(ctx, options, operation)
	}
	t.addOrderFunds(&t.orderedAmounts, operation)
	outcome, err := t.executeOperations(ctx, options, operation)
	t.addOrderFunds(&t.committedAmounts, operation)
	if _, isRejected := errors.AsType[*RejectedError](err); isRejected || errors.Is(err, ErrFarPrice) {
		t.endPreflightReuse()
	}
	return outcome, err
}

// ReplaceOrder atomically changes the price or quantity of an open order. The order keeps its other terms, and loses its
// time priority unless only its quantity falls. Without a Price, the call first waits for a block to include the key's pending transactions.
func (t *Trader) ReplaceOrder(ctx context.Context, id uint64, change OrderChange) (*api.TransactionLookup, error) {
	defer t.endPreflightReuse()
	for {
		if outcome, err := t.tryReplaceOrder(ctx, id, change); !errors.Is(err, errOrderChanged) {
			return outcome, err
		}
		if !wait.Sleep(ctx, t.sender.options.PollInterval) {
			return nil, nodepool.GetContextError(ctx)
		}
	}
}

// ReduceOrder lowers the quantity of an open order, which includes what it has filled. The order keeps its time priority.
func (t *Trader) ReduceOrder(ctx context.Context, id uint64, quantity string) (*api.TransactionLookup, error) {
	if quantity == "" {
		return nil, errors.New("quantity is empty, expected a decimal number")
	}
	if err := t.checkRulesVersion(ctx, protocol.AmendmentRulesVersion, "a reduction"); err != nil {
		return nil, err
	}
	return t.ReplaceOrder(ctx, id, OrderChange{Quantity: quantity, isReduction: true})
}

func (t *Trader) tryReplaceOrder(ctx context.Context, id uint64, change OrderChange) (_ *api.TransactionLookup, err error) {
	ctx, registration := t.sender.registerOperation(ctx, protocol.ReplaceOrder{ID: id, Order: protocol.PlaceOrder{ID: id}})
	defer registration.finish(&err)
	options := sendOptions{registration: registration}
	nodes := t.getRetryingClient()
	nodes.caller.RefusesStale = true
	// The operation repeats every field but the quantity, so the read must reflect whatever changes them before it.
	if change.Price == "" || t.hasPendingPlacement(id) {
		account, err := t.waitForPendingTransactions(ctx)
		if err != nil {
			return nil, err
		}
		nodes.heightMin = max(nodes.heightMin, account.Height)
		if change.Price == "" {
			options.precondition = func() error { return t.checkOrderUnchanged(id, account.Sequences[protocol.LaneData]) }
		}
	}
	current, err := t.getOpenOrder(ctx, nodes, id)
	if err != nil {
		return nil, err
	}
	side, sideErr := protocol.ParseSide(current.Side)
	timeInForce, timeInForceErr := protocol.ParseTimeInForce(current.TimeInForce)
	if err := errors.Join(sideErr, timeInForceErr); err != nil {
		return nil, err
	}
	openQuantity, purpose := current.Remaining, remainderOrder
	if change.Quantity != "" {
		if openQuantity, purpose, err = t.computeOpenQuantity(ctx, current, change); err != nil {
			return nil, err
		}
	}
	changed := Order{
		ID: id, Market: current.Market, Side: side, TimeInForce: timeInForce, ExpiryHeight: current.ExpiryHeight,
		Price: cmp.Or(change.Price, current.Price), Quantity: openQuantity, replaced: current,
		AllowFarPrice: change.AllowFarPrice || change.Price+change.TriggerPrice+change.StopLimitPrice == "",
	}
	if err := changed.applyStopChange(current, change); err != nil {
		return nil, err
	}
	operation, err := t.buildOrder(ctx, changed, purpose, &options)
	if err != nil {
		return nil, err
	}
	rulesErr := t.checkRulesVersion(ctx, protocol.AmendmentRulesVersion, "an amendment")
	if rulesErr != nil && !errors.Is(rulesErr, ErrOutdatedRules) {
		return nil, rulesErr
	}
	// Without an amendment, the operation repeats the expiry that the node reported. So a node must not feign the old rules.
	if head, _ := t.sender.heads.GetNewest(); rulesErr != nil && !t.client.acceptsNodeWord() && (head.Version() >= ledger.Version2 || !isRecent(&head)) {
		return nil, fmt.Errorf("%w: before rules version %d, a replacement needs a trusted node, which supplies the order's terms; nothing was sent",
			ErrOutdatedRules, protocol.AmendmentRulesVersion)
	}
	// A fill, or a change by another key, may precede the replacement. So it repeats as little of the read as the rules allow.
	replacement := protocol.ReplaceOrder{ID: id, Order: operation}
	if purpose == remainderOrder {
		replacement.Order.Quantity = protocol.RemainingQuantity
	}
	if change.Price == "" {
		replacement.Order.Price = protocol.CurrentPrice
	}
	omitUnchangedStop(&replacement.Order, change)
	if rulesErr == nil {
		replacement.Keeps, replacement.Order.ExpiryHeight = protocol.KeepAllTerms, 0
		if change.isReduction { // Another process or key may lower the quantity after the read.
			replacement.Keeps = protocol.KeepReductionTerms
		}
		token := t.Catalog().Markets[operation.Market].Token
		if replacement.Order.Quantity, err = t.Catalog().ParseAmount(token, cmp.Or(change.Quantity, "0")); err != nil {
			return nil, err
		}
	}
	return t.executeOperations(ctx, options, replacement)
}

// computeOpenQuantity returns what remains of current after change, which has a quantity.
func (t *Trader) computeOpenQuantity(ctx context.Context, current *api.Order, change OrderChange) (string, orderPurpose, error) {
	market, err := t.FindMarket(ctx, current.Market)
	catalog, quantityText := t.Catalog(), change.Quantity
	if err != nil {
		return "", 0, err
	}
	token := catalog.Markets[market].Token
	quantity, quantityErr := catalog.ParseAmount(token, quantityText)
	filled, filledErr := catalog.ParseAmount(token, current.Filled)
	previous, previousErr := catalog.ParseAmount(token, current.Quantity)
	if err := cmp.Or(quantityErr, filledErr, previousErr); err != nil {
		return "", 0, fmt.Errorf("quantity: %w", err)
	}
	if change.isReduction && quantity >= previous {
		return "", 0, fmt.Errorf("quantity %s must be below the %s of order %d", quantityText, current.Quantity, current.ID)
	}
	if quantity <= filled {
		return "", 0, fmt.Errorf("quantity %s must exceed the %s that order %d has filled", quantityText, current.Filled, current.ID)
	}
	if open := catalog.FormatAmount(token, quantity-filled); open != current.Remaining {
		return open, replacementOrder, nil
	}
	return current.Remaining, remainderOrder, nil
}

// CancelOrder cancels an order. It makes no check first, so it also cancels an order that is still
// in the ledger's mempool.
func (t *Trader) CancelOrder(ctx context.Context, id uint64) (*api.TransactionLookup, error) {
	return t.Execute(ctx, protocol.CancelOrder{ID: id})
}

// CancelAll cancels the open orders in market, or in all markets if market is empty. The exchange
// rejects the operation if no order is open, which is no error here: none is open afterwards. It returns
// ErrUnusedAccount if the key seems to lack its account. The outcome names the account and the number of orders.
func (t *Trader) CancelAll(ctx context.Context, market string) (_ *api.TransactionLookup, err error) {
	operation := protocol.CancelAll{Market: protocol.AllMarkets}
	if market != "" {
		operation.Market, err = t.FindMarket(ctx, market)
		if err != nil {
			return nil, err
		}
	}
	return t.executeOperations(ctx, sendOptions{ignoresUnknownOrder: true}, operation)
}

// ListTakerFills returns the trades that the orders of outcome made on arrival, in execution order.
func (t *Trader) ListTakerFills(ctx context.Context, outcome *api.TransactionLookup) ([]api.Fill, error) {
	fills := []api.Fill{}
	for request, hasMore := (PageRequest{}), outcome.Inclusion != nil; hasMore; {
		page, err := t.Client().ListFills(ctx, t.Address(), request)
		if err != nil {
			return nil, err
		}
		request, hasMore = PageRequest{Limit: pageSizeMax, Cursor: page.NextCursor}, page.NextCursor != ""
		if outcome.Inclusion.Height > page.FinalHeight {
			request.ancestor = getRequiredAncestor(page)
		}
		for _, fill := range page.Items {
			if fill.TransactionID == outcome.ID {
				fills = append(fills, fill)
			}
			hasMore = hasMore && fill.Height >= outcome.Inclusion.Height
		}
		if page.History != nil && !page.History.HasHeight(outcome.Inclusion.Height) {
			return nil, fmt.Errorf("%w: the selected node has pruned or not yet backfilled the fills of block %d", ErrUnavailable, outcome.Inclusion.Height)
		}
	}
	slices.Reverse(fills)
	return fills, nil
}

func (t *Trader) getOpenOrder(ctx context.Context, nodes *Client, id uint64) (*api.Order, error) {
	lookup, err := nodes.readOrder(ctx, t.Address(), id) // No node prunes an open order.
	if err != nil {
		return nil, err
	}
	if lookup.Order.Status != api.OrderOpen {
		return nil, fmt.Errorf("order %d is %s, expected an open order", id, lookup.Order.Status)
	}
	return &lookup.Order, nil
}
