package server

import (
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"net/netip"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// waitsPerClientMax lets a client that sends 100 requests a second wait for the finality of each.
	waitsPerClientMax       = 1024
	connectionsPerClientMax = waitsPerClientMax
	subscribersPerClientMax = 100
	// streamPercentMax is the part of the connections that streams may hold. It is below that of lacksConnections.
	streamPercentMax = 85
	burstSeconds     = 2
	// requestBurstMin lets the costliest request through at any configured rate.
	requestBurstMin = costAdmission + costMax + detailFillsMax/detailFillsPerCost
	// waitOutcomesPerRequest converts a client's request rate to the operations' outcomes that its waits may report. A wait
	// costs one request, but many can name the same transaction of 2,048 operations.
	waitOutcomesPerRequest = 100
	// streamBytesPerRequest converts a client's request rate to the JSON text that its streams may get. The default is half of 1 Gbit/s.
	streamBytesPerRequest = 320_000
	// While the node keeps up, a client's first copy of an account's update counts for one part in firstCopyDivisor of its size.
	// A maker can then follow all the quotes that a gateway carries.
	firstCopyDivisor = 4
	// streamBurstBytes is small, because other clients wait for the processor and the link while it is written.
	streamBurstBytes = 2 * api.StreamUpdateBytesMax
	// costValueRead lets each of a client's subscribersPerClientMax pages have two changed topics in every block of any profile.
	costValueRead = 2
	// uploadBytesMax bounds the bodies of all requests in progress.
	uploadBytesMax = 32 * requestBytesMax
	// downloadBytesMax bounds the response bodies that wait for their clients to read them. The limit on connections
	// bounds those of at most unreservedBodyBytesMax.
	downloadBytesMax       = 256 << 20
	unreservedBodyBytesMax = 16 << 10
	// sharedAddressFactor multiplies the limits of an address that stands for many clients: loopback, or a
	// trusted proxy that does not name its client.
	sharedAddressFactor = 100
)

// client identifies the sender of a request.
type client struct {
	key      string
	isShared bool
	// proxyWarning says why the node cannot tell the clients of the request's proxy apart, or is empty.
	proxyWarning string
}

// clientLimits enforces the limits on each client.
type clientLimits struct {
	// heldConnections counts the streams and the waiting requests. Run sets connectionCapacity.
	heldConnections    atomic.Int64
	connectionCapacity atomic.Int64

	trustedProxies               []netip.Prefix
	requestRate, waitOutcomeRate clientRate
	// valueRate limits the reads that a client's portfolio and history topics cause after their first.
	valueRate clientRate
	// streamRate limits the bytes that all stream connections of a client get.
	streamRate clientRate
	// subscribers and waits count each client's stream connections and waiting requests, and never evict one.
	subscribers, waits *httpserve.Budget
	allSubscribers     *semaphore.Weighted
	subscribersMax     int64
	uploads, downloads *httpserve.Budget
}

// clientRate is a rate limit on each client.
type clientRate struct {
	single, shared *httpserve.RateLimiter
	// burst is that of single.
	burst int
}

func newClientRate(perSecond, burstMin int) clientRate {
	return newClientRateWithBurst(perSecond, max(burstSeconds*perSecond, burstMin), max(burstSeconds*perSecond*sharedAddressFactor, burstMin))
}

func newClientRateWithBurst(perSecond, burst, sharedBurst int) clientRate {
	return clientRate{
		single: httpserve.NewRateLimiter(float64(perSecond), burst), burst: burst,
		shared: httpserve.NewRateLimiter(float64(perSecond)*sharedAddressFactor, sharedBurst),
	}
}

func (r clientRate) getLimiter(sender client) *httpserve.RateLimiter {
	if sender.isShared {
		return r.shared
	}
	return r.single
}

func (r clientRate) tryCharge(sender client, cost int) bool {
	return r.getLimiter(sender).Allow(sender.key, cost)
}

func newClientLimits(options Options, profile ledger.Profile) *clientLimits {
	rate := cmp.Or(options.RequestsPerSecondMax, DefaultRequestsPerSecondMax)
	subscribersMax := int64(cmp.Or(options.SubscribersMax, DefaultSubscribersMax))
	return &clientLimits{
		trustedProxies:  options.TrustedProxies,
		requestRate:     newClientRate(rate, requestBurstMin),
		valueRate:       newClientRate(rate*int(profile.CountBlocks(ledger.DefaultIntervalMs)), costMax),
		waitOutcomeRate: newClientRate(rate*waitOutcomesPerRequest, ledger.OperationsMax),
		streamRate:      newClientRateWithBurst(rate*streamBytesPerRequest, streamBurstBytes, streamBurstBytes*sharedAddressFactor),
		subscribers:     httpserve.NewBudget(math.MaxInt),
		waits:           httpserve.NewBudget(math.MaxInt),
		uploads:         httpserve.NewBudget(uploadBytesMax),
		downloads:       httpserve.NewBudget(downloadBytesMax),
		allSubscribers:  semaphore.NewWeighted(subscribersMax),
		subscribersMax:  subscribersMax,
	}
}

