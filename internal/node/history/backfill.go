package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// backfillTimeSlice is how long a backfill works before it sleeps for as long, which leaves at least
// half of its core to signing and requests.
const backfillTimeSlice = 5 * time.Millisecond

var errBackfillComplete = errors.New("backfill is complete")

// runBackfill restores the blocks that neither the database nor the memory has, until ctx ends.
func (w *writer) runBackfill(ctx context.Context) {
	for ctx.Err() == nil {
		recent := w.recent.Load()
		if gaps := w.findGaps(recent); len(gaps) > 0 {
			w.options.Logger.Info("history backfills from the ledger",
				"from_height", gaps[0].From, "to_height", gaps[len(gaps)-1].To)
			w.fillGaps(ctx, gaps[0].From)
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
	pass := backfillPass{writer: w}
	for delay := initialRetryDelay; ; delay = min(2*delay, retryDelayMax) {
		var err error
		if pass.chain == nil {
			pass.chain, err = w.options.LoadChain(ctx, firstHeight-1)
		}
		if err == nil {
			err = w.options.FollowBlocks(ctx, pass.chain.Final().Height+1, func(update ledger.BlockUpdate) error {
				return pass.applyBlock(ctx, update.Encoded)
			})
		}
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errBackfillComplete) {
			w.options.Logger.Info("history backfill is complete", "height", pass.chain.Final().Height)
			return
		}
		w.options.Logger.Warn("history backfill was interrupted and will resume", "error", err, "delay", delay)
		wait.Sleep(ctx, delay)
	}
}

// backfillPass replays the ledger on a private chain, since events are a function of the whole state.
type backfillPass struct {
	*writer
	chain *replay.Chain
	// nonFinal holds the events of the chain's blocks above its final height.
	nonFinal []*event.Block
	worked   time.Duration
}

func (p *backfillPass) applyBlock(ctx context.Context, encoded []byte) error {
	startTime := time.Now()
	block, err := p.chain.Apply(encoded)
	if errors.Is(err, replay.ErrKnownBlock) {
		return nil
	} else if err != nil {
		return err
	}
	isReplaced := func(earlier *event.Block) bool { return earlier.Height >= block.Height }
	p.nonFinal = append(slices.DeleteFunc(p.nonFinal, isReplaced), block)
	finalHeight := p.chain.Final().Height
	for ; p.nonFinal[0].Height <= finalHeight; p.nonFinal = slices.Delete(p.nonFinal, 0, 1) {
		if final := p.nonFinal[0]; !p.manifest.Load().saved.contains(final.Height) {
			extractor := newExtractor(p.options.Genesis, final)
			p.saveBlock(indexBlock(extractor, extractor.extractRecords()))
		}
	}
	if gaps := p.findGaps(p.recent.Load()); len(gaps) == 0 || gaps[len(gaps)-1].To <= finalHeight {
		return errBackfillComplete
	}
	if p.worked += time.Since(startTime); p.worked >= backfillTimeSlice {
		wait.Sleep(ctx, p.worked)
		p.worked = 0
	}
	return ctx.Err()
}
