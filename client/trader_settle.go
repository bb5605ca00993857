package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

const settlementPollsPerBlock = 3

// errNeverExecutes means that a final block has given a transaction's sequence number to another one.
var errNeverExecutes = errors.New("the transaction can never execute")

// SettleTransaction waits until a final block has decided an unconfirmed transaction of the Trader's key, also one that
// another process sent. Unless the Trader is still delivering it, it offers the ledger a no-op with the same sequence number.
// It verifies the decision like a payment.
//
// It returns the outcome, whose payouts may still be unpaid, and its *RejectedError if any. After a *RefusedError
// the transaction can never execute, so the request is safe to repeat. Every other error is an *UnconfirmedError.
// As in CancelAll, a cancellation of all orders that finds none is no error.
func (t *Trader) SettleTransaction(ctx context.Context, unconfirmed *UnconfirmedError) (*api.TransactionLookup, error) {
	if t.wallet != nil && unconfirmed.Lane == protocol.LaneTransfer && unconfirmed.Sender == t.keyAddress && unconfirmed.ChainID == t.network.ChainID {
		return t.settleWalletTransaction(ctx, unconfirmed)
	}
	identity := *unconfirmed
	outcome, err := t.findFinalOutcome(ctx, &identity)
	if err != nil && !errors.Is(err, errNeverExecutes) {
		identity.Cause = cmp.Or(nodepool.GetContextError(ctx), errors.New(err.Error())) // The type of err says nothing about the transaction.
		return nil, &identity
	}
	t.client.unconfirmedIDs.Remove(identity.TransactionID)
	if err != nil {
		message := fmt.Sprintf("a final block has given sequence number %d to another transaction", identity.Sequence)
		return nil, &RefusedError{Code: ledger.SubmitSequenceConsumed, Message: message}
	}
	t.observeOutcome(outcome)
	identity.IsWalletTransfer = len(outcome.Operations) == 0 && (identity.IsWalletTransfer || len(outcome.WalletTransfers) > 0)
	return interpretOutcome(identity, outcome, sendOptions{ignoresUnknownOrder: true, namesAccount: !t.options.Account.IsZero()})
}

// settlement is the state of one SettleTransaction.
type settlement struct {
	*Trader
	unconfirmed *UnconfirmedError
	query       proof.Query
	// noOp has the same sequence number, and is the same in every process. It and noOpID are zero until it is offered.
	noOp   ledger.Transaction
	noOpID ledger.Hash
}

func (t *Trader) findFinalOutcome(ctx context.Context, unconfirmed *UnconfirmedError) (*api.TransactionLookup, error) {
	switch {
	case t.key == nil || unconfirmed.Sender != t.keyAddress || unconfirmed.Lane >= ledger.LaneCount:
		return nil, fmt.Errorf("settling needs the key of %s and a lane below %d", unconfirmed.Sender, ledger.LaneCount)
	case unconfirmed.ChainID != t.network.ChainID:
		return nil, fmt.Errorf("the transaction is for chain %q, but the node serves chain %q", unconfirmed.ChainID, t.network.ChainID)
	}
	if err := t.client.checkNetworkIDKnown(t.network); err != nil {
		return nil, err
	}
	s := &settlement{Trader: t, unconfirmed: unconfirmed, query: proof.Query{
		ID: unconfirmed.TransactionID, Slot: &proof.Slot{Sender: unconfirmed.Sender, Lane: unconfirmed.Lane, Sequence: unconfirmed.Sequence},
	}}
	// Each node is asked in turn, because any may withhold the receipt or lack it. The first round needs no no-op.
	exhaustedNodes, firstIndex := map[int]bool{}, t.client.caller.GetSelected()
	for attempt, problemTime := 0, time.Now(); ; attempt++ {
		index := (firstIndex + attempt) % len(t.sender.nodes)
		outcome, err := s.askNode(ctx, index)
		if outcome != nil || errors.Is(err, errNeverExecutes) || errors.As(err, new(unprovenOutcomeError)) {
			return outcome, err
		}
		if err == nil {
			problemTime = time.Now()
		}
		exhaustedNodes[index] = errors.Is(err, errNoReceipt) && attempt > 0
		if !slices.Contains(slices.Collect(maps.Values(exhaustedNodes)), false) && len(exhaustedNodes) == len(t.sender.nodes) {
			if t.network.ChainID.IsEVM() && t.client.evmEndpoint == nil {
				err = errors.New("a receipt needs an endpoint of the EVM chain (WithEVMEndpoint, or --evm-rpc)")
			}
			return nil, fmt.Errorf("%w; only a trusted node's word can settle it", err)
		}
		if time.Since(problemTime) > traderRetryBudget {
			return nil, err
		}
		if err := s.offerNoOp(ctx); err != nil {
			return nil, err
		}
		if !wait.Sleep(ctx, max(t.sender.blockInterval/settlementPollsPerBlock, t.sender.options.PollInterval)) {
			return nil, ctx.Err()
		}
	}
}

// outcomeReadsMax bounds the attempts to read a final transaction's outcome from the nodes.
const outcomeReadsMax = 4

// unprovenOutcomeError means that a transaction is final, but that no node can prove its outcome.
type unprovenOutcomeError struct{ error }

