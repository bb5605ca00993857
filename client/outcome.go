package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Confirmation says how long a Trader waits for a transaction and for the payouts that it causes.
type Confirmation uint8

// The confirmation levels. At every level the Trader resubmits until finality or until it is closed.
const (
	// ConfirmFinal waits until no fork can change the outcome, and verifies a payment's receipt.
	ConfirmFinal Confirmation = iota
	// ConfirmIncluded waits until a node reports inclusion in a block, which is two blocks sooner.
	ConfirmIncluded
	// ConfirmSubmitted waits until a node reports that the ledger has admitted the transaction.
	ConfirmSubmitted
)

func (c Confirmation) getStage() api.Stage {
	return [...]api.Stage{ConfirmFinal: api.StageFinal, ConfirmIncluded: api.StagePaid, ConfirmSubmitted: api.StageMempool}[c]
}

// ErrPartiallyExecuted means that a call has missed its goal, but has moved funds, or placed or cancelled an order. The usual cause is a
// deposit whose memo was rejected, and whose coins were not refunded. Another is a cancel that has overtaken
// a deposit with an order in its memo. The outcome is returned too. Do not repeat the call.
var ErrPartiallyExecuted = errors.New("the call was partially executed")

// RejectedError means that the exchange rejected an operation, which then had no effect, or refunded
// a deposit. The other operations of the transaction are independent of it. A replacement that is late, or lacks its
// dead-man switch, has still cancelled its order.
type RejectedError struct {
	TransactionID ledger.Hash
	// Kind names the operation, as in api.OperationOutcome.
	Kind   string
	Reason api.Reason
	// Provisional is nil if the rejection is final. Otherwise a fork can still execute the operation, so it is not safe to repeat;
	// pass Provisional to SettleTransaction, or call WaitAllFinal. Only an order, a cancel or the dead-man switch is rejected
	// provisionally, and never with ConfirmFinal.
	Provisional *UnconfirmedError
}

func (e *RejectedError) Error() string {
	finality := ""
	if e.Provisional != nil {
		finality = " in a block that is not yet final"
	}
	return fmt.Sprintf("%s was rejected%s (%s): %s", e.Kind, finality, e.Reason.Code, e.Reason.Explanation)
}

// UnconfirmedError means that waiting ended before the outcome was known. The transaction may have executed or may
// still execute, even if no node knows it. Pass the error to Trader.SettleTransaction before you repeat the request.
type UnconfirmedError struct {
	TransactionID ledger.Hash
	// ChainID, Sender, Lane and Sequence name the sequence number, of which the ledger executes only one transaction.
	// For a wallet's EVM transaction, TransactionID is its hash, Lane is 0 and Sequence is its nonce.
	ChainID  ledger.ChainID
	Sender   ledger.Address
	Lane     uint8
	Sequence uint64
	// IsWalletTransfer is set if the transaction does not concern the exchange, so that its inclusion is its success.
	IsWalletTransfer bool
	// ReplacementID, unless zero, is the EVM transaction that has consumed the nonce. If that is a speed-up of this call, settle
	// the error with it as TransactionID.
	ReplacementID ledger.Hash
	Cause         error
}

func (e *UnconfirmedError) Error() string {
	return fmt.Sprintf("stopped waiting for transaction %s: %v", e.TransactionID, e.Cause)
}

func (e *UnconfirmedError) Unwrap() error { return e.Cause }

const walletTransferSummary = "The coins were transferred on the ledger."

// newPendingOutcome describes a transaction that no block holds.
func newPendingOutcome(id ledger.Hash, stage api.Stage, asOf api.AsOf) *api.TransactionLookup {
	outcome := &api.TransactionLookup{ID: id, Status: api.TransactionPending, Operations: []api.OperationOutcome{}}
	outcome.AsOf, outcome.Summary = asOf, "The transaction is not known to have reached the ledger."
	if stage == api.StageMempool {
		outcome.Summary = "The transaction waits in the ledger's mempool."
	}
	return outcome
}