// getConnectionLimit implements httpserve.ConnectionLimit.
func (l *clientLimits) getConnectionLimit(address netip.Addr) int {
	if address.IsLoopback() || httpserve.IsTrustedProxy(address, l.trustedProxies) {
		return connectionsPerClientMax * sharedAddressFactor
	}
	return connectionsPerClientMax
}

func (l *clientLimits) identifyClient(request *http.Request) client {
	key := httpserve.GetClientKey(request, l.trustedProxies)
	sender := client{key: key, isShared: key == "127.0.0.1" || key == "::/64"}
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // No prefix contains the zero address.
	peer := remote.Addr().Unmap()
	isTrusted := httpserve.IsTrustedProxy(peer, l.trustedProxies)
	isLocal := peer.IsLoopback() || peer.IsPrivate()
	namesClient := request.Header.Get("X-Forwarded-For") != ""
	switch {
	case isTrusted && !namesClient:
		sender.isShared = true
		sender.proxyWarning = "the proxy sends no X-Forwarded-For header, so all of its clients share one rate limit"
	// A bare proxy_pass of nginx adds no header, but speaks HTTP/1.0.
	case !isTrusted && isLocal && (namesClient || !request.ProtoAtLeast(1, 1)):
		sender.proxyWarning = "all clients of the proxy share one rate limit, " +
			"unless it sends X-Forwarded-For and the node's api.trusted_proxies lists it"
	}
	return sender
}

func (c client) newRateLimitError(cause string) *api.Error {
	if c.proxyWarning != "" {
		cause += " (" + c.proxyWarning + ")"
	}
	return render.NewError(api.CodeRateLimited, "client %s %s", c.key, cause)
}

// chargeClient takes cost from the client's rate limit, or returns an error.
func (l *clientLimits) chargeClient(sender client, cost int) error {
	if !l.requestRate.tryCharge(sender, min(cost, costMax)) {
		return sender.newRateLimitError("exceeded its request rate; retry after the time in Retry-After")
	}
	return nil
}

// chargeOutcomes reports whether sender may get outcomeCount more outcomes of its waits. At a low rate, a transaction of
// ladders can exceed the burst, and then takes all of it.
func (l *clientLimits) chargeOutcomes(sender client, outcomeCount int) bool {
	return l.waitOutcomeRate.tryCharge(sender, min(outcomeCount, l.waitOutcomeRate.burst))
}

// waitForStreamRate returns once the streams of recipient may get byteCount more bytes, or with an error once ctx has ended.
func (l *clientLimits) waitForStreamRate(ctx context.Context, recipient client, byteCount int) error {
	return l.streamRate.getLimiter(recipient).Wait(ctx, recipient.key, byteCount)
}

func (c client) scaleLimit(limit int) int {
	if c.isShared {
		return limit * sharedAddressFactor
	}
	return limit
}

// writeBody sends body. Beyond downloadBytesMax, the client with the most unread bytes loses a response.
func (l *clientLimits) writeBody(writer http.ResponseWriter, recipient client, body []byte) error {
	write := func(output io.Writer) error {
		_, err := output.Write(body)
		return err
	}
	if len(body) <= unreservedBodyBytesMax {
		return write(writer)
	}
	return l.downloads.WriteDownload(writer, recipient.key, len(body), write)
}

// admitWait counts one request that waits for transactions until release is called.
func (l *clientLimits) admitWait(sender client) (release func(), err error) {
	reservation := l.waits.TryReserve(sender.key, sender.scaleLimit(waitsPerClientMax), nil)
	if reservation == nil {
		return nil, sender.newRateLimitError("has too many waiting requests; one can carry many transactions")
	}
	return reservation.Release, nil
}

// admitSubscriber counts one stream connection until release is called.
func (l *clientLimits) admitSubscriber(sender client) (release func(), err error) {
	reservation := l.subscribers.TryReserve(sender.key, sender.scaleLimit(subscribersPerClientMax), nil)
	if reservation == nil {
		return nil, sender.newRateLimitError("has too many stream connections; one can carry many topics")
	}
	if !l.allSubscribers.TryAcquire(1) {
		reservation.Release()
		return nil, render.NewError(api.CodeOverloaded, "this node has its maximum of stream connections; use another node")
	}
	return func() {
		l.allSubscribers.Release(1)
		reservation.Release()
	}, nil
}

// setConnectionCapacity must precede the first connection. It lowers the limit on streams to fit capacity, beyond which
// each new stream would evict the oldest, whose page would then reconnect and evict the next.
func (l *clientLimits) setConnectionCapacity(capacity int64) {
	l.connectionCapacity.Store(capacity)
	l.allSubscribers.TryAcquire(max(0, l.subscribersMax-capacity*streamPercentMax/100))
}

// holdConnection counts a long-lived use of a connection until release is called.
func (l *clientLimits) holdConnection() (release func()) {
	l.heldConnections.Add(1)
	return func() { l.heldConnections.Add(-1) }
}

// lacksConnections reports whether under an eighth of the connections is left for short requests. While the
// rest is idle, a new connection evicts one of those and no wait.
func (l *clientLimits) lacksConnections() bool {
	return l.heldConnections.Load() > l.connectionCapacity.Load()/8*7
}
