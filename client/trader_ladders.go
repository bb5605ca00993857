package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// A Trader's reserved order ids start at a random number in this range: above the ids that PlaceOrder generates, and far below those of memo orders.
const (
	reservedOrderIDMin   = 10 * generatedOrderIDMin
	reservedOrderIDRange = 1 << 48
)

// Quote is one price level of a Ladder, as decimal text. Quantity is what must be open there, whatever has traded before.
type Quote struct{ Price, Quantity string }

// Ladder is all orders that an account should have in one market.
type Ladder struct {
	Market string
	// Bids and Asks may be in any order. Together they have at most protocol.LadderQuotesMax quotes.
	Bids, Asks []Quote
	// TimeInForce is protocol.GoodTillCancelled or protocol.PostOnly.
	TimeInForce protocol.TimeInForce
	// AllowFarPrice skips the check that returns ErrFarPrice.
	AllowFarPrice bool
}

// ReplaceLadder makes the quotes of each ladder the account's only orders in its market, in one transaction. An open order keeps its id
// and its time priority if a quote has its price and at most its remainder. A ladder without quotes cancels the market's orders.
//
// The outcome has one operation for each ladder, whose quotes are the bids and then the asks, each from the best price on.
// The exchange accepts or rejects each quote by itself, and a rejected quote is no error. Calls need not wait for each other.
func (t *Trader) ReplaceLadder(ctx context.Context, ladders ...Ladder) (_ *api.TransactionLookup, err error) {
	ctx, registration := t.sender.registerCall(ctx, func() []protocol.Operation {
		operations := make([]protocol.Operation, len(ladders))
		for index, ladder := range ladders {
			operations[index] = protocol.ReplaceLadder{Market: t.findKnownMarket(ladder.Market), Bids: make([]protocol.Quote, min(1, len(ladder.Bids)+len(ladder.Asks)))}
		}
		return operations
	})
	defer registration.finish(&err)
	if err := t.checkRulesVersion(ctx, protocol.LadderRulesVersion, "a ladder"); err != nil {
		return nil, err
	}
	operations := make([]protocol.Operation, len(ladders))
	for index, ladder := range ladders {
		operation, err := t.buildLadder(ctx, ladder)
		if err != nil {
			return nil, err
		}
		operations[index] = operation
	}
	defer t.endPreflightReuse()
	return t.executeOperations(ctx, sendOptions{registration: registration}, operations...)
}

// ReserveOrderIDs returns the first of count consecutive ids, which the Trader never returns again. It is a protocol.ReplaceLadder's FirstID.
func (t *Trader) ReserveOrderIDs(count int) uint64 {
	return t.nextOrderID.Add(uint64(count)) - uint64(count)
}

func (t *Trader) buildLadder(ctx context.Context, ladder Ladder) (operation protocol.ReplaceLadder, err error) {
	if operation.Market, err = t.FindMarket(ctx, ladder.Market); err != nil {
		return operation, err
	}
	operation.TimeInForce, operation.FirstID = ladder.TimeInForce, t.ReserveOrderIDs(len(ladder.Bids)+len(ladder.Asks))
	if len(ladder.Bids)+len(ladder.Asks) == 0 {
		return operation, operation.Validate()
	}
	// A maker cannot wait for a read in each block. It chooses its prices itself, so the check only has to catch a typo.
	canReuse := func(old preflight) bool { return old.isYoungerThan(liveStatusTime) }
	err = t.checkOrder(ctx, t.Catalog().FormatMarket(operation.Market), canReuse, func(state preflight) error {
		rules, err := t.parseMarketRules(operation.Market, &state.Market.Market)
		if err != nil {
			return err
		}
		if operation.Bids, err = t.parseQuotes(ladder, protocol.Buy, operation.Market, rules, state.Market); err != nil {
			return err
		}
		operation.Asks, err = t.parseQuotes(ladder, protocol.Sell, operation.Market, rules, state.Market)
		return err
	})
	if err != nil {
		return operation, err
	}
	return operation, operation.Validate()
}

// parseQuotes returns one side of ladder, from the best price on.
func (t *Trader) parseQuotes(
	ladder Ladder, side protocol.Side, market protocol.MarketID, rules protocol.MarketRules, prices *api.MarketQuote,
) ([]protocol.Quote, error) {
	texts, direction := ladder.Asks, 1
	if side == protocol.Buy {
		texts, direction = ladder.Bids, -1
	}
	quotes := make([]protocol.Quote, len(texts))
	for index, text := range texts {
		order, err := t.parseOrder(Order{Price: text.Price, Quantity: text.Quantity}, market, rules)
		if err != nil {
			return nil, fmt.Errorf("the quote to %s %.40s at %.40s: %w", side, text.Quantity, text.Price, err)
		}
		quotes[index] = protocol.Quote{Price: order.Price, Quantity: order.Quantity}
	}
	slices.SortFunc(quotes, func(a, b protocol.Quote) int { return direction * cmp.Compare(a.Price, b.Price) })
	if len(quotes) == 0 || ladder.AllowFarPrice {
		return quotes, nil
	}
	return quotes, t.checkPrice(protocol.PlaceOrder{Market: market, Side: side, Price: quotes[0].Price}, prices, prices.PriceBandBasisPoints)
}
