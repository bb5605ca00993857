package main

import (
	"fmt"
	"math"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	levelCountMax = 50
	// cancelAfterBlocksMin leaves a renewal, which is sent at half of the period, time to survive a fork.
	cancelAfterBlocksMin = 10
	// Quotes also expire, because another program of the account may keep renewing its switch.
	quoteLifetimeBlocks = 40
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

// newQuote returns the order for one side and level, with its price rounded away from fairPrice.
//
// The id depends only on the market, side and level. If a fork drops a quote, both its resubmission
// and the maker's next update place it; the exchange rejects the second as a duplicate, so the
// position is never doubled.
func (q *quoter) newQuote(side protocol.Side, level, fairPrice, tickSize uint64, expiry client.Expiry) protocol.PlaceOrder {
	offset := level * q.stepBasisPoints
	tickCount := protocol.MulDivCeil(fairPrice, protocol.BasisPointsPerUnit+offset,
		protocol.BasisPointsPerUnit*tickSize)
	if side == protocol.Buy {
		tickCount = protocol.MulDivFloor(fairPrice, protocol.BasisPointsPerUnit-offset,
			protocol.BasisPointsPerUnit*tickSize)
	}
	return protocol.PlaceOrder{
		ID: 1000*uint64(q.marketID) + 100*uint64(side) + level, Market: q.marketID,
		Side: side, TimeInForce: protocol.PostOnly,
		Price: tickCount * tickSize, Quantity: q.quantityUnits, ExpiryHeight: expiry.Height, Deadline: expiry.Deadline,
	}
}

// planUpdates returns the operations that turn the open orders into the expected quotes.
func (q *quoter) planUpdates(open *api.Page[api.Order], fairPrice, tickSize uint64, expiry client.Expiry) (operations []protocol.Operation) {
	ordersByID := map[uint64]api.Order{}
	for _, order := range open.Items {
		ordersByID[order.ID] = order
	}
	market := q.catalog.Markets[q.marketID]
	for level := uint64(1); level <= q.levelCount; level++ {
		for _, side := range []protocol.Side{protocol.Buy, protocol.Sell} {
			quote := q.newQuote(side, level, fairPrice, tickSize, expiry)
			switch order, isOpen := ordersByID[quote.ID]; {
			case !isOpen:
				operations = append(operations, quote)
			case order.Price != q.catalog.FormatAmount(market.Coin, quote.Price),
				order.Remaining != q.catalog.FormatAmount(market.Token, quote.Quantity),
				order.ExpiryHeight < open.Height+quoteLifetimeBlocks/2:
				// Cancels go first, so that no new quote crosses a stale one. Unlike a rejected replace,
				// a rejected placement then leaves no order at the old price.
				operations = append([]protocol.Operation{protocol.CancelOrder{ID: quote.ID}}, append(operations, quote)...)
			}
		}
	}
	return operations
}
