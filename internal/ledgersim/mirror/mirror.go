package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

var errUpstreamUnreachable = errors.New("this mirror cannot reach the ledger that it follows; use another endpoint")

var errOtherChain = errors.New("the upstream's chain differs from this mirror's; if the ledger has abandoned blocks, empty the mirror's directory")

// Config holds the settings of a Mirror.
type Config struct {
	// UpstreamURLs lists replicas or other mirrors, which are used in turn as they fail. The first is preferred.
	UpstreamURLs []string
	// ProducerKey, if set, must be the key that signs block 0. Otherwise the mirror keeps the
	// key that the upstream names on the first run.
	ProducerKey ledger.PublicKey
	Limits      httpapi.Limits
	Pruning     pruning.Config
	// FileSystem holds the chain; by default it wraps the operating system's.
	FileSystem *diskspace.FileSystem
	// Logger is optional.
	Logger *slog.Logger
	// SilenceTimeout is the time after which a new mirror counts an upstream as silent; default 1 s.
	SilenceTimeout time.Duration
}

// Mirror keeps a verified copy of a ledger's blocks, serves them, and forwards all other requests.
type Mirror struct {
	config   Config
	upstream *ledgerhttp.Client
	// upstreams holds a client for each URL of upstream.
	upstreams atomic.Pointer[[]*ledgerhttp.Client]
	genesis   ledgerapi.Details
	producer  *ledger.ProducerKeys
	directory *datadir.Directory
	feed      *feed.Feed
	pruner    *pruning.Pruner
	requests  *httpapi.RequestTracker
	timings   *feed.Timings
	// connection ends when the mirror stops receiving the upstream's blocks. If its cause is httpapi.ErrLeaderLost, the mirror
	// is making its first attempt to reconnect.
	connection    wait.Value[context.Context]
	frameProgress ledgerhttp.FrameProgress
	// isContradicted is set from a signed header that no fork explains until an upstream confirms the mirror's chain.
	// contradictionMutex serializes its changes with those of datadir.ContradictionFileName, and with a confirmation.
	isContradicted     atomic.Bool
	contradictionMutex sync.Mutex
	confirmationCount  atomic.Uint64
	// signerKeys are custody's keys. headSignal makes refreshSignerKeys read them again.
	signerKeys atomic.Pointer[[]ledger.PublicKey]
	headSignal wait.Signal
}

// Open locks directory and loads its blocks. A new directory needs a reachable upstream.
func Open(ctx context.Context, directory string, config Config) (*Mirror, error) {
	mirror, err := newMirror(config)
	if err != nil {
		return nil, err
	}
	mirror.directory, err = datadir.Lock(directory)
	if err != nil {
		return nil, err
	}
	mirror.directory.FileSystem = mirror.config.FileSystem
	if err := mirror.directory.OpenChain(nil); err != nil {
		return nil, errors.Join(err, mirror.directory.Close())
	}
	if err := mirror.loadContents(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("open the mirror in %s: %w", directory, err), mirror.directory.Close())
	}
	return mirror, nil
}

// newMirror returns a Mirror without a directory.
func newMirror(config Config) (mirror *Mirror, err error) {
	if err := cmp.Or(config.Limits.ApplyDefaults(), config.Pruning.ApplyDefaults()); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.FileSystem = cmp.Or(config.FileSystem, diskspace.NewFileSystem(vfs.Default, config.Logger))
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, defaultSilenceTimeout)
	mirror = &Mirror{config: config, requests: httpapi.NewRequestTracker(), timings: feed.NewTimings(time.Now), headSignal: wait.NewSignal()}
	mirror.signerKeys.Store(new([]ledger.PublicKey))
	mirror.markUnreachable()
	mirror.upstream, err = ledgerhttp.NewFailoverClient(config.UpstreamURLs...)
	if err != nil {
		return nil, err
	}
	mirror.updateUpstreams()
	return mirror, nil
}

func (m *Mirror) loadContents(ctx context.Context) (err error) {
	isNew := !datadir.IsInitialized(m.directory.Path)
	if isNew {
		m.activateResponsiveUpstream(ctx)
		m.genesis, err = m.upstream.GetDetails(ctx)
		m.genesis.Custody, m.genesis.Claimants = ledger.Address{}, nil // They can change, so the manifest does not store them.
	} else {
		m.genesis, err = m.directory.LoadGenesis(true)
	}
	if err != nil {
		return err
	}
	if expected := m.config.ProducerKey; !expected.IsZero() && m.genesis.ProducerKey != expected {
		return fmt.Errorf("the ledger's producer key is %s, expected %s", m.genesis.ProducerKey, expected)
	}
	m.producer = ledger.NewProducerKeys(m.genesis.ProducerKey)
	if isNew {
		if err := m.saveGenesis(ctx); err != nil {
			return err
		}
		if len(m.config.Pruning.Archives) > 0 {
			if err := m.skipArchivedBlocks(ctx); err != nil {
				m.config.Logger.Warn("cannot start after the archived blocks, so the mirror copies all", "error", err)
			}
		}
	}
	m.isContradicted.Store(m.directory.HasEntry(datadir.ContradictionFileName))
	if m.feed, err = feed.Load(m.directory.Chain, m.genesis.ChainID); err != nil {
		return err
	}
	if _, err := ledger.VerifyHeader(m.feed.GetTip().GetHead().Encoded, m.genesis.ChainID, m.producer); err != nil { // This teaches it the handovers.
		return err
	}
	m.pruner = pruning.New(m.requests.Lifetime, m.config.Pruning, m.directory, m.genesis, m.feed, m.config.Logger)
	return nil
}

