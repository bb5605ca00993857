package replay

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
)

// FinalityQueue holds the events of a Chain's blocks until they are final. The zero value is empty.
type FinalityQueue struct{ blocks []*event.Block }

// AddHead replaces the blocks from head's height on, and removes and returns those up to finalHeight, oldest first.
func (q *FinalityQueue) AddHead(head *event.Block, finalHeight uint64) (finalized []*event.Block) {
	isReplaced := func(block *event.Block) bool { return block.Height >= head.Height }
	q.blocks = append(slices.DeleteFunc(q.blocks, isReplaced), head)
	for len(q.blocks) > 0 && q.blocks[0].Height <= finalHeight {
		finalized = append(finalized, q.blocks[0])
		q.blocks = slices.Delete(q.blocks, 0, 1)
	}
	return finalized
}

// ListBlocks returns the blocks that are not final, oldest first. The caller must not modify the slice.
func (q *FinalityQueue) ListBlocks() []*event.Block { return q.blocks }
