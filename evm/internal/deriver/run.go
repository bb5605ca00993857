package deriver

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/event"

	"github.com/kaldera-market/kaldera/evm/internal/chaincheck"
	"github.com/kaldera-market/kaldera/evm/internal/follower"
	"github.com/kaldera-market/kaldera/evm/internal/relay"
	"github.com/kaldera-market/kaldera/evm/internal/server"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// resubscribeDelayMax bounds the time without announcements after an outage. The follower polls meanwhile.
	resubscribeDelayMax = 2 * time.Second
	announcementsMax    = 256
	// nodeProbeTimeout is the time for which a node tolerates failures of /v1/info before it reports that it is stale.
	nodeProbeTimeout = 5 * time.Second
)

// Options configures Run.
type Options struct {
	Directory string
	// Endpoint is a WebSocket URL or the path of a Unix socket, because the relay needs subscriptions.
	Endpoint string
	// Owner is relay.Options.Owner.
	Owner ledger.Address
	Fees  wallet.Fees
	// BlockAgeMax is follower.Follower.BlockAgeMax.
	BlockAgeMax time.Duration
	Listener    net.Listener
	Logger      *slog.Logger
}

// Run derives and serves the chain until ctx ends. It closes options.Listener.
func Run(ctx context.Context, options Options) (err error) {
	defer options.Listener.Close()
	files, err := LoadFiles(options.Directory)
	if err != nil {
		return err
	}
	endpoint, err := chaincheck.ConnectTo(ctx, options.Endpoint, 1, files.Deployment.ChainNumber)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	chain, err := store.Open(vfs.Default, filepath.Join(options.Directory, StoreDirectoryName), files.Deployment, files.ProducerKey)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, chain.Close()) }()
	mempool := relay.New(chain, endpoint, relay.Options{Owner: options.Owner, BundleKey: files.BundleKey, BatchKey: files.BatchKey, Fees: options.Fees})
	head, _ := chain.GetHead()
	options.Logger.Info("deriver started", "chain_id", files.Deployment.GetChainID(), "height", head.Height, "address", options.Listener.Addr())

	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	newBlock, chainFollower := wait.NewSignal(), follower.New(endpoint, chain)
	chainFollower.BlockAgeMax = options.BlockAgeMax
	group.Go(func() { chainFollower.Run(ctx, newBlock, options.Logger) })
	group.Go(func() { mempool.Run(ctx, options.Logger) })
	group.Go(func() { followAnnouncements(ctx, endpoint, func(*types.Header) { newBlock.Send() }, "newHeads") })
	group.Go(func() {
		followAnnouncements(ctx, endpoint, func(announced *json.RawMessage) {
			if err := mempool.ObserveAnnouncement(*announced); err != nil {
				options.Logger.Error("reading the store failed", "error", err)
			}
		}, "newPendingTransactions", true)
	})
	routes := newRoutes(server.NewHandler(chain, endpoint, servedMempool{mempool, chainFollower}), chainFollower.CheckCurrent, chainFollower.CheckRecent)
	routes.Handle("GET /metrics", newMetricsHandler(chain, endpoint, files, options.Fees))
	return httpserve.Serve(ctx, options.Listener, routes)
}

// servedMempool is the server.Mempool of a deriver.
type servedMempool struct {
	*relay.Relay
	follower *follower.Follower
}

// GetAcceptedSequence returns 0 unless finality lags. The next derived block then shows each accepted batch, and nodes that learned of
// it earlier would disagree with the others about a stall.
func (m servedMempool) GetAcceptedSequence() uint64 {
	if !m.follower.IsFinalityLagging() {
		return 0
	}
	return m.Relay.GetAcceptedSequence()
}

// newRoutes returns ledgerAPI with the answer 503 while checkCurrent fails, because a node takes the derived head for the
// chain's. Only the routes whose answers hold at any head are exempt. A transaction's status needs checkRecent, because a node
// turns an unknown one into a 404.
func newRoutes(ledgerAPI http.Handler, checkCurrent, checkRecent func(now time.Time) error) *http.ServeMux {
	requireCurrent := func(check func(time.Time) error, lead time.Duration) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if err := check(time.Now().Add(lead)); err != nil {
				httpserve.WriteError(writer, http.StatusServiceUnavailable, err.Error())
				return
			}
			ledgerAPI.ServeHTTP(writer, request)
		}
	}
	routes := http.NewServeMux()
	routes.Handle("/", requireCurrent(checkCurrent, 0))
	routes.Handle("GET /v1/info", requireCurrent(checkCurrent, nodeProbeTimeout))
	routes.Handle("GET /v1/transactions/{id}", requireCurrent(checkRecent, 0))
	for _, pattern := range []string{"GET /v1/blocks", "GET /v1/blocks/{height}", "GET /v1/accounts/{address}/at/{height}", ledgerapi.RelayPath, ledgerapi.ResumePath} {
		routes.Handle(pattern, ledgerAPI)
	}
	return routes
}

// followAnnouncements calls handle with each notification of eth_subscribe until ctx ends. Some may be lost.
func followAnnouncements[Value any](ctx context.Context, endpoint *ethclient.Client, handle func(*Value), arguments ...any) {
	announcements := make(chan *Value, announcementsMax)
	subscription := event.Resubscribe(resubscribeDelayMax, func(ctx context.Context) (event.Subscription, error) {
		return endpoint.Client().EthSubscribe(ctx, announcements, arguments...)
	})
	defer subscription.Unsubscribe()
	for {
		select {
		case value := <-announcements:
			if value != nil {
				handle(value)
			}
		case <-ctx.Done():
			return
		}
	}
}
