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
// of one that is stale, syncing or halted.
//
// A node that halted on a theft is selected like a live one: only a thief's node claims to be live then.
func (c *Client) SelectLiveNode(ctx context.Context) (*api.Status, error) {
	return readPreferred(ctx, c, statusPath, isSelectable)
}

func isSelectable(status *api.Status) bool {
	return isCurrent(status) || (status.Halt != nil && !status.Halt.TransactionID.IsZero())
}

func isCurrent(status *api.Status) bool { return status.State == api.StateLive && !status.Stale }

// readPreferred returns the first node's answer that isPreferred accepts. If there is none, it returns
// the answer with the highest block and makes that node serve c.
func readPreferred[T any](ctx context.Context, c *Client, target string, isPreferred func(*T) bool) (*T, error) {
	var fallback *T
	var fallbackIndex int64
	response, err := tryEachNode(ctx, c, func(index int64) (*T, error) {
		response := new(T)
		err := c.callNode(ctx, index, call{method: http.MethodGet, target: target, response: response})
		if err != nil || isPreferred(response) {
			return response, err
		}
		if fallback == nil || getAsOf(response).Height > getAsOf(fallback).Height {
			fallback, fallbackIndex = response, index
		}
		c.nodes.skipNode(index)
		return nil, ErrUnavailable
	})
	if errors.Is(err, ErrUnavailable) && fallback != nil {
		c.nodes.currentIndex.Store(fallbackIndex)
		return fallback, nil
	}
	return response, err
}

// getAsOf returns the zero value for a response that names no block.
func getAsOf(response any) (asOf api.AsOf) {
	if described, hasAsOf := response.(interface{ GetAsOf() api.AsOf }); hasAsOf {
		asOf = described.GetAsOf()
	}
	return asOf
}

func (c *Client) getNodeStatus(ctx context.Context, index int64) (*api.Status, error) {
	status := new(api.Status)
	return status, c.callNode(ctx, index, call{method: http.MethodGet, target: statusPath, response: status})
}

// tryEachNode returns the first answer of attempt that is not a node's failure, starting at the current node.
func tryEachNode[T any](ctx context.Context, c *Client, attempt func(index int64) (*T, error)) (*T, error) {
	var failures []string
	isTried := make([]bool, len(c.nodes.urls))
	for range c.nodes.urls {
		// A failure has selected the next node, or one that is known to be live.
		index := c.nodes.currentIndex.Load()
		for isTried[index] {
			index = (index + 1) % int64(len(isTried))
		}
		isTried[index] = true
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
