package server

import (
	"cmp"
	"net/http"
	"net/netip"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

const (
	connectionsPerClientMax = 256
	subscribersPerClientMax = 100
	burstSeconds            = 2
	// uploadBytesMax bounds the bodies of all requests in progress.
	uploadBytesMax = 32 * requestBytesMax
	// loopbackFactor multiplies the limits of the loopback address, which stands for many clients:
	// the operator's own tools, or everybody behind a local proxy that is not configured as trusted.
	loopbackFactor = 100
)

// client identifies the sender of a request or connection.
type client struct {
	key        string
	isLoopback bool
}

// clientLimits enforces the limits on each client.
type clientLimits struct {
	trustedProxies           []netip.Prefix
	remoteRate, loopbackRate *httpserve.RateLimiter
	connections, subscribers clientCounter
	allSubscribers           *semaphore.Weighted
	uploads                  *httpserve.Budget
}

func newClientLimits(options Options) *clientLimits {
	rate := cmp.Or(options.RequestsPerSecondMax, DefaultRequestsPerSecondMax)
	newLimiter := func(rate int) *httpserve.RateLimiter {
		return httpserve.NewRateLimiter(float64(rate), max(burstSeconds*rate, costMax))
	}
	return &clientLimits{
		trustedProxies: options.TrustedProxies,
		remoteRate:     newLimiter(rate),
		loopbackRate:   newLimiter(rate * loopbackFactor),
		connections:    clientCounter{countMax: connectionsPerClientMax, counts: make(map[client]int)},
		subscribers:    clientCounter{countMax: subscribersPerClientMax, counts: make(map[client]int)},
		uploads:        httpserve.NewBudget(uploadBytesMax),
		allSubscribers: semaphore.NewWeighted(int64(cmp.Or(options.SubscribersMax, DefaultSubscribersMax))),
	}
}

func (l *clientLimits) identifyClient(request *http.Request) client {
	key := httpserve.GetClientKey(request, l.trustedProxies)
	return client{key: key, isLoopback: key == "127.0.0.1" || key == "::/64"}
}

// chargeClient takes cost from the client's rate limit, or returns an error.
func (l *clientLimits) chargeClient(sender client, cost int) error {
	limiter := l.remoteRate
	if sender.isLoopback {
		limiter = l.loopbackRate
	}
	if !limiter.Allow(sender.key, min(cost, costMax)) {
		return render.NewError(api.CodeRateLimited, "client %s exceeded its request rate; retry after 1 second", sender.key)
	}
	return nil
}

// admitSubscriber counts one stream connection until release is called.
func (l *clientLimits) admitSubscriber(sender client) (release func(), err error) {
	if !l.subscribers.tryIncrement(sender) {
		return nil, render.NewError(api.CodeRateLimited,
			"client %s has too many stream connections; one can carry many topics", sender.key)
	}
	if !l.allSubscribers.TryAcquire(1) {
		l.subscribers.decrement(sender)
		return nil, render.NewError(api.CodeOverloaded, "this node has its maximum of stream connections; use another node")
	}
	return func() {
		l.allSubscribers.Release(1)
		l.subscribers.decrement(sender)
	}, nil
}
