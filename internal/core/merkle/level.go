package merkle

import (
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// level holds the nodes at one distance from the leaves, and the set of those to recompute.
type level struct {
	hashes []ledger.Hash
	// dirtyBits is that set as a bitmap, and dirtyWords lists its non-zero words.
	dirtyBits  []uint64
	dirtyWords []uint32
}

func (l *level) markDirty(index uint) {
	if index >= uint(len(l.hashes)) {
		l.hashes = append(l.hashes, make([]ledger.Hash, int(index)+1-len(l.hashes))...)
		l.dirtyBits = append(l.dirtyBits, make([]uint64, int(index)/64+1-len(l.dirtyBits))...)
	}
	word := &l.dirtyBits[index/64]
	if *word == 0 {
		l.dirtyWords = append(l.dirtyWords, uint32(index/64))
	}
	*word |= 1 << (index % 64)
}

// drainDirty empties the dirty set and appends it to indexes in ascending order, in which
// neighbouring nodes share cache lines and pages.
func (l *level) drainDirty(indexes []uint32) []uint32 {
	slices.Sort(l.dirtyWords)
	for _, wordIndex := range l.dirtyWords {
		for word := l.dirtyBits[wordIndex]; word != 0; word &= word - 1 {
			indexes = append(indexes, wordIndex*64+uint32(bits.TrailingZeros64(word)))
		}
		l.dirtyBits[wordIndex] = 0
	}
	l.dirtyWords = l.dirtyWords[:0]
	return indexes
}

// getChildren returns the nodes of l whose parent has the given index.
func (l *level) getChildren(parent uint32) []ledger.Hash {
	first := int(parent) * childrenPerNode
	return l.hashes[first:min(first+childrenPerNode, len(l.hashes))]
}

func areAllZero(hashes []ledger.Hash) bool {
	return !slices.ContainsFunc(hashes, func(hash ledger.Hash) bool { return !hash.IsZero() })
}
