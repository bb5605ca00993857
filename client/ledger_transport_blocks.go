package client

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
)

// blockFollower is what a Ledger needs unless it is the result of NewRelay.
type blockFollower interface {
	FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error
}

// followBlocks tells the tracker which transactions the chain includes, until ctx ends.
func (s *ledgerTransport) followBlocks(ctx context.Context, follower blockFollower) {
	for {
		var nextHeight uint64
		s.updateTracker(func(t *tracker) { nextHeight = ledger.ComputeFinalHeight(t.headHeight) + 1 })
		// Every error is handled alike: resume after the last final block.
		_ = follower.FollowBlocks(ctx, nextHeight, func(update ledger.BlockUpdate) (err error) {
			nextHeight, err = s.observeBlock(update, nextHeight)
			return err
		})
		if sleep(ctx, s.options.PollInterval) != nil {
			return
		}
		s.updateTracker(func(t *tracker) { t.rollBack(ledger.ComputeFinalHeight(t.headHeight) + 1) })
	}
}

// observeBlock records one block and returns the height of its child.
func (s *ledgerTransport) observeBlock(update ledger.BlockUpdate, expectedHeight uint64) (uint64, error) {
	block, err := ledger.DecodeBlock(update.Encoded)
	if err != nil {
		return 0, err
	}
	transactionIDs := make([]ledger.Hash, len(block.Transactions))
	for index := range block.Transactions {
		transactionIDs[index] = block.Transactions[index].ComputeID(s.chainID)
	}
	s.updateTracker(func(t *tracker) {
		if block.Height < expectedHeight {
			t.rollBack(block.Height)
		}
		t.recordBlock(block.Height, transactionIDs)
	})
	if block.Height >= update.HeadHeight {
		s.wake.Send()
	}
	return block.Height + 1, nil
}
