package nodepool

import (
	"context"
	"time"
)

// The TypeScript client has the same values.
const (
	// PollTimeout bounds PollNodes, so that a silent node delays a call by no more.
	PollTimeout    = time.Second
	polledNodesMax = 4
)

// minimumPollWait is the least timeout of LimitPollWait. A shorter one would leave the decision to the nearest node.
const minimumPollWait = 250 * time.Millisecond

// LimitPollWait returns a context that ends after half of the time until the deadline of ctx, so that a call can still execute
// after it has waited for a silent node. The timeout is from minimumPollWait to PollTimeout.
func LimitPollWait(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := PollTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, max(minimumPollWait, time.Until(deadline)/2))
	}
	return context.WithTimeout(ctx, timeout)
}

// PollNodes reads target from the selected node and the next ones at once, to check a statement that no proof supports. It passes each
// answer to addAnswer, until that returns true, each node has answered or failed, or LimitPollWait ends. It changes no selection.
func PollNodes[T any](ctx context.Context, c Caller, target string, addAnswer func(*T) (isDecided bool)) {
	ctx, cancel := LimitPollWait(ctx)
	defer cancel()
	firstIndex, nodeCount := c.GetSelected(), min(c.Len(), polledNodesMax)
	answers := make(chan *T, nodeCount)
	for offset := range nodeCount {
		go func() {
			answer := new(T)
			if c.RoundTrip(ctx, (firstIndex+offset)%c.Len(), Call{Target: target, Response: answer}) != nil {
				answer = nil
			}
			answers <- answer
		}()
	}
	for range nodeCount {
		select {
		case answer := <-answers:
			if answer != nil && addAnswer(answer) {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
