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
	// OpenEVM, if set, replaces the simulated ledger by an EVM chain.
	OpenEVM func(context.Context, devnet.Options) (BaseLedger, error)
	// OnProgress, if set, is called after each block. Blocks above lastHeight wait for the payouts.
	OnProgress func(height, lastHeight uint64)
}

// runner holds the state of one run.
type runner struct {
	options      Options
	plan         *plan
	base         BaseLedger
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
	if err := r.openBaseLedger(ctx, trace); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.base.Close()) }()
	if err := r.startNetwork(ctx); err != nil {
		return nil, err
	}
	sender, err := r.base.NewSender(ctx, senderOptions)
	if err != nil {
		return nil, err
	}
	defer sender.Close()
	r.submitter = newSubmitter(sender, r.cluster.Network)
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

func (r *runner) openBaseLedger(ctx context.Context, trace *workload.Trace) (err error) {
	options := devnet.Options{
		Directory: r.options.Directory, Executable: r.options.Executable, Purpose: devnet.PurposeScenario,
		Genesis: trace.Genesis, Seed: r.options.Seed, BlockInterval: r.options.BlockInterval,
		WaitForFinality: r.options.WaitForFinality, OnCrash: r.recordCrash,
	}
	if r.options.OpenEVM == nil {
		r.base = simulatedLedger{r}
		r.cluster, err = devnet.Open(options)
		return err
	}
	if err := checkEVMTrace(trace.WithContext(ctx)); err != nil {
		return err
	}
	if r.base, err = r.options.OpenEVM(ctx, options); err == nil {
		r.cluster = r.base.GetCluster()
	}
	return err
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
	if err := r.base.StartNetwork(ctx); err != nil {
		return err
	}
	r.producedAt = time.Now()
	_, err = r.base.SaveManifest()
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
