package ledgerclient

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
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
	// switched, unless nil, is closed when a failure changes activeIndex.
	switched atomic.Pointer[chan struct{}]
	// wrongIndexes holds the indexes of the endpoints that failed their last identity check.
	wrongIndexes      sync.Map
	hasDiscoveredURLs atomic.Bool
	// submissionDuration is the time.Duration of the last answered call in SubmitTransactions.
	submissionDuration atomic.Int64
	// headHeight is the Follower's highest signed height.
	headHeight atomic.Uint64
	// readerIndex, unless nil, replaces activeIndex in FollowBlocks. The first stall there sets it.
	readerIndex atomic.Pointer[int]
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

// CallHedged is CallFirst, but also adds an endpoint after each silenceTimeout, so its calls may overlap.
func CallHedged[T any](ctx context.Context, c *Client, request Request[T]) (T, error) {
	return callInTurn(ctx, c, int(c.activeIndex.Load()), silenceTimeout, request)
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

func (c *Client) announceSwitch() {
	if switched := c.switched.Swap(nil); switched != nil {
		close(*switched)
	}
}

// watchSwitch returns a channel that the next announceSwitch closes.
func (c *Client) watchSwitch() <-chan struct{} {
	for {
		if switched := c.switched.Load(); switched != nil {
			return *switched
		}
		c.switched.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// callInTurn returns the first success. It adds the next endpoint after each failure, and whenever
// hedgeDelay passes without an answer. It adds an endpoint that becomes active at once.
func callInTurn[T any](ctx context.Context, c *Client, firstIndex int, hedgeDelay time.Duration, request Request[T]) (T, error) {
	return callWithHedgeDelays(ctx, c, firstIndex, []time.Duration{hedgeDelay}, request)
}

// callWithHedgeDelays is callInTurn, but uses each of hedgeDelays in turn, and then repeats the last.
func callWithHedgeDelays[T any](ctx context.Context, c *Client, firstIndex int, hedgeDelays []time.Duration, request Request[T]) (result T, err error) {
	outcomes, isCalled := make(chan outcome[T], len(c.endpoints)), make([]bool, len(c.endpoints))
	var failures []error
	for index := firstIndex; len(failures) < len(c.endpoints); {
		switched := c.watchSwitch()
		if !isCalled[index] {
			isCalled[index] = true
			startCall(ctx, c, index, request, outcomes)
		}
		select {
		case finished := <-outcomes:
			if finished.err == nil {
				return finished.result, nil
			}
			failures = append(failures, finished.err)
		case <-time.After(hedgeDelays[0]):
			hedgeDelays = hedgeDelays[min(1, len(hedgeDelays)-1):]
		case <-switched:
			index = int(c.activeIndex.Load())
			continue
		}
		for range isCalled {
			if isCalled[index] {
				index = (index + 1) % len(isCalled)
			}
		}
	}
	return result, errors.Join(failures...)
}

// callAll runs request on every endpoint at once and passes each success to addResult, until that returns
// true or gracePeriod has passed since the first. It returns an error only if there is no success. Slower
// calls continue until callTimeout, so that an endpoint that answers at once cannot abort a submission to
// the others.
func callAll[T any](ctx context.Context, c *Client, gracePeriod time.Duration, request Request[T], addResult func(T) (isComplete bool)) error {
	outcomes := make(chan outcome[T], len(c.endpoints))
	for index := range c.endpoints {
		startCall(ctx, c, index, request, outcomes)
	}
	var failures []error
	var graceEnd <-chan time.Time
	for range c.endpoints {
		select {
		case <-graceEnd:
			return nil
		case finished := <-outcomes:
			if finished.err != nil {
				failures = append(failures, finished.err)
				continue
			}
			isComplete := addResult(finished.result)
			if isComplete {
				return nil
			}
			if graceEnd == nil {
				graceEnd = time.After(gracePeriod)
			}
		}
	}
	if graceEnd != nil {
		return nil
	}
	return errors.Join(failures...)
}

// CallEach runs call on every endpoint at once, each for at most callTimeout, and returns when all have ended.
func (c *Client) CallEach(ctx context.Context, call func(context.Context, ledgerapi.Client)) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, endpoint := range c.endpoints {
		calls.Go(func() { call(ctx, endpoint) })
	}
	calls.Wait()
}

// BroadcastTransactions submits transactions to every endpoint at once. A transaction that any
// endpoint accepted is reported as accepted.
func (c *Client) BroadcastTransactions(ctx context.Context, signed []*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	submit := func(ctx context.Context, endpoint ledgerapi.Client) ([]ledger.SubmitResult, error) {
		return endpoint.SubmitTransactions(ctx, signed...)
	}
	var merged []ledger.SubmitResult
	err := callAll(ctx, c, silenceTimeout, submit, func(results []ledger.SubmitResult) bool {
		merged = mergeResults(merged, results)
		return !slices.ContainsFunc(merged, func(result ledger.SubmitResult) bool { return !result.IsPending() })
	})
	return merged, err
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
