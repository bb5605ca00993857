package ledgersim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var errSplitInProgress = errors.New("a split is in progress; no other fork can start before it ends")

// split is a fork whose two branches grow side by side. The zero value means that there is none.
// Accounts and the mempool follow the branch that will be replaced.
type split struct {
	// fork is complete once competing has fork.Depth blocks.
	fork      ledgerapi.Fork
	competing []*Block
}

func (s *split) hasBlock(ref ledger.BlockRef) bool {
	return slices.ContainsFunc(s.competing, func(block *Block) bool { return block.Ref() == ref })
}

// Extension is the result of advancing the head by one height.
type Extension struct {
	// Branch ends with the new head. It has several blocks only if Fork is set.
	Branch []*Block
	Fork   *ledgerapi.Fork
	// CompetingBranch, during a split, is the whole competing branch. It ends at the height of the head.
	CompetingBranch []*Block
}

// StartSplit makes each of the next depth calls of ExtendChain add a block to two branches. The call
// after them extends the competing branch, which so replaces the other.
func (l *Ledger) StartSplit(depth int) error {
	if l.IsSplit() {
		return errSplitInProgress
	}
	// With one more block, the first block of both branches would be final.
	if depth < 1 || depth > ledger.FinalityDepth {
		return fmt.Errorf("fork depth is %d, expected 1 to %d", depth, ledger.FinalityDepth)
	}
	firstHeight := l.Head().Height + 1
	l.split.fork = ledgerapi.Fork{
		FirstHeight: firstHeight, TipHeight: firstHeight + uint64(depth), Depth: depth, Mode: ledgerapi.ForkSplit,
	}
	return nil
}

// IsSplit reports whether a split has started and not ended.
func (l *Ledger) IsSplit() bool { return l.split.fork.Depth > 0 }

// ExtendChain is ProduceBlock, except that it continues a split.
func (l *Ledger) ExtendChain(timestampMs uint64) Extension {
	if l.IsSplit() && len(l.split.competing) == l.split.fork.Depth {
		return l.adoptCompetingBranch(timestampMs)
	}
	block := l.produceBlock(timestampMs, l.getHeadBlock().Branch)
	if l.IsSplit() {
		l.extendCompetingBranch()
	}
	return Extension{Branch: []*Block{block}, CompetingBranch: slices.Clone(l.split.competing)}
}

// extendCompetingBranch switches to the competing branch, adds a block with those transactions of the head that are
// valid there, and switches back.
func (l *Ledger) extendCompetingBranch() {
	extended := l.split
	pending := l.getMempool()
	head := l.getHeadBlock()
	ownBlocks, ownRecords := l.revertBlocks(len(extended.competing) + 1)
	l.replayOwnBlocks(extended.competing)
	l.mempool = newMempool()
	orphans := ownRecords[len(ownRecords)-1].entries
	shuffleSenders(orphans, rand.New(rand.NewPCG(l.options.Seed, head.Height)))
	for _, orphan := range orphans {
		extended.fork.OrphanedCount++
		if !l.readmitEntry(orphan) {
			extended.fork.DroppedCount++
		}
	}
	extended.competing = append(extended.competing, l.produceBlock(head.TimestampMs, head.Branch+1))
	extended.fork.DroppedCount += l.CountPending()
	l.replayOwnBlocks(ownBlocks)
	l.mempool = pending
	l.split = extended
}

func (l *Ledger) adoptCompetingBranch(timestampMs uint64) Extension {
	ended := l.split
	pendingEntries := l.getMempool().listEntries()
	l.replayOwnBlocks(ended.competing)
	for _, pending := range pendingEntries {
		l.readmitEntry(pending)
	}
	return Extension{Branch: append(ended.competing, l.ProduceBlock(timestampMs)), Fork: &ended.fork}
}

func (l *Ledger) abandonSplit() {
	if l.IsSplit() {
		l.split = split{}
		l.getMempool().sweepEntries(func(pending *entry) bool { return pending.isAnchoredToCompetingBranch })
	}
}

func (l *Ledger) replayOwnBlocks(blocks []*Block) {
	for _, block := range blocks {
		if err := l.ReplayBlock(block.Encoded); err != nil {
			panic("ledgersim: cannot replay a block of this ledger: " + err.Error())
		}
	}
}
