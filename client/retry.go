package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
)

const (
	// traderRetryBudget is how long a Trader repeats a read that no node could answer. It covers an election or a restart.
	traderRetryBudget = time.Minute
	// firstAnswerRetryBudget replaces it while no node has ever answered, which suggests wrong URLs.
	firstAnswerRetryBudget = 10 * time.Second
	retryDelayInitial      = 100 * time.Millisecond
	retryDelayMax          = 2 * time.Second
	// retryAfterMsMax bounds the delay that a node can ask for.
	retryAfterMsMax = 30_000
)

// ErrOverloaded means that the nodes refuse orders for load. No node holds the order. It wraps ErrUnavailable.
var ErrOverloaded = fmt.Errorf("%w for orders", ErrUnavailable)

var errOutdatedNode = errors.New("the node lacks a route that this client needs; upgrade it, or use the client of its release")

func newOverloadError(answer error) error {
	return fmt.Errorf("%w, so nothing was sent: %s", ErrOverloaded, answer.Error())
}

// checkRouteExists makes the lack of a route a failure of that node. The route must have no other cause for these statuses.
func checkRouteExists(err error) error {
	if answer, isAnswer := errors.AsType[*api.Error](err); isAnswer &&
		(answer.Status == http.StatusNotFound || answer.Status == http.StatusMethodNotAllowed) {
		return errOutdatedNode
	}
	return err
}

func isRefusedForLoad(err error) bool {
	return isOverloaded(err) || hasErrorCode(err, api.CodeRateLimited)
}

// getRetryAfter returns the delay that a node's answer asks for, or 0.
func getRetryAfter(err error) time.Duration {
	answer, isAnswer := errors.AsType[*api.Error](err)
	if !isAnswer {
		return 0
	}
	delay := time.Duration(min(answer.RetryAfterMs, retryAfterMsMax)) * time.Millisecond
	if answer.PauseOrders {
		return min(delay, orderPauseMax) // It also delays the requests to the other nodes.
	}
	return delay
}

// unavailableError is ErrUnavailable with the failure of each node.
type unavailableError struct {
	messages []string
	failures []error
}

func (e *unavailableError) Error() string {
	return ErrUnavailable.Error() + ": " + strings.Join(e.messages, "; ")
}

func (e *unavailableError) Unwrap() error { return ErrUnavailable }

// tryEachNode returns the first answer of attempt that is not a node's failure. If all nodes fail, it starts again for
// as long as c.retryBudget allows.
func tryEachNode[T any](ctx context.Context, c *Client, attempt func(index int64) (*T, error)) (*T, error) {
	startTime, obeysPause := time.Now(), c.retryBudget > 0
	for delay := retryDelayInitial; ; delay = backoff.ComputeNext(delay, retryDelayInitial, retryDelayMax) {
		response, err := tryEachNodeOnce(ctx, c, obeysPause, attempt)
		obeysPause = false
		unavailable, isUnavailable := errors.AsType[*unavailableError](err)
		if !isUnavailable || slices.Contains(unavailable.failures, errNotPreferred) {
			return response, err
		}
		var delays []time.Duration
		for _, failure := range unavailable.failures {
			if !errors.Is(failure, errOutdatedNode) {
				delays = append(delays, max(getRetryAfter(failure), addJitter(delay)))
			}
		}
		if c.shedsLoad {
			if index := slices.IndexFunc(unavailable.failures, isOverloaded); index >= 0 {
				c.nodes.pause.recordRefusal(unavailable.failures[index])
				return nil, newOverloadError(unavailable.failures[index])
			}
		}
		budget := c.retryBudget
		if !c.nodes.hasAnswered.Load() {
			budget = min(budget, firstAnswerRetryBudget)
		}
		if len(delays) == 0 || time.Since(startTime)+slices.Min(delays) > budget {
			return nil, err
		}
		if cause := sleep(ctx, slices.Min(delays)); cause != nil {
			return nil, fmt.Errorf("%w; %w", cause, err)
		}
	}
}

func isOverloaded(err error) bool { return hasErrorCode(err, api.CodeOverloaded) }
