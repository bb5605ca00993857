package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// Confirmation says how long a Trader waits for a transaction and for the payouts that it causes.
type Confirmation uint8

// The confirmation levels. At every level the Trader resubmits until finality or until it is closed.
const (
	// ConfirmFinal waits until no fork can change the outcome.
	ConfirmFinal Confirmation = iota
	// ConfirmIncluded waits for inclusion in a block, which is two blocks sooner.
	ConfirmIncluded
	// ConfirmSubmitted waits until the ledger has admitted the transaction.
	ConfirmSubmitted
)

func (c Confirmation) isReached(isIncluded, isFinal bool) bool {
	return c == ConfirmSubmitted || (isIncluded && (isFinal || c == ConfirmIncluded))
}

func (c Confirmation) isReachedBy(inclusion *api.Inclusion) bool {
	return c.isReached(inclusion != nil, inclusion != nil && inclusion.Final)
}

// isSettled reports whether the transaction and each of its payouts have reached c.
func (c Confirmation) isSettled(outcome *api.TransactionLookup) bool {
	for _, operation := range outcome.Operations {
		if operation.Payout != nil && !c.isReachedBy(operation.Payout.Payment) {
			return false
		}
	}
	return c.isReachedBy(outcome.Inclusion)
}

// RejectedError means that the exchange rejected an operation, which then had no effect, or refunded
// a deposit. The other operations of the transaction are independent of it.
type RejectedError struct {
	TransactionID ledger.Hash
	// Kind names the operation, as in api.OperationOutcome.
	Kind   string
	Reason api.Reason
}

func (e *RejectedError) Error() string {
	return fmt.Sprintf("%s was rejected (%s): %s", e.Kind, e.Reason.Code, e.Reason.Explanation)
}

// UnconfirmedError means that waiting ended before the outcome was known. The transaction may have
// executed or may still execute: look it up instead of repeating the request.
type UnconfirmedError struct {
	TransactionID ledger.Hash
	Cause         error
}

func (e *UnconfirmedError) Error() string {
	return fmt.Sprintf("stopped waiting for transaction %s: %v", e.TransactionID, e.Cause)
}

func (e *UnconfirmedError) Unwrap() error { return e.Cause }

func (t *Trader) waitOutcome(ctx context.Context, submission *Submission) (*api.TransactionLookup, error) {
	for {
		outcome, err := t.pollOutcome(ctx, submission)
		if outcome != nil {
			return outcome, findRejection(outcome)
		}
		if err == nil {
			err = sleep(ctx, t.sender.options.PollInterval)
		}
		if _, isRefused := errors.AsType[*RefusedError](err); isRefused {
			return nil, err
		}
		if err != nil {
			return nil, &UnconfirmedError{TransactionID: submission.ID(), Cause: err}
		}
	}
}

// pollOutcome returns neither an outcome nor an error while the transaction is not settled.
func (t *Trader) pollOutcome(ctx context.Context, submission *Submission) (*api.TransactionLookup, error) {
	if err := submission.Err(); err != nil {
		return nil, err
	}
	outcome, err := t.client.LookupTransaction(ctx, submission.ID())
	if err == nil && t.options.Confirmation.isSettled(outcome) {
		t.observeHeight(outcome.Height)
		return outcome, nil
	}
	// A transaction is not found between its loss and its resubmission.
	if err != nil && !IsNotFound(err) && !errors.Is(err, ErrUnavailable) {
		return nil, err
	}
	t.reportProgress(Progress{TransactionID: submission.ID(), Outcome: outcome, Err: err})
	return nil, nil
}

func (t *Trader) reportProgress(progress Progress) {
	if t.options.OnProgress != nil {
		t.options.OnProgress(progress)
	}
}

// Progress is the result of one poll for an outcome that is not yet settled.
type Progress struct {
	TransactionID ledger.Hash
	// Outcome is the provisional outcome, or nil if the poll failed with Err.
	Outcome *api.TransactionLookup
	Err     error
}

func findRejection(outcome *api.TransactionLookup) error {
	for _, operation := range outcome.Operations {
		if operation.Status == api.OperationRejected {
			rejection := &RejectedError{TransactionID: outcome.ID, Kind: operation.Kind}
			if operation.Reason != nil {
				rejection.Reason = *operation.Reason
			}
			return rejection
		}
	}
	return nil
}
