package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// nodePool holds the URLs of equivalent nodes. Requests stay with one node until it fails.
type nodePool struct {
	urls []string
	// redactedURLs holds the same URLs without passwords, for error messages.
	redactedURLs []string
	currentIndex atomic.Int64
	pause        orderPause
	// updateTimes holds, in Unix nanoseconds, when each node last sent a current update of a submission.
	updateTimes []atomic.Int64
	probes      singleflight.Group
	hasAnswered atomic.Bool
	// silenceTimes holds, in Unix nanoseconds, when markSilent last applied to each node, or 0 if it has answered since.
	silenceTimes []atomic.Int64
	// silenceMutex serializes the writers of silenceMarked.
	silenceMutex  sync.Mutex
	silenceMarked wait.Value[struct{}]
	// unconfirmed holds the last unconfirmedCountMax transactions whose calls returned an *UnconfirmedError.
	unconfirmed *lru.Cache[ledger.Hash, *Submission]
}

const unconfirmedCountMax = 1 << 16

func newNodePool(nodeCount int) *nodePool {
	pool := &nodePool{updateTimes: make([]atomic.Int64, nodeCount), silenceTimes: make([]atomic.Int64, nodeCount)}
	pool.silenceMarked.Store(struct{}{})
	pool.unconfirmed, _ = lru.New[ledger.Hash, *Submission](unconfirmedCountMax) // It fails only for a size below 1.
	return pool
}

var (
	errNotPreferred = errors.New("another node may have a better answer")
	errStale        = errors.New("the node is stale, so later blocks may exist")
)

// recordFailure moves on from a node that failed, unless the others are probably as overloaded.
func (p *nodePool) recordFailure(index int64, err error) {
	if !requestsPause(err) || p.pause.recordRefusal(err) {
		p.skipNode(index, err)
	}
}

// isSendingUpdates reports whether the node at index is alive, so that its silence on another request means only load.
func (p *nodePool) isSendingUpdates(index int64) bool {
	return time.Since(time.Unix(0, p.updateTimes[index].Load())).Abs() < networkDelayFloor
}

// skipNode moves from the node at index to the next that is not silent, unless a concurrent request already has.
// If all others are silent, it stays after a cause that isTransientAnswer.
func (p *nodePool) skipNode(index int64, cause error) {
	nodeCount := int64(len(p.urls))
	for offset := range nodeCount - 1 {
		if candidate := (index + 1 + offset) % nodeCount; !p.isSilent(candidate) {
			p.currentIndex.CompareAndSwap(index, candidate)
			return
		}
	}
	if !isTransientAnswer(cause) {
		p.currentIndex.CompareAndSwap(index, (index+1)%nodeCount)
	}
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
	absentIndexes := map[int64]bool{}
	response, err := tryEachNode(ctx, c, func(index int64) (*T, error) {
		response := new(T)
		err := c.callNode(ctx, index, call{method: http.MethodGet, target: target, response: response})
		if c.checksAbsence && IsNotFound(err) && c.failsProbe(ctx, index) {
			if absentIndexes[index] = true; len(absentIndexes) < len(c.nodes.urls) {
				c.nodes.skipNode(index, errStale)
				return nil, errStale
			}
		}
		if c.checksPruning && IsNotFound(err) {
			if retained := findRetainedRecord[T](ctx, c, index, target); retained != nil {
				return retained, nil
			}
		}
		if err != nil || isPreferred(response) {
			return response, err
		}
		c.nodes.skipNode(index, errNotPreferred)
		if c.refusesStale && getAsOf(response).Stale {
			return nil, errStale
		}
		if fallback == nil || getAsOf(response).Height > getAsOf(fallback).Height {
			fallback, fallbackIndex = response, index
		}
		return nil, errNotPreferred
	})
	if errors.Is(err, ErrUnavailable) && fallback != nil {
		c.nodes.currentIndex.Store(fallbackIndex)
		return fallback, nil
	}
	return response, err
}

func (c *Client) failsProbe(ctx context.Context, index int64) bool {
	err := c.probeNode(ctx, index, nodeRequestTimeout)
	return err != nil && isNodeFailure(err)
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

// tryEachNodeOnce returns the first answer of attempt that is not a node's failure, starting at the current node.
// With obeysPause, it tries no further node after one has asked for a pause.
func tryEachNodeOnce[T any](ctx context.Context, c *Client, obeysPause bool, attempt func(index int64) (*T, error)) (*T, error) {
	var unavailable unavailableError
	isTried := make([]bool, len(c.nodes.urls))
	for range c.nodes.urls {
		// A failure has selected the next node, or one that is known to be live.
		index := c.nodes.currentIndex.Load()
		for isTried[index] {
			index = (index + 1) % int64(len(isTried))
		}
		isTried[index] = true
		if c.nodes.isSilent(index) && slices.ContainsFunc(unavailable.failures, isTransientAnswer) {
			continue
		}
		if c.shedsLoad {
			if err := c.nodes.pause.checkOrders(); err != nil {
				return nil, err
			}
		}
		switch response, err := attempt(index); {
		case err == nil:
			return response, nil
		case ctx.Err() != nil:
			return nil, getContextError(ctx)
		case !isNodeFailure(err):
			return nil, err
		default:
			unavailable.failures = append(unavailable.failures, err)
			unavailable.messages = append(unavailable.messages, fmt.Sprintf("%s: %v", c.nodes.redactedURLs[index], err))
			if obeysPause && requestsPause(err) {
				return nil, new(unavailable) // The retry stays on this node's connection.
			}
		}
	}
	return nil, new(unavailable)
}
