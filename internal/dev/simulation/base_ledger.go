package simulation

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// baseLedger is the ledger process and its disk.
type baseLedger struct {
	*ledgersim.Ledger
	producer *ledger.PrivateKey
	options  ledgersim.Options
	// blocks is the current chain, indexed by height.
	blocks    []*ledgersim.Block
	forks     []ledgerapi.Fork
	isStopped bool
	// nextFork, unless its depth is 0, replaces the next production.
	nextFork ledgerapi.Fork
}

func newBaseLedger(network *workload.Network) (*baseLedger, error) {
	l := &baseLedger{producer: network.Producer}
	l.options = ledgersim.Options{
		Seed:          network.Seed,
		FindFinalHash: func(height uint64) (ledger.Hash, bool) { return l.blocks[height].Hash, true },
	}
	var err error
	if l.Ledger, err = ledgersim.New(network.Ledger, l.producer, l.options); err != nil {
		return nil, err
	}
	genesisBlock, _ := l.GetBlock(0)
	l.blocks = append(l.blocks, genesisBlock)
	return l, nil
}

// produceBlocks returns the new head, preceded by the rest of its branch after a fork.
func (l *baseLedger) produceBlocks(timestampMs uint64) []*ledgersim.Block {
	if l.nextFork.Depth == 0 {
		block := l.ProduceBlock(timestampMs)
		l.blocks = append(l.blocks, block)
		return []*ledgersim.Block{block}
	}
	fork, branch, err := l.Fork(l.nextFork.Depth, l.nextFork.Mode, timestampMs)
	l.forks, l.nextFork = append(l.forks, requireValue(fork, err)), ledgerapi.Fork{}
	l.blocks = append(l.blocks[:fork.FirstHeight], branch...)
	return branch
}

// reloadChain restarts the ledger the way its process does, which empties the mempool.
func (l *baseLedger) reloadChain() {
	l.Ledger = requireValue(ledgersim.DecodeSnapshot(l.EncodeSnapshot(), l.producer, l.options))
	for _, block := range l.blocks[l.Head().Height+1:] {
		requireValue(block, l.ReplayBlock(block.Encoded))
	}
}
