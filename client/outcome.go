package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"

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

// lookupFunc returns the current outcome of a transaction.
type lookupFunc func(*Client, context.Context, ledger.Hash) (*api.TransactionLookup, error)

// lookupOnExchange is the lookupFunc of a transaction that the exchange must execute.
func (c *Client) lookupOnExchange(ctx context.Context, id ledger.Hash) (*api.TransactionLookup, error) {
	outcome, err := c.LookupTransaction(ctx, id)
	if err == nil && outcome.Inclusion != nil && len(outcome.Operations) == 0 {
		return nil, fmt.Errorf("block %d includes it, but the exchange is frozen and did not execute it",
			outcome.Inclusion.Height)
	}
	return outcome, err
}

// lookupOnLedger is the lookupFunc of a transfer that does not concern the exchange.
func (c *Client) lookupOnLedger(ctx context.Context, id ledger.Hash) (*api.TransactionLookup, error) {
	transaction, err := c.GetLedgerTransaction(ctx, id)
	if err != nil {
		return nil, err
	}
	outcome := &api.TransactionLookup{ID: id, Status: transaction.Status, Operations: []api.OperationOutcome{}}
	outcome.Height, outcome.FinalHeight = transaction.Height, ledger.ComputeFinalHeight(transaction.Height)
	switch transaction.Status {
	case api.TransactionUnknown:
		return nil, &api.Error{Status: http.StatusNotFound, Code: api.CodeNotFound,
			Detail: "the ledger has no transaction " + id.String()}
	case api.TransactionIncluded:
		outcome.Inclusion = &api.Inclusion{Height: transaction.IncludedHeight, Final: transaction.Final, TransactionID: id}
		outcome.Summary = "The coins were transferred on the ledger."
	default:
		outcome.Summary = "The transfer waits in the ledger's mempool."
	}
	return outcome, nil
}

func (t *Trader) sendAndWait(ctx context.Context, request Request, lookup lookupFunc) (*api.TransactionLookup, error) {
	if t.key == nil {
		return nil, t.requestSignature(ctx, request)
	}
	submissions, err := t.sender.Send(ctx, request)
	if err != nil {
		return nil, err
	}
	outcome, err := t.waitForOutcome(ctx, submissions[0], lookup)
	if refusal, isRefused := errors.AsType[*RefusedError](err); isRefused && refusal.Code == ledger.SubmitUnknownAccount {
		return nil, t.newUnknownAccountError()
	}
	return outcome, err
}

// newUnknownAccountError says how to get a ledger account. Tokens exist only on the exchange, so their holder
// may lack one.
func (t *Trader) newUnknownAccountError() error {
	message := fmt.Sprintf("%s has no ledger account, which it needs to send any operation; its exchange balances are "+
		"unaffected. Have anyone transfer or withdraw any amount of a coin to it once", t.keyAddress)
	if t.network.HasFaucet {
		message += ", or use the faucet (`kaldera faucet`)"
	}
	return &RefusedError{Code: ledger.SubmitUnknownAccount, Message: message}
}

func (t *Trader) waitForOutcome(
	ctx context.Context, submission *Submission, lookup lookupFunc,
) (*api.TransactionLookup, error) {
	poll := func() (*api.TransactionLookup, error) {
		// The height makes a node that has stopped applying blocks fail, instead of answering "pending".
		return lookup(t.client.WithMinHeight(submission.lastHeight.Load()), ctx, submission.ID())
	}
	outcome, err := t.pollUntilSettled(ctx, submission.ID(), poll, func(error) error { return submission.Err() })
	if _, isRefused := errors.AsType[*RefusedError](err); isRefused {
		return nil, err
	}
	if err != nil {
		return nil, &UnconfirmedError{TransactionID: submission.ID(), Cause: err}
	}
	return outcome, findRejection(outcome)
}

// pollUntilSettled keeps polling while no node is available or the transaction is not found, as it is
// between its loss and its resubmission, unless checkFailure returns an error.
func (t *Trader) pollUntilSettled(
	ctx context.Context, id ledger.Hash, poll func() (*api.TransactionLookup, error), checkFailure func(pollErr error) error,
) (*api.TransactionLookup, error) {
	progress := Progress{TransactionID: id}
	for {
		outcome, pollErr := poll()
		if pollErr == nil && t.options.Confirmation.isSettled(outcome) {
			t.observeHeight(outcome.Height)
			return outcome, nil
		}
		if err := checkFailure(pollErr); err != nil {
			return nil, err
		}
		if pollErr != nil && !IsNotFound(pollErr) && !errors.Is(pollErr, ErrUnavailable) {
			return nil, progress.explainDelay(pollErr)
		}
		t.reportProgress(ctx, &progress, outcome, pollErr)
		if err := sleep(ctx, t.sender.options.PollInterval); err != nil {
			return nil, progress.explainDelay(err)
		}
	}
}

func (t *Trader) reportProgress(ctx context.Context, progress *Progress, outcome *api.TransactionLookup, pollErr error) {
	progress.Outcome, progress.Err = outcome, pollErr
	switch {
	case pollErr != nil:
	case !hasUnpaidPayout(outcome):
		progress.Settlement = api.Settlement{}
	default:
		// After a failure the last known state stands.
		if status, err := t.client.GetStatus(ctx); err == nil {
			progress.Settlement = status.Settlement
		}
	}
	if t.options.OnProgress != nil {
		t.options.OnProgress(*progress)
	}
}

// Progress is the result of one poll for an outcome that is not yet settled.
type Progress struct {
	TransactionID ledger.Hash
	// Outcome is the provisional outcome, or nil if the poll failed with Err.
	Outcome *api.TransactionLookup
	Err     error
	// Settlement is set while a payout of Outcome is unpaid. DescribeSettlement says whether and why it stalls.
	Settlement api.Settlement
}

// explainDelay adds the cause of a stall to the error that ended the wait.
func (p *Progress) explainDelay(err error) error {
	if problem := DescribeSettlement(p.Settlement); problem != "" {
		return fmt.Errorf("%w; the payout remains owed, but %s", err, problem)
	}
	return err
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
