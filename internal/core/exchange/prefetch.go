package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// prefetchDistance is the number of instructions that take longer to apply than one cache miss.
const prefetchDistance = 4

// prefetchAhead runs one stage of book.Prediction for each of three instructions after index, so
// that their cache misses overlap with matching. It modifies no state.
func (x *executor) prefetchAhead(chunk []instruction, index int) {
	if ahead := index + 4*prefetchDistance; ahead < len(chunk) {
		dense.Prefetch(&chunk[ahead]) // Another core wrote it.
	}
	if ahead := index + 3*prefetchDistance; ahead < len(chunk) {
		dense.PrefetchBoxed(chunk[ahead].operation)
		x.book.PrefetchEntries(&chunk[ahead].prediction)
		if account := chunk[ahead].sender.account; account != noAccount {
			x.accounts.prefetchBalances(int(account), 1)
			x.prefetchControlPointer(account)
		}
	}
	if ahead := index + 2*prefetchDistance; ahead < len(chunk) {
		x.book.PrefetchRecords(&chunk[ahead].prediction)
		x.prefetchControlRecord(chunk[ahead].sender.account)
	}
	if ahead := index + prefetchDistance; ahead < len(chunk) {
		x.book.PrefetchNeighbours(&chunk[ahead].prediction)
	}
}

// prefetchMakers precedes the removal of the best order of side. It runs one stage for each of the next ones.
func (x *executor) prefetchMakers(market protocol.MarketID, side protocol.Side) {
	x.prefetchRemoval(x.book.PredictMaker(market, side))
}

// prefetchControlPointer and prefetchControlRecord are the two stages of loading what triggerSwitchIfDue reads.
func (x *executor) prefetchControlPointer(account book.AccountID) {
	if x.hasDueSwitches {
		x.controls.records.PrefetchRange(int(account), 1)
	}
}

func (x *executor) prefetchControlRecord(account book.AccountID) {
	if !x.hasDueSwitches {
		return
	}
	if record := x.controls.findRecord(account); record != nil {
		dense.Prefetch(record)
	}
}

// prefetchRemoval overlaps the cache misses of closing the order in slot. One of its neighbours is
// usually the next order to close.
func (s *State) prefetchRemoval(slot book.Slot) {
	s.book.PrefetchRemoval(slot)
	s.accounts.prefetchAccounts(int(s.book.Get(slot).Account), 1)
}

// prefetchRemovalsAfter precedes the closure at index in a list of count orders. It runs one stage for each of two
// later ones.
func (s *State) prefetchRemovalsAfter(index, count int, getSlot func(index int) book.Slot) {
	if ahead := index + 2*prefetchDistance; ahead < count {
		dense.Prefetch(s.book.Get(getSlot(ahead)))
	}
	if ahead := index + prefetchDistance; ahead < count {
		s.prefetchRemoval(getSlot(ahead))
	}
}

// prefetchTradeKeys loads what hashing the records of count accounts reads.
func (t *controlTable) prefetchTradeKeys(first, count int) {
	for account := first; account < first+count; account++ {
		if record := t.findRecord(book.AccountID(account)); record != nil {
			dense.PrefetchSlice(record.TradeKeys)
		}
	}
}

func (t *accountTable) prefetchBalances(firstAccount, accountCount int) {
	t.balances.PrefetchRange(firstAccount*t.assetCount, accountCount*t.assetCount)
}

func (t *accountTable) prefetchAccounts(first, count int) {
	t.owners.PrefetchRange(first, count)
	t.prefetchBalances(first, count)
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
		t.owners.PrefetchRange(int(account), 1)
	}
}
