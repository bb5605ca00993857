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

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/chaincheck"
	"github.com/kaldera-market/kaldera/evm/internal/follower"
	"github.com/kaldera-market/kaldera/evm/internal/relay"
	"github.com/kaldera-market/kaldera/evm/internal/server"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// resubscribeDelayMax bounds the time without announcements after an outage. The follower polls meanwhile.
	resubscribeDelayMax = 2 * time.Second
	announcementsMax    = 256
)

// Options configures Run.
type Options struct {
	Directory string
	// Endpoint is a WebSocket URL or the path of a Unix socket, because the relay needs subscriptions.
	Endpoint string
	// Owner is relay.Options.Owner.
	Owner    ledger.Address
	Fees     wallet.Fees
	Listener net.Listener
	Logger   *slog.Logger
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
	group.Go(func() { chainFollower.Run(ctx, newBlock, options.Logger) })
	group.Go(func() { mempool.Run(ctx, options.Logger) })
	group.Go(func() { followAnnouncements(ctx, endpoint, func(*types.Header) { newBlock.Send() }, "newHeads") })
	group.Go(func() {
		followAnnouncements(ctx, endpoint, func(announced *json.RawMessage) {
			observed := new(types.Transaction)
			if !contracts.MayCallBatch(*announced) || observed.UnmarshalJSON(*announced) != nil {
				return
			}
			if err := mempool.ObserveTransaction(observed); err != nil {
				options.Logger.Error("reading the store failed", "error", err)
			}
		}, "newPendingTransactions", true)
	})
	routes := http.NewServeMux()
	ledgerAPI := server.NewHandler(chain, endpoint, mempool)
	routes.Handle("/", ledgerAPI)
	routes.Handle("GET /v1/info", requireCurrent(chainFollower, ledgerAPI))
	routes.Handle("GET /v1/details", requireCurrent(chainFollower, ledgerAPI))
	routes.Handle("GET /metrics", newMetricsHandler(chain, endpoint, files, options.Fees))
	return httpserve.Serve(ctx, options.Listener, routes)
}

// requireCurrent guards the routes that state the head. A node takes that head for the chain's, and would show old balances as current.
func requireCurrent(chainFollower *follower.Follower, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !chainFollower.IsCurrent(time.Now()) {
			httpserve.WriteError(writer, http.StatusServiceUnavailable, "the deriver is catching up, or its EVM endpoint fails")
			return
		}
		next.ServeHTTP(writer, request)
	}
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
