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
			x.accounts.balances.PrefetchHeaders(int(account), 1)
			if x.hasDueSwitches {
				x.controls.records.PrefetchRange(int(account), 1)
			}
		}
	}
	if ahead := index + 2*prefetchDistance; ahead < len(chunk) {
		x.book.PrefetchRecords(&chunk[ahead].prediction)
		x.accounts.balances.PrefetchValues(int(chunk[ahead].sender.account))
	}
	if ahead := index + prefetchDistance; ahead < len(chunk) {
		x.book.PrefetchNeighbours(&chunk[ahead].prediction)
	}
}

// prefetchMakers precedes the removal of the best order of side. It runs one stage for each of the next ones.
func (x *executor) prefetchMakers(market protocol.MarketID, side protocol.Side) {
	first, second := x.book.PredictMakers(market, side)
	x.prefetchRemoval(second)
	x.prefetchAccountLists(x.book.Get(first).Account)
}

// prefetchAccountLists is the stage after prefetchRemoval.
func (s *State) prefetchAccountLists(account book.AccountID) {
	s.book.PrefetchAccountLists(account)
	s.accounts.balances.PrefetchValues(int(account))
}

// prefetchRemoval overlaps the cache misses of closing the order in slot, except those that depend on its account's record.
func (s *State) prefetchRemoval(slot book.Slot) {
	s.book.PrefetchRemoval(slot)
	s.accounts.prefetchAccounts(int(s.book.Get(slot).Account), 1)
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
