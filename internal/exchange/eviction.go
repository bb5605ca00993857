package exchange

import (
	"cmp"
	"math/bits"

	"github.com/kaldera-market/kaldera/internal/book"
	"github.com/kaldera-market/kaldera/internal/event"
	"github.com/kaldera-market/kaldera/internal/payout"
	"github.com/kaldera-market/kaldera/protocol"
)

// evictBids closes bids until the held value is within the limit, and queues one refund for each
// trader and coin. An internal credit would leave the coins in custody.
func (x *executor) evictBids() {
	type refundKey struct {
		account book.AccountID
		coin    protocol.AssetID
	}
	var refunds []payout.Payout
	refundIndexes := map[refundKey]int{}
	bestPrices := x.listBestBidPrices()
	for x.limit.computeHeldValue(x.accounts) > x.limit.collateral {
		slot := x.findBidToEvict(&bestPrices)
		account := x.book.Get(slot).Account
		coin, amount := x.closeOrder(slot, protocol.ReasonEvicted)
		x.accounts.subtractAvailable(account, coin, amount)

		index, found := refundIndexes[refundKey{account, coin}]
		if !found {
			index = len(refunds)
			refundIndexes[refundKey{account, coin}] = index
			refunds = append(refunds, x.newLimitRefund(account, coin))
		}
		refunds[index].Amount += amount
	}
	x.outbox.EnqueueLimitRefunds(refunds)
	for _, refund := range refunds {
		x.events.Queued = append(x.events.Queued, event.QueuedPayout{Cause: event.NoCause, Payout: refund})
	}
}

func (x *executor) newLimitRefund(account book.AccountID, coin protocol.AssetID) payout.Payout {
	owner, height := x.accounts.getOwner(account), x.checkpoint.Height
	return payout.Payout{
		ID:   protocol.ComputeLimitRefundID(x.chainID, height, owner, coin),
		Kind: protocol.LimitRefund, Owner: owner, To: owner, Asset: coin, CauseHeight: height,
	}
}

// listBestBidPrices returns the best bid of each market, or 0 for a market without bids.
func (x *executor) listBestBidPrices() (prices [protocol.MarketsMax]uint64) {
	for market := range protocol.MarketID(len(x.markets)) {
		prices[market] = x.book.Get(x.book.FindBest(market, protocol.Buy)).Price
	}
	return prices
}

// findBidToEvict returns the bid at the lowest fraction of its market's entry in bestPrices, the
// newest on a tie. Only the worst bid of each market can be that bid.
func (x *executor) findBidToEvict(bestPrices *[protocol.MarketsMax]uint64) book.Slot {
	selected := book.NoSlot
	for market := range protocol.MarketID(len(x.markets)) {
		slot := x.book.FindWorst(market, protocol.Buy)
		if slot != book.NoSlot && (selected == book.NoSlot || isEvictedBefore(x.book.Get(slot), x.book.Get(selected), bestPrices)) {
			selected = slot
		}
	}
	return selected
}

// isEvictedBefore compares the two fractions exactly, by cross-multiplication in 128 bits.
func isEvictedBefore(a, b *book.Order, bestPrices *[protocol.MarketsMax]uint64) bool {
	highA, lowA := bits.Mul64(a.Price, bestPrices[b.Market])
	highB, lowB := bits.Mul64(b.Price, bestPrices[a.Market])
	return cmp.Or(cmp.Compare(highA, highB), cmp.Compare(lowA, lowB), cmp.Compare(b.Sequence, a.Sequence)) < 0
}
