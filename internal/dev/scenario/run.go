package scenario

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
)

// Options configures Run.
type Options struct {
	Directory string
	// Executable is the path of the kaldera binary.
	Executable      string
	Seed            uint64
	BlockInterval   time.Duration
	WaitForFinality bool
	// IsLockstep produces each block as soon as the healthy nodes have handled the previous one,
	// however long they take. The result then does not depend on the machine's speed, which suits
	// tests and small machines. It is off by default because latency in blocks then says nothing
	// about real time. See journal/scenarios.md.
	IsLockstep bool
	// OnProgress, if set, is called after each block. Blocks above lastHeight wait for the payouts.
	OnProgress func(height, lastHeight uint64)
}

// runner holds the state of one run.
type runner struct {
	options      Options
	plan         *plan
	cluster      *devnet.Cluster
	submitter    *submitter
	load         *backgroundLoad
	observer     *observer
	availability *availability
	report       *Report

	// blocks is indexed by height.
	blocks []blockRecord
	// producedAt is when the ledger published its head.
	producedAt time.Time
	// startedNodes lists the nodes whose process was started for the next block.
	startedNodes []*devnet.Node
	// signingKeys holds every key that a node has had.
	signingKeys map[ledger.PublicKey]*ledger.PrivateKey
	// theftID is the transaction of the first steal line that the ledger accepted.
	theftID ledger.Hash

	crashMutex sync.Mutex
	crashes    []error
}

// blockRecord is what the runner knows about a block and the audit cannot know.
type blockRecord struct {
	// isOutage is set if no threshold was available for the whole interval before the block.
	isOutage bool
	// deadSignerTransferCount counts the payouts that carry the signature of a node that has no process.
	deadSignerTransferCount int
	refusedReplayCount      int
	rulesVersion            uint64
}

// Run starts a network from the trace's genesis, plays the trace, waits for its payouts, audits the
// chain and stops the network. An error means that the run did not finish; violations are in the report.
func Run(ctx context.Context, trace *workload.Trace, options Options) (_ *Report, err error) {
	options.BlockInterval = cmp.Or(options.BlockInterval, devnet.GetBlockInterval(trace.Genesis.Profile))
	r := &runner{options: options, blocks: make([]blockRecord, 1), report: newReport(options)}
	r.plan, err = buildPlan(trace.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	r.cluster, err = devnet.Open(devnet.Options{
		Directory: options.Directory, Executable: options.Executable, Purpose: devnet.PurposeScenario,
		Genesis: trace.Genesis, Seed: options.Seed, BlockInterval: options.BlockInterval,
		WaitForFinality: options.WaitForFinality, OnCrash: r.recordCrash,
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	if err := r.startNetwork(ctx); err != nil {
		return nil, err
	}
	r.submitter, err = newSubmitter(ctx, r.cluster.Ledger, r.cluster.Network)
	if err != nil {
		return nil, err
	}
	defer r.submitter.sender.Close()
	r.submitter.translator.IsNodeDown = r.isNodeDown
	if err := r.playTrace(ctx, trace.WithLines(r.cluster.Network.CandidateBonds)); err != nil {
		return nil, err
	}
	if err := r.completeReport(ctx); err != nil {
		return nil, err
	}
	if len(r.report.Violations) > 0 {
		return r.report, nil
	}
	// The data of a hundred nodes takes gigabytes, and each node can recompute it from the ledger.
	return r.report, devnet.RunOnNodes(r.cluster.Nodes(), (*devnet.Node).WipeData)
}

func (r *runner) startNetwork(ctx context.Context) (err error) {
	r.observer, err = newObserver(r.cluster.Network.Exchange, r.cluster.Ledger)
	if err != nil {
		return err
	}
	r.availability = newAvailability(r.cluster, r.options.BlockInterval)
	r.signingKeys = make(map[ledger.PublicKey]*ledger.PrivateKey)
	for node := range workload.NodesMax {
		key := r.cluster.Network.SigningKey(node)
		r.signingKeys[key.PublicKey()] = key
	}
	if err := r.setPrices(1); err != nil {
		return err
	}
	if err := r.cluster.Start(ctx); err != nil {
		return err
	}
	r.producedAt = time.Now()
	_, err = r.cluster.SaveManifest()
	return err
}

func (r *runner) isNodeDown(index int) bool {
	return index >= len(r.cluster.Nodes()) || !r.cluster.Nodes()[index].IsResponsive()
}

func (r *runner) recordCrash(err error) {
	r.crashMutex.Lock()
	defer r.crashMutex.Unlock()
	r.crashes = append(r.crashes, err)
}

func (r *runner) getHeadHeight() uint64 { return uint64(len(r.blocks) - 1) }
