package exchange

import "github.com/kaldera-market/kaldera/protocol"

// market adds the arithmetic of prices and quantities to a catalog entry.
type market struct {
	protocol.Market
	// tokenScale is the number of base units in the one whole token that a price refers to.
	tokenScale uint64
}

func newMarkets(catalog *protocol.Catalog) []market {
	markets := make([]market, len(catalog.Markets))
	for index, entry := range catalog.Markets {
		markets[index] = market{entry, protocol.ComputeScale(catalog.Assets[entry.Token].Decimals)}
	}
	return markets
}

func (m *market) computeValueFloor(price, quantity uint64) uint64 {
	return protocol.MulDivFloor(price, quantity, m.tokenScale)
}

func (m *market) computeValueCeil(price, quantity uint64) uint64 {
	return protocol.MulDivCeil(price, quantity, m.tokenScale)
}

// computeHold returns the funds that an order with this remainder needs.
func (m *market) computeHold(side protocol.Side, price, remaining uint64) (protocol.AssetID, uint64) {
	if side == protocol.Buy {
		return m.Coin, m.computeValueCeil(price, remaining)
	}
	return m.Token, remaining
}

// computeFill returns the tokens and the coins that change hands when two remainders meet at price.
//
// A fill completes at least one of its orders, and the value is rounded against that order (the bid
// if both). An order therefore loses less than one base unit in its lifetime, however a
// counterparty splits it, and a bid never pays more than it holds (journal/rounding.md).
// The value is 0 only for an ask whose whole remainder is worth less than one base unit; such a
// fill is never executed.
func (m *market) computeFill(
	price uint64, takerSide protocol.Side, takerRemaining, makerRemaining uint64,
) (quantity, value uint64) {
	bidRemaining, askRemaining := takerRemaining, makerRemaining
	if takerSide == protocol.Sell {
		bidRemaining, askRemaining = askRemaining, bidRemaining
	}
	if bidRemaining <= askRemaining {
		return bidRemaining, m.computeValueCeil(price, bidRemaining)
	}
	return askRemaining, m.computeValueFloor(price, askRemaining)
}

// isUnfillable reports whether a resting order could be completed only by a fill of value 0.
func (m *market) isUnfillable(side protocol.Side, price, remaining uint64) bool {
	return side == protocol.Sell && m.computeValueFloor(price, remaining) == 0
}

// isWithinLimitPrice reports whether an order on side with limitPrice accepts price.
func isWithinLimitPrice(side protocol.Side, limitPrice, price uint64) bool {
	if side == protocol.Buy {
		return price <= limitPrice
	}
	return price >= limitPrice
}
