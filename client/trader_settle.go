package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var errSequenceInUse = errors.New("the Trader is delivering a transaction with that sequence number")

// SettleTransaction waits until a final block has decided an unconfirmed transaction of the Trader's key, also one that
// another process sent. Unless the Trader is still delivering it, it offers the ledger a no-op with the same sequence number.
//
// It returns the outcome, whose payouts may still be unpaid, and its *RejectedError or ErrUnusedAccount if any. After a *RefusedError
// the transaction can never execute, so the request is safe to repeat. Every other error is an *UnconfirmedError.
// As in CancelAll, a cancellation of all orders that finds none is no error.
func (t *Trader) SettleTransaction(ctx context.Context, unconfirmed *UnconfirmedError) (*api.TransactionLookup, error) {
	outcome, err := t.findFinalOutcome(ctx, unconfirmed)
	if err != nil {
		unsettled := *unconfirmed
		unsettled.Cause = cmp.Or(getContextError(ctx), errors.New(err.Error())) // The type of err may describe the no-op.
		return nil, &unsettled
	}
	t.client.nodes.unconfirmed.Remove(unconfirmed.TransactionID)
	if outcome == nil {
		message := fmt.Sprintf("a final block has given sequence number %d to another transaction", unconfirmed.Sequence)
		return nil, &RefusedError{Code: ledger.SubmitSequenceConsumed, Message: message}
	}
	outcome.Height = t.observeHeight(ctx, outcome.Height)
	return outcome, interpretOutcome(unconfirmed.Sender, outcome)
}

// findFinalOutcome returns no outcome if the transaction can never execute.
func (t *Trader) findFinalOutcome(ctx context.Context, unconfirmed *UnconfirmedError) (*api.TransactionLookup, error) {
	if t.key == nil || unconfirmed.Sender != t.keyAddress || unconfirmed.Lane >= ledger.LaneCount {
		return nil, fmt.Errorf("settling needs the key of %s and a lane below %d", unconfirmed.Sender, ledger.LaneCount)
	}
	if unconfirmed.ChainID != t.network.ChainID {
		return nil, fmt.Errorf("the transaction is for chain %q, but the node serves chain %q", unconfirmed.ChainID, t.network.ChainID)
	}
	ledgerPath, nodes := formatLedgerTransactionPath(unconfirmed.TransactionID), t.getRetryingClient()
	// A final transaction needs no no-op.
	status, err := readConfirmed(ctx, t.Client(), ledgerPath, describeInclusion)
	if err != nil || !status.Final || status.IncludedHeight == 0 {
		consumeSequence := t.consumeSequence
		if isHalted(ctx, nodes) {
			consumeSequence = t.consumeSequenceOnLedger
		}
		if consumeErr := consumeSequence(ctx, unconfirmed); consumeErr == nil {
			status, err = readConfirmed(ctx, nodes, ledgerPath, func(status *api.LedgerTransaction) (string, bool) {
				return fmt.Sprint(status.IncludedHeight), status.Status != api.TransactionPending
			})
		} else if status, err = readConfirmed(ctx, t.Client(), ledgerPath, describeInclusion); err != nil || !status.Final || status.IncludedHeight == 0 {
			return nil, consumeErr
		}
	}
	if err != nil || status.IncludedHeight == 0 {
		return nil, err
	}
	target := transactionsPath + "/" + unconfirmed.TransactionID.String()
	// A halted node of c6e7c95 or earlier reports a later block's transaction as pending for ever.
	isInclusionSufficient := unconfirmed.IsWalletTransfer && isHalted(ctx, nodes)
	if isInclusionSufficient {
		nodes = t.Client()
	}
	outcome, err := readConfirmed(ctx, nodes, target, func(outcome *api.TransactionLookup) (string, bool) {
		return fmt.Sprint(findRejection(outcome) == nil, len(outcome.Operations), len(outcome.WalletTransfers)), ConfirmFinal.isReachedBy(outcome.Inclusion)
	})
	if err != nil && isInclusionSufficient {
		return &api.TransactionLookup{
			Lookup: api.Lookup{Summary: walletTransferSummary}, ID: unconfirmed.TransactionID, Status: api.TransactionIncluded,
			Sender: unconfirmed.Sender, Operations: []api.OperationOutcome{},
			Inclusion: &api.Inclusion{Height: status.IncludedHeight, Final: true, TransactionID: unconfirmed.TransactionID},
		}, nil
	}
	if err == nil && len(outcome.Operations)+len(outcome.WalletTransfers) == 0 {
		return nil, newNoResultError(outcome.Inclusion)
	}
	return outcome, err
}

