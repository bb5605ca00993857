package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// sendOptions adapts the delivery of one transaction to the Trader's method that sends it.
type sendOptions struct {
	// isOrder is set if the call fails with ErrOverloaded once it has waited orderTimeout for capacity.
	isOrder bool
	// checkPrice is set while the order's price has been compared only with old ones. A node compares it with its own on a
	// stream. Before an HTTP request, checkPrice does so with a new preflight.
	checkPrice func(context.Context) error
	// registration is set if the method has called registerCall before its first read.
	registration *callRegistration
	// undoesCalls is set if canUndoCalls accepts an operation.
	undoesCalls bool
	// placedIDs and replacedIDs list the ids of the transaction's orders.
	placedIDs, replacedIDs []uint64
	// ignoresUnknownOrder makes that rejection of a cancel_all count as a success.
	ignoresUnknownOrder bool
	// namesAccount is set if TraderOptions.Account is, even to the key's own address.
	namesAccount bool
	// precondition, if set, is called with the Sender's mutex before the transaction gets its sequence number.
	precondition func() error
	// recipient is the argument of Withdraw, Transfer or VoteListing.
	recipient ledger.Recipient
}

// traderCall is the part of an entry that a Trader's call waits on. The Sender's mutex guards it.
type traderCall struct {
	sendOptions
	request Request
	// awaitsMempool is set if the caller must hear of the admission to the mempool.
	awaitsMempool bool
	// needsConditions is the result of confirmConditions. It is false for an urgent call, which waits for no other node.
	needsConditions bool
	// deadline ends the wait of an order for capacity.
	deadline time.Duration
	// entry is nil while the call waits for credit, and if it has failed with unsentErr.
	entry     *entry
	unsentErr error
	// changed is sent when progress changes and when the entry is resolved, which sets finalOutcome after a success.
	changed      wait.Signal
	progress     Progress
	finalOutcome *api.TransactionLookup
	// callCountAtResolution is driver.callCount when the entry was resolved.
	callCountAtResolution uint64
	// hasReturnedEarly is set if the call has returned before finality. returnedResults is what it has reported as settled, and
	// hasReturnedError says that this came with an error.
	hasReturnedEarly, hasReturnedError bool
	returnedResults                    []operationResult
	// memoOrders is the result of listMemoOrders when the call was signed.
	memoOrders []memoOrder
}

// Progress is the state of a transaction whose outcome is not yet settled.
type Progress struct {
	TransactionID ledger.Hash
	// IsEVMTransaction is set if TransactionID is the hash of a wallet's EVM transaction.
	IsEVMTransaction bool
	// Stage and Outcome are provisional. They are zero while no node answers, which Err then explains.
	Stage   api.Stage
	Outcome *api.TransactionLookup
	Err     error
	// Settlement is set while the transaction waits for custody. DescribeSettlement says whether and why that stalls.
	Settlement api.Settlement
}

// hasReached reports whether p ends a wait for confirmation. Only the end of the delivery ends one for ConfirmFinal.
func (p *Progress) hasReached(confirmation Confirmation) bool {
	switch {
	case p.Outcome == nil || confirmation == ConfirmFinal:
		return false
	case p.Outcome.Inclusion == nil:
		return confirmation == ConfirmSubmitted && p.Stage == api.StageMempool
	default:
		return confirmation == ConfirmSubmitted || !hasUnpaidPayout(p.Outcome)
	}
}

// explainDelay adds the cause of a stall to the error that ended the wait.
func (p *Progress) explainDelay(err error) error {
	if problem := DescribeSettlement(p.Settlement); problem != "" && (p.Outcome == nil || hasUnpaidPayout(p.Outcome)) {
		return fmt.Errorf("%w; the payout remains owed, but %s", err, problem)
	} else if problem != "" {
		return fmt.Errorf("%w; its receipt needs custody's next batch, but %s", err, problem)
	}
	if p.Err != nil {
		return fmt.Errorf("%w; %s", err, p.Err.Error())
	}
	return err
}

func (e *entry) publishProgress(progress Progress) {
	progress.TransactionID = e.submission.id
	e.call.progress = progress
	e.call.changed.Send()
}

// publishSettlement records what a line implies for an entry that it need not list.
func (e *entry) publishSettlement(settlement api.Settlement) {
	progress := e.call.progress
	awaitsCustody := e.claimed != nil && ((e.needsReceipt && len(e.claimed.Operations) > 0) || hasUnpaidPayout(e.claimed))
	if awaitsCustody && DescribeSettlement(progress.Settlement) != DescribeSettlement(settlement) {
		progress.Settlement = settlement
		e.publishProgress(progress)
	}
}

