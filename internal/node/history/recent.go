package history

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// recentBlocks is the end of the chain, in memory: the blocks that are not final and the final ones
// that the database lacks. It is immutable.
type recentBlocks struct {
	head        Block
	finalHeight uint64
	// blocks ends with head, and each is the parent of the next. It is empty before the first block.
	blocks []*indexedBlock
	// replaced is closed when a newer value is published.
	replaced chan struct{}
}

// getFirstHeight returns the height below which reads go to the database.
func (r *recentBlocks) getFirstHeight() uint64 { return r.head.Height + 1 - uint64(len(r.blocks)) }

// getFinalBlocks returns the blocks at or below the final height.
func (r *recentBlocks) getFinalBlocks() []*indexedBlock {
	return r.blocks[:max(0, len(r.blocks)-int(r.head.Height-r.finalHeight))]
}

// addBlock returns the chain that ends with block, which may follow the head, replace blocks after
// a fork, follow a gap, or restart a replay from further back.
func (r *recentBlocks) addBlock(block *indexedBlock) *recentBlocks {
	next := &recentBlocks{head: block.Block, finalHeight: ledger.ComputeFinalHeight(block.Height), replaced: make(chan struct{})}
	if block.Height > r.finalHeight {
		next.finalHeight = max(next.finalHeight, r.finalHeight)
	}
	// Only the parent hash proves that no fork happened during a gap.
	parentIndex := slices.IndexFunc(r.blocks, func(candidate *indexedBlock) bool { return candidate.BlockHash == block.parent })
	next.blocks = slices.Concat(r.blocks[:parentIndex+1], []*indexedBlock{block})
	return next
}

// trimBlocks drops the oldest final blocks while they are saved or the final ones exceed sizeBytesMax.
// One block counts for at most half of that, because its backfill would take more memory. It is called before r is published.
func (r *recentBlocks) trimBlocks(sizeBytesMax int) {
	final, sizeBytes := r.getFinalBlocks(), 0
	for _, block := range final {
		sizeBytes += min(block.getSize(), sizeBytesMax/2)
	}
	for ; len(final) > 0; final = final[1:] {
		if !final[0].isSaved.Load() && (sizeBytes <= sizeBytesMax || len(final) <= backlogBlocksMin) {
			return
		}
		sizeBytes -= min(final[0].getSize(), sizeBytesMax/2)
		r.blocks[0], r.blocks = nil, r.blocks[1:]
	}
}
