package ledgersim

import "github.com/kaldera-market/kaldera/ledger"

// ProduceBlock executes the pending transactions that fit and returns the new head. A timestamp
// before the parent's is raised to it. A split in progress ends, and its rival branch loses.
func (l *Ledger) ProduceBlock(timestampMs uint64) *Block {
	l.abandonSplit()
	return l.produceBlock(timestampMs, l.getHeadBlock().Branch)
}

func (l *Ledger) produceBlock(timestampMs, branch uint64) *Block {
	parent := l.getHeadBlock()
	record := &undoRecord{accountCountBefore: len(l.state.accounts)}
	record.entries = l.executePending()
	header := ledger.Header{
		Height:      parent.Height + 1,
		Parent:      parent.Hash,
		TimestampMs: max(timestampMs, parent.TimestampMs),
		Branch:      branch,
	}
	block := signBlock(l.state.chainID, l.producer, header, record.entries)
	l.appendBlock(block, record)
	l.mempool.sweepEntries(l.isObsolete)
	return block
}

// executePending selects and executes the transactions of the next block.
func (l *Ledger) executePending() []*entry {
	entries := l.selectEntries()
	l.mempool.evictionIndex = nil
	for _, selected := range entries {
		l.state.executeEntry(selected)
		l.mempool.removeEntry(selected)
	}
	return entries
}
