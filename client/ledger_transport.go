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
}

// refusal is a refusal that fails its entry once the ledger confirms that it lacks the transaction.
type refusal struct {
	entry       *entry
	result      ledger.SubmitResult
	isConfirmed bool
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
				refusals = append(refusals, &refusal{entry: e, result: result})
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

// failRefused applies the refusals of the entries that the ledger does not have, and returns one failed entry
// of each lane in which later entries wait. The ledger also refuses a transaction that it has
// already included, so only the status tells a failure from a success.
func (s *ledgerTransport) failRefused(ctx context.Context, refusals []*refusal) (blocking []*entry) {
	// After an error the unconfirmed entries stay due, and are refused and checked again.
	_ = requestEach(ctx, refusals, func(ctx context.Context, r *refusal) error {
		status, err := s.ledger.GetTransactionStatus(ctx, r.entry.submission.id)
		r.isConfirmed = err == nil && status.State == ledgerapi.StateUnknown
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
			isIrrevocable := r.entry.refusalPeriod.recordRefusal(refused.Code, t.headHeight)
			if filler := s.applyRefusal(r.entry, refused, t.headHeight, isIrrevocable); filler != nil {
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
