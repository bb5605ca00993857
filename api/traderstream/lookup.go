package traderstream

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var orderStatusNames = [...]string{
	OrderOpen: api.OrderOpen, OrderFilled: api.OrderFilled, OrderCancelled: api.OrderCancelled, OrderRejected: api.OrderRejected,
}

// String returns the value of api.Order.Status.
func (s OrderStatus) String() string { return orderStatusNames[s] }

// Reasons holds the definitions that one connection has received.
type Reasons map[protocol.Reason]*api.Reason

// AddDefinitions must precede the use of the statements of update.
func (r Reasons) AddDefinitions(update *Update) {
	for _, definition := range update.Reasons {
		r[definition.Number] = &definition.Reason
	}
}

// LookupContext is what an Outcome omits, because its recipient knows it.
type LookupContext struct {
	ChainID ledger.ChainID
	Catalog *protocol.Catalog
	Reasons Reasons
	// AsOf is that of the latest Update.
	AsOf api.AsOf
	// IncludingHash is the hash of the block at Outcome.Height, or zero if the recipient does not know it.
	IncludingHash ledger.Hash
	ID            ledger.Hash
	Transaction   *ledger.Transaction
}

// ErrUnknownMarket means that an outcome needs a later catalog than LookupContext.Catalog.
var ErrUnknownMarket = errors.New("the catalog lacks the market")

func (c *LookupContext) newMarketError(market protocol.MarketID) error {
	return fmt.Errorf("%w: market is %d, but the catalog has %d markets", ErrUnknownMarket, market, len(c.Catalog.Markets))
}

// BuildLookup returns the lookup that the HTTP routes report for outcome, without its History. It fails if outcome
// cannot be that of context.Transaction.
func BuildLookup(outcome *Outcome, context LookupContext) (*api.TransactionLookup, error) {
	operations := context.Transaction.Operations
	if len(outcome.Operations) != len(operations) {
		return nil, fmt.Errorf("the outcome of transaction %s has %d operations, expected %d", context.ID, len(outcome.Operations), len(operations))
	}
	lookup := &api.TransactionLookup{
		Lookup: api.Lookup{AsOf: context.AsOf}, ID: context.ID, Status: api.TransactionIncluded,
		Inclusion: &api.Inclusion{
			Height: outcome.Height, TimestampMs: outcome.TimestampMs, Final: outcome.Height <= context.AsOf.FinalHeight, TransactionID: context.ID,
		},
		Operations: make([]api.OperationOutcome, len(operations)),
	}
	for index := range operations {
		lookup.Operations[index].Index = index
		if err := context.fillOperation(&lookup.Operations[index], &outcome.Operations[index], lookup.Inclusion); err != nil {
			return nil, fmt.Errorf("the outcome of operation %d of transaction %s: %w", index, context.ID, err)
		}
	}
	// An open order is as its including block left it, so the lookup must not name a later one.
	if outcome.Height < lookup.Height && slices.ContainsFunc(outcome.Operations, hasOpenOrder) {
		lookup.Height, lookup.BlockHash = outcome.Height, context.IncludingHash
		lookup.FinalHeight, lookup.Final = min(lookup.FinalHeight, outcome.Height), lookup.Inclusion.Final
	}
	lookup.SetSender(context.ChainID, context.Transaction.Sender)
	lookup.Summary = api.SummarizeTransaction(*lookup)
	return lookup, nil
}

func hasOpenOrder(outcome OperationOutcome) bool {
	return outcome.Form == FormOrder && outcome.Order.Status == OrderOpen
}

func (c *LookupContext) fillOperation(result *api.OperationOutcome, outcome *OperationOutcome, inclusion *api.Inclusion) (err error) {
	operation, _ := protocol.DecodeOperation(c.Transaction.Operations[result.Index].Data)
	if delegated, isDelegated := operation.(protocol.Delegated); isDelegated {
		if operation = delegated.Operation; delegated.Account != c.Transaction.Sender {
			result.Account = delegated.Account
		}
	}
	result.Kind, result.Status = api.FormatOperationKind(operation), api.OperationApplied
	if result.Reason, err = c.findReason(outcome.Reason); err != nil {
		return err
	}
	if result.Reason != nil {
		result.Status = api.OperationRejected
	}
	if outcome.Form == FormOrder {
		if result.Order, err = c.buildOrder(&outcome.Order, inclusion); err != nil {
			return err
		}
	}
	result.Summary = api.SummarizeEffects(*result)
	if ladder, isLadder := operation.(protocol.ReplaceLadder); isLadder {
		return c.fillLadder(result, outcome, ladder)
	}
	if result.Summary == "" {
		result.Summary = fmt.Sprintf("The %s was applied.", api.DescribeKind(result.Kind))
	}
	return nil
}

func (c *LookupContext) fillLadder(result *api.OperationOutcome, outcome *OperationOutcome, ladder protocol.ReplaceLadder) (err error) {
	result.Account, result.OrderCount = cmp.Or(result.Account, c.Transaction.Sender), new(int(outcome.ClosedCount))
	if result.Reason != nil {
		return nil
	}
	if int(ladder.Market) >= len(c.Catalog.Markets) {
		return c.newMarketError(ladder.Market)
	}
	if quoteCount := len(ladder.Bids) + len(ladder.Asks); outcome.Form != FormQuotes || len(outcome.Quotes) != quoteCount {
		return fmt.Errorf("it has form %d and %d quotes, but the ladder has %d quotes in market %d", outcome.Form, len(outcome.Quotes), quoteCount, ladder.Market)
	}
	result.Quotes = api.BuildQuoteOutcomes(c.Catalog, ladder, outcome.Quotes, func(number protocol.Reason) *api.Reason {
		reason, undefinedErr := c.findReason(number)
		err = cmp.Or(err, undefinedErr)
		return reason
	})
	result.Summary = api.SummarizeLadder(*result, c.Catalog.FormatMarket(ladder.Market))
	return err
}

func (c *LookupContext) buildOrder(order *Order, inclusion *api.Inclusion) (*api.Order, error) {
	if int(order.Market) >= len(c.Catalog.Markets) {
		return nil, c.newMarketError(order.Market)
	}
	market := &c.Catalog.Markets[order.Market]
	reason, err := c.findReason(order.Reason)
	built := &api.Order{
		ID: order.ID, Market: c.Catalog.FormatMarket(order.Market), Side: order.Side.String(), Type: order.Type.String(),
		TimeInForce: order.TimeInForce.String(), Price: c.Catalog.FormatAmount(market.Coin, order.Price),
		Quantity:     c.Catalog.FormatAmount(market.Token, order.Quantity),
		Filled:       c.Catalog.FormatAmount(market.Token, order.Quantity-order.Remaining),
		Remaining:    c.Catalog.FormatAmount(market.Token, order.Remaining),
		ExpiryHeight: order.ExpiryHeight, ExpiryTimeMs: order.ExpiryTimeMs, Status: order.Status.String(), Reason: reason,
	}
	if order.OtherCause != nil {
		inclusion = new(*inclusion)
		inclusion.TransactionID = *order.OtherCause
	}
	if order.Status != OrderOpen {
		built.Closed = inclusion
	} else if order.HasLastFill {
		built.LastFill = inclusion
	}
	return built, err
}

// findReason returns nil for protocol.ReasonNone.
func (c *LookupContext) findReason(number protocol.Reason) (*api.Reason, error) {
	if number == protocol.ReasonNone {
		return nil, nil
	}
	if reason := c.Reasons[number]; reason != nil {
		return reason, nil
	}
	return nil, fmt.Errorf("reason %d has no definition", number)
}
