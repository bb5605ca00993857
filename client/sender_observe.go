package client

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
)

// blockFollower is the optional part of a Ledger. A block costs one download however many of the
// Sender's transactions it holds, whereas polling costs a request for each of them.
type blockFollower interface {
	FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error
}

// observeLedger tells the tracker which transactions the chain includes, until ctx ends.
func (s *Sender) observeLedger(ctx context.Context) {
	if follower, canFollow := s.ledger.(blockFollower); canFollow {
		s.followBlocks(ctx, follower)
	} else {
		s.pollStatuses(ctx)
	}
}

func (s *Sender) followBlocks(ctx context.Context, follower blockFollower) {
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
func (s *Sender) observeBlock(update ledger.BlockUpdate, expectedHeight uint64) (uint64, error) {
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
		s.wakeResubmitter()
	}
	return block.Height + 1, nil
}

// pollStatuses reads the status of every entry after each new head. It also does so once a block
// interval, because a ledger that restarts loses its mempool without producing a block.
func (s *Sender) pollStatuses(ctx context.Context) {
	var polledHead ledger.BlockRef
	for idleCount := 1; sleep(ctx, s.options.PollInterval) == nil; idleCount++ {
		entries := s.listSubmitted()
		if len(entries) == 0 && idleCount < pollsPerBlock {
			continue
		}
		requestCtx, cancel := context.WithTimeout(ctx, ledgerRequestTimeout)
		info, err := s.ledger.GetInfo(requestCtx)
		cancel()
		if err != nil || (info.Head == polledHead && idleCount < pollsPerBlock) {
			continue
		}
		if requestEach(ctx, entries, s.pollStatus) == nil {
			polledHead, idleCount = info.Head, 0
		}
		s.updateTracker(func(t *tracker) { t.headHeight = max(t.headHeight, info.Head.Height) })
		s.wakeResubmitter()
	}
}

func (s *Sender) listSubmitted() (entries []*entry) {
	s.updateTracker(func(t *tracker) {
		for e := range t.entries {
			if !e.isSubmitting || e.attemptCount > 1 {
				entries = append(entries, e)
			}
		}
	})
	return entries
}

func (s *Sender) pollStatus(ctx context.Context, e *entry) error {
	status, err := s.ledger.GetTransactionStatus(ctx, e.submission.id)
	if err == nil {
		s.updateTracker(func(t *tracker) { t.recordStatus(e, status) })
	}
	return err
}
