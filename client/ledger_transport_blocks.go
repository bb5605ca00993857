package client

import (
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// blockFollower is what a Ledger needs unless it is the result of NewRelay.
type blockFollower interface {
	FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error
}

// followBlocks tells the tracker which transactions the chain includes, until ctx ends.
func (s *ledgerTransport) followBlocks(ctx context.Context, follower blockFollower) {
	var lastBlock ledger.BlockRef
	for {
		var fromHeight uint64
		s.updateTracker(func(t *tracker) { fromHeight = ledger.ComputeFinalHeight(t.headHeight) + 1 })
		// Every error is handled alike: resume after lastBlock or, if a fork has replaced that, after the last final block.
		streamCtx := ledgerhttp.WithKnownBlock(ctx, lastBlock, nil)
		_ = follower.FollowBlocks(streamCtx, fromHeight, func(update ledger.BlockUpdate) error {
			block, err := ledger.DecodeBlock(update.Encoded)
			if err != nil {
				return err
			}
			lastBlock = s.observeBlock(block, lastBlock.Height)
			if block.Height >= update.HeadHeight {
				s.wake.Send()
			}
			return nil
		})
		if sleep(ctx, s.options.PollInterval) != nil {
			return
		}
		s.updateTracker(func(t *tracker) { t.rollBack(lastBlock.Height + 1) }) // The mempool may be lost.
	}
}

// observeBlock records block, which the stream delivered after one at previousHeight.
func (s *ledgerTransport) observeBlock(block *ledger.Block, previousHeight uint64) ledger.BlockRef {
	observed := ledger.BlockRef{Height: block.Height, Hash: block.ComputeHash(s.chainID)}
	transactionIDs := make([]ledger.Hash, len(block.Transactions))
	for index := range block.Transactions {
		transactionIDs[index] = block.Transactions[index].ComputeID(s.chainID)
	}
	s.updateTracker(func(t *tracker) {
		if block.Height <= previousHeight {
			t.rollBack(block.Height)
		}
		t.recordBlock(block.Height, transactionIDs)
		s.recentBlocks = append(slices.DeleteFunc(s.recentBlocks, func(recent ledger.BlockRef) bool {
			return recent.Height >= block.Height || recent.Height+proofBlocksMax < block.Height
		}), observed)
	})
	return observed
}
