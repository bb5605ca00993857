package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// trailingBlockCount is how many blocks the record has after the last request, for its payouts, and how long recording
// then continues, so that every stream passes them.
const trailingBlockCount = 10

type recordOptions struct {
	kalderaPath, evmURL        string
	ledgerURLs                 []string
	nodeURLs, gatewayURLs      []string
	burstHeight                uint64
	seed                       uint64
	traderCount                int
	hasConditions, isLifecycle bool
	typeScriptURL              string
	duration, drainTimeout     time.Duration
}

type recorder struct {
	recordOptions
	*recordWriter
	ledger   *ledgerhttp.Client
	replicas []*ledgerhttp.Client
	// evm is nil on the simulated ledger.
	evm     *evmrpc.Client
	genesis *protocol.Genesis
	keys    []*ledger.PrivateKey
	// keyDirectory holds the key files of the CLI and the connector.
	keyDirectory string
	// fundingKey is the last of keys. It tops up wallets instead of trading.
	fundingKey    *ledger.PrivateKey
	blockInterval time.Duration
	startTime     time.Time
	startCursor   string
	ledgerHeight  atomic.Uint64
	// isDraining is set after the duration or the first SIGINT. No request starts afterwards.
	isDraining atomic.Bool
	// clients[i] prefers gateway i and fails over to the others. The last one has no trader streams.
	clients []*client.Client
	// nodeClients[i] uses only node i.
	nodeClients []*client.Client
	// finalTransactions maps a height to the id of one trader's transaction in that final block.
	finalTransactions sync.Map
	// finalPayouts maps a height to the id of one payout that this final block queued.
	finalPayouts sync.Map
	// streamCursors maps a height to the first cursor that the topic blocks had for it.
	streamCursors sync.Map
	// senders maps the id of each submitted transaction to its ledger.Address.
	senders sync.Map
	// mempoolReports passes a report to probeMempool if that is idle.
	mempoolReports chan stageReport
	// timerDelaysMs belongs to measureTimerDelays until the observers have stopped.
	timerDelaysMs map[int64]int64
}

func recordNetwork(ctx context.Context, options recordOptions, path string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, options.duration+2*options.drainTimeout)
	defer cancel()
	r := &recorder{recordOptions: options, startTime: time.Now(), mempoolReports: make(chan stageReport), timerDelaysMs: map[int64]int64{}}
	if err := options.validateLifecycle(); err != nil {
		return err
	}
	if err := r.connect(ctx); err != nil {
		return err
	}
	if r.keyDirectory, err = os.MkdirTemp("", "promisecheck"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.keyDirectory)) }()
	if err := r.deriveKeys(); err != nil {
		return err
	}
	r.recordWriter, err = createRecord(path)
	if err != nil {
		return err
	}
	lastHeight, err := r.recordTraffic(ctx)
	if err == nil {
		err = r.writeTrailer(ctx, lastHeight)
	}
	return errors.Join(err, r.Close())
}

func (r *recorder) connect(ctx context.Context) (err error) {
	if len(r.nodeURLs) == 0 || len(r.gatewayURLs) == 0 || len(r.ledgerURLs) == 0 || r.traderCount < 2 {
		return errors.New("--nodes, --gateways and --ledger need at least one URL, and --traders must be at least 2")
	}
	if r.evmURL != "" {
		if r.evm, err = evmrpc.New(r.evmURL, nil); err != nil {
			return err
		}
	}
	for index := range len(r.gatewayURLs) + 1 {
		nodes, err := client.New(slices.Concat(r.gatewayURLs[index:], r.gatewayURLs[:index])...)
		if err != nil {
			return err
		}
		r.clients = append(r.clients, nodes.WithHTTPClient(r.newTraderHTTPClient(index == len(r.gatewayURLs))).WithEVMEndpoint(r.evm))
	}
	for _, nodeURL := range r.nodeURLs {
		node, err := client.New(nodeURL)
		if err != nil {
			return err
		}
		r.nodeClients = append(r.nodeClients, node)
	}
	for _, ledgerURL := range r.ledgerURLs {
		replica, err := ledgerhttp.NewClient(ledgerURL)
		if err != nil {
			return err
		}
		r.replicas = append(r.replicas, replica)
	}
	r.ledger, err = ledgerhttp.NewFailoverClient(r.ledgerURLs...)
	if err != nil {
		return err
	}
	info, err := r.ledger.GetInfo(ctx)
	if err != nil {
		return err
	}
	if info.BlockIntervalMs == 0 {
		return errors.New("the ledger is stepped manually, expected timed blocks")
	}
	r.blockInterval = time.Duration(info.BlockIntervalMs) * time.Millisecond
	r.ledgerHeight.Store(info.Head.Height)
	if r.genesis, err = r.clients[0].GetGenesis(ctx); err != nil {
		return err
	}
	// A fork may replace the head before the observers subscribe, and only a cursor with a final height survives that.
	finalHeight := max(info.Head.Height, r.genesis.Start.Height+ledger.FinalityDepth) - ledger.FinalityDepth
	r.startCursor = api.StreamCursor{BlockRef: info.Head, FinalHeight: finalHeight}.String()
	if r.genesis.ChainID.IsEVM() != (r.evm != nil) {
		return fmt.Errorf("the chain is %q and --evm-rpc is %q, expected an endpoint exactly on an EVM chain", r.genesis.ChainID, r.evmURL)
	}
	for index, nodes := range r.clients {
		r.clients[index] = nodes.WithNetworkID(r.genesis.DescribeNetwork().ComputeID())
	}
	return nil
}

