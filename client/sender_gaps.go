package client

import (
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// fillGaps unblocks the lane of each of entries. A sequence number that a refused transaction left
// unused, or that a fork took from a process that has exited, blocks every later one. Signing those
// again under lower numbers could execute them twice, so the gap gets a transaction with no effect.
func (s *Sender) fillGaps(ctx context.Context, entries []*entry) {
	// Fillers are not tracked: if one is lost, the next entry stalls and its lane is checked again.
	_ = requestEach(ctx, entries, func(ctx context.Context, e *entry) error {
		state, err := s.ledger.GetAccount(ctx, e.transaction.Sender)
		if err != nil {
			return err
		}
		return s.fillLane(ctx, e, state.PendingSequences[e.transaction.Lane])
	})
}

// fillLane sends no-ops from firstSequence on, until the lane of blocked has no gap or ctx ends.
func (s *Sender) fillLane(ctx context.Context, blocked *entry, firstSequence uint64) error {
	for {
		var gaps []uint64
		s.updateTracker(func(*tracker) { gaps = blocked.lane.takeGaps(firstSequence) })
		if len(gaps) == 0 {
			return nil
		}
		fillers := make([]*ledger.SignedTransaction, len(gaps))
		for index, sequence := range gaps {
			fillers[index] = s.signFiller(blocked, sequence)
		}
		results, err := s.ledger.SubmitTransactions(ctx, fillers...)
		if count := min(len(results), len(gaps)); count > 0 {
			firstSequence = gaps[count-1] + 1
		}
		if isRefusedForLoad(err) {
			err = sleep(ctx, max(getRetryAfter(err), s.options.PollInterval))
		} else if !slices.ContainsFunc(results, ledger.SubmitResult.IsPending) {
			return err
		}
		if err != nil {
			return err
		}
	}
}

// signFiller returns a no-op with the given sequence number in the lane of blocked.
func (s *Sender) signFiller(blocked *entry, sequence uint64) *ledger.SignedTransaction {
	filler := blocked.transaction
	filler.Sequence, filler.Operations = sequence, protocol.WrapOperations(protocol.NoOp{})
	filler.Anchor, filler.ExpiryHeight = ledger.BlockRef{}, s.salt // Those of blocked may be the cause of its refusal.
	return ledger.SignTransaction(s.chainID, filler, blocked.key)
}
