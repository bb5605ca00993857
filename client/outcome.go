package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Confirmation says how long a Trader waits for a transaction and for the payouts that it causes.
type Confirmation uint8

// The confirmation levels. At every level the Trader resubmits until finality or until it is closed, and
// returns a rejection only once it is final.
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
// a deposit, in a final block. The other operations of the transaction are independent of it.
type RejectedError struct {
	TransactionID ledger.Hash
	// Kind names the operation, as in api.OperationOutcome.
	Kind   string
	Reason api.Reason
}

func (e *RejectedError) Error() string {
	return fmt.Sprintf("%s was rejected (%s): %s", e.Kind, e.Reason.Code, e.Reason.Explanation)
}

// UnconfirmedError means that waiting ended before the outcome was known. The transaction may have executed or may
// still execute, even if no node knows it. Pass the error to Trader.SettleTransaction before you repeat the request.
type UnconfirmedError struct {
	TransactionID ledger.Hash
	// ChainID, Sender, Lane and Sequence name the sequence number, of which the ledger executes only one transaction.
	ChainID  ledger.ChainID
	Sender   ledger.Address
	Lane     uint8
	Sequence uint64
	// IsWalletTransfer is set if the transaction does not concern the exchange, so that its inclusion is its success.
	IsWalletTransfer bool
	Cause            error
}

func (e *entry) newUnconfirmedError(cause error) *UnconfirmedError {
	return &UnconfirmedError{
		TransactionID: e.submission.id, ChainID: e.chainID, IsWalletTransfer: !e.queueTime.IsZero() && e.exchange == nil,
		Sender: e.transaction.Sender, Lane: e.transaction.Lane, Sequence: e.transaction.Sequence, Cause: cause,
	}
}

func (e *UnconfirmedError) Error() string {
	return fmt.Sprintf("stopped waiting for transaction %s: %v", e.TransactionID, e.Cause)
}

func (e *UnconfirmedError) Unwrap() error { return e.Cause }

