package stream

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// Bounds on the blocks from which a cursor can resume.
const (
	windowBlocksMax  = 256
	windowBlocksMin  = 8
	windowRecordsMax = 200_000
)

// window holds the newest blocks, each the child of the one before it.
type window struct {
	// base is the parent of blocks[0].
	base        ledger.BlockRef
	blocks      []*block
	recordCount int
	// followsGap is set while the window is short only because the node skipped the blocks up to base.
	followsGap bool
}

func (w *window) getHead() ledger.BlockRef {
	head, _ := w.findRef(w.base.Height + uint64(len(w.blocks)))
	return head
}

// findRef returns the base or the block at height.
func (w *window) findRef(height uint64) (ledger.BlockRef, bool) {
	switch {
	case height == w.base.Height:
		return w.base, true
	case height < w.base.Height || height-w.base.Height > uint64(len(w.blocks)):
		return ledger.BlockRef{}, false
	default:
		return w.blocks[height-w.base.Height-1].getRef(), true
	}
}

// getBlocksAbove returns the blocks above a height that findRef finds.
func (w *window) getBlocksAbove(height uint64) []*block { return w.blocks[height-w.base.Height:] }

// addBlock makes next the head. Its parent must be the base or one of the blocks.
func (w *window) addBlock(next *block) {
	parentCount := int(next.Block.Height - 1 - w.base.Height)
	for _, replaced := range w.blocks[parentCount:] {
		w.recordCount -= replaced.Count()
	}
	w.blocks = append(slices.Delete(w.blocks, parentCount, len(w.blocks)), next)
	w.recordCount += next.Count()
	for len(w.blocks) > windowBlocksMax || (len(w.blocks) > windowBlocksMin && w.recordCount > windowRecordsMax) {
		w.base = w.blocks[0].getRef()
		w.followsGap = false
		w.recordCount -= w.blocks[0].Count()
		w.blocks = slices.Delete(w.blocks, 0, 1)
	}
}
