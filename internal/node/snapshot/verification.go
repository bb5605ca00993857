package snapshot

import (
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	progressSaveInterval   = 5 * time.Minute
	replayBackoffInitial   = 100 * time.Millisecond
	replayBackoffMax       = time.Minute
	settlementPollInterval = 100 * time.Millisecond
)

var errReplayFinished = errors.New("the replay has finished")

// VerificationConfig connects VerifySkippedBlocks to the node.
type VerificationConfig struct {
	// FollowBlocks is ledger.Client.FollowBlocks.
	FollowBlocks func(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error
	// IsBehind pauses the replay, which leaves the processor to settlement.
	IsBehind func() bool
	// ShareBlock takes each final block of the replay, until it returns false. It may be nil.
	ShareBlock func(context.Context, *event.Block) bool
	// RunReplay is background.Slot.RunReplay. After a preemption, the replay continues from its saved progress.
	RunReplay func(context.Context, func(context.Context) error) error
}

// VerifySkippedBlocks replays the blocks that fetched snapshots skip, until ctx ends. If the replay contradicts a
// snapshot, the signing threshold has lied: it then removes every snapshot and returns the replayed chain.
func (s *Store) VerifySkippedBlocks(ctx context.Context, config VerificationConfig) *replay.Chain {
	v := &verifier{Store: s, VerificationConfig: config}
	for s.verification.targetSignal.Receive(ctx) {
		target := s.verification.target.Load()
		if target == nil {
			continue
		}
		if !v.replayWithRetries(ctx, target.Height) {
			return nil
		}
		if actual, _ := v.replayer.Chain.GetCheckpoint(target.Height); actual != *target {
			for _, stored := range s.listSnapshots() {
				s.removeSnapshot(stored.Height)
			}
			return v.replayer.Chain
		}
		s.logger.Info("verified the blocks that a snapshot skipped", "height", target.Height)
		isFinished := s.finishVerification(target)
		if isFinished {
			v.VerificationConfig, v.replayer = config, nil
		}
	}
	return nil
}

// verifier is one replay of skipped blocks. It continues if the node fetches a later snapshot meanwhile.
type verifier struct {
	*Store
	VerificationConfig
	// replayer is nil until the saved progress is loaded.
	replayer *background.Replayer
}

// replayWithRetries returns false if ctx ends.
func (v *verifier) replayWithRetries(ctx context.Context, height uint64) bool {
	var delay time.Duration
	for wait.Sleep(ctx, delay) && v.waitForSettlement(ctx) {
		var err error
		slotErr := v.RunReplay(ctx, func(ctx context.Context) error {
			if err = v.replayUntilFinal(ctx, height); ctx.Err() == nil || errors.Is(err, errReplayFinished) {
				return nil
			}
			v.replayer = nil
			return ctx.Err()
		})
		if slotErr != nil {
			delay = replayBackoffInitial
			continue
		}
		if errors.Is(err, errReplayFinished) {
			return true
		}
		// The progress was saved at an orphaned block, or is ahead of every snapshot that remains.
		if errors.Is(err, replay.ErrFinalFork) || errors.Is(err, replay.ErrKnownBlock) {
			v.replayer = nil
			err = errors.Join(err, v.resetProgress())
		}
		if ctx.Err() == nil {
			v.logger.Warn("verifying the blocks that a snapshot skipped failed; retrying", "error", err)
		}
		delay = backoff.ComputeNext(delay, replayBackoffInitial, replayBackoffMax)
	}
	return false
}

// replayUntilFinal returns errReplayFinished once height or a theft is final, so that no orphaned block decides.
func (v *verifier) replayUntilFinal(ctx context.Context, height uint64) error {
	if v.replayer == nil {
		chain, err := v.loadProgress()
		if err != nil {
			return err
		}
		v.replayer = &background.Replayer{Chain: chain, FollowBlocks: v.FollowBlocks, Logger: v.logger}
	}
	chain, saveTime := v.replayer.Chain, time.Now()
	if chain.Final().Height > height {
		return replay.ErrKnownBlock
	}
	return v.replayer.ApplyBlocks(ctx, func(finalized []*event.Block) error {
		for _, block := range finalized {
			if v.ShareBlock != nil && !v.ShareBlock(ctx, block) && ctx.Err() == nil {
				v.ShareBlock = nil
			}
		}
		finalHeight := chain.Final().Height
		v.verification.height.Store(finalHeight)
		if theft := chain.State().Theft(); finalHeight >= height || (theft != nil && finalHeight >= theft.Height) {
			return errReplayFinished
		}
		if time.Since(saveTime) >= progressSaveInterval {
			v.saveProgress(chain)
			saveTime = time.Now()
		}
		v.waitForSettlement(ctx)
		return ctx.Err()
	})
}

// waitForSettlement returns false if ctx ends.
func (c VerificationConfig) waitForSettlement(ctx context.Context) bool {
	for ctx.Err() == nil && c.IsBehind() {
		wait.Sleep(ctx, settlementPollInterval)
	}
	return ctx.Err() == nil
}
