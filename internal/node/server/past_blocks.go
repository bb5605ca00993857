package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// A window has the blocks of windowMs, in which payouts and their commitments normally follow, or of windowBytesMax.
	windowMs       = 180 * ledger.SecondMs
	windowBytesMax = 64 << 20
	// windowDistanceMsMax and windowTimeout bound the replay up to a window.
	windowDistanceMsMax = 3 * 24 * 3600 * ledger.SecondMs
	windowTimeout       = 10 * time.Minute
)

var errWindowComplete = errors.New("the window is complete")

// pastWindows replays one window at a time, and keeps it for the retries of its clients.
type pastWindows struct {
	mutex  sync.Mutex
	newest *pastWindow
}

// pastWindow is the history of a pruned block and of the blocks after it.
type pastWindow struct {
	height uint64
	// finished is closed once history and err are set.
	finished chan struct{}
	history  *history.Store
	err      error
}

func (w *pastWindow) isFinished() bool {
	select {
	case <-w.finished:
		return true
	default:
		return false
	}
}

// loadPastWindow returns a history that has the final block at height. The replay outlasts the request, so that a retry finds it.
func (s *Server) loadPastWindow(ctx context.Context, height uint64) (*history.Store, error) {
	window, err := s.joinPastWindow(ctx, height)
	if err != nil {
		return nil, err
	}
	select {
	case <-window.finished:
	case <-ctx.Done():
		return nil, render.NewError(api.CodeHistoryUnavailable, "this node is replaying block %d; retry", height)
	case <-time.After(s.options.waitTimeout):
		return nil, render.NewError(api.CodeHistoryUnavailable, "this node is replaying block %d; retry", height)
	}
	if _, isRefusal := errors.AsType[*api.Error](window.err); window.err != nil && !isRefusal {
		return nil, render.NewError(api.CodeHistoryUnavailable, "the replay of block %d failed: %v; retry or use another node", height, window.err)
	}
	return window.history, window.err
}

func (s *Server) joinPastWindow(ctx context.Context, height uint64) (*pastWindow, error) {
	s.pastWindows.mutex.Lock()
	defer s.pastWindows.mutex.Unlock()
	switch newest := s.pastWindows.newest; {
	case newest == nil:
	case newest.height == height && (!newest.isFinished() || newest.err == nil):
		return newest, nil
	case !newest.isFinished():
		return nil, render.NewError(api.CodeOverloaded, "block %d needs a replay of the ledger, and this node is running another; retry or use another node", height)
	}
	if err := s.limits.chargeClient(getClient(ctx), costStatement); err != nil {
		return nil, err
	}
	window := &pastWindow{height: height, finished: make(chan struct{}), history: history.NewInMemory(s.options.Genesis, s.options.Logger)}
	s.pastWindows.newest = window
	go func() {
		defer close(window.finished)
		ctx, cancel := context.WithTimeout(s.lifetime, windowTimeout)
		defer cancel()
		window.err = s.replaySlot.RunLowPriorityReplay(ctx, func(ctx context.Context) error {
			return panics.Catch(func() error { return s.replayWindow(ctx, window) })
		})
	}()
	return window, nil
}

func (s *Server) replayWindow(ctx context.Context, window *pastWindow) error {
	chain, err := s.loadNearestChain(ctx, window.height-1)
	if err != nil {
		return err
	}
	profile := s.options.Genesis.Profile()
	if window.height-chain.Head().Height > profile.CountBlocks(windowDistanceMsMax) {
		return render.NewError(api.CodeNotFound, "this node has deleted the records of block %d, and its ledger has no archived snapshot near it", window.height)
	}
	lastHeight, windowBytes := min(window.height+profile.CountBlocks(windowMs), s.getNodeStatus().Final.Height), 0
	err = s.wrapChain(chain).Run(ctx, func(block *event.Block) error {
		if block.Height < window.height {
			return nil
		}
		window.history.IndexBlock(func() history.Extraction { return window.history.ExtractBlock(block) })
		windowBytes += block.ComputeWeight() * event.WeightBytes
		if block.Height >= lastHeight || (windowBytes >= windowBytesMax && block.Height >= window.height+ledger.FinalityDepth) {
			return errWindowComplete
		}
		return nil
	})
	if errors.Is(err, errWindowComplete) {
		return nil
	}
	return err
}

// completeFromPast sets lookup to the outcome of a transaction in the pruned block at input.Height. It reports false if the
// transaction had no effect on the exchange.
func (s *Server) completeFromPast(ctx context.Context, input *transactionInput, lookup *api.TransactionLookup) (found bool, _ error) {
	window, err := s.loadPastWindow(ctx, input.Height)
	if err != nil {
		return false, err
	}
	err = s.runOnWorker(ctx, s.lookupWorkers, func(ctx context.Context) (err error) {
		readErr := window.Read(func(past *history.View) {
			*lookup, err = readHistory(ctx, s, input.MinHeight, func(r *historyReader) (api.TransactionLookup, error) {
				r.past = past
				return r.findTransaction(getClient(ctx), input.ID, input.PayoutID)
			})
		})
		return errors.Join(err, readErr)
	})
	return err == nil && lookup.Inclusion != nil, err
}

// locateOnLedger is queryLedgerTransaction. Where the ledger's index has expired, it searches the history, or the block that the client names.
func (s *Server) locateOnLedger(ctx context.Context, input *ledgerTransactionInput, headHeight uint64) (api.LedgerTransaction, error) {
	unknown, err := s.queryLedgerTransaction(ctx, input.ID, headHeight)
	if err != nil || unknown.SearchedFrom == 0 {
		return unknown, err
	}
	included := api.LedgerTransaction{ID: input.ID, Status: api.TransactionIncluded, IncludedHeight: input.Height, Final: true, Height: unknown.Height}
	if input.Height == 0 || input.Height >= unknown.SearchedFrom {
		// If the history cannot answer, the result stays inconclusive.
		lookup, err := s.readTransaction(ctx, &transactionInput{ID: input.ID})
		if err != nil || lookup.Inclusion == nil || !lookup.Inclusion.Final {
			return unknown, nil
		}
		included.IncludedHeight = lookup.Inclusion.Height
		return included, nil
	}
	err = s.runOnWorker(ctx, s.workers, func(ctx context.Context) error { // The worker bounds the downloads of blocks.
		encoded, err := chargedArchive{s, getClient(ctx)}.GetBlock(ctx, input.Height)
		if err != nil {
			return err
		}
		block, err := ledger.DecodeBlock(encoded)
		if err != nil || block.Height != input.Height {
			return render.NewError(api.CodeLedgerUnavailable, "the ledger sent an invalid block %d; retry or use another node", input.Height)
		}
		if !slices.ContainsFunc(block.Transactions, func(other ledger.IncludedTransaction) bool {
			return other.ComputeID(s.options.Genesis.ChainID) == input.ID
		}) {
			included = unknown
		}
		return nil
	})
	return included, err
}