func (t *Trader) newCall(options sendOptions) *traderCall {
	awaitsMempool := t.options.Confirmation == ConfirmSubmitted || t.options.OnProgress != nil
	options.namesAccount = !t.options.Account.IsZero()
	return &traderCall{sendOptions: options, awaitsMempool: awaitsMempool, changed: wait.NewSignal()}
}

func (t *Trader) sendAndWait(ctx context.Context, request Request, options sendOptions) (outcome *api.TransactionLookup, err error) {
	if t.key == nil {
		return nil, t.requestSignature(ctx, request)
	}
	if t.wallet != nil {
		if request.Operations, err = t.markWalletRecipient(ctx, request.Operations, options.recipient); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(request.Operations, needsEVMTransaction) {
			t.sender.update(func() { t.sender.failSupersededCalls(options.registration, t.findOrderMarket) })
			return t.executeWithWallet(ctx, request.Operations, options)
		}
		request.Lane = max(request.Lane, protocol.LaneData) // The wallet's EVM transactions take protocol.LaneTransfer.
		request.recipient = options.recipient
	}
	call := t.newCall(options)
	if err := t.sender.sendCall(ctx, call, request, t.findOrderMarket); err != nil {
		return nil, err
	}
	outcome, err = t.waitForOutcome(ctx, call)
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

// waitForOutcome returns a copy of the outcome, which the caller may modify while the delivery goes on.
func (t *Trader) waitForOutcome(ctx context.Context, call *traderCall) (*api.TransactionLookup, error) {
	for {
		select {
		case <-call.changed:
		case <-ctx.Done():
		}
		t.sender.mutex.Lock()
		sent, progress := call.entry, call.progress
		if sent == nil {
			if call.unsentErr == nil {
				t.sender.failWaitingCalls(nodepool.GetContextError(ctx), func(other *traderCall) bool { return other == call })
			}
			t.sender.mutex.Unlock()
			return nil, call.unsentErr
		}
		outcome, err := t.sender.evaluateCall(sent, t.options.Confirmation)
		if outcome == nil && err == nil && ctx.Err() != nil {
			cause := progress.explainDelay(nodepool.GetContextError(ctx))
			if message := sent.refusals[ledger.SubmitInsufficientFunds]; message != "" && sent.claimed == nil {
				cause = fmt.Errorf("%w; a node has refused it: %s", cause, message)
			}
			err = t.sender.explainUnconfirmed(sent, cause)
		}
		if _, isUnconfirmed := errors.AsType[*UnconfirmedError](err); isUnconfirmed && !sent.hasFailed {
			t.client.unconfirmedIDs.Add(sent.submission.id, struct{}{})
		}
		t.sender.mutex.Unlock()
		switch {
		case outcome != nil:
			t.observeOutcome(outcome)
			return outcome, err
		case errors.Is(err, errExchangeEnded):
			t.forgetPreflights()
			return nil, err
		case err != nil:
			return nil, err
		case t.options.OnProgress != nil:
			t.options.OnProgress(progress)
		}
	}
}

// evaluateCall returns the result of the call that sent e, or neither an outcome nor an error while it must wait. It needs the mutex.
func (s *Sender) evaluateCall(e *entry, confirmation Confirmation) (*api.TransactionLookup, error) {
	call := e.call
	switch err := e.submission.Err(); {
	case errors.Is(err, ErrClosed):
		return nil, s.explainUnconfirmed(e, call.progress.explainDelay(err))
	case err != nil:
		return nil, err
	case e.submission.isDone():
		return s.interpretCallOutcome(e, call.finalOutcome)
	case !call.progress.hasReached(confirmation):
		return nil, nil
	}
	outcome, err := s.interpretCallOutcome(e, call.progress.Outcome)
	// After a fork the same transaction may succeed, which only a trading program can take into account.
	if err != nil && (outcome == nil || slices.ContainsFunc(e.transaction.Operations, isNotTrading)) {
		return nil, nil
	}
	call.hasReturnedEarly, call.hasReturnedError, call.returnedResults = true, err != nil, listResults(outcome)
	return outcome, err
}

func (s *Sender) interpretCallOutcome(e *entry, original *api.TransactionLookup) (*api.TransactionLookup, error) {
	outcome, err := interpretOutcome(*s.explainUnconfirmed(e, nil), original, e.call.sendOptions)
	if err == nil && outcome.Inclusion != nil {
		err = e.call.checkMemoOrders(outcome)
	}
	return outcome, err
}

func isNotTrading(operation ledger.Operation) bool {
	decoded, _ := protocol.DecodeOperation(operation.Data)
	_, isDelegated := decoded.(protocol.Delegated)
	return !isDelegated && !protocol.IsDelegable(decoded)
}