// interpretOutcome returns a copy of the outcome of the transaction that identity names, and the error that it means for a caller.
func interpretOutcome(identity UnconfirmedError, original *api.TransactionLookup, options sendOptions) (*api.TransactionLookup, error) {
	outcome := *original
	outcome.Operations = slices.Clone(outcome.Operations)
	switch {
	case outcome.Inclusion == nil:
		return &outcome, nil
	case identity.IsWalletTransfer:
		outcome.Summary = walletTransferSummary
		return &outcome, nil
	case len(outcome.Operations) == 0:
		identity.Cause = fmt.Errorf("block %d includes it, but the node has no result: the exchange is frozen and did not execute it, "+
			"or the node has deleted the outcome", outcome.Inclusion.Height)
		return nil, &identity
	}
	if err := checkMovedFunds(&outcome); err != nil {
		return &outcome, err
	}
	err := checkRejection(identity, &outcome, options)
	for _, operation := range outcome.Operations {
		if err == nil && !operation.TradedAccount.IsZero() && !options.namesAccount {
			err = fmt.Errorf("%w: key %s has last traded for account %s, or has its grant and its funds from it", ErrUnusedAccount, identity.Sender, operation.TradedAccount)
		}
	}
	if errors.Is(err, ErrUnusedAccount) && slices.ContainsFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return operation.Status == api.OperationApplied && (operation.Order != nil || operation.Quotes != nil || operation.Swap != nil ||
			operation.Payout != nil || operation.TokenTransfer != nil || operation.Deposit != nil)
	}) {
		err = fmt.Errorf("%w: %w", ErrPartiallyExecuted, err)
	}
	return &outcome, err
}

// checkMovedFunds returns the error of an operation that has taken funds without reaching its goal. It wraps no *RejectedError,
// which would invite a repetition.
func checkMovedFunds(outcome *api.TransactionLookup) error {
	for _, operation := range outcome.Operations {
		reason, cause := cmp.Or(operation.Reason, new(api.Reason)), ""
		isRejected := operation.Status == api.OperationRejected
		if isRejected {
			cause = fmt.Sprintf("; %s was rejected (%s): %s", operation.Kind, reason.Code, reason.Explanation)
		}
		switch payout, deposit := operation.Payout, operation.Deposit; {
		case payout != nil && payout.Status == api.PayoutRefused && outcome.Inclusion.Final:
			return fmt.Errorf("%w: %s %s to %s%s", ErrPaymentRefused, payout.Amount, payout.Asset, payout.To.FormatEVM(), cause)
		case isRejected && deposit != nil && deposit.Status == api.DepositCredited:
			return fmt.Errorf("%w: %s %s were credited on the exchange instead of being refunded%s", ErrPartiallyExecuted, deposit.Amount, deposit.Asset, cause)
		case isRejected && reason.Code == protocol.ReasonDepositLost.String():
			return fmt.Errorf("%w: the coins have left the wallet%s", ErrPartiallyExecuted, cause)
		}
	}
	return nil
}

// checkRejection returns the error of the first rejected operation of outcome, or rewords a rejection that options ignores.
func checkRejection(identity UnconfirmedError, outcome *api.TransactionLookup, options sendOptions) error {
	index := slices.IndexFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return operation.Status == api.OperationRejected
	})
	if index < 0 {
		return nil
	}
	rejected := &outcome.Operations[index]
	rejection := &RejectedError{TransactionID: outcome.ID, Kind: rejected.Kind, Reason: *cmp.Or(rejected.Reason, new(api.Reason))}
	if !outcome.Inclusion.Final {
		identity.Cause, rejection.Provisional = fmt.Errorf("block %d is not final", outcome.Inclusion.Height), &identity
	}
	if rejected.IsUnusedAccount {
		return fmt.Errorf("%w; %w: %s has never held funds on the exchange", rejection, ErrUnusedAccount, rejected.Account)
	}
	if !options.ignoresUnknownOrder || len(outcome.Operations) > 1 || rejected.Kind != api.KindCancelAll || rejection.Reason.Code != protocol.ReasonUnknownOrder.String() {
		return rejection
	}
	outcome.Summary = fmt.Sprintf("No order was open in account %s.", cmp.Or(rejected.Account, identity.Sender))
	rejected.Summary = outcome.Summary
	return nil
}
