package book

import (
	"github.com/tidwall/btree"

	"github.com/kaldera-market/kaldera/protocol"
)

// useOrderTree keeps the orders of each side in a B-tree instead of in a list for each level. It
// would save 8 bytes an order. It is off because it is only an experiment; see journal/book-layout.md.
const useOrderTree = false

type rankedOrder struct {
	rank, sequence uint64
	slot           Slot
}

func newOrderTrees() (trees [protocol.MarketsMax][2]*btree.BTreeG[rankedOrder]) {
	isLess := func(a, b rankedOrder) bool { return a.rank < b.rank || (a.rank == b.rank && a.sequence < b.sequence) }
	for market := range trees {
		for side := range trees[market] {
			trees[market][side] = btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true, Degree: 16})
		}
	}
	return trees
}
