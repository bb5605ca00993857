package history

import (
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// replayedBlockTimeout bounds how long a history that cannot write delays another replay.
	replayedBlockTimeout    = 30 * time.Second
	otherReplayPollInterval = 100 * time.Millisecond
)

var errBackfillComplete = errors.New("backfill is complete")

// AddReplayedBlock saves a final block of another replay if the history lacks it. It returns false if the store did
// not take the block within replayedBlockTimeout. The caller should then stop: a backfill will restore the rest.
func (s *Store) AddReplayedBlock(ctx context.Context, block *event.Block) bool {
	select {
	case s.replayed <- block:
		return true
	case <-time.After(replayedBlockTimeout):
	case <-ctx.Done():
	}
	return false
}

// runBackfill restores the blocks that neither the database nor the memory has, until ctx ends.
func (w *writer) runBackfill(ctx context.Context) {
	for ctx.Err() == nil {
		var pollTimer <-chan time.Time
		recent := w.recent.Load()
		if gaps := w.findGaps(recent); len(gaps) > 0 && w.options.IsOtherReplayRunning() {
			pollTimer = time.After(otherReplayPollInterval)
		} else if len(gaps) > 0 {
			w.options.Logger.Info("history backfills from the ledger",
				"from_height", gaps[0].From, "to_height", gaps[len(gaps)-1].To)
			if !panics.CatchAndLog(w.options.Logger, "backfill the history", func() { w.fillGaps(ctx, gaps[0].From) }) {
				wait.Sleep(ctx, retryDelayMax)
			}
			continue
		}
		select {
		case block := <-w.replayed:
			panics.CatchAndLog(w.options.Logger, "backfill the history", func() { w.restoreBlock(ctx, block) })
		case <-pollTimer:
		case <-recent.replaced:
		case <-ctx.Done():
		}
	}
}

func (s *Store) findGaps(recent *recentBlocks) heightSet {
	return s.manifest.Load().saved.findMissing(s.options.Genesis.Start.Height+1, recent.getFirstHeight())
}

// fillGaps replays from below firstHeight until no gap remains above the replay, another replay preempts it, or ctx ends.
func (w *writer) fillGaps(ctx context.Context, firstHeight uint64) {
	err := w.options.ReplaySlot.RunReplay(ctx, func(replayCtx context.Context) error {
		chain, err := w.options.LoadChain(replayCtx, firstHeight-1)
		if err != nil {
			return err
		}
		replayer := background.Replayer{
			Chain: chain, ReleasesChain: true, FollowBlocks: w.options.FollowBlocks, Gate: w.options.Gate, Logger: w.options.Logger,
		}
		var lastHeight uint64
		err = replayer.Run(replayCtx, func(block *event.Block) error {
			w.restoreBlock(ctx, block) // With replayCtx, a preemption during a full disk would count as a database failure.
			if gaps := w.findGaps(w.recent.Load()); len(gaps) == 0 || gaps[len(gaps)-1].To <= block.Height {
				lastHeight = block.Height
				return errBackfillComplete
			}
			return nil
		})
		if !errors.Is(err, errBackfillComplete) {
			return err
		}
		w.options.Logger.Info("history backfill is complete", "height", lastHeight)
		return nil
	})
	if err != nil && ctx.Err() == nil && !errors.Is(err, background.ErrPreempted) {
		w.options.Logger.Warn("history backfill failed and will try again", "error", err, "delay", retryDelayMax)
		wait.Sleep(ctx, retryDelayMax)
	}
}

func (w *writer) restoreBlock(ctx context.Context, block *event.Block) {
	if !w.manifest.Load().saved.contains(block.Height) && w.options.Gate.Wait(ctx) == nil {
		extraction := w.ExtractBlock(block)
		w.saveBlock(ctx, w.backfillBuilder.indexBlock(extraction.extractor, extraction.Records))
	}
}
