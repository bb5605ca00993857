package ledgerclient

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// callTimeout bounds one request to one endpoint.
	callTimeout = 5 * time.Second
	// silenceTimeout is how long a silent endpoint may delay a call that settlement waits for.
	silenceTimeout = 250 * time.Millisecond
	noHedging      = time.Duration(math.MaxInt64)
)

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
		endpoint, err := newEndpoint(text)
		if err != nil {
			return nil, err
		}
		c.endpoints = append(c.endpoints, endpoint)
		c.hosts = append(c.hosts, httpclient.RedactURL(text))
	}
	return c, nil
}

// Request is one call to one endpoint.
type Request[T any] func(ctx context.Context, endpoint ledgerapi.Client) (T, error)

// CallFirst tries request on the active endpoint and then on the others, until one succeeds.
func CallFirst[T any](ctx context.Context, c *Client, request Request[T]) (T, error) {
	return callInTurn(ctx, c, int(c.activeIndex.Load()), noHedging, request)
}

type outcome[T any] struct {
	result T
	err    error
}

func startCall[T any](ctx context.Context, c *Client, index int, request Request[T], outcomes chan<- outcome[T]) {
	go func() {
		result, err := callEndpoint(ctx, c, index, request)
		outcomes <- outcome[T]{result, err}
	}()
}

// callInTurn returns the first success. It adds the next endpoint after each failure, and whenever
// hedgeDelay passes without an answer.
func callInTurn[T any](ctx context.Context, c *Client, firstIndex int, hedgeDelay time.Duration, request Request[T]) (result T, err error) {
	outcomes := make(chan outcome[T], len(c.endpoints))
	var failures []error
	for offset := 0; len(failures) < len(c.endpoints); offset++ {
		if offset < len(c.endpoints) {
			startCall(ctx, c, (firstIndex+offset)%len(c.endpoints), request, outcomes)
		}
		select {
		case finished := <-outcomes:
			if finished.err == nil {
				return finished.result, nil
			}
			failures = append(failures, finished.err)
		case <-time.After(hedgeDelay):
		}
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
// endpoint accepted is reported as accepted. Slower calls continue after the return, so that an endpoint
// that answers at once cannot abort the submission to the others.
func (c *Client) BroadcastTransactions(ctx context.Context, signed []*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	submit := func(ctx context.Context, endpoint ledgerapi.Client) ([]ledger.SubmitResult, error) {
		return endpoint.SubmitTransactions(ctx, signed...)
	}
	outcomes := make(chan outcome[[]ledger.SubmitResult], len(c.endpoints))
	for index := range c.endpoints {
		startCall(ctx, c, index, submit, outcomes)
	}
	var merged []ledger.SubmitResult
	var failures []error
	var deadline <-chan time.Time
	for range c.endpoints {
		select {
		case <-deadline:
			return merged, nil
		case finished := <-outcomes:
			failures = append(failures, finished.err)
			merged = mergeResults(merged, finished.result)
		}
		if merged == nil {
			continue
		}
		if !slices.ContainsFunc(merged, func(result ledger.SubmitResult) bool { return !result.IsPending() }) {
			break
		}
		deadline = time.After(silenceTimeout)
	}
	if merged == nil {
		return nil, errors.Join(failures...)
	}
	return merged, nil
}

func mergeResults(merged, results []ledger.SubmitResult) []ledger.SubmitResult {
	if merged == nil {
		return results
	}
	for index, result := range results {
		if result.IsPending() {
			merged[index] = result
		}
	}
	return merged
}
