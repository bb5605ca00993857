package node

import (
	"math"
	"path/filepath"
	"time"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/ledger"
)

// checkpointRecorder keeps past states: snapshots, resume points and the data of balance proofs.
type checkpointRecorder struct {
	*process
	store        *snapshot.Store
	archive      snapshots.Finder
	snapshots    *snapshot.Service
	certifier    prover.Certifier
	balances     prover.Balances
	resumePoints *snapshot.ResumePoints
}

func newCheckpointRecorder(p *process, chain *chainGuard) *checkpointRecorder {
	store := snapshot.OpenStore(filepath.Join(p.Config.DataDirectory, "snapshots"), p.genesis, p.Logger)
	lock := backgroundChainLock{p, chain}
	isElected := func(key ledger.PublicKey) (isMember bool) {
		chain.ReadChain(func(current *replay.Chain) {
			operator, found := current.State().Signers().FindOperatorByKey(key)
			isMember = found && current.State().Signers().Elected().HasMember(operator.Owner)
		})
		return isMember
	}
	return &checkpointRecorder{
		process: p, store: store, archive: p.newArchiveFinder(),
		snapshots:    snapshot.NewService(store, snapshot.Options{ChainLock: lock, IsElected: isElected}),
		resumePoints: snapshot.NewResumePoints(filepath.Join(p.Config.DataDirectory, "resume"), store, lock),
	}
}

// newArchiveFinder searches the archives that the ledger's endpoints pass on, starting with the active endpoint.
func (p *process) newArchiveFinder() snapshots.Finder {
	finder := snapshots.Finder{Genesis: p.genesis, GetHeads: p.ledger.GetHeads, Logger: p.Logger}
	for offset := range p.Config.Ledger.URLs {
		if !p.genesis.ChainID.IsEVM() {
			finder.Stores = append(finder.Stores, archive.NewDynamicLedgerStore(func() string { return p.ledger.GetEndpointURL(offset) }))
		}
	}
	return finder
}

// backgroundChainLock is the chain's read lock for work that waits while settlement needs the processor.
type backgroundChainLock struct {
	*process
	chain *chainGuard
}

func (l backgroundChainLock) Lock() {
	_ = l.gate.Wait(l.ctx) // A node that stops finishes the work.
	l.chain.mutex.RLock()
}

func (l backgroundChainLock) Unlock() { l.chain.mutex.RUnlock() }

// loadInitialChain returns frozen or, if that is nil, the chain of the newest local snapshot.
func (r *checkpointRecorder) loadInitialChain(frozen *replay.Chain) (chain *replay.Chain, err error) {
	if chain = frozen; chain == nil {
		chain, err = r.store.LoadChain(r.getHeightMax())
	}
	if err != nil {
		return nil, err
	}
	r.balances.CaptureState(chain.State())
	return chain, nil
}

// observeBlock passes block, the head of chain, to the balance proofs and the snapshots.
func (r *checkpointRecorder) observeBlock(chain *replay.Chain, block *event.Block, ledgerHeight uint64, isLive bool) {
	defer r.metrics.observeStage(stageCapture, time.Now())
	// A starved node skips the same copies as one that is far behind.
	const farAhead = math.MaxUint64
	heightForProofs, heightForSnapshots := ledgerHeight, ledgerHeight
	if r.gate.IsStarved() {
		heightForProofs = farAhead
		r.snapshots.ShedCaptures(block.ComputeWeight())
		r.resumePoints.ShedCaptures(block.ComputeWeight())
		// A brief starvation must not cost a whole interval's snapshot if tracking it is cheap. Its encoding waits at the gate.
		if block.OperationCount > snapshot.SmallBlockOperationsMax {
			heightForSnapshots = farAhead
		}
	}
	certificate := r.certifier.ObserveBlock(block)
	r.balances.ObserveBlock(chain.State(), block, certificate, heightForProofs)
	r.snapshots.ObserveBlock(chain, certificate, heightForSnapshots)
	r.resumePoints.ObserveBlock(chain, block, isLive && !r.gate.IsStarved())
}

// LoadChain implements server.Backend.
func (r *checkpointRecorder) LoadChain(heightMax uint64) (*replay.Chain, error) {
	return r.store.LoadChain(heightMax)
}

// FindSnapshotHeight implements server.Backend.
func (r *checkpointRecorder) FindSnapshotHeight(heightMax uint64) uint64 {
	for _, checkpoint := range r.store.ListCheckpoints() {
		if checkpoint.Height <= heightMax {
			return checkpoint.Height
		}
	}
	return r.genesis.Start.Height
}
