package server

import (
	"cmp"
	"context"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
	"github.com/kaldera-market/kaldera/internal/node/gateway"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/priority"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/node/server/stream"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/memorylimit"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// The values of the limits in Options when they are 0.
const (
	DefaultRequestsPerSecondMax = 200
	DefaultSubscribersMax       = 10_000
)

const (
	defaultWaitTimeout = 5 * time.Second
	syncPollInterval   = 100 * time.Millisecond
)

// Options configures a Server. Fields from Page on are optional.
type Options struct {
	Genesis *protocol.Genesis
	// GenesisFile holds the JSON form of Genesis, which can be too large to encode for each request.
	GenesisFile      string
	Backend          Backend
	Ledger           Ledger
	Balances         *prover.Balances
	Snapshots        SnapshotSource
	HistoryDirectory string
	// Archive supplies the states from which old blocks are replayed. It may have no stores.
	Archive snapshots.Finder

	// Page holds the web page, with index.html at its root.
	Page fs.FS
	// IsGateway says that no payout waits for this node, so it serves its clients first.
	IsGateway bool
	// IsVerifyingSnapshot reports a replay of skipped blocks, which passes them to AddReplayedBlock.
	IsVerifyingSnapshot func() bool
	// GetSnapshotBytes returns the size of the node's largest snapshot, or 0 if it has none. It requires IsVerifyingSnapshot, and may be nil.
	GetSnapshotBytes func() uint64
	// Gate says when settlement needs the processor. Run runs it. The default never closes.
	Gate *priority.Gate
	// Metrics serves /metrics, and Registerer receives the server's own metrics.
	Metrics    http.Handler
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	Version    string

	HistoryBytesMax uint64
	// OmitsTradingHistory is history.Options.OmitsTrading.
	OmitsTradingHistory bool
	// RequestsPerSecondMax applies to each client address.
	RequestsPerSecondMax int
	SubscribersMax       int
	// TrustedProxies lists the reverse proxies whose X-Forwarded-For header names the client.
	TrustedProxies []netip.Prefix

	// waitTimeout bounds a request's wait for a block, a worker or the ledger.
	waitTimeout time.Duration
	// historyCloseTimeout is history.Options.CloseTimeout.
	historyCloseTimeout time.Duration
	// getTime, unless nil, replaces the clock with which statements compare the time of a block.
	getTime func() time.Time
	// getInputDelay, unless nil, replaces the measurement of the wait for the processor.
	getInputDelay func() time.Duration
	// checkSecondState, unless nil, replaces memorylimit.CheckSecondState.
	checkSecondState func() error
}

// Server serves one node's API.
type Server struct {
	options     Options
	genesisHash ledger.Hash
	// descriptor is the encoded protocol.Network whose hash is networkID.
	descriptor                                []byte
	networkID                                 ledger.Hash
	history                                   *history.Store
	feed                                      chainfeed.Feed
	gatewayBlocks, historyBlocks, quoteBlocks *chainfeed.Subscription
	hub                                       *stream.Hub
	limits                                    *clientLimits
	policy                                    *admission.Policy
	blockDelay                                priority.BlockDelayMeter
	replayLag                                 admission.LagMeter
	traders                                   traderStreams
	delayProbe                                priority.DelayProbe
	listener                                  pacedListener
	metrics                                   *metrics
	mux                                       *http.ServeMux
	api                                       huma.API
	gateway                                   *gateway.Gateway
	ledgerProxy                               *ledgerProxy
	replaySlot                                *background.Slot
	pastWindows                               pastWindows
	// verificationSlot is separate, because a backfill that waits for disk space keeps replaySlot.
	verificationSlot *background.Slot
	// workers bounds the costly reads that run at once. Lookups of transactions have lookupWorkers, so that
	// readers of lists do not delay a confirmation.
	workers, lookupWorkers *workerPool
	work                   *workMeter

	// lifetime ends when Run returns.
	lifetime    context.Context
	endLifetime context.CancelFunc
	starvedRate *rate.Limiter
	// resumed wakes confirmHeights, which counts the pauses that it has handled.
	resumed             wait.Signal
	confirmedPauseCount atomic.Uint64
	reportedHeight      monotonicHeight
	// feedRecoveryHeight is the height of the history from which isFeedCurrent holds again.
	feedRecoveryHeight atomic.Uint64
	// batchHeight, unless 0, is at least the height of every block that has executed a batch. publishedHeight belongs to PublishBlock.
	batchHeight     monotonicHeight
	publishedHeight uint64

	marketQuotes            atomic.Pointer[marketQuotes]
	reserves                atomic.Pointer[api.Reserves]
	recentBlocks            prover.RecentBlocks
	inclusions              *prover.Inclusions
	getStartCheckpoint      func() (protocol.Checkpoint, error)
	ledgerDetails           atomic.Pointer[ledgerapi.Details]
	ledgerDetailsCall       singleflight.Group
	books                   *lru.Cache[bookKey, encodedBook]
	pendingTransactions     *lru.Cache[pendingKey, struct{}]
	tickers, primaryTickers atomic.Pointer[api.Page[api.Ticker]]
}

// New returns a Server. It performs no I/O until Run.
func New(options Options) (*Server, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.waitTimeout = cmp.Or(options.waitTimeout, defaultWaitTimeout)
	options.Gate = cmp.Or(options.Gate, &priority.Gate{IgnoresStarvation: true})
	if options.getTime == nil {
		options.getTime = time.Now
	}
	workerCount := max(1, runtime.GOMAXPROCS(0)/2)
	network := options.Genesis.DescribeNetwork()
	s := &Server{
		starvedRate:      rate.NewLimiter(starvedRequestsPerSecondMax, costMax),
		replaySlot:       background.NewSlot(options.IsVerifyingSnapshot),
		verificationSlot: background.NewSlot(nil),
		resumed:          wait.NewSignal(),
		options:          options,
		genesisHash:      network.GenesisHash,
		descriptor:       network.Encode(),
		networkID:        network.ComputeID(),
		limits:           newClientLimits(options, options.Genesis.Profile()),
		mux:              http.NewServeMux(),
		workers:          newWorkerPool(workerCount),
		lookupWorkers:    newWorkerPool(workerCount),
		work:             newWorkMeter(cmp.Or(options.RequestsPerSecondMax, DefaultRequestsPerSecondMax), max(1, workerCount/2)),
		ledgerProxy:      newLedgerProxy(options.IsGateway, options.Logger),
	}
	s.gateway = gateway.New(options.Genesis, options.Ledger, s.findFinalHeight, options.Logger)
	s.gateway.ReadChain = options.Backend.ReadChain
	s.gateway.GetClosing = func() *api.Closing { return options.Backend.GetStatus().Settlement.Closing }
	s.gateway.IsSyncing = func() bool { return options.Backend.GetStatus().State == api.StateSyncing }
	s.gateway.IsHalted = func() bool { return options.Backend.GetStatus().State == api.StateHalted }
	s.gatewayBlocks = s.feed.Subscribe(gatewayBacklogWeightMax)
	historyWeightMax := historyBacklogWeightMax
	if options.IsGateway {
		historyWeightMax = gatewayHistoryBacklogWeightMax
	}
	// Outcomes are more urgent, and a client that finds its transaction in the history must also find its effect on the wallet.
	s.historyBlocks = s.gatewayBlocks.Handled.Subscribe(historyWeightMax)
	s.quoteBlocks = s.feed.Subscribe(0)
	s.inclusions = prover.NewInclusions(network, &s.recentBlocks)
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	if options.checkSecondState == nil {
		s.options.checkSecondState = memorylimit.CheckSecondState
	}
	if options.getInputDelay == nil {
		s.options.getInputDelay = s.delayProbe.GetDelay
	}
	s.policy = s.newAdmissionPolicy()
	s.traders.hub = s.newSessionHub()
	s.traders.poller.Interval, s.traders.poller.RunPass = s.gateway.Forwarder.GetCollectionInterval(), s.gateway.Forwarder.CollectRequests
	s.getStartCheckpoint = sync.OnceValues(s.computeStartCheckpoint)
	s.books, _ = lru.New[bookKey, encodedBook](cachedBooksMax) // It fails only for a size below 1.
	s.pendingTransactions, _ = lru.New[pendingKey, struct{}](pendingTransactionsMax)
	s.hub = stream.NewHub(options.Genesis, s.readDepth, func(parentHeight, lastHeight uint64, handle func(*history.Records)) {
		panics.CatchAndLog(options.Logger, "restore stream updates", func() { s.replayRecords(parentHeight, lastHeight, handle) })
	})
	s.hub.LacksTrading, s.hub.WaitForFeed = options.OmitsTradingHistory, s.waitForFeed
	s.history = history.New(history.Options{
		Directory: options.HistoryDirectory, BytesMax: options.HistoryBytesMax, OmitsTrading: options.OmitsTradingHistory, Genesis: options.Genesis,
		LoadChain: s.loadBackfillChain, FollowBlocks: options.Ledger.FollowBlocks, IsOtherReplayRunning: options.IsVerifyingSnapshot,
		CloseTimeout: options.historyCloseTimeout, ReplaySlot: s.replaySlot,
		Gate: options.Gate, Logger: options.Logger,
	})
	var err error
	s.metrics, err = s.registerMetrics()
	if err != nil {
		return nil, err
	}
	s.registerRoutes()
	return s, nil
}

// Run serves listener and maintains the history until ctx ends.
func (s *Server) Run(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	defer s.endLifetime()
	group.Go(func() { s.options.Gate.Run(ctx, s.resumed.Send) })
	group.Go(func() {
		if err := s.delayProbe.Run(ctx); err != nil {
			s.options.Logger.Error("the API cannot detect overload", "error", err)
		}
	})
	group.Go(func() { s.confirmHeights(ctx) })
	group.Go(func() { s.refreshLedgerSettings(ctx) })
	group.Go(func() { s.followChain(ctx) })
	group.Go(func() { s.publishValues(ctx, s.hub.PublishSharedValues) })
	group.Go(func() { s.publishValues(ctx, s.hub.PublishAccountValues) })
	s.listener.Listener, s.listener.isFlooded = listener, s.isSignerOverloaded
	connectionsMax := httpserve.DefaultConnectionsMax
	if s.options.IsGateway {
		// Each trader with a stream also has a connection for requests.
		connectionsMax += 2 * s.options.SubscribersMax
	}
	connectionCapacity, err := httpserve.ComputeConnectionCapacity(connectionsMax)
	if err != nil {
		return err
	}
	s.limits.setConnectionCapacity(int64(connectionCapacity))
	return httpserve.ServeWithLimit(ctx, &s.listener, http.HandlerFunc(s.serveRequest), connectionsMax, s.limits.getConnectionLimit)
}

// AddReplayedBlock is the method of history.Store.
func (s *Server) AddReplayedBlock(ctx context.Context, block *event.Block) bool {
	return s.history.AddReplayedBlock(ctx, block)
}

// HandleLedgerConnect must follow each new connection to the ledger's block stream.
func (s *Server) HandleLedgerConnect() {
	s.pendingTransactions.Purge() // The ledger may have lost its mempool.
	s.gateway.Forwarder.HandleLedgerConnect()
}

// loadBackfillChain waits until the node has caught up, so that a backfill never competes with that. It fails if the
// chain would not fit in memory, because the node would otherwise be killed again after each restart.
func (s *Server) loadBackfillChain(ctx context.Context, heightMax uint64) (*replay.Chain, error) {
	for s.getNodeStatus().State == api.StateSyncing {
		if !wait.Sleep(ctx, syncPollInterval) {
			return nil, ctx.Err()
		}
	}
	if err := s.options.Gate.WaitForRecovery(ctx); err != nil {
		return nil, err
	}
	if err := s.options.checkSecondState(); err != nil {
		return nil, err
	}
	return s.loadNearestChain(ctx, heightMax)
}
