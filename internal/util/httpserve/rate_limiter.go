package httpserve

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

// trackedKeysMax bounds a RateLimiter's memory. The least recently seen key is forgotten first.
const trackedKeysMax = 65_536

// RateLimiter keeps one token bucket for each key. It is safe for concurrent use.
type RateLimiter struct {
	ratePerSecond  float64
	burst          int
	trustedProxies []netip.Prefix

	mutex   sync.Mutex
	buckets *simplelru.LRU[string, *rate.Limiter]
}

// NewRateLimiter returns a limiter whose buckets hold burst tokens and refill at ratePerSecond.
// ChargeRequest passes trustedProxies to GetClientKey.
func NewRateLimiter(ratePerSecond float64, burst int, trustedProxies ...netip.Prefix) *RateLimiter {
	buckets, _ := simplelru.NewLRU[string, *rate.Limiter](trackedKeysMax, nil) // It fails only for a size below 1.
	return &RateLimiter{ratePerSecond: ratePerSecond, burst: burst, trustedProxies: trustedProxies, buckets: buckets}
}

// Allow takes cost tokens from key's bucket and reports whether it had them.
func (l *RateLimiter) Allow(key string, cost int) bool {
	return l.getBucket(key).AllowN(time.Now(), cost)
}

// Wait takes cost tokens, or at most the burst, from key's bucket as soon as it has them. It fails only if ctx ends before that.
func (l *RateLimiter) Wait(ctx context.Context, key string, cost int) error {
	return l.getBucket(key).WaitN(ctx, min(cost, l.burst))
}

func (l *RateLimiter) getBucket(key string) *rate.Limiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bucket, found := l.buckets.Get(key)
	if !found {
		bucket = rate.NewLimiter(rate.Limit(l.ratePerSecond), l.burst)
		l.buckets.Add(key, bucket)
	}
	return bucket
}

// ChargeRequest takes cost tokens from the bucket of request's client. If they are not there, it
// answers 429 and returns false.
func (l *RateLimiter) ChargeRequest(writer http.ResponseWriter, request *http.Request, cost int) bool {
	return l.ChargeClient(writer, GetClientKey(request, l.trustedProxies), cost)
}

// ChargeClient is ChargeRequest for a client that the caller has identified.
func (l *RateLimiter) ChargeClient(writer http.ResponseWriter, clientKey string, cost int) bool {
	if l.Allow(clientKey, cost) {
		return true
	}
	retrySeconds := int(math.Ceil(float64(cost) / l.ratePerSecond))
	writer.Header().Set("Retry-After", strconv.Itoa(retrySeconds))
	WriteError(writer, http.StatusTooManyRequests,
		fmt.Sprintf("rate limit of %g a second exceeded; retry after %d s", l.ratePerSecond, retrySeconds))
	return false
}

// Wrap charges each request one token before it reaches next.
func (l *RateLimiter) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if l.ChargeRequest(writer, request, 1) {
			next.ServeHTTP(writer, request)
		}
	})
}
