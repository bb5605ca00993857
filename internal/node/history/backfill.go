package history

import (
	"context"
	"errors"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

var errBackfillComplete = errors.New("backfill is complete")

// runBackfill restores the blocks that neither the database nor the memory has, until ctx ends.
func (w *writer) runBackfill(ctx context.Context) {
	for ctx.Err() == nil {
		recent := w.recent.Load()
		if gaps := w.findGaps(recent); len(gaps) > 0 {
			w.options.Logger.Info("history backfills from the ledger",
				"from_height", gaps[0].From, "to_height", gaps[len(gaps)-1].To)
			if !panics.CatchAndLog(w.options.Logger, "backfill the history", func() { w.fillGaps(ctx, gaps[0].From) }) {
				wait.Sleep(ctx, retryDelayMax)
			}
			continue
		}
		select {
		case <-recent.replaced:
		case <-ctx.Done():
		}
	}
}

func (s *Store) findGaps(recent *recentBlocks) heightSet {
	return s.manifest.Load().saved.findMissing(s.options.Genesis.Start.Height+1, recent.getFirstHeight())
}

// fillGaps replays from below firstHeight until no gap remains above the replay, or ctx ends.
func (w *writer) fillGaps(ctx context.Context, firstHeight uint64) {
	chain, err := w.options.LoadChain(ctx, firstHeight-1)
	if err == nil {
		replayer := Replayer{Chain: chain, FollowBlocks: w.options.FollowBlocks, Gate: w.options.Gate, Logger: w.options.Logger}
		err = replayer.Run(ctx, func(block *event.Block) error { return w.restoreBlock(ctx, block) })
	}
	if errors.Is(err, errBackfillComplete) {
		w.options.Logger.Info("history backfill is complete", "height", chain.Final().Height)
	} else if ctx.Err() == nil {
		w.options.Logger.Warn("history backfill cannot start and will try again", "error", err, "delay", retryDelayMax)
		wait.Sleep(ctx, retryDelayMax)
	}
}

func (w *writer) restoreBlock(ctx context.Context, block *event.Block) error {
	if !w.manifest.Load().saved.contains(block.Height) {
		extractor := newExtractor(w.options.Genesis, block)
		w.saveBlock(ctx, w.backfillBuilder.indexBlock(extractor, extractor.extractRecords()))
	}
	if gaps := w.findGaps(w.recent.Load()); len(gaps) == 0 || gaps[len(gaps)-1].To <= block.Height {
		return errBackfillComplete
	}
	return nil
}
