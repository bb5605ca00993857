package controller

import (
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
)

// laterBlocksMax bounds restoredState.laterBlocks while no endpoint serves the earlier headers.
const laterBlocksMax = 1 << 16

// heightRange bounds the excusedHeight that the chain up to a block implies. The bounds differ only after ReplaceChain,
// because a state does not show which of its blocks started a fork.
type heightRange struct{ min, max uint64 }

// HeaderRange names the headers from FirstHeight up to the block Last.
type HeaderRange struct {
	FirstHeight uint64
	Last        ledger.BlockRef
}

// restoredState describes the head of the chain that ReplaceChain took.
type restoredState struct {
	headers HeaderRange
	// branch is that of the head if hasBranch, which SetEarlierBranches sets.
	branch    uint64
	hasBranch bool
	// withoutForks bounds the excusedHeight of that head if none of headers starts a branch.
	withoutForks heightRange
	// laterBlocks holds the blocks of the current chain after that head, until hasBranch.
	laterBlocks []blockDelay
}

// blockDelay has the branch of a block, and the excusedHeight that the block implies unless a fork excuses it.
type blockDelay struct{ branch, excusedHeight uint64 }

// computeExcusedHeight returns the excusedHeight of the block at height. It is monotonic in each argument.
func computeExcusedHeight(height, parentExcusedHeight, ownExcusedHeight uint64, startsBranch bool) uint64 {
	if startsBranch && height-1 <= parentExcusedHeight {
		ownExcusedHeight = height + ledger.FinalityDepth
	}
	return max(parentExcusedHeight, ownExcusedHeight)
}

// updateChainExcusedHeight is updateMissedBlocks without any effect of an orphan, which only some nodes have applied. hasNewBranch is
// set if the header of head has another branch than the last that was applied.
func (c *Controller) updateChainExcusedHeight(head *event.Block, hasNewBranch bool) {
	ownHeight := head.Height
	if c.hasMissedBatch(head) {
		ownHeight = c.computeSigningHeight(c.listSignableBatches()[0])
	}
	isParentBranchUnknown := false
	switch restored := c.restored; {
	case restored == nil:
	case head.Height <= restored.headers.Last.Height || len(restored.laterBlocks) >= laterBlocksMax:
		c.restored = nil
	case !restored.hasBranch:
		index := head.Height - restored.headers.Last.Height - 1
		restored.laterBlocks = append(restored.laterBlocks[:index], blockDelay{head.Source.Branch, ownHeight})
		isParentBranchUnknown = index == 0
	case head.Height == restored.headers.Last.Height+1:
		hasNewBranch = head.Source.Branch != restored.branch
	}
	parent := *c.locateChainExcusedHeight(head.Height - 1)
	if head.Source.Branch == 0 { // No block of this chain has started a branch, as on every EVM chain.
		parent.max, isParentBranchUnknown, hasNewBranch = parent.min, false, false
	}
	*c.locateChainExcusedHeight(head.Height) = heightRange{
		min: computeExcusedHeight(head.Height, parent.min, ownHeight, hasNewBranch && !isParentBranchUnknown),
		max: computeExcusedHeight(head.Height, parent.max, ownHeight, hasNewBranch || isParentBranchUnknown),
	}
}

// resetChainExcusedHeights is updateChainExcusedHeight for a head that this controller has not applied. The state counts the
// missed blocks. A fork may excuse none of them, or may have started at the head.
func (c *Controller) resetChainExcusedHeights() {
	head := c.chain.Head()
	lastPunctualHeight := head.Height - c.getRegistry().CountMissedBlocks()
	excused := heightRange{lastPunctualHeight, lastPunctualHeight}
	c.restored = nil
	if head.Height > 0 && !c.config.Genesis.ChainID.IsEVM() {
		if batches := c.chain.State().Payouts().Outstanding(); len(batches) > 0 {
			excused.max = max(excused.max, min(head.Height, c.computeSigningHeight(batches[0])))
		}
		// A fork at the first of these headers, or before it, excuses no block after lastPunctualHeight.
		c.restored = &restoredState{withoutForks: excused, headers: HeaderRange{
			FirstHeight: lastPunctualHeight - min(lastPunctualHeight, ledger.FinalityDepth),
			Last:        ledger.BlockRef{Height: head.Height, Hash: head.BlockHash},
		}}
		excused.max = head.Height + ledger.FinalityDepth
	}
	for index := range c.chainExcusedHeights {
		c.chainExcusedHeights[index] = excused
	}
}

// getMissingHeaders returns the headers whose branches SetEarlierBranches needs, or the zero value.
func (c *Controller) getMissingHeaders() HeaderRange {
	if c.restored == nil || c.restored.hasBranch || c.state == Halted {
		return HeaderRange{}
	}
	return c.restored.headers
}

// SetEarlierBranches takes the branch of each of headers, oldest first, and does nothing unless those are Status.MissingHeaders.
// The bounds still differ after a fork at the first missed block or the two before it: it excuses nothing if an older batch was late then.
func (c *Controller) SetEarlierBranches(headers HeaderRange, branches []uint64) {
	if headers != c.getMissingHeaders() {
		return
	}
	restored := c.restored
	c.restored = &restoredState{headers: headers, branch: branches[len(branches)-1], hasBranch: true}
	excused, height, branch := restored.withoutForks, headers.FirstHeight, branches[0]
	for _, next := range branches[1:] {
		height++
		excused.max, branch = computeExcusedHeight(height, excused.max, 0, next != branch), next
	}
	*c.locateChainExcusedHeight(height) = excused
	for _, block := range restored.laterBlocks {
		height++
		excused.min = computeExcusedHeight(height, excused.min, block.excusedHeight, block.branch != branch)
		excused.max = computeExcusedHeight(height, excused.max, block.excusedHeight, block.branch != branch)
		*c.locateChainExcusedHeight(height), branch = excused, block.branch
	}
}

func (c *Controller) locateChainExcusedHeight(height uint64) *heightRange {
	return &c.chainExcusedHeights[height%uint64(len(c.chainExcusedHeights))]
}
