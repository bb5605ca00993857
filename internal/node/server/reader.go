package server

import (
	"cmp"
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

func newBehindError(height, expectedHeight uint64) error {
	return render.NewError(api.CodeBehind,
		"this node has block %d and the response needs block %d; retry or use another node", height, expectedHeight)
}

// getCatalog has every asset and market of a block that the server has published or read, and of the head of any status.
func (s *Server) getCatalog() *protocol.Catalog { return s.hub.Catalog.Get() }

func (s *Server) newRenderer(asOf api.AsOf) render.Renderer {
	return render.Renderer{Catalog: s.getCatalog(), ChainID: s.options.Genesis.ChainID, FinalHeight: asOf.FinalHeight}
}

// getServingStatus returns an error while the node is syncing: its state is then valid but old.
func (s *Server) getServingStatus() (NodeStatus, error) {
	status := s.getNodeStatus()
	if status.State == api.StateSyncing {
		return status, render.NewError(api.CodeSyncing,
			"this node is syncing, at block %d of %d; retry or use another node", status.Head.Height, status.LedgerHeight)
	}
	return status, nil
}

// readState returns what copyValue takes from the state at the head, which must have reached minHeight.
// copyValue delays the next block, so it does nothing but copy.
func readState[T any](s *Server, minHeight uint64, copyValue func(*exchange.State) T) (T, api.AsOf, error) {
	access := func(read func(*exchange.State)) {
		s.options.Backend.ReadChain(func(chain *replay.Chain) { read(chain.State()) })
	}
	return readHead(s, minHeight, access, copyValue)
}

// readAccounts is readState for the queries that need not wait while a block is applied.
func readAccounts[T any](s *Server, minHeight uint64, copyValue func(exchange.AccountReader) T) (T, api.AsOf, error) {
	return readHead(s, minHeight, s.options.Backend.ReadAccounts, copyValue)
}

func readHead[S exchange.AccountReader, T any](
	s *Server, minHeight uint64, access func(read func(S)), copyValue func(S) T,
) (value T, asOf api.AsOf, err error) {
	status, err := s.getServingStatus()
	if err != nil {
		return value, asOf, err
	}
	// The node may have started a replay from genesis since it reported status.
	minHeight = max(minHeight, status.Final.Height)
	access(func(state S) {
		s.hub.Catalog.Observe(state.Catalog())
		asOf = status.newAsOf(state.Checkpoint(), state.FinalHeight())
		if asOf.Height < minHeight {
			err = newBehindError(asOf.Height, minHeight)
		} else {
			value = copyValue(state)
		}
	})
	return value, asOf, err
}

// historyReader reads the history and the state as of one block.
type historyReader struct {
	render.Renderer
	view *history.View
	// past, unless nil, has pruned blocks that a replay has restored for this request.
	past   *history.View
	asOf   api.AsOf
	server *Server
	// stateErr is set once the state has been at another block than the view.
	stateErr error
	// detailFillCount counts the records that the details of orders have read.
	// deepRecordCount counts those toward deepRecordsMax.
	detailFillCount, deepRecordCount int
	// renderedCount counts the records that the response lists without reading each, such as the quotes of a ladder.
	renderedCount int
	// charge, unless nil, bills the request's client for a search. rateErr is its first error.
	charge  func(cost int) error
	rateErr error
}

// chargeSearchesTo makes the client of ctx pay for the records that searches for orders and their fills read.
// They end once it has exceeded its rate limit, or ctx has ended.
func (r *historyReader) chargeSearchesTo(ctx context.Context) {
	r.charge = func(cost int) error {
		if ctx.Err() != nil {
			return render.NewError(api.CodeOverloaded, "the search of the history did not end within the request's timeout; retry or use another node")
		}
		return r.server.limits.chargeClient(getClient(ctx), cost)
	}
	r.view.ChargeSearch = func() bool { return r.chargeSearch(1) }
}

// chargeSearch reports whether a search may read on.
func (r *historyReader) chargeSearch(cost int) bool {
	if r.charge != nil && r.rateErr == nil && cost > 0 {
		r.rateErr = r.charge(cost)
	}
	return r.rateErr == nil
}

// listViews returns the views in which to search for a record.
func (r *historyReader) listViews() []*history.View {
	if r.past == nil {
		return []*history.View{r.view}
	}
	return []*history.View{r.past, r.view}
}

// readHistory calls read once the history has reached minHeight and the node's head, so that it
// never answers from before a height that /v1/status has already reported. It charges the client of ctx for the records that it reads.
func readHistory[T any](ctx context.Context, s *Server, minHeight uint64, read func(*historyReader) (T, error)) (T, error) {
	return readHistorySince(ctx, s, nil, minHeight, read)
}

// readHistorySince is readHistory for a read that needs no state, with the head of startStatus unless that is nil. A history
// that stays one block behind never reaches the current head, but does reach the one at which a request started.
func readHistorySince[T any](ctx context.Context, s *Server, startStatus *NodeStatus, minHeight uint64, read func(*historyReader) (T, error)) (result T, err error) {
	status, err := s.getServingStatus()
	if err != nil {
		return result, err
	}
	if startStatus != nil && startStatus.State == api.StateLive && startStatus.Head.Height < status.Head.Height {
		status.Head, status.reportedHeight = startStatus.Head, startStatus.reportedHeight
	}
	minHeight = max(minHeight, status.Head.Height)
	var rateErr error
	storeErr := s.history.Read(func(view *history.View) {
		asOf := status.newAsOf(view.Head().Checkpoint, view.FinalHeight())
		isOtherBranch := asOf.Height == status.Head.Height && asOf.BlockHash != status.Head.BlockHash
		if asOf.Height < minHeight || isOtherBranch {
			err = newBehindError(asOf.Height, minHeight)
			return
		}
		reader := &historyReader{Renderer: s.newRenderer(asOf), view: view, asOf: asOf, server: s}
		result, err = read(reader)
		s.work.chargeWork(getClient(ctx), view.CountReadRecords()+reader.renderedCount)
		err, rateErr = cmp.Or(reader.stateErr, err), reader.rateErr
	})
	if rateErr != nil {
		return result, rateErr
	}
	if storeErr != nil {
		return result, render.NewError(api.CodeHistoryUnavailable,
			"this node cannot read its history; retry or use another node")
	}
	return result, err
}

// readState calls copyValues with the state at the view's block. If the node has moved on, it does
// not, and readHistory fails with api.CodeBehind, which repeats the request.
func (r *historyReader) readState(copyValues func(*exchange.State)) {
	r.server.options.Backend.ReadChain(func(chain *replay.Chain) {
		if head := chain.Head(); head.BlockHash != r.asOf.BlockHash {
			r.stateErr = newBehindError(r.asOf.Height, head.Height)
		} else {
			copyValues(chain.State())
		}
	})
}

// getIncompleteCoverage returns the coverage of all classes, or nil if no block remains to be backfilled.
func (r *historyReader) getIncompleteCoverage() *api.Coverage {
	coverage := r.view.GetCoverage(history.ClassBlocks, history.ClassFunds, history.ClassTrades, history.ClassOrders)
	if coverage.Complete {
		return nil
	}
	return &coverage
}

// newHistoryPage returns a response with items from the records of class. next is nil on the last page.
func newHistoryPage[T any](r *historyReader, class history.Class, items []T, next *history.Position) api.Page[T] {
	page := api.Page[T]{AsOf: r.asOf, Items: items, History: new(r.view.GetCoverage(class))}
	if next != nil {
		page.NextCursor = r.formatHistoryCursor(*next)
	}
	return page
}

// listHistory answers with one page of records of class.
func listHistory[T, R any](
	ctx context.Context, s *Server, input *ListInput, class history.Class, convert func(render.Renderer, T) R,
	list func(*history.View, history.PageQuery) history.Page[T],
) (api.Page[R], error) {
	return readHistoryPage(ctx, s, &input.PageInput, func(r *historyReader) (api.Page[R], error) {
		page := list(r.view, input.buildQuery(r.view, class))
		items := render.MapList(page.Records, func(record T) R { return convert(r.Renderer, record) })
		return newHistoryPage(r, class, items, page.Next), nil
	})
}
