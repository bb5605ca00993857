package ledgerhttp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/ledger"
)

// endpoint is the URL that a Client uses until it fails.
type endpoint struct {
	index   int
	baseURL string
	// discovered holds the URLs of SetDiscoveredURLs. Their indexes follow those of the Client's baseURLs.
	discovered []string
	// failureCount is the number of endpoints that have been abandoned since the last successful response.
	failureCount *atomic.Int32
	// lifetime ends when the Client moves on, which interrupts the requests that still wait for this URL.
	lifetime context.Context
	cancel   context.CancelFunc
}

// newEndpoint returns the endpoint at index, with the discovered URLs of the active one.
func (c *Client) newEndpoint(index int) *endpoint {
	return c.deriveEndpoint(cmp.Or(c.active.Load(), &endpoint{failureCount: new(atomic.Int32)}), index)
}

func (c *Client) deriveEndpoint(previous *endpoint, index int) *endpoint {
	derived, urls := *previous, slices.Concat(c.baseURLs, previous.discovered)
	derived.index = index % len(urls)
	derived.baseURL = urls[derived.index]
	derived.lifetime, derived.cancel = context.WithCancel(context.Background())
	return &derived
}

// replaceEndpoint activates the URL at the result of selectIndex, unless that is negative, and interrupts the requests to the previous one.
func (c *Client) replaceEndpoint(selectIndex func(active *endpoint) int) {
	for {
		active := c.active.Load()
		index := selectIndex(active)
		if index < 0 {
			return
		}
		if c.active.CompareAndSwap(active, c.deriveEndpoint(active, index)) {
			active.cancel()
			return
		}
	}
}

// ListURLs returns the base URLs and then the discovered ones.
func (c *Client) ListURLs() []string { return slices.Concat(c.baseURLs, c.active.Load().discovered) }

// SetDiscoveredURLs replaces the URLs that the Client uses once its base URLs have failed. It ignores an invalid one.
func (c *Client) SetDiscoveredURLs(urls []string) {
	var discovered []string
	for _, url := range urls {
		if url = strings.TrimRight(url, "/"); httpclient.IsBaseURL(url) && !slices.Contains(c.baseURLs, url) {
			discovered = append(discovered, url)
		}
	}
	for {
		active := c.active.Load()
		updated := *active
		if updated.discovered = discovered; active.index >= len(c.baseURLs) {
			position := slices.Index(discovered, active.baseURL)
			if updated.index = len(c.baseURLs) + position; position < 0 {
				updated = *c.deriveEndpoint(&updated, len(c.baseURLs))
			}
		}
		if c.active.CompareAndSwap(active, &updated) {
			if updated.lifetime != active.lifetime {
				active.cancel()
			}
			return
		}
	}
}

// GetActiveURL returns the base URL that the next request tries first.
func (c *Client) GetActiveURL() string { return c.active.Load().baseURL }

// GetActiveIndex returns the index of that URL.
func (c *Client) GetActiveIndex() int { return c.active.Load().index }

// IsFirstURLActive reports whether the Client uses the first of its base URLs.
func (c *Client) IsFirstURLActive() bool { return c.active.Load().index == 0 }

// ReturnToFirstURL activates the first base URL if its head has reached heightMin, and reports whether it did.
// That interrupts the requests to the URL in use.
func (c *Client) ReturnToFirstURL(ctx context.Context, heightMin uint64) bool {
	return c.ActivateURL(ctx, 0, heightMin, func(info ledger.Info) bool { return info.Head.Height >= heightMin })
}

// ActivateURL activates the base URL at index if isSuitable accepts its answer and it serves the block at heightMin.
// It reports whether it did. That interrupts the requests to the URL in use.
func (c *Client) ActivateURL(ctx context.Context, index int, heightMin uint64, isSuitable func(ledger.Info) bool) bool {
	probe := &Client{baseURLs: []string{c.newEndpoint(index).baseURL}, httpClient: c.httpClient}
	probe.active.Store(probe.newEndpoint(0))
	if info, err := probe.GetInfo(ctx); err != nil || !isSuitable(info) {
		return false
	}
	// A mirror's Info has the ledger's head, and not its own.
	if _, err := probe.fetchBytes(ctx, http.MethodHead, fmt.Sprint("/v1/blocks/", heightMin), nil, 0); err != nil {
		return false
	}
	c.replaceEndpoint(func(*endpoint) int { return index })
	return true
}

// ReplaceURL activates the base URL at newIndex if the one at oldIndex is active, and interrupts the requests to that one.
func (c *Client) ReplaceURL(oldIndex, newIndex int) {
	c.replaceEndpoint(func(active *endpoint) int {
		if active.index != oldIndex {
			return -1
		}
		return newIndex
	})
}

// abandonEndpoint activates the URL after failed, unless another request has done so.
func (c *Client) abandonEndpoint(failed *endpoint) {
	c.replaceEndpoint(func(active *endpoint) int {
		count := len(c.baseURLs) + len(active.discovered)
		if active.lifetime != failed.lifetime || count == 1 {
			return -1
		}
		// The base URLs have failed before, and may be gone for good. So they follow only once every discovered one has failed too.
		if failureCount := int(active.failureCount.Add(1)); active.index == count-1 && failureCount < len(active.discovered) {
			return len(c.baseURLs)
		}
		return active.index + 1
	})
}

// openResponse sends a request and returns the body of a successful response. It tries each URL at most once.
func (c *Client) openResponse(ctx context.Context, method, path string, body []byte) (*attempt, error) {
	isIdempotent := method == http.MethodGet || path == submissionPath
	for attemptCount := 1; ; attemptCount++ {
		attempt := c.startAttempt(ctx)
		var err error
		attempt.Response, err = c.sendRequest(attempt.ctx, attempt.endpoint.baseURL, method, path, body) //nolint:bodyclose // attempt.Close does.
		if err == nil {
			attempt.endpoint.failureCount.Store(0)
			return attempt, nil
		}
		isEndpointFault := attempt.recordFailure(err)
		attempt.release()
		if !isEndpointFault || ctx.Err() != nil || attemptCount >= len(c.baseURLs)+len(attempt.endpoint.discovered) || (!isIdempotent && !isDialError(err)) {
			return nil, err
		}
	}
}

func isDialError(err error) bool {
	failure, found := errors.AsType[*net.OpError](err)
	return found && failure.Op == "dial"
}

// attempt is one request to one endpoint, and its response.
type attempt struct {
	*http.Response
	client   *Client
	endpoint *endpoint
	ctx      context.Context
	release  func()
}

var errEndpointAbandoned = errors.New("the client has moved to another endpoint")

func (c *Client) startAttempt(ctx context.Context) *attempt {
	active := c.active.Load()
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(active.lifetime, func() { cancel(errEndpointAbandoned) })
	return &attempt{client: c, endpoint: active, ctx: ctx, release: func() {
		stop()
		cancel(nil)
	}}
}

// recordFailure abandons the endpoint unless the caller canceled the request or the ledger refused it.
func (a *attempt) recordFailure(err error) (isEndpointFault bool) {
	refusal, isRefused := errors.AsType[*StatusError](err)
	if (isRefused && refusal.StatusCode < http.StatusInternalServerError) || errors.Is(context.Cause(a.ctx), context.Canceled) {
		return false
	}
	a.client.abandonEndpoint(a.endpoint)
	return true
}

func (a *attempt) Read(buffer []byte) (int, error) {
	count, err := a.Body.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		a.recordFailure(err)
	}
	return count, err
}

func (a *attempt) Close() error {
	defer a.release()
	return a.Body.Close()
}
