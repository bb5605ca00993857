package background

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/priority"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/pipeline"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	initialRetryDelay = 100 * time.Millisecond
	retryDelayMax     = 30 * time.Second
)

// Replayer recomputes the events of past blocks on a private chain, since events are a function of the whole state.
type Replayer struct {
	Chain *replay.Chain
	// FollowBlocks is the method of ledger.Client.
	FollowBlocks func(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error
	// Ancestry, unless nil, saves the signature checks of its blocks. FollowBlocks may replace it between two blocks.
	Ancestry *replay.Ancestry
	// Gate pauses the replay in favour of settlement. It may be nil.
	Gate   *priority.Gate
	Logger *slog.Logger
	// ObserveHead, unless nil, is called with each block while it is the head of Chain, final or not.
	ObserveHead func(*event.Block)
	// ReleasesChain makes Run clear Chain as soon as the replay ends, even if its handler still waits.
	ReleasesChain bool

	nonFinal replay.FinalityQueue
}

type replayedBlock struct{ *event.Block }

// EstimateBytes implements pipeline.Item. It counts a quarter, so that the queue holds several large blocks.
func (b replayedBlock) EstimateBytes() int { return b.ComputeWeight() * event.WeightBytes / 4 }

// Run is ApplyBlocks on another goroutine, while this one calls handle with each final block. A panic becomes an error.
func (r *Replayer) Run(ctx context.Context, handle func(*event.Block) error) error {
	produceBlocks := func(ctx context.Context, queue *pipeline.Queue[replayedBlock]) error {
		pushBlocks := func(finalized []*event.Block) error {
			for _, block := range finalized {
				if err := queue.Push(ctx, replayedBlock{block}); err != nil {
					return err
				}
			}
			return nil
		}
		if r.ReleasesChain {
			defer func() { r.Chain = nil }()
		}
		return panics.Catch(func() error { return r.ApplyBlocks(ctx, pushBlocks) })
	}
	return pipeline.Run(ctx, produceBlocks, func(block replayedBlock) error {
		if err := r.Gate.Wait(ctx); err != nil {
			return err
		}
		return panics.Catch(func() error { return handle(block.Block) })
	})
}

// ApplyBlocks extends Chain from the ledger. After each block it calls handle, which may read Chain, with the blocks
// that became final. It returns the error of ctx or handle, or replay.ErrFinalFork, and resumes after any other.
func (r *Replayer) ApplyBlocks(ctx context.Context, handle func(finalized []*event.Block) error) error {
	for delay := initialRetryDelay; ; delay = backoff.ComputeNext(delay, initialRetryDelay, retryDelayMax) {
		var handleErr error
		err := r.FollowBlocks(ctx, r.Chain.Final().Height+1, func(update ledger.BlockUpdate) error {
			finalized, err := r.applyBlock(ctx, update.Encoded)
			if err != nil {
				return err
			}
			handleErr = handle(finalized)
			return handleErr
		})
		if handleErr != nil || ctx.Err() != nil || errors.Is(err, replay.ErrFinalFork) {
			return cmp.Or(handleErr, ctx.Err(), err)
		}
		r.Logger.Warn("a replay of past blocks was interrupted and will resume", "error", err, "delay", delay)
		if !wait.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

func (r *Replayer) applyBlock(ctx context.Context, encoded []byte) (finalized []*event.Block, err error) {
	if err := r.Gate.Wait(ctx); err != nil {
		return nil, err
	}
	verifyBlock := r.Chain.Verifier().VerifyBlock
	if r.Ancestry != nil {
		verifyBlock = r.Ancestry.VerifyBlock
	}
	verified, err := verifyBlock(encoded)
	if err != nil {
		return nil, err
	}
	block, err := r.Chain.ApplyVerified(verified)
	if errors.Is(err, replay.ErrKnownBlock) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if r.ObserveHead != nil {
		r.ObserveHead(block)
	}
	return r.nonFinal.AddHead(block, r.Chain.Final().Height), nil
}
