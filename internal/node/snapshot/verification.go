package snapshot

import (
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay"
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
}

// VerifySkippedBlocks replays the blocks that fetched snapshots skip, until ctx ends. If the replay contradicts a
// snapshot, the signing threshold has lied: it then removes every snapshot and returns the replayed chain.
func (s *Store) VerifySkippedBlocks(ctx context.Context, config VerificationConfig) *replay.Chain {
	var chain *replay.Chain
	for s.verification.targetSignal.Receive(ctx) {
		target := s.verification.target.Load()
		if target == nil {
			continue
		}
		chain = s.replayWithRetries(ctx, config, chain, target.Height)
		if chain == nil {
			return nil
		}
		if actual, _ := chain.GetCheckpoint(target.Height); actual != *target {
			for _, stored := range s.listSnapshots() {
				s.removeSnapshot(stored.Height)
			}
			return chain
		}
		s.logger.Info("verified the blocks that a snapshot skipped", "height", target.Height)
		isFinished := s.finishVerification(target)
		if isFinished {
			chain = nil
		}
	}
	return nil
}

// replayWithRetries continues chain, or else the saved progress. It returns nil if ctx ends.
func (s *Store) replayWithRetries(ctx context.Context, config VerificationConfig, chain *replay.Chain, height uint64) *replay.Chain {
	var delay time.Duration
	for wait.Sleep(ctx, delay) && config.waitForSettlement(ctx) {
		var err error
		if chain == nil {
			chain, err = s.loadProgress()
		}
		if err == nil {
			err = s.replayUntilFinal(ctx, config, chain, height)
		}
		if errors.Is(err, errReplayFinished) {
			return chain
		}
		// The progress was saved at an orphaned block, or is ahead of every snapshot that remains.
		if errors.Is(err, replay.ErrFinalFork) || errors.Is(err, replay.ErrKnownBlock) {
			chain = nil
			err = errors.Join(err, s.resetProgress())
		}
		if ctx.Err() == nil {
			s.logger.Warn("verifying the blocks that a snapshot skipped failed; retrying", "error", err)
		}
		delay = backoff.ComputeNext(delay, replayBackoffInitial, replayBackoffMax)
	}
	return nil
}

// replayUntilFinal returns errReplayFinished once height or a theft is final, so that no orphaned block decides.
func (s *Store) replayUntilFinal(ctx context.Context, config VerificationConfig, chain *replay.Chain, height uint64) error {
	if chain.Final().Height > height {
		return replay.ErrKnownBlock
	}
	saveTime := time.Now()
	return config.FollowBlocks(ctx, chain.Final().Height+1, func(update ledger.BlockUpdate) error {
		if !config.waitForSettlement(ctx) {
			return ctx.Err()
		}
		if _, err := chain.Apply(update.Encoded); err != nil && !errors.Is(err, replay.ErrKnownBlock) {
			return err
		}
		finalHeight := chain.Final().Height
		s.verification.height.Store(finalHeight)
		if theft := chain.State().Theft(); finalHeight >= height || (theft != nil && finalHeight >= theft.Height) {
			return errReplayFinished
		}
		if time.Since(saveTime) >= progressSaveInterval {
			s.saveProgress(chain)
			saveTime = time.Now()
		}
		return nil
	})
}

// waitForSettlement returns false if ctx ends.
func (c VerificationConfig) waitForSettlement(ctx context.Context) bool {
	for ctx.Err() == nil && c.IsBehind() {
		wait.Sleep(ctx, settlementPollInterval)
	}
	return ctx.Err() == nil
}
