package nodepool

import (
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// A paused node accepts connections and never answers. A short timeout would also fail slow links and long
// requests, so the client leaves a silent node early only for one that has answered a probe. A busy node looks the
// same at first, and probes add to its load, so they back off and a Pool runs one round of them at a time.
const (
	// RequestProbeDelay is how long a request may take before its node is probed, for at most ProbeTimeout. Pool.ComputeTimeout shortens both.
	RequestProbeDelay = time.Second
	probeDelayMax     = 8 * time.Second
	ProbeTimeout      = 750 * time.Millisecond
	// CandidateProbeTimeout also covers the handshakes of a new connection to another region.
	CandidateProbeTimeout = 1500 * time.Millisecond
	probedNodesMax        = 8
	// recoveredProbeDelay replaces RequestProbeDelay while Pool.WereAllSilent holds but a node has since answered quickly, as busy ones also do at times.
	recoveredProbeDelay = 3 * time.Second
)

var errUnresponsive = errors.New("the node is unresponsive or stale, and another node is live")

// WatchRequest is WatchNode for a request that the node may hold for holdTime.
func (c Caller) WatchRequest(ctx context.Context, index int, holdTime time.Duration) (context.Context, func()) {
	recoveredProbeTime := time.Now().Add(holdTime + recoveredProbeDelay)
	return c.WatchNode(ctx, index, holdTime+c.ComputeTimeout(index, RequestProbeDelay),
		func(context.Context) bool {
			mayProbe := !c.WereAllSilent() || (c.quickAnswerTime.Load() > c.allSilentTime.Load() && !time.Now().Before(recoveredProbeTime))
			return c.isSendingUpdates(index) || c.pauseTime.isWithin(OverloadMemory) || !mayProbe
		})
}

// WatchNode returns a context that ends with errUnresponsive once another node has replaced the node at index.
// It calls isKnownLive after initialDelay, and probes only if that returns false.
func (c Caller) WatchNode(
	ctx context.Context, index int, initialDelay time.Duration, isKnownLive func(context.Context) bool,
) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	if c.Len() == 1 {
		return ctx, func() { cancel(nil) }
	}
	timer := time.AfterFunc(initialDelay, func() {
		for delay, isRunning := initialDelay, true; isRunning; isRunning = wait.Sleep(ctx, delay) {
			if isKnownLive(ctx) {
				delay = initialDelay
				continue
			}
			delay = backoff.ComputeNext(delay, initialDelay, probeDelayMax)
			_, err, _ := c.probes.Do(c.GetURL(index), func() (any, error) {
				if c.replaceNode(ctx, index) {
					return nil, errUnresponsive
				}
				return nil, nil
			})
			if err != nil {
				cancel(err)
			}
		}
	})
	return ctx, func() { timer.Stop(); cancel(nil) }
}

// FindReplacement probes the nodes after index concurrently, and returns the first that is live. If none is and acceptsStale
// is set, it returns a stale one, since all nodes are stale during an election.
func (c Caller) FindReplacement(ctx context.Context, index int, acceptsStale bool) (replacementIndex int, found bool) {
	type probeResult struct {
		index int
		err   error
	}
	nodeCount := c.Len()
	results := make(chan probeResult, min(nodeCount-1, probedNodesMax))
	for offset := range cap(results) {
		candidate := (index + 1 + offset) % nodeCount
		go func() {
			err := c.probeNode(ctx, candidate, CandidateProbeTimeout)
			if errors.Is(err, context.DeadlineExceeded) {
				c.markSilent(candidate)
			}
			results <- probeResult{candidate, err}
		}()
	}
	for range cap(results) {
		switch result := <-results; {
		case result.err == nil:
			return result.index, true
		case acceptsStale && !found && errors.Is(result.err, ErrStale):
			replacementIndex, found = result.index, true
		}
	}
	return replacementIndex, found
}

// replaceNode probes the node at index, and reports whether it has selected a better one. Concurrent requests share
// the probes, so these outlast ctx.
func (c Caller) replaceNode(ctx context.Context, index int) bool {
	shared := context.WithoutCancel(ctx)
	err := c.probeNode(shared, index, c.ComputeTimeout(index, ProbeTimeout))
	if err == nil || ctx.Err() != nil {
		return false
	}
	isSilent := errors.Is(err, context.DeadlineExceeded)
	replacementIndex, found := c.FindReplacement(shared, index, isSilent)
	if found {
		c.Replace(index, replacementIndex)
		if isSilent && ctx.Err() == nil {
			c.markSilent(index)
		}
	} else if isSilent && c.areOthersSilent(index) {
		c.allSilentTime.setNow()
	}
	return found
}

func (c Caller) areOthersSilent(index int) bool {
	for offset := range min(c.Len()-1, probedNodesMax) {
		if !c.isSilent((index + 1 + offset) % c.Len()) {
			return false
		}
	}
	return true
}

// IsUnresponsive reports whether the node at index leaves a probe unanswered for timeout.
func (c Caller) IsUnresponsive(ctx context.Context, index int, timeout time.Duration) bool {
	return errors.Is(c.probeNode(ctx, index, timeout), context.DeadlineExceeded)
}

// joinStatusRead is FetchStatus, except that the request outlasts ctx and serves the calls that start meanwhile. A busy node must accept
// and read an abandoned request anyway, and the next one would cost it another connection.
func (c Caller) joinStatusRead(ctx context.Context, index int) (*api.Status, error) {
	results := c.statusReads.DoChan(c.GetURL(index), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), RequestTimeout)
		defer cancel()
		return c.FetchStatus(ctx, index)
	})
	select {
	case result := <-results:
		return result.Val.(*api.Status), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// probeNode returns nil if the node at index answers within timeout with a status that IsSelectable, and
// ErrStale if it only lacks recent blocks.
func (c Caller) probeNode(ctx context.Context, index int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, err := c.joinStatusRead(ctx, index)
	switch _, isOther := c.compareNetwork(index); {
	case isOther:
		return ErrOtherExchange
	case HasCode(err, api.CodeRateLimited):
		return nil // The node is running, and a request that it has admitted will complete.
	case err != nil || IsSelectable(status):
		return err
	case status.State == api.StateLive:
		return ErrStale
	default:
		return errNotPreferred
	}
}
