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
	dense.PrefetchSlice(batch) // Another core wrote it.
	for index := range batch {
		dense.PrefetchBoxed(batch[index].operation)
		x.book.PrefetchEntries(&batch[index].prediction)
		x.accounts.balances.PrefetchHeaders(int(batch[index].sender.account), 1)
		if x.hasDueSwitches {
			x.controls.records.PrefetchRange(int(batch[index].sender.account), 1)
		}
	}
	for index := range batch {
		x.book.PrefetchRecords(&batch[index].prediction)
		x.accounts.balances.PrefetchValues(int(batch[index].sender.account))
	}
	for index := range batch {
		x.book.PrefetchNeighbours(&batch[index].prediction)
	}
}

// prefetchQuotes loads what placing a batch of the quotes of request, from first on, modifies.
func (x *executor) prefetchQuotes(request *protocol.ReplaceLadder, outcomes []protocol.QuoteOutcome, first int) {
	predictions := make([]book.Prediction, 0, book.PrefetchCountMax)
	for index := first; index < min(first+book.PrefetchCountMax, len(outcomes)); index++ {
		if quote := request.GetOrder(index); outcomes[index].Status == protocol.QuotePlaced {
			predictions = append(predictions, book.Prediction{})
			predictions[len(predictions)-1].AddInsertion(x.sender.account, &quote)
		}
	}
	x.prefetchPredictions(predictions)
}

// prefetchInsertions loads what placing up to book.PrefetchCountMax orders modifies.
func (x *executor) prefetchInsertions(orders []book.Order) {
	predictions := make([]book.Prediction, len(orders), book.PrefetchCountMax)
	for index := range orders {
		order := &orders[index]
		predictions[index].AddInsertion(order.Account, &protocol.PlaceOrder{ID: order.ID, Market: order.Market, Side: order.Side, Price: order.Price})
		x.accounts.balances.PrefetchHeaders(int(order.Account), 1)
	}
	x.prefetchPredictions(predictions)
	for index := range orders {
		x.accounts.balances.PrefetchValues(int(orders[index].Account))
	}
}

func (x *executor) prefetchPredictions(predictions []book.Prediction) {
	for index := range predictions {
		x.book.PrefetchEntries(&predictions[index])
	}
	for index := range predictions {
		x.book.PrefetchRecords(&predictions[index])
	}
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
		x.prefetchRemovals(x.book.AppendBest(buffer[:0:progress.nextCount], market, side))
	}
	progress.loadedCount--
}

// prefetchRemovals overlaps the cache misses of closing up to book.PrefetchCountMax orders.
func (s *State) prefetchRemovals(slots []book.Slot) {
	s.book.PrefetchRemovals(slots)
	for _, slot := range slots {
		s.accounts.balances.PrefetchHeaders(int(s.book.Get(slot).Account), 1)
	}
	for _, slot := range slots {
		s.accounts.balances.PrefetchValues(int(s.book.Get(slot).Account))
	}
}

// prefetchSections loads the trade keys of count accounts, whose records must be loaded.
func (t *controlTable) prefetchSections(first, count int) {
	for account := first; account < first+count; account++ {
		if sections := t.getPacked(book.AccountID(account)).sections; sections != nil {
			dense.PrefetchSlice(sections)
		}
	}
}

// prefetchAccounts and prefetchBalances are the two stages of loading count accounts.
func (t *accountTable) prefetchAccounts(first, count int) {
	t.balances.PrefetchHeaders(first, count)
}

func (t *accountTable) prefetchBalances(first, count int) {
	for account := first; account < first+count; account++ {
		t.balances.PrefetchValues(account)
	}
}

// prefetchSenders loads what find reads for each sender in chunk.
func (t *accountTable) prefetchSenders(chunk []instruction) {
	var hashes [instructionsPerChunk]dense.KeyHash
	for index := range chunk {
		hashes[index] = dense.ComputeHash(chunk[index].sender.owner)
		t.idByOwner.Prefetch(hashes[index])
	}
	for _, hash := range hashes[:len(chunk)] {
		account, _ := t.idByOwner.Predict(hash)
		t.balances.PrefetchHeaders(int(account), 1)
	}
}