func isHalted(ctx context.Context, nodes *Client) bool {
	status, err := nodes.SelectLiveNode(ctx)
	return err == nil && status.State == api.StateHalted
}

func describeInclusion(status *api.LedgerTransaction) (result string, isDecided bool) {
	return fmt.Sprint(status.Final, status.IncludedHeight), true
}

// consumeSequence returns nil once a final block holds any transaction with the sequence number of unconfirmed.
func (t *Trader) consumeSequence(ctx context.Context, unconfirmed *UnconfirmedError) error {
	laneIndex, sequence := unconfirmed.Lane, unconfirmed.Sequence
	for {
		var candidate *entry
		getLane := func(tracked *tracker) *lane { return &tracked.accounts[t.keyAddress].lanes[laneIndex] }
		added, err := t.sender.trackEntries(ctx, []ledger.Address{t.keyAddress}, func(tracked *tracker) error {
			if index, found := getLane(tracked).findSequence(sequence); found {
				candidate = getLane(tracked).entries[index]
				return errSequenceInUse
			}
			return nil
		}, func(tracked *tracker, _ int) *entry {
			getLane(tracked).reserveSequence(sequence)
			candidate = tracked.addTransaction(getLane(tracked), ledger.Transaction{
				Sender: t.keyAddress, Lane: laneIndex, Sequence: sequence, AuthorityVersion: tracked.accounts[t.keyAddress].authorityVersion,
				ExpiryHeight: t.sender.salt, Operations: protocol.WrapOperations(protocol.NoOp{}),
			}, t.key)
			candidate.decidesPayment = true
			return candidate
		})
		if err == nil {
			t.sender.signEntries(added)
			t.sender.transport.submitEntries(ctx, added)
		} else if !errors.Is(err, errSequenceInUse) {
			return err
		}
		_, err = candidate.submission.WaitFinal(ctx)
		if errors.As(err, new(unprovenConsumptionError)) {
			return t.consumeSequenceOnLedger(ctx, unconfirmed)
		}
		refused, isRefused := errors.AsType[*RefusedError](err)
		// A filler fails at its first refusal, whether or not the cause is final.
		isConsumed := err == nil ||
			(isRefused && !candidate.isFiller && (refused.Code == ledger.SubmitSequenceConsumed || refused.Code == ledger.SubmitSequenceConflict))
		// No second node has confirmed the end of an order or a cancel, so a no-op follows it.
		if isConsumed && (len(t.client.nodes.urls) == 1 || isPayment(candidate)) {
			return nil
		}
		if added != nil || ctx.Err() != nil {
			return err
		}
	}
}

var errNoSecondNode = errors.New("no second node has confirmed this answer; wait for one, or list only a node that you trust")

// readConfirmed returns a decided answer. With several nodes, two must give answers with the same result.
func readConfirmed[T any](ctx context.Context, c *Client, target string, getResult func(*T) (result string, isDecided bool)) (*T, error) {
	nodeIndexesByResult, notFoundIndexes := map[string]int64{}, map[int64]bool{}
	return tryEachNode(ctx, c, func(index int64) (*T, error) {
		answer := new(T)
		if err := c.callNode(ctx, index, call{method: http.MethodGet, target: target, response: answer}); err != nil {
			if hasErrorCode(err, api.CodeNotFound) {
				// Two other nodes may retain a record that this one has pruned. An *api.Error would end the read.
				if notFoundIndexes[index] = true; len(c.nodes.urls)-len(notFoundIndexes) > 1 {
					return nil, errors.New(err.Error())
				}
			}
			return nil, err
		}
		result, isDecided := getResult(answer)
		if !isDecided {
			return nil, errors.New("the node reports the transaction as pending")
		}
		if otherIndex, found := nodeIndexesByResult[result]; len(c.nodes.urls) == 1 || (found && otherIndex != index) {
			return answer, nil
		}
		nodeIndexesByResult[result] = index
		return nil, errNoSecondNode
	})
}
