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
// No repetition restores a cursor that a fork has expired.
func readPageWithRetries[T any](ctx context.Context, read func() (*T, error)) (*T, error) {
	for attemptCount := 1; ; attemptCount++ {
		page, err := read()
		refusal, _ := errors.AsType[*api.Error](err)
		isExpired := refusal != nil && refusal.Code == api.CodeCursorExpired
		if isExpired || !errors.Is(err, client.ErrUnavailable) || attemptCount == pageAttemptsMax || !wait.Sleep(ctx, retryDelay) {
			return page, err
		}
	}
}

// pageReader reads a page of one of a node's history lists.
type pageReader[T any] func(context.Context, *client.Client, client.PageRequest) (*api.Page[T], error)

func (a *Account) readFillPage(ctx context.Context, nodes *client.Client, request client.PageRequest) (*api.Page[api.Fill], error) {
	return nodes.ListFills(ctx, a.trader.Address(), request)
}

func (a *Account) readClosedOrderPage(ctx context.Context, nodes *client.Client, request client.PageRequest) (*api.Page[api.Order], error) {
	return nodes.ListOrders(ctx, a.trader.Address(), client.OrderFilter{IsClosed: true}, request)
}

// SelectHistory returns a client for trades, which a node prunes with the fills. See selectListHistory.
func (a *Account) SelectHistory(ctx context.Context, afterHeight uint64) *client.Client {
	return selectListHistory(ctx, a, afterHeight, a.readFillPage)
}

// SelectCompleteHistory returns a client of a node whose history has no gap, or else that of all nodes. Only tickers report every gap.
func (a *Account) SelectCompleteHistory(ctx context.Context) *client.Client {
	return selectListHistory(ctx, a, 0, func(ctx context.Context, node *client.Client, _ client.PageRequest) (*api.Page[api.Ticker], error) {
		return node.ListTickers(ctx)
	})
}

// servesNetwork reports whether node is known to serve the Account's network. A page does not name its network.
func (a *Account) servesNetwork(ctx context.Context, node *client.Client) bool {
	if _, isVerified := a.verifiedNodes.Load(node); isVerified {
		return true
	}
	network, err := readPageWithRetries(ctx, func() (*api.Network, error) { return node.GetNetwork(ctx) })
	if err != nil || network.GenesisHash != a.trader.Network().GenesisHash { // After a handover, a network has several ids.
		return false
	}
	a.verifiedNodes.Store(node, nil)
	return true
}

// selectListHistory returns a client of a current node that has the list's records of every block after afterHeight, or else of the one
// that has pruned the fewest. If no node's history qualifies, or there is no choice, it returns the client of all nodes.
// A node prunes closed orders long before fills, so each list needs its own selection.
func selectListHistory[T any](ctx context.Context, a *Account, afterHeight uint64, readPage pageReader[T]) *client.Client {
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
			if !a.servesNetwork(ctx, node) {
				candidates <- candidate{}
				return
			}
			page, err := readPageWithRetries(ctx, func() (*api.Page[T], error) { return readPage(ctx, node, client.PageRequest{Limit: 1}) })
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
