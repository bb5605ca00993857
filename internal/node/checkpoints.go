package node

import (
	"path/filepath"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
)

func (n *node) openSnapshots() {
	n.store = snapshot.OpenStore(filepath.Join(n.Config.DataDirectory, "snapshots"), n.genesis, n.Logger)
	intervals := snapshot.Intervals{Blocks: n.Config.Snapshot.IntervalBlocks, Operations: n.Config.Snapshot.IntervalOperations}
	n.snapshots = snapshot.NewService(n.store, snapshot.Options{IntervalsV1: intervals, ChainLock: n.chainMutex.RLocker()})
}

// loadInitialChain returns the chain of the newest local snapshot.
func (n *node) loadInitialChain() (*replay.Chain, error) {
	chain, err := n.store.LoadChain(n.getHeightMax())
	if err != nil {
		return nil, err
	}
	settings, defaults := n.Config.Snapshot, config.NewDefault().Snapshot
	hasOwnIntervals := settings.IntervalBlocks != defaults.IntervalBlocks || settings.IntervalOperations != defaults.IntervalOperations
	if hasOwnIntervals && chain.State().HasCheckpoints() {
		n.Logger.Warn("the network's parameters have replaced snapshot.interval_blocks and snapshot.interval_operations; remove them")
	}
	n.balances.CaptureState(chain.State())
	return chain, nil
}

// observeCheckpoints passes block, the head of chain, to the balance proofs and the snapshots.
func (n *node) observeCheckpoints(chain *replay.Chain, block *event.Block, ledgerHeight uint64) {
	certificate := n.certifier.ObserveBlock(block)
	n.balances.ObserveBlock(chain.State(), block, certificate, ledgerHeight)
	n.snapshots.ObserveBlock(chain, certificate, ledgerHeight)
}
