package ledgersim

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// dropDivisor makes ledgerapi.ForkDrop drop one orphaned transaction in this many.
const dropDivisor = 4

// Fork replaces the top depth blocks by a branch of depth+1 blocks, which it returns. It takes the
// place of ProduceBlock: the pending transactions that are still valid go into the branch's tip,
// which has the given timestamp. The other blocks keep the timestamps of those that they replace.
func (l *Ledger) Fork(depth int, mode ledgerapi.ForkMode, timestampMs uint64) (ledgerapi.Fork, []*Block, error) {
	if err := mode.Validate(); err != nil {
		return ledgerapi.Fork{}, nil, err
	}
	switch {
	case mode == ledgerapi.ForkSplit:
		return ledgerapi.Fork{}, nil, fmt.Errorf("a fork of mode %q spans several blocks; start it as a split", mode)
	case l.IsSplit():
		return ledgerapi.Fork{}, nil, errSplitInProgress
	}
	if err := l.checkForkDepth(depth); err != nil {
		return ledgerapi.Fork{}, nil, err
	}
	oldHead := l.getHeadBlock()
	pendingEntries := l.getMempool().listEntries()
	replacedBlocks, replacedRecords := l.revertBlocks(depth)
	// Every entry passes admission again, which purges dead anchors and unfunded transfers.
	l.mempool = newMempoolWithCapacity(max(len(pendingEntries), len(replacedRecords[0].entries)))

	fork := ledgerapi.Fork{FirstHeight: replacedBlocks[0].Height, TipHeight: oldHead.Height + 1, Depth: depth, Mode: mode}
	random := rand.New(rand.NewPCG(l.options.Seed, fork.TipHeight))
	var branch []*Block
	for index, record := range replacedRecords {
		fork.OrphanedCount += len(record.entries)
		shuffleSenders(record.entries, random)
		for _, orphan := range record.entries {
			if (mode == ledgerapi.ForkDrop && random.IntN(dropDivisor) == 0) || !l.readmitEntry(orphan) {
				fork.DroppedCount++
			}
		}
		branch = append(branch, l.produceBlock(replacedBlocks[index].TimestampMs, oldHead.Branch+1))
		if pool := l.mempool; len(pool.unswept.entries) == len(pool.byID) { // The block has all orphans, as it usually does.
			pool.removeAll()
		}
	}
	for _, pending := range pendingEntries {
		l.readmitEntry(pending)
	}
	return fork, append(branch, l.produceBlock(timestampMs, oldHead.Branch+1)), nil
}

// CanFork reports whether Fork may replace the top depth blocks.
func (l *Ledger) CanFork(depth int) bool { return l.checkForkDepth(depth) == nil }

func (l *Ledger) checkForkDepth(depth int) error {
	if depth < 1 || depth > len(l.undoRecords) {
		return fmt.Errorf("fork depth is %d, expected at least 1 and at most the %d blocks that are not final", depth, len(l.undoRecords))
	}
	switch first, handovers := l.blocks[len(l.blocks)-depth], l.getHeadBlock().Handovers; {
	case handovers.Len() > 0 && handovers.GetLast().Height >= first.Height: // The ledger no longer signs with the key before.
		return fmt.Errorf("a fork of depth %d would replace the handover of the producer key", depth)
	case first.GetEpoch() < l.epoch: // A resume can lose the descendants that made this block final.
		return fmt.Errorf("a fork of depth %d would replace block %d, which precedes the ledger's resume and may be final", depth, first.Height)
	}
	return nil
}

// revertBlocks rolls back the top count blocks and returns them with their undo records, oldest first.
func (l *Ledger) revertBlocks(count int) ([]*Block, []*undoRecord) {
	blocks, records := slices.Clone(l.blocks[len(l.blocks)-count:]), slices.Clone(l.undoRecords[len(l.undoRecords)-count:])
	l.blocks, l.undoRecords = l.blocks[:len(l.blocks)-count], l.undoRecords[:len(l.undoRecords)-count]
	for _, record := range slices.Backward(records) {
		l.state.revertBlock(record)
	}
	return blocks, records
}

// shuffleSenders puts the senders of entries in a random order and keeps the order of each one's entries.
func shuffleSenders(entries []*entry, random *rand.Rand) {
	var groups [][]*entry
	original, groupIndexes := slices.Clone(entries), make(map[int]int, len(entries))
	for index, shuffled := range original {
		if groupIndex, found := groupIndexes[shuffled.senderIndex]; found {
			groups[groupIndex] = append(groups[groupIndex], shuffled)
		} else {
			groupIndexes[shuffled.senderIndex], groups = len(groups), append(groups, original[index:index+1:index+1])
		}
	}
	for _, groupIndex := range random.Perm(len(groups)) {
		entries = entries[copy(entries, groups[groupIndex]):]
	}
}
