package server

import (
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// restoredMsMax, in blocks of the profile, and restoreTimeout bound the replay that lets streams resume from before a restart.
	restoredMsMax  = 4096 * ledger.DefaultIntervalMs
	restoreTimeout = time.Minute
	// These bound its wait for the replays that it cancels. A verification may be loading or saving a state.
	verificationEndTimeout = 30 * time.Second
	replayEndTimeout       = 3 * time.Second
	// outagePollInterval is how often that replay checks for an outage of the ledger.
	outagePollInterval = 250 * time.Millisecond
)

// newReplayer returns a replay from the newest snapshot at or below heightMax, or from genesis.
func (s *Server) newReplayer(heightMax uint64) (*background.Replayer, error) {
	chain, err := s.options.Backend.LoadChain(heightMax)
	return &background.Replayer{
		Chain: chain, FollowBlocks: s.options.Ledger.FollowBlocks, Gate: s.options.Gate, Logger: s.options.Logger,
	}, err
}

// RunVerification implements snapshot.VerificationConfig.RunReplay. Only replayRecords preempts it.
func (s *Server) RunVerification(ctx context.Context, replay func(context.Context) error) error {
	return s.verificationSlot.RunReplay(ctx, replay)
}

// replayRecords implements stream.Replayer.
// It has precedence in replaySlot, because a cursor would expire while it waits.
func (s *Server) replayRecords(parentHeight, lastHeight uint64, handle func(*history.Records)) {
	var handledHeight uint64
	handleOnce := func(block *event.Block) {
		if block.Height > handledHeight {
			handledHeight = block.Height
			handle(history.ExtractRecords(s.options.Genesis, block))
		}
	}
	// An outage must not expire a recent cursor, so the replay starts again after it. It holds no state meanwhile.
	// A replay above restoredMsMax must not preempt another.
	for lastHeight-s.options.Backend.FindSnapshotHeight(parentHeight) <= s.options.Genesis.Profile().CountBlocks(restoredMsMax) {
		var hasOutage bool
		s.verificationSlot.RunUrgentReplay(verificationEndTimeout, func() {
			s.replaySlot.RunUrgentReplay(replayEndTimeout, func() { hasOutage = s.replayUntilOutage(parentHeight, lastHeight, handleOnce) })
		})
		if !hasOutage {
			return
		}
		for s.hasLedgerOutage() {
			if !wait.Sleep(s.lifetime, outagePollInterval) {
				return
			}
		}
	}
}

var errLedgerOutage = errors.New("no ledger endpoint answers")

// hasLedgerOutage ignores the peers, because a replay reads only from the ledger.
func (s *Server) hasLedgerOutage() bool { return s.getNodeStatus().IsLedgerUnreachable }

// replayUntilOutage reports whether an outage of the ledger ended the replay.
func (s *Server) replayUntilOutage(parentHeight, lastHeight uint64, handle func(*event.Block)) bool {
	limited, stopTimer := context.WithTimeout(s.lifetime, restoreTimeout)
	defer stopTimer()
	ctx, cancel := context.WithCancelCause(limited)
	defer cancel(nil)
	replayer, err := s.newReplayer(parentHeight)
	// LoadChain skips an invalid snapshot, so the chain can start below FindSnapshotHeight.
	if err != nil || lastHeight-replayer.Chain.Head().Height > s.options.Genesis.Profile().CountBlocks(restoredMsMax) {
		return false
	}
	go func() {
		for wait.Sleep(ctx, outagePollInterval) {
			if s.hasLedgerOutage() {
				cancel(errLedgerOutage)
			}
		}
	}()
	_ = replayer.Run(ctx, func(block *event.Block) error {
		handle(block)
		if block.Height == lastHeight {
			cancel(nil)
		}
		return ctx.Err()
	}) // The hub sees whether the replay reached lastHeight.
	return errors.Is(context.Cause(ctx), errLedgerOutage)
}
