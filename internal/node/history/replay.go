package history

import (
	"context"
	"errors"
	"log/slog"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/priority"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/pipeline"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// Replayer recomputes the events of past blocks on a private chain, since events are a function of the whole state.
type Replayer struct {
	Chain *replay.Chain
	// FollowBlocks is the method of ledger.Client.
	FollowBlocks func(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error
	// Gate pauses the replay in favour of settlement. It may be nil.
	Gate   *priority.Gate
	Logger *slog.Logger
	// ObserveHead, unless nil, is called with each block while it is the head of Chain, final or not.
	ObserveHead func(*event.Block)

	nonFinal replay.FinalityQueue
}

type replayedBlock struct{ *event.Block }

// EstimateBytes implements pipeline.Item. It counts a quarter, so that the queue holds several large blocks.
func (b replayedBlock) EstimateBytes() int { return computeWeight(b.Block) * weightBytes / 4 }

// Run calls handle with the events of each final block, while it applies later ones on another goroutine.
// It returns the error of handle or ctx, and resumes after one of the ledger. A panic becomes an error.
func (r *Replayer) Run(ctx context.Context, handle func(*event.Block) error) error {
	applyBlocks := func(ctx context.Context, final *pipeline.Queue[replayedBlock]) error {
		return panics.Catch(func() error { return r.applyBlocks(ctx, final) })
	}
	return pipeline.Run(ctx, applyBlocks, func(block replayedBlock) error {
		if err := r.Gate.Wait(ctx); err != nil {
			return err
		}
		return panics.Catch(func() error { return handle(block.Block) })
	})
}

func (r *Replayer) applyBlocks(ctx context.Context, final *pipeline.Queue[replayedBlock]) error {
	for delay := initialRetryDelay; ; delay = computeRetryDelay(delay) {
		err := r.FollowBlocks(ctx, r.Chain.Final().Height+1, func(update ledger.BlockUpdate) error {
			return r.applyBlock(ctx, update.Encoded, final)
		})
		if ctx.Err() != nil {
			return ctx.Err()
		}
		r.Logger.Warn("a replay of past blocks was interrupted and will resume", "error", err, "delay", delay)
		wait.Sleep(ctx, delay)
	}
}

func (r *Replayer) applyBlock(ctx context.Context, encoded []byte, final *pipeline.Queue[replayedBlock]) error {
	if err := r.Gate.Wait(ctx); err != nil {
		return err
	}
	block, err := r.Chain.Apply(encoded)
	if errors.Is(err, replay.ErrKnownBlock) {
		return nil
	} else if err != nil {
		return err
	}
	if r.ObserveHead != nil {
		r.ObserveHead(block)
	}
	for _, finalized := range r.nonFinal.AddHead(block, r.Chain.Final().Height) {
		if err := final.Push(ctx, replayedBlock{finalized}); err != nil {
			return err
		}
	}
	return nil
}