func (t *Trader) sendAndWait(ctx context.Context, request Request, options sendOptions) (*api.TransactionLookup, error) {
	if t.key == nil {
		return nil, t.requestSignature(ctx, request, options.anchor)
	}
	var entries []*entry
	if options.canShed {
		transport := t.sender.transport.(*nodeTransport)
		options.shedTime = time.Now().Add(queueDelayMax)
		t.sender.updateTracker(func(*tracker) { options.orderSlot = transport.orders.requestSlot() })
		defer t.sender.updateTracker(func(tracked *tracker) {
			if len(entries) == 0 || !tracked.entries[entries[0]] { // Otherwise the order outlasts its call.
				transport.orders.releaseSlot(options.orderSlot)
			}
		})
		if err := transport.waitForSlot(ctx, options.orderSlot); err != nil {
			return nil, err
		}
	}
	entries, err := t.sender.sendRequests(ctx, t.newDelivery(options), []Request{request})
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

func (t *Trader) newDelivery(options sendOptions) nodeDelivery {
	return nodeDelivery{sendOptions: options, confirmation: t.options.Confirmation, caller: callerWaiting, changed: wait.NewSignal()}
}

const walletTransferSummary = "The coins were transferred on the ledger."

// waitForOutcome returns a copy of the outcome, which the caller may modify while the delivery goes on.
func (t *Trader) waitForOutcome(ctx context.Context, sent *entry) (*api.TransactionLookup, error) {
	settled, err := t.waitUntilSettled(ctx, sent)
	if err != nil {
		t.sender.updateTracker(func(*tracker) { sent.caller = callerAbsent })
		if _, isUnconfirmed := errors.AsType[*UnconfirmedError](err); isUnconfirmed {
			t.client.nodes.unconfirmed.Add(sent.submission.id, sent.submission)
			if errors.Is(err, errExchangeEnded) {
				t.forgetPreflights()
			}
		}
		return nil, err
	}
	outcome := *settled
	outcome.Operations, outcome.Height = slices.Clone(outcome.Operations), t.observeHeight(ctx, outcome.Height)
	if err := sent.checkExecuted(&outcome); err != nil {
		return nil, err
	}
	if outcome.Inclusion != nil && sent.exchange == nil {
		outcome.Summary = walletTransferSummary
	}
	if sent.checkOutcome == nil || outcome.Inclusion == nil {
		return &outcome, findRejection(&outcome)
	}
	if err = sent.checkOutcome(&outcome); errors.Is(err, ErrDisputedSwitch) {
		return nil, sent.newUnconfirmedError(err)
	}
	return &outcome, err
}

// checkExecuted returns an *UnconfirmedError if a block includes e, but the exchange has no result for it.
func (e *entry) checkExecuted(outcome *api.TransactionLookup) error {
	if outcome.Inclusion == nil || e.exchange == nil || len(outcome.Operations) > 0 {
		return nil
	}
	return e.newUnconfirmedError(newNoResultError(outcome.Inclusion))
}

func newNoResultError(inclusion *api.Inclusion) error {
	return fmt.Errorf("block %d includes it, but the node has no result: the exchange is frozen and did not execute it, "+
		"or the node has deleted the outcome", inclusion.Height)
}

// findFailure returns the error that outcome means for the call that sent e, or nil.
func (e *entry) findFailure(outcome *api.TransactionLookup) error {
	if e.ignoresUnknownOrder && isEmptyCancelAll(outcome) && !outcome.Operations[0].IsUnusedAccount {
		return nil
	}
	return cmp.Or(e.checkExecuted(outcome), findRejection(outcome))
}

// isEmptyCancelAll reports whether the only operation of outcome is a cancel_all that found no open order.
func isEmptyCancelAll(outcome *api.TransactionLookup) bool {
	return len(outcome.Operations) == 1 && outcome.Operations[0].Kind == "cancel_all" && isUnknownOrder(findRejection(outcome))
}

func isUnknownOrder(err error) bool {
	rejection, isRejected := errors.AsType[*RejectedError](err)
	return isRejected && rejection.Reason.Code == protocol.ReasonUnknownOrder.String()
}

// lateFailuresMax bounds the failures that a Trader keeps for WaitAllFinal.
const lateFailuresMax = 10_000

var errTooManyFailures = fmt.Errorf("more than %d transactions failed; the others are not listed", lateFailuresMax)

// recordLateFailure keeps the failure, if any, of a resolved entry whose call has returned a success.
func (t *tracker) recordLateFailure(e *entry) {
	err := e.submission.err
	if errors.Is(err, ErrClosed) {
		err = e.newUnconfirmedError(err)
	} else if err == nil {
		err = e.findFailure(e.progress.Outcome)
	}
	switch {
	case err == nil:
	case len(t.lateFailures) < lateFailuresMax:
		t.lateFailures = append(t.lateFailures, fmt.Errorf("transaction %s did not end as its call reported: %w", e.submission.id, err))
	case len(t.lateFailures) == lateFailuresMax:
		t.lateFailures = append(t.lateFailures, errTooManyFailures)
	}
}

func concernsExchange(network *api.Network, operations []ledger.Operation) bool {
	isData := func(operation ledger.Operation) bool { return operation.Kind() == ledger.KindData }
	return slices.ContainsFunc(operations, isData) || hasDeposit(network, operations)
}

func hasDeposit(network *api.Network, operations []ledger.Operation) bool {
	return slices.ContainsFunc(operations, func(operation ledger.Operation) bool { return isDepositTo(network.CustodyAddress, operation) })
}

func (t *Trader) waitUntilSettled(ctx context.Context, sent *entry) (*api.TransactionLookup, error) {
	var progress Progress
	for {
		select {
		case <-sent.changed:
		case <-t.sender.lifetime.Done():
			return nil, sent.newUnconfirmedError(progress.explainDelay(ErrClosed))
		case <-ctx.Done():
			return nil, sent.newUnconfirmedError(progress.explainDelay(getContextError(ctx)))
		}
		var isSettled bool
		var err error
		t.sender.updateTracker(func(*tracker) {
			progress, err = sent.progress, sent.submission.err
			if isSettled = err == nil && progress.isSettled(sent.confirmation); isSettled {
				sent.caller = callerSucceeded
			}
		})
		switch {
		case errors.Is(err, ErrClosed):
			return nil, sent.newUnconfirmedError(err)
		case err != nil:
			return nil, err
		case isSettled:
			return progress.Outcome, nil
		case t.options.OnProgress != nil:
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
	return p.Outcome != nil && p.Stage != api.StageQueued && p.Stage != api.StageUnknown && confirmation.isSettled(p.Outcome)
}

// hasReached reports whether p ends a wait until stage, which is a result of Confirmation.getStage.
func (p *Progress) hasReached(stage api.Stage) bool {
	return slices.ContainsFunc([]Confirmation{ConfirmFinal, ConfirmIncluded, ConfirmSubmitted}, func(c Confirmation) bool {
		return c.getStage() == stage && p.isSettled(c)
	})
}

// isFinal reports whether a final block includes the transaction.
func (p *Progress) isFinal() bool { return ConfirmFinal.isReachedBy(p.Outcome.Inclusion) }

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
