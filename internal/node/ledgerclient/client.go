package ledgerclient

import (
	"context"
	"errors"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// callTimeout bounds one request to one endpoint.
const callTimeout = 5 * time.Second

// Client is a list of ledger endpoints, one of which is active. It is safe for concurrent use.
type Client struct {
	// StreamFailures counts the Follower's streams that failed, stalled or carried an invalid block.
	StreamFailures atomic.Uint64

	endpoints []ledgerapi.Client
	// hosts names the endpoints in logs, without the credentials that a URL may hold.
	hosts       []string
	activeIndex atomic.Int32
}

// NewClient returns a Client whose active endpoint is the first of urls.
func NewClient(urls []string, newEndpoint func(url string) (ledgerapi.Client, error)) (*Client, error) {
	c := new(Client)
	for _, text := range urls {
		parsed, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		endpoint, err := newEndpoint(text)
		if err != nil {
			return nil, err
		}
		c.endpoints, c.hosts = append(c.endpoints, endpoint), append(c.hosts, parsed.Host)
	}
	return c, nil
}

// Request is one call to one endpoint.
type Request[T any] func(ctx context.Context, endpoint ledgerapi.Client) (T, error)

// CallFirst tries request on the active endpoint and then on the others, until one succeeds.
func CallFirst[T any](ctx context.Context, c *Client, request Request[T]) (T, error) {
	return callInTurn(ctx, c, int(c.activeIndex.Load()), request)
}

func callInTurn[T any](ctx context.Context, c *Client, firstIndex int, request Request[T]) (result T, err error) {
	var failures []error
	for offset := range c.endpoints {
		if result, err = callEndpoint(ctx, c, (firstIndex+offset)%len(c.endpoints), request); err == nil {
			return result, nil
		}
		failures = append(failures, err)
	}
	return result, errors.Join(failures...)
}

// CallAll runs request on every endpoint at once and returns the successful results that arrive
// within gracePeriod of the first. It returns an error only if there is none. Slower calls continue
// until callTimeout, so that an endpoint that answers at once cannot abort a submission to the others.
func CallAll[T any](ctx context.Context, c *Client, gracePeriod time.Duration, request Request[T]) ([]T, error) {
	successes, failures := make(chan T, len(c.endpoints)), make(chan error, len(c.endpoints))
	for index := range c.endpoints {
		go func() {
			if result, err := callEndpoint(ctx, c, index, request); err != nil {
				failures <- err
			} else {
				successes <- result
			}
		}()
	}
	var results []T
	var err error
	var graceEnd <-chan time.Time
	for range c.endpoints {
		select {
		case result := <-successes:
			if results = append(results, result); graceEnd == nil {
				graceEnd = time.After(gracePeriod)
			}
		case failure := <-failures:
			err = errors.Join(err, failure)
		case <-graceEnd:
			return results, nil
		}
	}
	if len(results) == 0 {
		return nil, err
	}
	return results, nil
}

func callEndpoint[T any](ctx context.Context, c *Client, index int, request Request[T]) (result T, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return request(ctx, c.endpoints[index])
}

// BroadcastTransactions submits transactions to every endpoint at once. A transaction that any
// endpoint accepted is reported as accepted.
func (c *Client) BroadcastTransactions(ctx context.Context, signed []*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	submit := func(ctx context.Context, endpoint ledgerapi.Client) ([]ledger.SubmitResult, error) {
		return endpoint.SubmitTransactions(ctx, signed...)
	}
	answers, err := CallAll(ctx, c, time.Second, submit)
	if err != nil {
		return nil, err
	}
	merged := answers[0]
	for _, results := range answers[1:] {
		for index, result := range results {
			if result.IsPending() {
				merged[index] = result
			}
		}
	}
	return merged, nil
}