// askNode returns neither an outcome nor an error while the transaction is undecided.
func (s *settlement) askNode(ctx context.Context, index int) (*api.TransactionLookup, error) {
	result, err := s.sender.fetchReceipt(ctx, index, s.query, api.PartFinal, 0)
	if (err != nil || result.Transaction == nil) && !s.noOpID.IsZero() {
		// A node finds only a recent conflict by its sequence number, but an old no-op by its id.
		noOp, noOpErr := s.sender.fetchReceipt(ctx, index, proof.Query{ID: s.noOpID, Slot: s.query.Slot}, api.PartFinal, 0)
		if noOpErr == nil && noOp.Transaction != nil && s.noOpID != s.query.ID {
			return nil, errNeverExecutes
		}
	}
	switch {
	case errors.Is(err, errNoReceipt) && s.client.acceptsNodeWord():
		return s.askTrustedNode(ctx)
	case err != nil:
		return nil, err
	case result.Conflict != nil:
		return nil, errNeverExecutes
	case result.Transaction == nil:
		return nil, nil
	}
	// Without a node's outcome, the receipts supply every result, but not the state of an order.
	claimed, _ := s.readFinalOutcome(ctx)
	for attempt := 1; claimed == nil && attempt < outcomeReadsMax && wait.Sleep(ctx, s.sender.options.PollInterval); attempt++ {
		claimed, _ = s.readFinalOutcome(ctx)
	}
	outcome, err := s.sender.proveOutcome(ctx, index, s.query, result, claimed, nil)
	if err != nil {
		return nil, unprovenOutcomeError{fmt.Errorf("a final block includes it, but no receipt proves its outcome: %w", err)}
	}
	return outcome, nil
}

// readFinalOutcome returns no outcome unless a node calls it final.
func (s *settlement) readFinalOutcome(ctx context.Context) (*api.TransactionLookup, error) {
	outcome, err := s.Client().LookupTransaction(ctx, s.query.ID)
	if err != nil || outcome.Inclusion == nil || !outcome.Inclusion.Final {
		return nil, err
	}
	return outcome, nil
}

// askTrustedNode is askNode without receipts.
func (s *settlement) askTrustedNode(ctx context.Context) (*api.TransactionLookup, error) {
	isConsumed := false
	if !s.noOpID.IsZero() {
		noOp, err := s.Client().GetLedgerTransaction(ctx, s.noOpID)
		isConsumed = err == nil && (noOp.Final || (noOp.Status == api.TransactionUnknown && s.isNoOpFinallyRefused(ctx)))
	}
	// This read comes last, so that it covers the block which has consumed the sequence number.
	status, err := s.Client().GetLedgerTransaction(ctx, s.query.ID)
	switch {
	case err != nil:
		return nil, err
	case isConsumed && status.Status == api.TransactionUnknown:
		return nil, errNeverExecutes
	case !status.Final || status.IncludedHeight == 0:
		return nil, nil
	}
	return s.readFinalOutcome(ctx)
}

// isNoOpFinallyRefused reports whether a node says that a final block has given the no-op's sequence number to another transaction.
func (s *settlement) isNoOpFinallyRefused(ctx context.Context) (isRefused bool) {
	ctx, cancel := context.WithTimeout(ctx, nodepool.RequestTimeout)
	defer cancel()
	body := api.SubmissionRequest{Until: api.StageFinal, Transactions: [][]byte{ledger.SignTransaction(s.network.ChainID, s.noOp, s.key).Encode()}}
	request := nodepool.Call{Target: api.SubmissionsPath, Body: body, GenesisHash: s.network.GenesisHash}
	_ = transport.ReadUpdates(ctx, s.client.caller, s.client.caller.GetSelected(), request, func(update *api.SubmissionUpdate) { // An error refuses nothing.
		cancel()
		isRefused = slices.ContainsFunc(update.Transactions, func(progress api.TransactionProgress) bool {
			return progress.Refusal != nil && progress.Refusal.Final && progress.Refusal.Code == ledger.SubmitSequenceConsumed
		})
	})
	return isRefused
}

// offerNoOp makes sure that some transaction takes the sequence number, and those before it.
func (s *settlement) offerNoOp(ctx context.Context) error {
	account, err := s.readFreshAccount(ctx, s.keyAddress)
	if err != nil {
		return err
	}
	lane, sequence := s.getLane(s.unconfirmed.Lane), s.unconfirmed.Sequence
	switch pendingSequence := account.PendingSequences[lane.Index]; {
	case !account.Exists:
		return s.newUnknownAccountError()
	case sequence-min(sequence, pendingSequence) > gapLengthMax:
		return fmt.Errorf("the sequence number is %d, expected at most %d", sequence, pendingSequence+gapLengthMax)
	}
	s.noOp = newNoOp(lane, sequence, account.AuthorityVersion)
	s.noOpID = s.noOp.ComputeID(s.network.ChainID)
	s.sender.SetAccount(ledger.Account{Address: s.keyAddress, AuthorityVersion: account.AuthorityVersion, PendingSequences: account.PendingSequences})
	s.sender.update(func() {
		if s.sender.isClosed {
			err = ErrClosed
			return
		}
		s.sender.accounts[s.keyAddress].key = s.key
		isDelivered := slices.ContainsFunc(s.listPending(lane.Index), func(e *entry) bool { return e.transaction.Sequence == sequence && !e.isKeyless })
		if !isDelivered && account.PendingSequences[lane.Index] <= sequence {
			s.sender.addNoOp(lane, sequence)
			s.sender.machine.FillGaps(lane, account.PendingSequences[lane.Index])
		}
	})
	return err
}
