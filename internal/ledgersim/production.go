package ledgersim

import "github.com/kaldera-market/kaldera/ledger"

// ProduceBlock executes the pending transactions that fit and returns the new head. A timestamp
// before the parent's is raised to it. A split in progress ends, and its competing branch loses.
func (l *Ledger) ProduceBlock(timestampMs uint64) *Block {
	l.abandonSplit()
	return l.produceBlock(timestampMs, l.getHeadBlock().Branch)
}

// SetBranchMin sets the least ledger.Header.Branch of the blocks that l produces.
func (l *Ledger) SetBranchMin(branchMin uint64) { l.branchMin = branchMin }

// SetEpoch puts the blocks that l produces in epoch, and keeps forks from replacing a block of an earlier one.
func (l *Ledger) SetEpoch(epoch uint64) {
	l.epoch = epoch
	l.SetBranchMin(ledger.ComputeFirstBranch(epoch))
}

// UpgradeHeaders gives every block that l produces from now on header version 2. Only the chain records the switch:
// a Ledger that is restored without such a block produces version 1 again.
func (l *Ledger) UpgradeHeaders() { l.headerVersion = ledger.Version2 }

func (l *Ledger) produceBlock(timestampMs, branch uint64) *Block {
	parent := l.getHeadBlock()
	timestampMs = max(timestampMs, parent.TimestampMs)
	record := &undoRecord{entries: l.selectEntries(timestampMs), accountCountBefore: len(l.state.accounts)}
	for _, selected := range record.entries {
		l.state.executeEntry(selected)
	}
	header := ledger.Header{
		Height:      parent.Height + 1,
		Parent:      parent.Hash,
		TimestampMs: timestampMs,
		Branch:      max(branch, l.branchMin),
		Handovers:   parent.Handovers,
	}
	if l.headerVersion == ledger.Version2 {
		header.IntervalMs = l.options.IntervalMs
	}
	if l.nextProducer != nil {
		header.HandOver(l.state.chainID, l.producer, l.nextProducer.PublicKey())
		l.producer, l.nextProducer = l.nextProducer, nil
	}
	block := signBlock(l.state.chainID, l.producer, header, record.entries)
	l.appendBlock(block, record)
	l.mempool.unswept = record
	return block
}

// getMempool returns the mempool, after removing what the last block executed or made obsolete. That takes a third
// to a half of a block's production, so it waits for the next use, when the block is already on its way.
func (l *Ledger) getMempool() *mempool {
	pool := l.mempool
	if record := pool.unswept; record != nil {
		pool.unswept, pool.evictionIndex = nil, nil
		for _, executed := range record.entries {
			pool.removeEntry(executed)
		}
		pool.sweepEntries(l.isObsolete)
	}
	return pool
}