// deriveKeys computes the keys to which `kaldera scenario prepare` or `kaldera devnet` allocates coins and tokens.
func (r *recorder) deriveKeys() error {
	for index := range r.traderCount {
		key := r.deriveKey("trader", index)
		if r.evm != nil {
			key = ledger.NewEVMPrivateKey(key.Seed())
		}
		if index >= len(r.genesis.Allocations) || r.genesis.Allocations[index].Owner != key.Address() {
			return fmt.Errorf("the genesis has no trader %d of seed %d; check --traders and --seed", index, r.seed)
		}
		r.keys = append(r.keys, key)
	}
	r.fundingKey = r.keys[len(r.keys)-1]
	return nil
}

// recordTraffic returns a final height above every request and its payouts.
func (r *recorder) recordTraffic(ctx context.Context) (lastHeight uint64, err error) {
	observerCtx, stopObservers := context.WithCancel(ctx)
	observers := r.startObservers(observerCtx)
	defer observers.Wait()
	defer stopObservers()

	slog.Info("recording", "traders", r.traderCount, "nodes", len(r.nodeURLs), "duration", r.duration)
	traderCtx, cancel := context.WithTimeout(ctx, r.duration+r.drainTimeout)
	defer cancel()
	traders, traderCtx := errgroup.WithContext(traderCtx)
	durationCtx, cancelDuration := context.WithTimeout(traderCtx, r.duration)
	defer cancelDuration()
	loadCtx, stopSignals := signal.NotifyContext(durationCtx, os.Interrupt)
	context.AfterFunc(loadCtx, func() {
		r.isDraining.Store(true)
		stopSignals()
	})
	goTraderCount := len(r.keys) - 1
	if r.isLifecycle {
		goTraderCount -= otherClientCount
		r.startOtherClients(traderCtx, traders, goTraderCount)
	}
	for index := range goTraderCount {
		traders.Go(func() error { return r.runTrader(traderCtx, index) })
	}
	if r.evm == nil {
		traders.Go(func() error { return r.runRefusalTrials(traderCtx) })
	}
	traders.Go(func() error { r.runStatementTrials(traderCtx); return nil })
	if r.kalderaPath != "" {
		traders.Go(func() error { return r.runSnapshotTrials(traderCtx) })
	}
	if err := traders.Wait(); err != nil {
		return 0, err
	}
	slog.Info("traders finished", "height", r.ledgerHeight.Load())
	if r.isLifecycle {
		if err := r.waitUntilClosed(ctx); err != nil {
			return 0, err
		}
	}
	lastHeight = r.ledgerHeight.Load() + trailingBlockCount
	for r.ledgerHeight.Load() < lastHeight+trailingBlockCount {
		if !r.waitForPoll(ctx) {
			return 0, fmt.Errorf("the ledger stopped at block %d: %w", r.ledgerHeight.Load(), ctx.Err())
		}
	}
	return lastHeight, nil
}

func (r *recorder) writeTrailer(ctx context.Context, lastHeight uint64) error {
	custody, err := r.ledger.GetAccountAt(ctx, r.genesis.Custody.Address, r.genesis.Start.Height)
	if err != nil {
		return err
	}
	last := &trailer{Version: recordFormatVersion, Genesis: r.genesis, Authority: custody.Authority, StartTimeMs: r.startTime.UnixMilli()}
	last.BlockIntervalMs, last.TimerDelaysMs = r.blockInterval.Milliseconds(), r.timerDelaysMs
	last.ReplicaHashes, last.HasRestore = r.fetchReplicaHashes(ctx, lastHeight), r.isLifecycle
	if r.evm != nil {
		last.EncodedBlocks = make([][]byte, r.genesis.Start.Height+1)
		last.EVM, err = r.fetchEVMRecord(ctx, lastHeight)
	} else {
		last.Forks, err = r.ledger.ListForks(ctx)
	}
	if err != nil {
		return err
	}
	for height := uint64(len(last.EncodedBlocks)); height <= lastHeight; height++ {
		encoded, err := r.ledger.GetBlock(ctx, height)
		if err != nil {
			return err
		}
		last.EncodedBlocks = append(last.EncodedBlocks, encoded)
	}
	r.writeEntry(entry{Trailer: last})
	return nil
}

// getElapsedMs reads the monotonic clock, so clock skew does not affect a record.
func (r *recorder) getElapsedMs() int64 { return time.Since(r.startTime).Milliseconds() }

func (r *recorder) getPollInterval() time.Duration { return r.blockInterval / 4 }

func (r *recorder) waitForPoll(ctx context.Context) bool {
	return wait.Sleep(ctx, r.getPollInterval())
}

// measureTimerDelays shows whether the machine had processor time to spare when a deadline was missed.
func (r *recorder) measureTimerDelays(ctx context.Context) {
	const intervalMs = 10
	for startMs := r.getElapsedMs(); wait.Sleep(ctx, intervalMs*time.Millisecond); startMs = r.getElapsedMs() {
		r.timerDelaysMs[startMs/1000] = max(r.timerDelaysMs[startMs/1000], r.getElapsedMs()-startMs-intervalMs)
	}
}
