package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// The ledger limits each address, and the node submits custody batches from the same address as it
// asks on behalf of clients. So all clients together get a small part of the ledger's default limits.
const (
	concurrentProxyCallsMax = 64
	proxyCallsPerSecondMax  = 500
	// concurrentSignerProxyCallsMax is lower, because a network has up to 100 signers.
	concurrentSignerProxyCallsMax = 16
	// proxyPause is how long no call is made after a ledger with lower limits has refused one, which
	// leaves the address's whole rate to the node's own calls.
	proxyPause = time.Second
)

// ledgerProxy bounds the rare questions of clients that only the ledger can answer.
type ledgerProxy struct {
	slots *workerPool
	// replicaSlots is for the wallet reads that a replica answers itself, so that they do not wait behind calls to the leader.
	replicaSlots *workerPool
	rate         *rate.Limiter
	logger       *slog.Logger
	// limitedTime is when the ledger last refused a call for its rate.
	limitedTime atomic.Pointer[time.Time]
	callCount   atomic.Uint64
}

func newLedgerProxy(isGateway bool, logger *slog.Logger) *ledgerProxy {
	slotCount := concurrentSignerProxyCallsMax
	if isGateway {
		slotCount = concurrentProxyCallsMax
	}
	return &ledgerProxy{
		slots:        newWorkerPool(slotCount),
		replicaSlots: newWorkerPool(slotCount),
		rate:         rate.NewLimiter(proxyCallsPerSecondMax, proxyCallsPerSecondMax),
		logger:       logger,
	}
}

func newProxyOverloadError() error {
	return render.NewError(api.CodeOverloaded, "too many requests wait for the ledger; retry or use another node")
}

func newLedgerUnavailableError() error {
	return render.NewError(api.CodeLedgerUnavailable, "this node got no answer from the ledger; retry or use another node")
}

// callLedger calls the ledger and converts its error, which may name the ledger's private address.
func callLedger[T any](ctx context.Context, proxy *ledgerProxy, call func() (T, error)) (T, error) {
	return callLedgerWithSlot(ctx, proxy, proxy.slots, call)
}

func callLedgerWithSlot[T any](ctx context.Context, proxy *ledgerProxy, slots *workerPool, call func() (T, error)) (result T, err error) {
	// The slot comes first, so that clients also take turns for the rate. The node's own calls have no client.
	sender, _ := ctx.Value(clientContextKey{}).(client)
	if !slots.acquireWorker(ctx, sender.key) {
		return result, newProxyOverloadError()
	}
	defer slots.releaseWorker()
	if proxy.rate.Wait(ctx) != nil {
		return result, newProxyOverloadError()
	}
	if limitedTime := proxy.limitedTime.Load(); limitedTime != nil && time.Since(*limitedTime) < proxyPause {
		return result, newProxyOverloadError()
	}
	proxy.callCount.Add(1)
	result, err = call()
	if err == nil || hasCode(err, api.CodeRateLimited) {
		return result, err
	}
	if refusal, isRefusal := errors.AsType[*ledgerhttp.StatusError](err); isRefusal {
		switch refusal.StatusCode {
		case http.StatusTooManyRequests:
			proxy.limitedTime.Store(new(time.Now()))
			return result, newProxyOverloadError()
		case http.StatusBadRequest:
			return result, render.NewError(api.CodeInvalidRequest, "the ledger refused: %s", refusal.Message)
		}
	}
	proxy.logger.Debug("a call to the ledger for a client failed", "error", err)
	return result, newLedgerUnavailableError()
}
