package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/node/headstore"
	"github.com/kaldera-market/kaldera/internal/node/server"
	"github.com/kaldera-market/kaldera/internal/util/wait"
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
	// ignoresStarvation lets a test's node save snapshots and serve reads however slow the machine is.
	ignoresStarvation bool
	// isProvisional is set if the run begins with an empty data directory.
	isProvisional bool
}

// node creates the parts of a running node, connects them and starts them.
type node struct {
	*process
	chain       chainGuard
	steps       *stepRunner
	status      *statusPublisher
	checkpoints *checkpointRecorder
	recovery    *recovery
	prices      *priceSources
	server      *server.Server
	reports     *reportRunner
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
	// Timeouts, pings and heartbeats end dead connections, so TCP keep-alive would only add packets for each idle one.
	apiListener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", options.Config.API.Listen)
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
	options.isProvisional = isDataDirectoryEmpty(options.Config.DataDirectory)
	shared, err := newProcess(ctx, options)
	if err != nil {
		return err
	}
	n := &node{process: shared}
	if err := n.createParts(); err != nil {
		return err
	}
	n.Logger.Info("node started", "version", n.Version, "genesis_hash", n.genesisHash, "signing_key", n.keys[0].PublicKey(),
		"api", apiListener.Addr().String(), "peer", peerListener.Addr().String())
	defer n.Logger.Info("node stopped")
	n.startTask(n.steps.waitForLastStep)
	n.tasks.Go(func() error { return n.server.Run(n.ctx, apiListener) })
	n.tasks.Go(func() error { return n.startParts(peerListener) })
	return n.tasks.Wait()
}

// createParts connects the parts to each other. None of them runs yet.
func (n *node) createParts() error {
	n.checkpoints = newCheckpointRecorder(n.process, &n.chain)
	n.status = &statusPublisher{process: n.process, handleLedgerHeight: n.handleLedgerHeight}
	n.steps = &stepRunner{
		process: n.process, chain: &n.chain, status: n.status, afterBlock: n.publishBlock,
		afterLedgerConnect: func() { n.server.HandleLedgerConnect() },
		headsWriter:        headstore.NewWriter(n.getHeadsFile(), vfs.Default),
		submitWarning:      rate.Sometimes{Interval: time.Minute},
	}
	n.recovery = &recovery{
		process: n.process, steps: n.steps, status: n.status, checkpoints: n.checkpoints, lagSignal: wait.NewSignal(), missingHeadersSignal: wait.NewSignal(),
	}
	n.status.handleMissingHeaders = n.recovery.missingHeadersSignal.Send
	n.steps.replayMismatch = n.recovery.replayMismatch
	n.status.handleHalt = (&haltHandler{n.process, n.status, n.steps.saveFrozenState}).handleHalt
	verifier, err := replay.NewSharedVerifier(n.genesis, n.producer)
	if err != nil {
		return err
	}
	n.steps.follower = n.steps.createFollower(verifier)
	n.status.isLedgerUnreachable = n.steps.follower.IsLedgerUnreachable
	n.status.getEndpointHeight = func() uint64 { return n.steps.follower.GetHeights().Endpoint }
	n.status.getDeliveryDelay = n.steps.follower.GetExcessiveDelay
	n.status.publishInitialStatus()
	n.prices, err = newPriceSources(n.Config.Price, func() (*protocol.Catalog, bool) {
		status := n.status.status.Load()
		return cmp.Or(status.Catalog, &n.genesis.Catalog), status.State == api.StateLive
	}, n.Logger)
	if err != nil {
		return err
	}
	n.steps.transport, err = n.steps.createTransport(n.checkpoints.snapshots.ServeStream)
	if err != nil {
		return err
	}
	n.reports = newReportRunner(n.process, n.steps)
	n.steps.handleResumptionMessage = n.reports.handlePeerMessage
	n.metrics.registry.MustRegister(stateCollector{n})
	n.server, err = n.createServer()
	return err
}

// publishBlock passes a signed block, the head of chain, to everything that is not on the signing path.
func (n *node) publishBlock(chain *replay.Chain, block *event.Block, ledgerHeight uint64) {
	n.server.PublishBlock(block)
	n.checkpoints.observeBlock(chain, block, ledgerHeight, n.status.GetStatus().State == api.StateLive)
}

func (n *node) handleLedgerHeight(status controller.Status) {
	n.prices.reloadSignal.Send()
	n.recovery.observeLag(status)
}

// startParts loads the state and starts everything that drives the controller. The ledger's endpoints are
// used only once one confirms the genesis. Peers may relay blocks before that: they have the same genesis.
func (n *node) startParts(peerListener net.Listener) error {
	n.startDiscovery()
	frozen := n.loadFrozenState()
	n.status.hasFrozenState = frozen.chain != nil
	chain, err := n.checkpoints.loadInitialChain(frozen.chain)
	if err != nil {
		return err
	}
	loadedHeight := chain.Head().Height
	n.Logger.Info("loaded the state", "height", loadedHeight, "duration", time.Since(n.startTime))
	n.steps.startController(chain, n.prices)
	for _, block := range frozen.blocks {
		if err := n.steps.handleBlock(n.ctx, block, n.savedHalt.HeadHeight); err != nil {
			return err
		}
	}
	n.startTask(n.steps.follower.Run)
	n.startTask(func(ctx context.Context) { n.steps.transport.Run(ctx, peerListener) })
	n.startTask(n.checkpoints.snapshots.Run)
	n.recovery.loadSkippedHeads()
	n.startTask(n.recovery.fetchSnapshots)
	n.startTask(n.recovery.fetchEarlierBranches)
	n.startTask(func(ctx context.Context) { n.recovery.verifySkippedBlocks(ctx, n.server) })
	n.startTask(n.prices.pollURL)
	n.startTask(n.certifyRelays)
	n.startTask(n.reports.runTicks)
	n.startTask(func(ctx context.Context) { n.steps.headsWriter.Run(ctx, n.Logger) })
	n.startTask(func(ctx context.Context) { n.prices.watchFile(ctx, n.steps.setPrices) })
	n.startTask(func(ctx context.Context) { n.recovery.runResumePoints(ctx, loadedHeight) })
	if err := n.waitForLedger(n.steps.awaitLivePeer); err != nil || n.ctx.Err() != nil {
		return err
	}
	n.startTask(n.steps.follower.MonitorEndpoints)
	n.startTask(func(ctx context.Context) { n.watchCustodyPriority(ctx, n.ledger.GetDetails) })
	return n.verifyPrunedCustody()
}
