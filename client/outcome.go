package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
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

func (c Confirmation) getStage() api.Stage {
	return [...]api.Stage{ConfirmFinal: api.StageFinal, ConfirmIncluded: api.StagePaid, ConfirmSubmitted: api.StageMempool}[c]
}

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

func (t *Trader) sendAndWait(ctx context.Context, request Request, canShed bool) (*api.TransactionLookup, error) {
	if t.key == nil {
		return nil, t.requestSignature(ctx, request)
	}
	entries, err := t.sender.sendRequests(ctx, t.newDelivery(canShed), []Request{request})
	if err != nil {
		return nil, err
	}
	outcome, err := t.waitForOutcome(ctx, entries[0])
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

func (t *Trader) newDelivery(canShed bool) nodeDelivery {
	return nodeDelivery{confirmation: t.options.Confirmation, canShed: canShed, changed: wait.NewSignal()}
}

func (t *Trader) waitForOutcome(ctx context.Context, sent *entry) (*api.TransactionLookup, error) {
	outcome, err := t.waitUntilSettled(ctx, sent)
	if _, isRefused := errors.AsType[*RefusedError](err); isRefused || errors.Is(err, ErrOverloaded) {
		return nil, err
	}
	switch {
	case err != nil || outcome.Inclusion == nil:
	case !t.concernsExchange(sent.transaction.Operations):
		outcome.Summary = "The coins were transferred on the ledger."
	case len(outcome.Operations) == 0:
		err = fmt.Errorf("block %d includes it, but the exchange is frozen and did not execute it", outcome.Inclusion.Height)
	}
	if err != nil {
		return nil, &UnconfirmedError{TransactionID: sent.submission.ID(), Cause: err}
	}
	return outcome, findRejection(outcome)
}

func (t *Trader) concernsExchange(operations []ledger.Operation) bool {
	return slices.ContainsFunc(operations, func(operation ledger.Operation) bool {
		return operation.Kind() == ledger.KindData || isDepositTo(t.network.CustodyAddress, operation)
	})
}

// waitUntilSettled returns a copy of the outcome, which the caller may modify while the delivery goes on.
func (t *Trader) waitUntilSettled(ctx context.Context, sent *entry) (*api.TransactionLookup, error) {
	var progress Progress
	for {
		select {
		case <-sent.changed:
		case <-t.sender.lifetime.Done():
			return nil, progress.explainDelay(ErrClosed)
		case <-ctx.Done():
			return nil, progress.explainDelay(context.Cause(ctx))
		}
		if err := sent.submission.Err(); err != nil {
			return nil, err
		}
		t.sender.updateTracker(func(*tracker) { progress = sent.progress })
		if progress.isSettled(t.options.Confirmation) {
			outcome := *progress.Outcome
			outcome.Operations = slices.Clone(outcome.Operations)
			t.observeHeight(outcome.Height)
			return &outcome, nil
		}
		if t.options.OnProgress != nil {
			t.options.OnProgress(progress)
		}
	}
}

// Progress is the state of a transaction whose outcome is not yet settled.
type Progress struct {
	TransactionID ledger.Hash
	// Stage and Outcome are provisional. They are zero while no node answers, which Err then explains.
	Stage   api.Stage
	Outcome *api.TransactionLookup
	Err     error
	// Settlement is set while a payout of Outcome is unpaid. DescribeSettlement says whether and why it stalls.
	Settlement api.Settlement
}

func (p *Progress) isSettled(confirmation Confirmation) bool {
	return p.Outcome != nil && p.Stage != api.StageQueued && confirmation.isSettled(p.Outcome)
}

// explainDelay adds the cause of a stall to the error that ended the wait.
func (p *Progress) explainDelay(err error) error {
	if problem := DescribeSettlement(p.Settlement); problem != "" {
		return fmt.Errorf("%w; the payout remains owed, but %s", err, problem)
	}
	if p.Err != nil {
		return fmt.Errorf("%w; %s", err, p.Err.Error())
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
