package nodepool

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// firstAnswerRetryBudget bounds Caller.RetryBudget while no node has ever answered, which suggests wrong URLs.
	firstAnswerRetryBudget = 10 * time.Second
	retryDelayInitial      = 100 * time.Millisecond
	retryDelayMax          = 2 * time.Second
)

// TryEachNode returns the first answer of attempt that is not a node's failure. If all nodes fail, it starts again for
// as long as c.RetryBudget allows.
func TryEachNode[T any](ctx context.Context, c Caller, attempt func(index int) (*T, error)) (*T, error) {
	startTime, obeysPause := time.Now(), c.RetryBudget > 0
	for delay := retryDelayInitial; ; delay = backoff.ComputeNext(delay, retryDelayInitial, retryDelayMax) {
		response, err := tryEachNodeOnce(ctx, c, obeysPause, attempt)
		obeysPause = false
		unavailable, isUnavailable := errors.AsType[*UnavailableError](err)
		if !isUnavailable || slices.Contains(unavailable.Failures, errNotPreferred) || (c.ShedsLoad && slices.ContainsFunc(unavailable.Failures, IsOverloaded)) {
			return response, err
		}
		var delays []time.Duration
		for _, failure := range unavailable.Failures {
			if !errors.Is(failure, errOutdatedNode) {
				delays = append(delays, max(GetRetryAfter(failure), AddJitter(delay)))
			}
		}
		budget := c.RetryBudget
		if !c.hasAnswered.Load() {
			budget = min(budget, firstAnswerRetryBudget)
		}
		if len(delays) == 0 || time.Since(startTime)+slices.Min(delays) > budget {
			return nil, err
		}
		if !wait.Sleep(ctx, slices.Min(delays)) {
			return nil, fmt.Errorf("%w; %w", GetContextError(ctx), err)
		}
	}
}

// tryEachNodeOnce starts at the selected node. With obeysPause, it tries no further node after one has asked for a pause.
func tryEachNodeOnce[T any](ctx context.Context, c Caller, obeysPause bool, attempt func(index int) (*T, error)) (*T, error) {
	var unavailable UnavailableError
	isTried := make([]bool, c.Len())
	for range isTried {
		// A failure has selected the next node, or one that is known to be live.
		index := c.GetSelected()
		for isTried[index] {
			index = (index + 1) % len(isTried)
		}
		isTried[index] = true
		if c.isSilent(index) && slices.ContainsFunc(unavailable.Failures, isTransientAnswer) {
			continue
		}
		switch response, err := attempt(index); {
		case err == nil:
			return response, nil
		case ctx.Err() != nil:
			return nil, GetContextError(ctx)
		case !IsNodeFailure(err):
			return nil, err
		default:
			unavailable.Failures = append(unavailable.Failures, err)
			unavailable.messages = append(unavailable.messages, fmt.Sprintf("%s: %v", c.GetRedactedURL(index), err))
			if obeysPause && RequestsPause(err) {
				return nil, new(unavailable) // The retry stays on this node's connection.
			}
		}
	}
	if !slices.ContainsFunc(unavailable.Failures, func(err error) bool { return !errors.Is(err, ErrOtherExchange) }) {
		return nil, unavailable.Failures[0]
	}
	return nil, new(unavailable)
}

// AddJitter returns a random delay from half of delay to delay.
func AddJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2+1) }
