package book

import "github.com/kaldera-market/kaldera/protocol"

// Size repeats the fields of an Order that rank it by value. A scan of these reads less than a third of the memory that the
// slots take (journal/trim-scan.md). The zero value stands for an empty slot.
type Size struct {
	// HoldPrice is Order.GetHoldPrice for a bid, and Order.Price for an ask.
	HoldPrice, Remaining, Sequence uint64
	Market                         protocol.MarketID
	Side                           protocol.Side
}

// ListSizes returns the Size of each slot, up to at least the last order. The caller must not modify it.
func (b *Book) ListSizes() []Size { return b.sizes }

func (b *Book) setSize(slot Slot, order *Order) {
	for len(b.sizes) <= int(slot) {
		b.sizes = append(b.sizes, Size{})
	}
	size := &b.sizes[slot]
	size.HoldPrice, size.Remaining, size.Sequence, size.Market, size.Side = order.Price, order.Remaining, order.Sequence, order.Market, order.Side
	if order.Side == protocol.Buy {
		size.HoldPrice = order.GetHoldPrice()
	}
}
