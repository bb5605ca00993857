package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// instructionsPerPrefetch instructions modify about as many cache lines as the first-level cache holds.
const instructionsPerPrefetch = 32

// prefetchInstructions runs each stage of book.Prediction for all of batch, so that their cache misses overlap. It
// modifies no state.
func (x *executor) prefetchInstructions(batch []instruction) {
	queue := &x.prefetches
	dense.PrefetchSlice(queue, batch) // Another core wrote it.
	queue.Flush()
	for index := range batch {
		dense.PrefetchBoxed(queue, batch[index].operation)
		x.book.PrefetchEntries(queue, &batch[index].prediction)
		x.accounts.balances.PrefetchHeaders(queue, int(batch[index].sender.account), 1)
		if x.hasDueSwitches {
			x.controls.records.PrefetchRange(queue, int(batch[index].sender.account), 1)
		}
	}
	queue.Flush()
	for index := range batch {
		x.book.PrefetchRecords(queue, &batch[index].prediction)
		x.accounts.balances.PrefetchValues(queue, int(batch[index].sender.account))
	}
	queue.Flush()
	for index := range batch {
		x.book.PrefetchNeighbours(queue, &batch[index].prediction)
		if ladder, isLadder := batch[index].operation.(protocol.ReplaceLadder); isLadder {
			x.prefetchShortLadder(batch[index].sender.account, &ladder)
		}
	}
	queue.Flush()
}

// prefetchShortLadder begins prefetchQuotes for a ladder with too few quotes to overlap their cache misses by itself.
func (x *executor) prefetchShortLadder(account book.AccountID, ladder *protocol.ReplaceLadder) {
	const quoteCountMax = 8
	if ladder.CountQuotes() > quoteCountMax {
		return
	}
	sides := newLadderSides(ladder, make([]protocol.QuoteOutcome, quoteCountMax))
	for index := range sides {
		if side := &sides[index]; len(side.quotes) > 0 {
			x.book.PrefetchQuoteEntries(&x.prefetches, account, side.selectOrder(0), side.quotes)
		}
	}
	x.prefetches.Flush()
}

// prefetchQuotes loads what placing a batch of the quotes of side, from first on, modifies outside the sender's account.
func (x *executor) prefetchQuotes(side *ladderSide, first int) {
	end := min(first+book.PrefetchCountMax, len(side.quotes))
	x.book.PrefetchQuotes(&x.prefetches, x.sender.account, side.selectOrder(first), side.quotes[first:end])
}

// prefetchInsertions loads what placing up to book.PrefetchCountMax orders modifies.
func (x *executor) prefetchInsertions(orders []book.Order) {
	predictions := make([]book.Prediction, len(orders), book.PrefetchCountMax)
	for index := range orders {
		order := &orders[index]
		predictions[index].AddInsertion(order.Account, &protocol.PlaceOrder{ID: order.ID, Market: order.Market, Side: order.Side, Price: order.Price})
		x.accounts.balances.PrefetchHeaders(&x.prefetches, int(order.Account), 1)
	}
	x.prefetches.ProcessInStages(0, len(predictions),
		func(index int) { x.book.PrefetchEntries(&x.prefetches, &predictions[index]) },
		func(index int) { x.book.PrefetchRecords(&x.prefetches, &predictions[index]) })
	for index := range orders {
		x.accounts.balances.PrefetchValues(&x.prefetches, int(orders[index].Account))
	}
	x.prefetches.Flush()
}

// makerPrefetch is the progress of prefetchMakers on one side of a market, in one block.
type makerPrefetch struct{ loadedCount, nextCount uint8 }

// prefetchMakers precedes the removal of the best order of side. It loads the next makers in batches, which double while
// the block removes more, so a single fill costs nothing more.
func (x *executor) prefetchMakers(market protocol.MarketID, side protocol.Side) {
	progress := &x.makerPrefetches[market][side]
	if progress.loadedCount == 0 {
		var buffer [book.PrefetchCountMax]book.Slot
		progress.nextCount = min(max(1, 2*progress.nextCount), book.PrefetchCountMax)
		progress.loadedCount = progress.nextCount
		x.prefetchRemovals(x.book.AppendBest(&x.prefetches, buffer[:0:progress.nextCount], market, side))
	}
	progress.loadedCount--
}

// prefetchRemovals overlaps the cache misses of closing up to book.PrefetchCountMax orders.
func (x *executor) prefetchRemovals(slots []book.Slot) {
	queue := &x.prefetches
	x.book.PrefetchOrders(queue, slots)
	queue.Flush()
	accounts, previous := make([]book.AccountID, 0, book.PrefetchCountMax), x.sender.account // The sender's is loaded.
	for _, slot := range slots {
		x.book.PrefetchIndexEntries(queue, slot)
		if account := x.book.Get(slot).Account; account != previous {
			accounts, previous = append(accounts, account), account
			x.book.PrefetchAccountHeader(queue, account)
			x.accounts.balances.PrefetchHeaders(queue, int(account), 1)
		}
	}
	queue.Flush()
	for _, account := range accounts {
		x.book.PrefetchAccountLists(queue, account)
		x.accounts.balances.PrefetchValues(queue, int(account))
	}
	queue.Flush()
}

// prefetchSections loads the trade keys of count accounts, whose records must be loaded.
func (t *controlTable) prefetchSections(queue *dense.PrefetchQueue, first, count int) {
	for account := first; account < first+count; account++ {
		if sections := t.getPacked(book.AccountID(account)).sections; sections != nil {
			dense.PrefetchSlice(queue, sections)
		}
	}
}

// prefetchBalances loads the balances of count accounts, whose headers must be loaded.
func (t *accountTable) prefetchBalances(queue *dense.PrefetchQueue, first, count int) {
	for account := first; account < first+count; account++ {
		t.balances.PrefetchValues(queue, account)
	}
}

// prefetchSenders loads what find reads for each sender in chunk.
func (t *accountTable) prefetchSenders(chunk []instruction) {
	var hashes [instructionsPerChunk]dense.KeyHash
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, len(chunk), func(index int) {
		hashes[index] = dense.ComputeHash(chunk[index].sender.owner)
		t.idByOwner.Prefetch(&queue, hashes[index])
	}, func(index int) {
		account, _ := t.idByOwner.Predict(hashes[index])
		t.balances.PrefetchHeaders(&queue, int(account), 1)
	})
}
