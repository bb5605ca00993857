package payout

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/kaldera-market/kaldera/internal/core/merkle"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Consecutive entries share a Merkle leaf, because they usually enter and leave together. The leaf
// derives from the sequence number alone, so the tree needs no slot allocator to be canonical.
const (
	leafCount     = 4096
	leafRunLength = 16
)

// entry is a queued payout. It is immutable.
type entry struct {
	Payout
	// sequence numbers all payouts in the order in which they were queued.
	sequence uint64
	// round is the entry's turn in the round robin between owners; 0 for a limit refund and a late refund.
	round uint64
}

func (e *entry) isLateRefund() bool { return e.Kind == protocol.DepositRefund && e.round == 0 }

// entryIndex orders entries by a key, then oldest first.
type entryIndex struct {
	*btree.BTreeG[indexItem]
	getKey func(*entry) indexKey
}

type indexKey [3]uint64

// indexItem holds what a comparison reads, so that a search does not wait for the memory of each entry that it passes.
type indexItem struct {
	key      indexKey
	sequence uint64
	entry    *entry
}

func (a indexItem) isLess(b indexItem) bool {
	for word := range a.key {
		if a.key[word] != b.key[word] {
			return a.key[word] < b.key[word]
		}
	}
	return a.sequence < b.sequence
}

func newEntryIndex(getKey func(*entry) indexKey) *entryIndex {
	return &entryIndex{btree.NewBTreeGOptions(indexItem.isLess, btree.Options{NoLocks: true, Degree: 16}), getKey}
}

func (x *entryIndex) newItem(e *entry) indexItem { return indexItem{x.getKey(e), e.sequence, e} }

func computeOwnerKey(owner *ledger.Address) indexKey {
	return indexKey{binary.LittleEndian.Uint64(owner[:]), binary.LittleEndian.Uint64(owner[8:]), uint64(binary.LittleEndian.Uint32(owner[16:]))}
}

// queue holds the unsealed payouts. The leaves are the state; the other fields are indexes of them.
type queue struct {
	leaves [leafCount][]*entry
	tree   merkle.Tree
	byID   map[protocol.PayoutID]*entry

	limitRefunds *entryIndex
	// Withdrawals, closing payouts and the deposit refunds that are not late are in each of these.
	byRound, byAmount, byOwner *entryIndex
	// Late refunds are in each of these, and lateAmounts sums them by asset.
	lateByAge, lateByAmount *entryIndex
	lateAmounts             [protocol.PrimaryAssetsMax]uint64
	closingPayoutCount      int
}

func newQueue() *queue {
	return &queue{
		byID:         make(map[protocol.PayoutID]*entry),
		limitRefunds: newEntryIndex(func(*entry) indexKey { return indexKey{} }),
		byRound:      newEntryIndex(func(e *entry) indexKey { return indexKey{e.round} }),
		byAmount:     newEntryIndex(func(e *entry) indexKey { return indexKey{^e.Amount} }),
		byOwner:      newEntryIndex(func(e *entry) indexKey { return computeOwnerKey(&e.Owner) }),
		lateByAge:    newEntryIndex(func(*entry) indexKey { return indexKey{} }),
		lateByAmount: newEntryIndex(func(e *entry) indexKey { return indexKey{^e.Amount} }),
	}
}

func (q *queue) insert(e *entry) {
	leaf, position := q.modifyLeaf(e)
	*leaf = slices.Insert(*leaf, position, e)
	q.byID[e.ID] = e
	for _, index := range q.selectIndexes(e) {
		index.Set(index.newItem(e))
	}
	if e.isLateRefund() {
		q.lateAmounts[e.Asset] += e.Amount
	} else if e.Kind == protocol.ClosingPayout {
		q.closingPayoutCount++
	}
}

func (q *queue) remove(e *entry) {
	leaf, position := q.modifyLeaf(e)
	*leaf = slices.Delete(*leaf, position, position+1)
	delete(q.byID, e.ID)
	for _, index := range q.selectIndexes(e) {
		index.Delete(index.newItem(e))
	}
	if e.isLateRefund() {
		q.lateAmounts[e.Asset] -= e.Amount
	} else if e.Kind == protocol.ClosingPayout {
		q.closingPayoutCount--
	}
}

// selectIndexes returns the indexes that hold e. The first defines its position in the queue.
func (q *queue) selectIndexes(e *entry) []*entryIndex {
	if e.Kind == protocol.LimitRefund {
		return []*entryIndex{q.limitRefunds}
	}
	if e.isLateRefund() {
		return []*entryIndex{q.lateByAge, q.lateByAmount}
	}
	return []*entryIndex{q.byRound, q.byAmount, q.byOwner}
}

// modifyLeaf marks e's leaf dirty and returns it with e's position in it.
func (q *queue) modifyLeaf(e *entry) (leaf *[]*entry, position int) {
	leafIndex := int(e.sequence / leafRunLength % leafCount)
	q.tree.MarkDirty(leafIndex)
	if entries := q.leaves[leafIndex]; len(entries) == 0 || entries[len(entries)-1].sequence < e.sequence {
		return &q.leaves[leafIndex], len(entries)
	}
	position, _ = slices.BinarySearchFunc(q.leaves[leafIndex], e, func(a, b *entry) int {
		return cmp.Compare(a.sequence, b.sequence)
	})
	return &q.leaves[leafIndex], position
}

// findLastRound returns the round of owner's newest withdrawal or deposit refund, or 0.
func (q *queue) findLastRound(owner ledger.Address) (round uint64) {
	last := indexItem{key: computeOwnerKey(&owner), sequence: math.MaxUint64}
	q.byOwner.Descend(last, func(item indexItem) bool {
		if item.key == last.key {
			round = item.entry.round
		}
		return false
	})
	return round
}

// countAhead returns the number of entries that precede e: limit refunds, then the round robin, then late refunds.
func (q *queue) countAhead(e *entry) int {
	index := q.selectIndexes(e)[0]
	count := sort.Search(index.Len(), func(position int) bool {
		other, _ := index.GetAt(position)
		return !other.isLess(index.newItem(e))
	})
	if index != q.limitRefunds {
		count += q.limitRefunds.Len()
	}
	if index == q.lateByAge {
		count += q.byRound.Len()
	}
	return count
}

// countWithoutLateRefunds returns the number of entries that any batch may take.
func (q *queue) countWithoutLateRefunds() int { return len(q.byID) - q.lateByAge.Len() }

func (q *queue) computeRoot() ledger.Hash {
	return q.tree.ComputeRoot(leafCount, func(buffer []byte, leafIndex int) []byte {
		for _, e := range q.leaves[leafIndex] {
			buffer = e.appendTo(buffer)
		}
		return buffer
	})
}

// scanEntries calls visit with each entry in queue order, until visit returns false.
func (q *queue) scanEntries(visit func(*entry) bool) {
	proceed := true
	for _, index := range []*entryIndex{q.limitRefunds, q.byRound, q.lateByAge} {
		index.Scan(func(item indexItem) bool {
			proceed = proceed && visit(item.entry)
			return proceed
		})
	}
}
