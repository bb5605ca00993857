package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/relay"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/node/priority"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/node/server"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Options is what the command line passes to a node.
type Options struct {
	Config      *config.Config
	Logger      *slog.Logger
	Environment Environment
	// Page is the built web page, or nil.
	Page    fs.FS
	Version string
}

// node holds the parts of a running node.
type node struct {
	Options
	genesis     *protocol.Genesis
	genesisHash ledger.Hash
	// keys are the signing keys, newest first.
	keys []*ledger.PrivateKey
	// savedHalt is the halt of an earlier run, or nil. With it the node only replays up to the halt.
	savedHalt *haltFile
	startTime time.Time

	// ctx ends when the node stops, and tasks waits for every goroutine that it started.
	ctx   context.Context
	tasks *errgroup.Group

	ledger       *ledgerclient.Client
	follower     *ledgerclient.Follower
	transport    peer.Network
	store        *snapshot.Store
	snapshots    *snapshot.Service
	certifier    prover.Certifier
	balances     prover.Balances
	resumePoints *snapshot.ResumePoints
	prices       *priceSources
	server       *server.Server
	metrics      *metrics

	// status, counters and attestor are copies that the API and the metrics read without a lock.
	status   atomic.Pointer[server.NodeStatus]
	counters atomic.Pointer[controller.Counters]
	attestor atomic.Pointer[controller.Attestor]
	// haltWithOutflow replaces the halt in status once custody has sent something after a halt for an upgrade.
	haltWithOutflow atomic.Pointer[api.Halt]
	// lagSignal wakes fetchSnapshots.
	lagSignal wait.Signal
	// submitWarning limits the warnings about failed submissions, which the controller retries every block.
	submitWarning rate.Sometimes

	// catchUpMutex keeps a syncing node from replaying while it restores a peer's snapshot, which would
	// take the restore's processor time for blocks that it skips. A live node never waits for it.
	catchUpMutex sync.Mutex
	// gate holds back other work while settlement needs the processor.
	gate priority.Gate
	// interleavedReads is nil unless a block is being applied.
	interleavedReads atomic.Pointer[interleavedReads]
	// chainMutex is write-locked, inside a step, while the chain changes.
	chainMutex sync.RWMutex
	// stepMutex guards stepState.
	stepMutex sync.Mutex
	stepState
}

// Run runs a node until ctx ends. It returns an error only for a problem that waiting cannot solve,
// such as an invalid file, a port in use or a genesis that contradicts the ledger.
func Run(ctx context.Context, options Options) error {
	switch lock, err := lockDataDirectory(options.Config.DataDirectory); {
	case errors.Is(err, syscall.ENOSPC):
		options.Logger.Warn("the disk is full; signing without a data directory", "error", err)
	case err != nil:
		return err
	default:
		defer lock.Close()
	}
	apiListener, err := net.Listen("tcp", options.Config.API.Listen)
	if err != nil {
		return fmt.Errorf("api.listen: %w", err)
	}
	defer apiListener.Close()
	peerListener, err := net.Listen("tcp", options.Config.Peer.Listen)
	if err != nil {
		return fmt.Errorf("peer.listen: %w", err)
	}
	defer peerListener.Close()
	return runWithListeners(ctx, options, apiListener, peerListener)
}

func runWithListeners(ctx context.Context, options Options, apiListener, peerListener net.Listener) error {
	n := &node{
		Options: options, startTime: time.Now(), lagSignal: wait.NewSignal(),
		submitWarning: rate.Sometimes{Interval: time.Minute},
	}
	n.tasks, n.ctx = errgroup.WithContext(ctx)
	if err := n.loadFiles(); err != nil {
		return err
	}
	if err := n.createServices(); err != nil {
		return err
	}
	n.Logger.Info("node started", "version", n.Version, "genesis_hash", n.genesisHash, "signing_key", n.keys[0].PublicKey(),
		"api", apiListener.Addr().String(), "peer", peerListener.Addr().String())
	defer n.Logger.Info("node stopped")
	n.startTask(n.waitForLastStep)
	n.tasks.Go(func() error { return n.server.Run(n.ctx, apiListener) })
	n.tasks.Go(func() error { return n.startController(peerListener) })
	return n.tasks.Wait()
}

// createServices connects the parts to each other. None of them runs yet.
func (n *node) createServices() (err error) {
	n.ledger, err = ledgerclient.NewClient(n.Config.Ledger.URLs, n.Environment.NewLedgerClient)
	if err != nil {
		return err
	}
	verifier, err := replay.NewVerifier(n.genesis)
	if err != nil {
		return err
	}
	n.follower = n.createFollower(verifier)
	n.prices, err = newPriceSources(n.Config.Price, &n.genesis.Catalog, n.Logger)
	if err != nil {
		return err
	}
	n.openSnapshots()
	n.transport, err = n.Environment.NewPeerNetwork(n.keys[0], peer.Config{
		GenesisHash:            n.genesisHash,
		MessageBytesMax:        1 + max(controller.MessageBytesMax, relay.MessageBytesMax),
		Logger:                 n.Logger,
		HandleConnectionChange: n.handleConnectionChange,
		HandleMessage:          n.handlePeerMessage,
		HandleStream:           n.snapshots.ServeStream,
	})
	if err != nil {
		return err
	}
	n.metrics = newMetrics(n)
	n.publishInitialStatus()
	n.server, err = n.createServer()
	return err
}

// startController loads the state and starts everything that drives the controller. The ledger's endpoints are
// used only once one confirms the genesis. Peers may relay blocks before that: they have the same genesis.
func (n *node) startController(peerListener net.Listener) error {
	chain, err := n.loadInitialChain()
	if err != nil {
		return err
	}
	loadedHeight := chain.Head().Height
	n.Logger.Info("loaded the state", "height", loadedHeight, "duration", time.Since(n.startTime))
	controllerConfig := controller.Config{
		Genesis: n.genesis, Keys: n.keys, Endpoint: n.Config.Peer.GetEndpoint(), WaitForFinality: n.Config.WaitForFinality,
	}
	if n.savedHalt != nil {
		controllerConfig.Keys = nil
	}
	n.controller = controller.New(controllerConfig, chain)
	n.runStep(func() {
		n.controller.SetPrices(n.prices.mergePrices())
		n.updatePeers()
	})
	n.startTask(n.follower.Run)
	n.startTask(func(ctx context.Context) { n.transport.Run(ctx, peerListener) })
	n.startTask(n.snapshots.Run)
	n.startTask(n.fetchSnapshots)
	n.startTask(n.verifySkippedBlocks)
	n.startTask(n.prices.pollURL)
	n.startTask(func(ctx context.Context) {
		n.prices.watchFile(ctx, func(prices marketPrices) { n.runStep(func() { n.controller.SetPrices(prices) }) })
	})
	if err := n.waitForLedger(); err != nil || n.ctx.Err() != nil {
		return err
	}
	n.startTask(n.follower.MonitorEndpoints)
	n.startTask(func(ctx context.Context) { n.runResumePoints(ctx, loadedHeight) })
	return nil
}

// startTask runs a task that cannot fail on a goroutine that Run waits for.
func (n *node) startTask(task func(ctx context.Context)) {
	n.tasks.Go(func() error {
		task(n.ctx)
		return nil
	})
}
