package server

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/node/history"
)

const (
	// restoredBlocksMax and restoreTimeout bound the replay that lets streams resume from before a restart.
	restoredBlocksMax = 4096
	restoreTimeout    = time.Minute
)

// newReplayer returns a replay from the newest snapshot at or below heightMax, or from genesis.
func (s *Server) newReplayer(heightMax uint64) (*background.Replayer, error) {
	chain, err := s.options.Backend.LoadChain(heightMax)
	return &background.Replayer{
		Chain: chain, FollowBlocks: s.options.Ledger.FollowBlocks, Gate: s.options.Gate, Logger: s.options.Logger,
	}, err
}

// replayRecords implements stream.Replayer.
// It does not use replaySlot, because a cursor would expire while it waits.
func (s *Server) replayRecords(parentHeight, lastHeight uint64, handle func(*history.Records)) {
	ctx, cancel := context.WithTimeout(s.lifetime, restoreTimeout)
	defer cancel()
	replayer, err := s.newReplayer(parentHeight)
	if err != nil || lastHeight-replayer.Chain.Head().Height > restoredBlocksMax {
		return
	}
	_ = replayer.Run(ctx, func(block *event.Block) error {
		handle(history.ExtractRecords(s.options.Genesis, block))
		if block.Height == lastHeight {
			cancel()
		}
		return ctx.Err()
	}) // The hub sees whether the replay reached lastHeight.
}
