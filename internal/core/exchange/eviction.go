package exchange

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/protocol"
)

// refundKey identifies the one transfer into which an eviction merges a trader's bids in one coin.
type refundKey struct {
	account book.AccountID
	coin    protocol.AssetID
}

type refund struct {
	refundKey
	amount uint64
}

// evictBids closes bids until the held value is within the limit, and queues their refunds. An
// internal credit would leave the coins in custody.
func (x *executor) evictBids() {
	var refunds []refund
	refundIndexes := map[refundKey]int{}
	bestPrices := x.listBestBidPrices()
	for x.limit.computeHeldValue(x.accounts) > x.limit.collateral {
		slot := x.findBidToEvict(&bestPrices)
		account := x.book.Get(slot).Account
		x.prefetchEviction(slot)
		coin, amount := x.closeOrder(slot, protocol.ReasonEvicted)
		x.accounts.subtractAvailable(account, coin, amount)

		key := refundKey{account, coin}
		if index, found := refundIndexes[key]; found {
			refunds[index].amount += amount
		} else {
			refundIndexes[key] = len(refunds)
			refunds = append(refunds, refund{key, amount})
		}
	}
	x.queueLimitRefunds(refunds)
}

func (x *executor) queueLimitRefunds(refunds []refund) {
	const refundsPerTask = 256
	payouts, height := make([]payout.Payout, len(refunds)), x.checkpoint.Height
	dense.ProcessInParallel(len(refunds), refundsPerTask, func(first, end int) {
		for offset, refund := range refunds[first:end] {
			owner := x.accounts.getOwner(refund.account)
			payouts[first+offset] = payout.Payout{
				ID:   protocol.ComputeLimitRefundID(x.chainID, height, owner, refund.coin),
				Kind: protocol.LimitRefund, Owner: owner, To: owner, Asset: refund.coin,
				Amount: refund.amount, CauseHeight: height,
			}
		}
	})
	x.outbox.EnqueueLimitRefunds(payouts)
	x.events.Queued = slices.Grow(x.events.Queued, len(payouts))
	for _, queued := range payouts {
		x.events.Queued = append(x.events.Queued, event.QueuedPayout{Cause: event.NoCause, Payout: queued})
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
		if slot != book.NoSlot &&
			(selected == book.NoSlot || isEvictedBefore(x.book.Get(slot), x.book.Get(selected), bestPrices)) {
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
