package account

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// coverageTimeout bounds the delay that a silent node adds to the choice of a history.
	coverageTimeout = 5 * time.Second
	// pageAttemptsMax bounds the attempts to read one page, between which a node's rate limit recovers.
	pageAttemptsMax = 5
)

// readPageWithRetries repeats read while no node answers it, so that a rate limit does not discard a list's earlier pages.
func readPageWithRetries[T any](ctx context.Context, read func() (*api.Page[T], error)) (*api.Page[T], error) {
	for attemptCount := 1; ; attemptCount++ {
		page, err := read()
		if !errors.Is(err, client.ErrUnavailable) || attemptCount == pageAttemptsMax || !wait.Sleep(ctx, retryDelay) {
			return page, err
		}
	}
}

// SelectHistory returns a client of a current node that has the records of every block after afterHeight, or else of the one that has
// pruned the fewest. If no node's history qualifies, or there is no choice, it returns the client of all nodes.
func (a *Account) SelectHistory(ctx context.Context, afterHeight uint64) *client.Client {
	if len(a.options.HistoryNodes) < 2 {
		return a.nodes
	}
	type candidate struct {
		node     *client.Client
		coverage *api.Coverage
	}
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout)
	defer cancel()
	candidates := make(chan candidate, len(a.options.HistoryNodes))
	for _, node := range a.options.HistoryNodes {
		go func() {
			page, err := readPageWithRetries(ctx, func() (*api.Page[api.Fill], error) {
				return node.ListFills(ctx, a.trader.Address(), client.PageRequest{Limit: 1})
			})
			if err != nil || page.Stale || page.History == nil || isRestoring(page.History, gap{afterHeight: afterHeight, lastHeight: page.Height}) {
				candidates <- candidate{}
			} else {
				candidates <- candidate{node, page.History}
			}
		}()
	}
	best := candidate{node: a.nodes}
	for range cap(candidates) {
		switch next := <-candidates; {
		case next.node == nil:
		case isRetained(next.coverage, afterHeight):
			return next.node
		case best.coverage == nil || next.coverage.RetainedFrom < best.coverage.RetainedFrom:
			best = next
		}
	}
	return best.node
}

func isRetained(coverage *api.Coverage, afterHeight uint64) bool {
	return !coverage.Pruned || coverage.RetainedFrom <= afterHeight+1
}

func isRestoring(coverage *api.Coverage, g gap) bool {
	return slices.ContainsFunc(coverage.Missing, func(r api.HeightRange) bool { return r.To > g.afterHeight && r.From <= g.lastHeight })
}
