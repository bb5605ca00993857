package main

import (
	"fmt"
	"math"

	"github.com/kaldera-market/kaldera/protocol"
)

const (
	levelCountMax = 50
	// cancelAfterBlocksMin leaves a renewal, which is sent at half of the period, time to survive a fork.
	cancelAfterBlocksMin = 10
)

// strategy is the maker's configuration.
type strategy struct {
	market          string
	quantity        string
	levelCount      uint64
	stepBasisPoints uint64
	// cancelAfterBlocks is the period of the dead-man switch, or 0 for none.
	cancelAfterBlocks uint64
}

// quoter decides which orders should be open. It performs no I/O and keeps no state, so there is
// nothing for a fork to invalidate.
type quoter struct {
	strategy
	catalog       *protocol.Catalog
	marketID      protocol.MarketID
	quantityUnits uint64
}

func newQuoter(catalog *protocol.Catalog, settings strategy) (*quoter, error) {
	if settings.levelCount < 1 || settings.levelCount > levelCountMax {
		return nil, fmt.Errorf("levels is %d, expected 1 to %d", settings.levelCount, levelCountMax)
	}
	if stepMax := (protocol.BasisPointsPerUnit - 1) / settings.levelCount; settings.stepBasisPoints < 1 ||
		settings.stepBasisPoints > stepMax {
		return nil, fmt.Errorf("step is %d, expected 1 to %d", settings.stepBasisPoints, stepMax)
	}
	if period := settings.cancelAfterBlocks; period != 0 && (period < cancelAfterBlocksMin || period > math.MaxUint32) {
		return nil, fmt.Errorf("cancel-after is %d, expected 0, or %d to %d", period, cancelAfterBlocksMin, uint32(math.MaxUint32))
	}
	marketID, err := catalog.FindMarket(settings.market)
	if err != nil {
		return nil, err
	}
	settings.market = catalog.FormatMarket(marketID)
	quantityUnits, err := catalog.ParseAmount(catalog.Markets[marketID].Token, settings.quantity)
	return &quoter{strategy: settings, catalog: catalog, marketID: marketID, quantityUnits: quantityUnits}, err
}

// buildLadder returns the quotes around fairPrice, with each price rounded away from it.
//
// A ladder says which orders should be open, not what should change. So it needs no read of the open orders, and neither a
// fill nor a fork can make it double a quote. A quote that has not changed keeps its time priority.
func (q *quoter) buildLadder(fairPrice, tickSize uint64) protocol.ReplaceLadder {
	ladder := protocol.ReplaceLadder{Market: q.marketID, TimeInForce: protocol.PostOnly}
	for level := uint64(1); level <= q.levelCount; level++ {
		offset, divisor := level*q.stepBasisPoints, protocol.BasisPointsPerUnit*tickSize
		ladder.Bids = q.appendQuote(ladder.Bids, tickSize*protocol.MulDivFloor(fairPrice, protocol.BasisPointsPerUnit-offset, divisor))
		ladder.Asks = q.appendQuote(ladder.Asks, tickSize*protocol.MulDivCeil(fairPrice, protocol.BasisPointsPerUnit+offset, divisor))
	}
	return ladder
}

// appendQuote merges the levels that round to one price, and omits those that round to 0.
func (q *quoter) appendQuote(quotes []protocol.Quote, price uint64) []protocol.Quote {
	switch last := len(quotes) - 1; {
	case price == 0:
	case last >= 0 && quotes[last].Price == price:
		quotes[last].Quantity += q.quantityUnits
	default:
		quotes = append(quotes, protocol.Quote{Price: price, Quantity: q.quantityUnits})
	}
	return quotes
}
