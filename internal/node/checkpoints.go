package node

import (
	"math"
	"path/filepath"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
)

func (n *node) openSnapshots() {
	n.store = snapshot.OpenStore(filepath.Join(n.Config.DataDirectory, "snapshots"), n.genesis, n.Logger)
	n.snapshots = snapshot.NewService(n.store, snapshot.Options{IntervalsV1: getIntervalsV1(n.Config), ChainLock: backgroundChainLock{n}})
	n.resumePoints = snapshot.NewResumePoints(filepath.Join(n.Config.DataDirectory, "resume"), n.store, backgroundChainLock{n})
}

// backgroundChainLock is the chain's read lock for work that waits while settlement needs the processor.
type backgroundChainLock struct{ node *node }

func (l backgroundChainLock) Lock() {
	_ = l.node.gate.Wait(l.node.ctx) // A node that stops finishes the work.
	l.node.chainMutex.RLock()
}

func (l backgroundChainLock) Unlock() { l.node.chainMutex.RUnlock() }

// loadInitialChain returns the chain of the newest local snapshot.
func (n *node) loadInitialChain() (*replay.Chain, error) {
	chain, err := n.store.LoadChain(n.getHeightMax())
	if err != nil {
		return nil, err
	}
	n.warnOfIgnoredIntervals(chain.State())
	n.balances.CaptureState(chain.State())
	return chain, nil
}

// observeCheckpoints passes block, the head of chain, to the balance proofs and the snapshots.
func (n *node) observeCheckpoints(chain *replay.Chain, block *event.Block, ledgerHeight uint64) {
	// A starved node skips the same copies as one that is far behind.
	const farAhead = math.MaxUint64
	heightForProofs, heightForSnapshots := ledgerHeight, ledgerHeight
	if n.gate.IsStarved() {
		heightForProofs = farAhead
		// A brief starvation must not cost a whole interval's snapshot if tracking it is cheap. Its encoding waits at the gate.
		if block.OperationCount > snapshot.SmallBlockOperationsMax {
			heightForSnapshots = farAhead
		}
	}
	certificate := n.certifier.ObserveBlock(block)
	n.balances.ObserveBlock(chain.State(), block, certificate, heightForProofs)
	n.snapshots.ObserveBlock(chain, certificate, heightForSnapshots)
	n.resumePoints.ObserveBlock(chain, block, n.status.Load().State == api.StateLive && !n.gate.IsStarved())
}
