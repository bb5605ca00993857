package traderload

import (
	"context"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// MakersMax makers follow the traders and the large bidders in the genesis.
	MakersMax = 64
	// largeMakerCount makers send two thirds of the quotes, and the first market gets two thirds of them.
	largeMakerCount = 5
	// A ladder starts within takerBasisPoints of the genesis price, so that takers reach it.
	makerSpreadBasisPoints = 50
	// ladderPhaseCount consecutive ladders of a market share no price, so that every quote is a new order.
	ladderPhaseCount = 2
)

func (l *Load) getMakerTraderIndex(makerIndex int) int {
	return l.TraderCount + largeBidderCount + makerIndex
}

// computeLadderRate returns the ladders a second of the maker at makerIndex.
func (l *Load) computeLadderRate(makerIndex int) float64 {
	totalRate := float64(l.MakerRate) / float64(l.LadderQuoteCount)
	switch {
	case l.MakerCount <= largeMakerCount*3/2:
		return totalRate / float64(l.MakerCount)
	case makerIndex < largeMakerCount:
		return totalRate * 2 / 3 / largeMakerCount
	default:
		return totalRate / 3 / float64(l.MakerCount-largeMakerCount)
	}
}

// planLadder draws a ladder that replaces every quote of the previous one in its market.
func (t *trader) planLadder(quoteCount int) (callKey, callFunc) {
	markets := t.Catalog().SelectPrimary().Markets
	ladder := protocol.ReplaceLadder{FirstID: t.nextOrderID + 1}
	t.nextOrderID += uint64(quoteCount)
	if t.random.IntN(3) == 0 {
		ladder.Market = protocol.MarketID(1 + t.random.IntN(len(markets)-1))
	}
	t.ladderCounts[ladder.Market]++
	price := markets[ladder.Market].InitialPrice
	bestOffset := 1 + price*makerSpreadBasisPoints/protocol.BasisPointsPerUnit + uint64(t.ladderCounts[ladder.Market]%ladderPhaseCount)
	quotes, bidCount := make([]protocol.Quote, quoteCount), quoteCount/2
	for index := range quotes {
		quotes[index].Quantity = quantityMin + t.random.Uint64N(quantityMax-quantityMin)
		if index < bidCount {
			quotes[index].Price = price - bestOffset - uint64(index*ladderPhaseCount)
		} else {
			quotes[index].Price = price + bestOffset + uint64((index-bidCount)*ladderPhaseCount)
		}
	}
	ladder.Bids, ladder.Asks = quotes[:bidCount], quotes[bidCount:]
	return callKey{t.index, kindLadder, ladder.FirstID}, func(ctx context.Context) (*api.TransactionLookup, error) { return t.Execute(ctx, ladder) }
}

// quoteSummary stands for the outcomes of a ladder's quotes.
type quoteSummary struct {
	Digest                    uint64
	QuoteCount, RejectedCount int32
}

func (s *quoteSummary) addQuote(orderID uint64, status, filled, reason string) {
	text := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 96), s.Digest), orderID)
	s.Digest = xxhash.Sum64(append(append(append(text, status...), filled...), reason...))
	s.QuoteCount++
	if status == protocol.QuoteRejected.String() {
		s.RejectedCount++
	}
}

func summarizeReportedQuotes(quotes []api.QuoteOutcome) (summary quoteSummary) {
	for index := range quotes {
		quote, reason := &quotes[index], ""
		if quote.Reason != nil {
			reason = quote.Reason.Code
		}
		summary.addQuote(quote.OrderID, quote.Status, quote.Filled, reason)
	}
	return summary
}

func summarizeExecutedQuotes(catalog *protocol.Catalog, ladder *event.Ladder) (summary quoteSummary) {
	for _, quote := range ladder.Outcomes {
		var filled, reason string
		if quote.Status == protocol.QuoteMatched {
			filled = catalog.FormatAmount(catalog.Markets[ladder.Market].Token, quote.FilledQuantity)
		}
		if quote.Reason != protocol.ReasonNone {
			reason = quote.Reason.String()
		}
		summary.addQuote(quote.OrderID, quote.Status.String(), filled, reason)
	}
	return summary
}
