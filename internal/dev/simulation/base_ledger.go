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
	epoch     uint64
	// nextFork, unless its depth is 0, replaces the next production.
	nextFork ledgerapi.Fork
	// nextClockJumpMs is added to the timestamp of the next production.
	nextClockJumpMs uint64
	// producedAtMs is the time of the latest production. Timestamps are ahead of it after a jump.
	producedAtMs uint64
}

func newBaseLedger(network *workload.Network) (*baseLedger, error) {
	l := &baseLedger{producer: network.Producer}
	l.options = ledgersim.Options{
		Seed:          network.Seed,
		Profile:       network.Ledger.Profile,
		FindFinalHash: func(height uint64) (ledger.Hash, bool) { return l.blocks[height].Hash, true },
	}
	if l.options.Profile == ledger.ProfileStandard {
		l.options.BlockBytesMax = blockBytesMax
	}
	var err error
	l.Ledger, err = ledgersim.New(network.Ledger, l.producer, l.options)
	if err != nil {
		return nil, err
	}
	genesisBlock, _ := l.GetBlock(0)
	l.blocks = append(l.blocks, genesisBlock)
	return l, nil
}

// produceBlocks advances the head by one height.
func (l *baseLedger) produceBlocks(timestampMs uint64) ledgersim.Extension {
	extension := l.extendOrFork(l.nextFork, timestampMs+l.nextClockJumpMs)
	l.nextFork, l.nextClockJumpMs, l.producedAtMs = ledgerapi.Fork{}, 0, timestampMs
	if extension.Fork != nil {
		l.forks = append(l.forks, *extension.Fork)
	}
	l.blocks = append(l.blocks[:extension.Branch[0].Height], extension.Branch...)
	return extension
}

func (l *baseLedger) extendOrFork(request ledgerapi.Fork, timestampMs uint64) ledgersim.Extension {
	switch {
	case request.Depth == 0 || l.IsSplit():
	case request.Mode == ledgerapi.ForkSplit:
		requireValue(request, l.StartSplit(request.Depth))
	default:
		fork, branch, err := l.Fork(request.Depth, request.Mode, timestampMs)
		return requireValue(ledgersim.Extension{Branch: branch, Fork: &fork}, err)
	}
	return l.ExtendChain(timestampMs)
}

// reloadChain restarts the ledger the way its process does, which empties the mempool.
func (l *baseLedger) reloadChain() {
	l.Ledger = requireValue(ledgersim.DecodeSnapshot(l.EncodeSnapshot(), l.producer, l.options))
	l.SetBranchMin(ledger.ComputeFirstBranch(l.epoch))
	for _, block := range l.blocks[l.Head().Height+1:] {
		requireValue(block, l.ReplayBlock(block.Encoded))
	}
}

// beginEpoch puts the next block in a new epoch.
func (l *baseLedger) beginEpoch() {
	l.epoch++
	l.SetBranchMin(ledger.ComputeFirstBranch(l.epoch))
}