func (m *Mirror) saveGenesis(ctx context.Context) error {
	if err := m.directory.CheckUnused(); err != nil {
		return err
	}
	encoded, err := m.upstream.GetBlock(ctx, 0)
	if err != nil {
		return err
	}
	block, err := m.verifyBlock(encoded)
	if err != nil {
		return err
	}
	if block.Height != 0 {
		return fmt.Errorf("the upstream returned block %d, expected block 0", block.Height)
	}
	if err := m.directory.SaveGenesisBlock(block); err != nil {
		return err
	}
	m.genesis.Head = block.Ref()
	return m.directory.SaveManifest(m.genesis, true)
}

// Close ends the requests in progress and releases the directory. Run must have returned.
func (m *Mirror) Close() error {
	m.requests.Close()
	return m.directory.Close()
}

// Handler returns the same HTTP API as a Producer's, without the admin calls.
func (m *Mirror) Handler() http.Handler {
	routes, scheduler := http.NewServeMux(), egress.NewScheduler(false)
	encoder := blockserver.NewEncoder(m.rebuildShards, func() ledger.Profile { return m.genesis.Profile }, m.timings, m.config.Logger)
	blocks := blockserver.NewRoutes(m.feed, encoder, scheduler)
	routes.HandleFunc("GET /v1/blocks", m.requireUpstream(blocks.ServeStream))
	routes.HandleFunc("GET /v1/blocks/{height}", func(writer http.ResponseWriter, request *http.Request) {
		if m.isContradicted.Load() {
			httpapi.WriteError(writer, httpapi.WithStatus(errOtherChain, http.StatusServiceUnavailable))
			return
		}
		blocks.ServeBlock(writer, request)
	})
	routes.Handle("GET /v1/timings", httpapi.HandleCostlyJSON(semaphore.NewWeighted(1), m.timings.ListTimings))
	routes.Handle("GET /metrics", m.newMetricsHandler())
	if len(m.config.Pruning.Archives) > 0 {
		routes.HandleFunc(blockserver.ArchivePattern, blocks.ServeArchiveFile)
	}
	routes.Handle(ledgerapi.BackupPath, httpapi.NewRefusalHandler(http.StatusNotFound, "a mirror makes no backup; use a replica's URL"))
	routes.Handle("/v1/admin/", httpapi.NewRefusalHandler(http.StatusNotFound, "a mirror has no admin API; use the producer's URL"))
	proxy := m.newUpstreamProxy()
	routes.Handle("/v1/", proxy)
	slots := httpapi.NewLeaderSlots()
	leaderProxy := slots.LimitProxy(proxy)
	m.addEvidenceRoutes(routes, slots, proxy)
	for _, pattern := range []string{httpapi.AccountPattern, httpapi.SequencesPattern, httpapi.TransactionPattern, httpapi.StatsPattern, httpapi.SubmissionPattern, httpapi.FaucetPattern} {
		routes.Handle(pattern, leaderProxy)
	}
	return m.guardRoutes(routes, scheduler)
}

func (m *Mirror) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.pruner.RegisterMetrics(registry)
	m.registerDiskMetrics(registry)
	return httpapi.SerializeHandler(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
}

func (m *Mirror) newUpstreamProxy() *httputil.ReverseProxy {
	return &httputil.ReverseProxy{
		Transport: m.upstream.NewProxyTransport(func(request *http.Request) bool {
			return request.Method == http.MethodGet || request.URL.Path == httpapi.SubmissionPath
		}),
		Rewrite: func(forwarded *httputil.ProxyRequest) {
			forwarded.Out.Header["X-Forwarded-For"] = append([]string{}, forwarded.In.Header["X-Forwarded-For"]...)
			forwarded.SetXForwarded()
			forwarded.Out.Header.Add("Via", "1.1 kaldera-mirror")
		},
		ErrorHandler: func(writer http.ResponseWriter, request *http.Request, _ error) {
			cause := cmp.Or(context.Cause(request.Context()), errUpstreamUnreachable)
			httpapi.WriteError(writer, httpapi.WithStatus(cause, http.StatusBadGateway))
		},
	}
}

func (m *Mirror) guardRoutes(routes http.Handler, scheduler *egress.Scheduler) http.Handler {
	credentials := httpapi.NewCredentialChecker(func() []ledger.PublicKey { return *m.signerKeys.Load() })
	credentials.ChainID = m.genesis.ChainID
	return httpapi.RequestLimiter{Limits: m.config.Limits, Requests: m.requests, Egress: scheduler, Credentials: credentials}.WrapRoutes(routes)
}

// requireUpstream serves subscribers only while the upstream's blocks arrive. Keepalives from a mirror
// that is cut off would keep them from moving to an endpoint that works. During a failover they wait, because
// they would overload the replica to which they moved.
func (m *Mirror) requireUpstream(serveStream http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		connection, replaced := m.connection.Load()
		if errors.Is(context.Cause(connection), httpapi.ErrLeaderLost) {
			select {
			case <-replaced:
				connection, _ = m.connection.Load()
			case <-request.Context().Done():
			}
		}
		httpapi.ServeDuring(connection, serveStream, writer, request)
	}
}
