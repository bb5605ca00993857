package consensus

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// Loss is what the ledger gives up of another copy of the chain if it continues from a Chain.
type Loss struct {
	// FinalBlockCount is the least number of the copy's final blocks that the Chain lacks.
	FinalBlockCount uint64
	// IsExact is set if a matching hash shows that the Chain has the copy's other final blocks.
	IsExact bool
	// ConflictHeight, unless 0, is the lowest height at which the Chain is known to have another block than a final one of the copy.
	ConflictHeight uint64
}

// ComputeLoss compares c with a copy whose head is at headHeight. blocks holds those of the copy's blocks whose hashes are known, in
// any order. Heights alone never show that nothing is lost, because the last blocks of c may be orphans.
func (c Chain) ComputeLoss(headHeight uint64, blocks []ledger.BlockRef) (loss Loss, _ error) {
	finalHeight := ledger.ComputeFinalHeight(headHeight)
	keptHeightMax, matchedHeight := min(c.Head.Height, finalHeight), uint64(0)
	for _, block := range blocks {
		if block.Height > c.Head.Height {
			continue
		}
		switch hash, err := c.FindHash(block.Height); {
		case err != nil:
			return Loss{FinalBlockCount: finalHeight - keptHeightMax}, err
		case hash == block.Hash:
			matchedHeight = max(matchedHeight, block.Height)
		case 0 < block.Height && block.Height <= keptHeightMax:
			loss.ConflictHeight, keptHeightMax = block.Height, block.Height-1
		}
	}
	loss.FinalBlockCount, loss.IsExact = finalHeight-keptHeightMax, matchedHeight >= keptHeightMax
	return loss, nil
}

// IsAbove orders losses by their final blocks. At equal counts, one that may be larger is above an exact one.
func (l Loss) IsAbove(other Loss) bool {
	return l.FinalBlockCount > other.FinalBlockCount || (l.FinalBlockCount == other.FinalBlockCount && other.IsExact && !l.IsExact)
}

// String tells an operator what an abandonment costs.
func (l Loss) String() string {
	var conflict, bound string
	if l.ConflictHeight > 0 {
		conflict = fmt.Sprintf("the chain's block %d conflicts with a final one, and ", l.ConflictHeight)
	}
	if !l.IsExact {
		bound = "at least "
	}
	switch {
	case l.FinalBlockCount > 0:
		return fmt.Sprintf("%sabandoning the missing blocks loses %s%d of the final ones", conflict, bound, l.FinalBlockCount)
	case l.IsExact:
		return "abandoning the missing blocks is only a fork"
	}
	return "no header matches the chain, so abandoning the missing blocks may lose final ones"
}

// lossError is an objection. It wraps ErrLostBlocks.
type lossError struct {
	evidence string
	loss     Loss
}

func (e *lossError) Error() string {
	return fmt.Sprintf("%v: %s; %s", ErrLostBlocks, e.evidence, e.loss)
}

func (*lossError) Unwrap() error { return ErrLostBlocks }
