package api

import (
	"fmt"

	"github.com/kaldera-market/kaldera/protocol"
)

// BuildQuoteOutcomes combines the quotes of ladder with their outcomes. explain returns nil for protocol.ReasonNone.
func BuildQuoteOutcomes(
	catalog *protocol.Catalog, ladder protocol.ReplaceLadder, outcomes []protocol.QuoteOutcome, explain func(protocol.Reason) *Reason,
) []QuoteOutcome {
	quotes, market := make([]QuoteOutcome, len(outcomes)), &catalog.Markets[ladder.Market]
	for index, outcome := range outcomes {
		order := ladder.GetOrder(index)
		quotes[index] = QuoteOutcome{
			OrderID: outcome.OrderID, Side: order.Side.String(), Price: catalog.FormatAmount(market.Coin, order.Price),
			Quantity: catalog.FormatAmount(market.Token, order.Quantity), Status: outcome.Status.String(), Reason: explain(outcome.Reason),
		}
		if outcome.Status == protocol.QuoteMatched {
			quotes[index].Filled = catalog.FormatAmount(market.Token, outcome.FilledQuantity)
		}
	}
	return quotes
}

// SummarizeLadder describes an accepted ladder in the market with that symbol.
func SummarizeLadder(outcome OperationOutcome, market string) string {
	rejectedCount := 0
	for _, quote := range outcome.Quotes {
		if quote.Status == protocol.QuoteRejected.String() {
			rejectedCount++
		}
	}
	return fmt.Sprintf("The ladder of account %s in %s was replaced. Quotes accepted: %d, rejected: %d.",
		outcome.Account, market, len(outcome.Quotes)-rejectedCount, rejectedCount)
}
