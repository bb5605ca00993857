package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
)

// prefetchDistance is the number of instructions that take longer to apply than one cache miss.
const prefetchDistance = 4

// prefetchAhead runs one stage of book.Prediction for each of three instructions after index, so
// that their cache misses overlap with matching. It modifies no state.
func (s *State) prefetchAhead(chunk []instruction, index int) {
	if ahead := index + 3*prefetchDistance; ahead < len(chunk) {
		s.book.PrefetchEntries(&chunk[ahead].prediction)
		if account := chunk[ahead].sender.account; account != noAccount {
			s.accounts.prefetchBalances(int(account), 1)
		}
	}
	if ahead := index + 2*prefetchDistance; ahead < len(chunk) {
		s.book.PrefetchRecords(&chunk[ahead].prediction)
	}
	if ahead := index + prefetchDistance; ahead < len(chunk) {
		s.book.PrefetchNeighbours(&chunk[ahead].prediction)
	}
}

// prefetchRemoval overlaps the cache misses of closing the order in slot. One of its neighbours is
// usually the next order to close.
func (s *State) prefetchRemoval(slot book.Slot) {
	s.book.PrefetchRemoval(slot)
	s.accounts.prefetchAccounts(int(s.book.Get(slot).Account), 1)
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
