package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/api"
)

// nodePool holds the URLs of equivalent nodes. Requests stay with one node until it fails.
type nodePool struct {
	urls []string
	// redactedURLs holds the same URLs without passwords, for error messages.
	redactedURLs []string
	currentIndex atomic.Int64
}

// skipNode moves on from the node at index, unless a concurrent request already has.
func (p *nodePool) skipNode(index int64) {
	p.currentIndex.CompareAndSwap(index, (index+1)%int64(len(p.urls)))
}

// SelectLiveNode makes the first live node serve c and returns its status. A halted node answers reads
// from its frozen state, so nothing else makes c leave it. If no node is live, the result is the status
// of one that is syncing or halted.
//
// A node that halted on a theft is selected like a live one: only a thief's node claims to be live then.
func (c *Client) SelectLiveNode(ctx context.Context) (*api.Status, error) {
	var fallback *api.Status
	status, err := tryEachNode(ctx, c, func(index int64) (*api.Status, error) {
		status, err := c.getNodeStatus(ctx, index)
		if err == nil && status.State != api.StateLive && (status.Halt == nil || status.Halt.TransactionID.IsZero()) {
			fallback = status
			c.nodes.skipNode(index)
			return nil, ErrUnavailable
		}
		return status, err
	})
	if errors.Is(err, ErrUnavailable) && fallback != nil {
		return fallback, nil
	}
	return status, err
}

func (c *Client) getNodeStatus(ctx context.Context, index int64) (*api.Status, error) {
	status := new(api.Status)
	return status, c.callNode(ctx, index, call{method: http.MethodGet, target: "/v1/status", response: status})
}

// tryEachNode returns the first answer of attempt that is not a node's failure, starting at the current node.
func tryEachNode[T any](ctx context.Context, c *Client, attempt func(index int64) (*T, error)) (*T, error) {
	var failures []string
	firstIndex, nodeCount := c.nodes.currentIndex.Load(), int64(len(c.nodes.urls))
	for offset := range nodeCount {
		index := (firstIndex + offset) % nodeCount
		switch response, err := attempt(index); {
		case err == nil:
			return response, nil
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case !isNodeFailure(err):
			return nil, err
		default:
			failures = append(failures, fmt.Sprintf("%s: %v", c.nodes.redactedURLs[index], err))
		}
	}
	return nil, fmt.Errorf("%w: %s", ErrUnavailable, strings.Join(failures, "; "))
}
