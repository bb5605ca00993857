package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// A paused node accepts connections and never answers. A short timeout would also fail slow links and long
// requests, so the client leaves a silent node early only for one that has answered a probe. A busy node looks the
// same at first, and probes add to its load, so they back off and a Client runs one round of them at a time.
const (
	requestProbeDelay   = time.Second
	streamProbeInterval = time.Second
	probeDelayMax       = 8 * time.Second
	probeTimeout        = 750 * time.Millisecond
	// candidateProbeTimeout also covers the handshakes of a new connection to another region.
	candidateProbeTimeout = 1500 * time.Millisecond
	probedNodesMax        = 8
)

var errUnresponsive = errors.New("the node is unresponsive or stale, and another node is live")

// watchNode returns a context that ends with errUnresponsive once another node has replaced the node at index.
// It calls isKnownLive after initialDelay, and probes only if that returns false.
func (c *Client) watchNode(
	ctx context.Context, index int64, initialDelay time.Duration, isKnownLive func(context.Context) bool,
) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	if len(c.nodes.urls) == 1 {
		return ctx, func() { cancel(nil) }
	}
	timer := time.AfterFunc(initialDelay, func() {
		for delay, isRunning := initialDelay, true; isRunning; isRunning = wait.Sleep(ctx, delay) {
			if isKnownLive(ctx) {
				delay = initialDelay
				continue
			}
			delay = backoff.ComputeNext(delay, initialDelay, probeDelayMax)
			_, err, _ := c.nodes.probes.Do(c.nodes.urls[index], func() (any, error) {
				shared := context.WithoutCancel(ctx)
				if !c.probeNode(shared, index, probeTimeout) && ctx.Err() == nil && c.replaceNode(shared, index) {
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

// replaceNode probes the nodes after index concurrently. It selects the first that is live, if there is one.
func (c *Client) replaceNode(ctx context.Context, index int64) bool {
	nodeCount := int64(len(c.nodes.urls))
	liveIndexes := make(chan int64, probedNodesMax)
	for offset := range min(nodeCount-1, probedNodesMax) {
		candidate := (index + 1 + offset) % nodeCount
		go func() {
			if c.probeNode(ctx, candidate, candidateProbeTimeout) {
				liveIndexes <- candidate
			}
		}()
	}
	select {
	case liveIndex := <-liveIndexes:
		c.nodes.currentIndex.CompareAndSwap(index, liveIndex)
		return true
	case <-time.After(candidateProbeTimeout):
		return false
	}
}

// probeNode reports whether the node at index answers within timeout with a status that isSelectable.
func (c *Client) probeNode(ctx context.Context, index int64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status := new(api.Status)
	err := c.roundTrip(ctx, c.nodes.urls[index], call{method: http.MethodGet, target: statusPath, response: status})
	// A node that limits this client's rate is running, and a request that it has admitted will complete.
	return (err == nil && isSelectable(status)) || hasErrorCode(err, api.CodeRateLimited)
}
