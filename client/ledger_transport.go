package client

import (
	"context"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const submitBatchSizeMax = 4096

// ledgerTransport delivers a Sender's transactions to the ledger itself, and follows its blocks.
type ledgerTransport struct {
	*Sender
	wake wait.Signal
	// recentBlocks holds the last blocks of the followed chain in order. The Sender's mutex guards it.
	recentBlocks []ledger.BlockRef
}

// refusal is a refusal that fails its entry once the ledger confirms that it lacks the transaction.
type refusal struct {
	entry       *entry
	result      ledger.SubmitResult
	isConfirmed bool
	// causeBlock is entry.causeBlock, or zero if a fork has replaced that.
	causeBlock   ledger.BlockRef
	isCauseFinal bool
}

func (s *ledgerTransport) resubmitUntilStopped(ctx context.Context) {
	ticker := time.NewTicker(s.options.PollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.wake:
		}
		var due []*entry
		s.updateTracker(func(t *tracker) { due = t.takeDue() })
		s.submitEntries(ctx, due)
	}
}

// requestFinality has nothing to do, because every block is observed.
func (*ledgerTransport) requestFinality() {}

// submitEntries completes the attempt that the tracker began for each of entries.
func (s *ledgerTransport) submitEntries(ctx context.Context, entries []*entry) {
	transactions := make([]*ledger.SignedTransaction, len(entries))
	for index, e := range entries {
		transactions[index] = e.signed
	}
	results := s.submitTransactions(ctx, transactions)
	var refusals []*refusal
	var stalled []*entry
	s.updateTracker(func(t *tracker) {
		for index, result := range results {
			if e := entries[index]; t.recordResult(e, result) {
				refusals = append(refusals, s.newRefusal(e, result))
			} else if t.mayFollowGap(e) {
				stalled = append(stalled, e)
			}
		}
		for _, unanswered := range entries[len(results):] {
			unanswered.retryHeight, unanswered.wasAdmitted = 0, true
		}
	})
	s.fillGaps(ctx, append(stalled, s.failRefused(ctx, refusals)...))
	s.updateTracker(func(*tracker) {
		for _, e := range entries {
			e.isSubmitting = false
		}
	})
}

// submitTransactions returns the results of the transactions before the first request that failed.
// The ledger may or may not have received the others.
func (s *Sender) submitTransactions(ctx context.Context, transactions []*ledger.SignedTransaction) []ledger.SubmitResult {
	results := make([]ledger.SubmitResult, 0, len(transactions))
	for batch := range slices.Chunk(transactions, submitBatchSizeMax) {
		requestCtx, cancel := context.WithTimeout(ctx, ledgerRequestTimeout)
		batchResults, err := s.ledger.SubmitTransactions(requestCtx, batch...)
		cancel()
		results = append(results, batchResults[:min(len(batchResults), len(batch))]...)
		s.updateTracker(func(t *tracker) { t.stats.SubmitError = err })
		if err != nil || len(batchResults) < len(batch) {
			break
		}
	}
	return results
}

// newRefusal checks e.causeBlock before the status of e is read, so that the status covers every final block.
func (s *ledgerTransport) newRefusal(e *entry, result ledger.SubmitResult) *refusal {
	created := &refusal{entry: e, result: result}
	var followedHeight uint64
	if count := len(s.recentBlocks); count > 0 {
		followedHeight = s.recentBlocks[count-1].Height
	}
	isDecided := e.causeBlock.Height <= ledger.ComputeFinalHeight(followedHeight)
	if !isDecided || slices.Contains(s.recentBlocks, e.causeBlock) {
		created.causeBlock, created.isCauseFinal = e.causeBlock, isDecided
	}
	return created
}

// findCauseBlock returns the ledger's head if no descendant of it can include transaction, and otherwise zero.
func (s *ledgerTransport) findCauseBlock(ctx context.Context, transaction *ledger.Transaction) (ledger.BlockRef, error) {
	info, err := s.ledger.GetInfo(ctx)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	account, err := s.ledger.GetAccount(ctx, transaction.Sender)
	isExcluded := account.Sequences[transaction.Lane] > transaction.Sequence || account.AuthorityVersion > transaction.AuthorityVersion
	// A fork raises the height, so two heads with the same height are the same block.
	if err != nil || !isExcluded || account.Height != info.Head.Height {
		return ledger.BlockRef{}, err
	}
	return info.Head, nil
}

// failRefused applies the refusals of the entries that the ledger does not have, and returns one failed entry
// of each lane in which later entries wait. The ledger also refuses a transaction that it has
// already included, so only the status tells a failure from a success.
func (s *ledgerTransport) failRefused(ctx context.Context, refusals []*refusal) (blocking []*entry) {
	// After an error the unconfirmed entries stay due, and are refused and checked again.
	_ = requestEach(ctx, refusals, func(ctx context.Context, r *refusal) error {
		status, err := s.ledger.GetTransactionStatus(ctx, r.entry.submission.id)
		r.isConfirmed = err == nil && status.State == ledgerapi.StateUnknown
		if r.isConfirmed && r.causeBlock.Hash.IsZero() && (r.result.Code == ledger.SubmitSequenceConsumed || r.result.Code == ledger.SubmitWrongAuthority) {
			r.causeBlock, err = s.findCauseBlock(ctx, &r.entry.transaction)
		}
		return err
	})
	var fillers []*ledger.SignedTransaction
	s.updateTracker(func(t *tracker) {
		isBlocked := map[*lane]bool{}
		// Newest first, so that a run of refusals at the end of a lane frees all its sequence numbers.
		for _, r := range slices.Backward(refusals) {
			if !r.isConfirmed {
				continue
			}
			refused := &RefusedError{Code: r.result.Code, Message: r.result.Message}
			r.entry.causeBlock = r.causeBlock
			proof := r.entry.refusalPeriod.evaluateRefusal(&r.entry.transaction, t.headHeight, r.isCauseFinal)
			if filler := s.applyRefusal(r.entry, refused, t.headHeight, proof); filler != nil {
				fillers = append(fillers, filler)
			}
			if lane := r.entry.lane; !t.entries[r.entry] && lane.nextSequence > r.entry.transaction.Sequence && !isBlocked[lane] {
				isBlocked[lane] = true
				blocking = append(blocking, r.entry)
			}
		}
	})
	s.submitTransactions(ctx, fillers)
	return blocking
}
