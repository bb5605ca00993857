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

// PollNodes reads target from the selected node and the next ones at once, to check a statement that no proof supports. It passes each
// answer to addAnswer, until that returns true, each node has answered or failed, or PollTimeout has passed. It changes no selection.
func PollNodes[T any](ctx context.Context, c Caller, target string, addAnswer func(*T) (isDecided bool)) {
	ctx, cancel := context.WithTimeout(ctx, PollTimeout)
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
