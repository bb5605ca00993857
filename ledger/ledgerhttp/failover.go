package ledgerhttp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/kaldera-market/kaldera/ledger"
)

// endpoint is the URL that a Client uses until it fails.
type endpoint struct {
	index   int
	baseURL string
	// lifetime ends when the Client moves on, which interrupts the requests that still wait for this URL.
	lifetime context.Context
	cancel   context.CancelFunc
}

func (c *Client) newEndpoint(index int) *endpoint {
	lifetime, cancel := context.WithCancel(context.Background())
	return &endpoint{index: index, baseURL: c.baseURLs[index], lifetime: lifetime, cancel: cancel}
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
	probe := &Client{baseURLs: c.baseURLs[index : index+1], httpClient: c.httpClient}
	probe.active.Store(c.newEndpoint(index))
	if info, err := probe.GetInfo(ctx); err != nil || !isSuitable(info) {
		return false
	}
	// A mirror's Info has the ledger's head, and not its own.
	if _, err := probe.fetchBytes(ctx, http.MethodHead, fmt.Sprint("/v1/blocks/", heightMin), nil, 0); err != nil {
		return false
	}
	c.active.Swap(probe.active.Load()).cancel()
	return true
}

// ReplaceURL activates the base URL at newIndex if the one at oldIndex is active, and interrupts the requests to that one.
func (c *Client) ReplaceURL(oldIndex, newIndex int) {
	if active := c.active.Load(); active.index == oldIndex && c.active.CompareAndSwap(active, c.newEndpoint(newIndex)) {
		active.cancel()
	}
}

// abandonEndpoint activates the URL after failed, unless another request has done so.
func (c *Client) abandonEndpoint(failed *endpoint) {
	if len(c.baseURLs) > 1 {
		c.active.CompareAndSwap(failed, c.newEndpoint((failed.index+1)%len(c.baseURLs)))
		failed.cancel()
	}
}

// openResponse sends a request and returns the body of a successful response. It tries each URL at most once.
func (c *Client) openResponse(ctx context.Context, method, path string, body []byte) (*attempt, error) {
	isIdempotent := method == http.MethodGet || path == submissionPath
	for attemptCount := 1; ; attemptCount++ {
		attempt := c.startAttempt(ctx)
		var err error
		attempt.Response, err = c.sendRequest(attempt.ctx, attempt.endpoint.baseURL, method, path, body) //nolint:bodyclose // attempt.Close does.
		if err == nil {
			return attempt, nil
		}
		isEndpointFault := attempt.recordFailure(err)
		attempt.release()
		if !isEndpointFault || ctx.Err() != nil || attemptCount == len(c.baseURLs) || (!isIdempotent && !isDialError(err)) {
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
