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

// GetSizeMarks returns a bitmap with one bit for each element of ListSizes. The Book sets the bit of each order that it stores or
// modifies, and never clears one. The caller may modify the bits while it has exclusive access.
func (b *Book) GetSizeMarks() []uint64 { return b.sizeMarks }

func (b *Book) setSize(slot Slot, order *Order) {
	for len(b.sizes) <= int(slot) {
		if b.sizes = append(b.sizes, Size{}); len(b.sizes) > 64*len(b.sizeMarks) {
			b.sizeMarks = append(b.sizeMarks, 0)
		}
	}
	b.sizeMarks[slot/64] |= 1 << (slot % 64)
	size := &b.sizes[slot]
	size.HoldPrice, size.Remaining, size.Sequence, size.Market, size.Side = order.Price, order.Remaining, order.Sequence, order.Market, order.Side
	if order.Side == protocol.Buy {
		size.HoldPrice = order.GetHoldPrice()
	}
}
