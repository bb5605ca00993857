package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/evmwallet"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// walletCall is the wait for one EVM transaction of a Trader's wallet.
type walletCall struct {
	*Trader
	// identity has the EVM transaction's hash and nonce.
	identity UnconfirmedError
	progress Progress
}

// waitForWalletOutcome waits for the chain's finality at every confirmation level, because the id of the ledger's transaction
// depends on the EVM block. isNew is false for a transaction that is being settled, whose payouts may stay unpaid.
func (t *Trader) waitForWalletOutcome(ctx context.Context, sent *evmwallet.Sent, isNew bool) (*api.TransactionLookup, error) {
	defer t.endPreflightReuse()
	call := &walletCall{Trader: t, identity: UnconfirmedError{
		TransactionID: ledger.Hash(sent.Hash), ChainID: t.network.ChainID, Sender: t.keyAddress, Lane: protocol.LaneTransfer, Sequence: sent.Nonce,
	}}
	receipt, header, err := t.wallet.WaitUntilFinalized(ctx, sent, func(status evmwallet.Status) bool {
		outcome := newPendingOutcome(call.identity.TransactionID, api.StageMempool, api.AsOf{})
		if status.Receipt != nil {
			outcome.Inclusion = &api.Inclusion{Height: t.wallet.Network.EVM.ComputeHeight(uint64(status.Receipt.BlockNumber))}
		}
		call.publishProgress(Progress{Stage: api.StageMempool, Outcome: outcome, Err: status.Err})
		return true
	})
	switch {
	case errors.Is(err, evmwallet.ErrReplaced):
		return nil, &RefusedError{Code: ledger.SubmitSequenceConsumed, Message: fmt.Sprintf("EVM transaction %s: %v", sent.Hash, err)}
	case errors.Is(err, evmwallet.ErrReverted):
		return nil, &RefusedError{Code: CodeReverted, Message: fmt.Sprintf("EVM transaction %s: %v", sent.Hash, err)}
	case err != nil:
		return nil, call.newUnconfirmedError(err)
	}
	effect, err := t.wallet.DecodeEffect(t.keyAddress, receipt)
	if err != nil {
		return nil, call.newUnconfirmedError(err)
	}
	block := ledger.Header{Height: t.wallet.Network.EVM.ComputeHeight(uint64(header.Number)), TimestampMs: uint64(header.Timestamp) * ledger.SecondMs}
	if effect.Derived == nil {
		return call.describeWalletEffect(effect, block, sent.Hash)
	}
	derived := call.selectDerivedTransaction(ctx, effect.Derived, block.Height)
	included := &proof.Included{ID: derived.ComputeID(t.network.ChainID), Header: block, Transaction: derived}
	outcome, err := call.findExchangeOutcome(ctx, included, isNew)
	if err != nil {
		return nil, call.newUnconfirmedError(fmt.Errorf("a finalized block includes it, but no receipt proves its outcome yet: %w", err))
	}
	t.observeOutcome(outcome)
	return interpretOutcome(call.identity, outcome, sendOptions{})
}

func (c *walletCall) publishProgress(progress Progress) {
	progress.TransactionID, progress.IsEVMTransaction = c.identity.TransactionID, true
	if c.progress = progress; c.options.OnProgress != nil {
		c.options.OnProgress(c.progress)
	}
}

func (c *walletCall) newUnconfirmedError(cause error) error {
	unconfirmed := c.identity
	if replacement, isReplaced := errors.AsType[*evmwallet.ReplacementError](cause); isReplaced {
		unconfirmed.ReplacementID = ledger.Hash(replacement.Hash)
	}
	unconfirmed.Cause = c.progress.explainDelay(cause)
	return &unconfirmed
}

// describeWalletEffect returns the outcome of a transaction that the exchange does not execute. Its id is the EVM hash.
func (c *walletCall) describeWalletEffect(effect evmwallet.Effect, block ledger.Header, hash evmrpc.Hash) (*api.TransactionLookup, error) {
	outcome := &api.TransactionLookup{
		ID: ledger.Hash(hash), Status: api.TransactionIncluded, Sender: c.keyAddress, Operations: []api.OperationOutcome{},
		Inclusion: &api.Inclusion{Height: block.Height, TimestampMs: block.TimestampMs, Final: true, TransactionID: ledger.Hash(hash)},
	}
	outcome.Height, outcome.FinalHeight = c.observeHeight(block.Height), block.Height
	switch transfer := effect.Transfer; {
	case transfer != nil:
		coin, _ := c.network.Catalog.FindCoin(transfer.Coin) // The genesis lists each coin of the contract.
		amount := c.network.Catalog.FormatAmount(coin, transfer.Amount)
		outcome.WalletTransfers = []api.WalletTransfer{{To: transfer.To, Asset: transfer.Coin, Amount: amount}}
		outcome.Summary = fmt.Sprintf("EVM transaction %s paid %s %s to %s.", hash, amount, transfer.Coin, transfer.To.FormatEVM())
	case effect.HasNamedSubstitute:
		outcome.Summary = fmt.Sprintf("EVM transaction %s named the substitute key.", hash)
	default: // A token may return false in place of reverting.
		return nil, &RefusedError{Code: CodeReverted, Message: fmt.Sprintf("EVM transaction %s moved no coin", hash)}
	}
	return outcome, nil
}

// selectDerivedTransaction returns sent, unless it is a deposit whose memo the deriver has skipped, which changes its id. A node's
// word only selects the id: such a deposit is rejected, so a receipt must prove it.
func (c *walletCall) selectDerivedTransaction(ctx context.Context, sent *ledger.Transaction, height uint64) *ledger.Transaction {
	if sent.Operations[0].Transfer == nil || sent.Operations[0].Transfer.Memo == "" {
		return sent
	}
	skipped, deposit := *sent, *sent.Operations[0].Transfer
	deposit.Memo, skipped.Operations = ledger.UnreadableEVMMemo, []ledger.Operation{{Transfer: &deposit}}
	for nodes := c.Client().WithMinHeight(height); ; {
		// A node with an incomplete history finds one id, but cannot exclude the other.
		if claimed, err := nodes.LookupTransaction(ctx, sent.ComputeID(c.network.ChainID)); err == nil && claimed.Inclusion != nil {
			return sent
		}
		claimed, err := nodes.LookupTransaction(ctx, skipped.ComputeID(c.network.ChainID))
		if err == nil && len(claimed.Operations) == 1 && claimed.Operations[0].Status == api.OperationRejected {
			return &skipped
		}
		if !errors.Is(err, ErrUnavailable) || !wait.Sleep(ctx, c.sender.options.PollInterval) {
			return sent
		}
	}
}

// findExchangeOutcome proves what the exchange did with included. Below ConfirmFinal, a node's word on a success without a payout
// suffices, and is marked as not final.
func (c *walletCall) findExchangeOutcome(ctx context.Context, included *proof.Included, isNew bool) (*api.TransactionLookup, error) {
	evidence := c.sender.newEvidence(ctx, &proof.Result{Transaction: included}, nil, true)
	nodes := c.Client().WithMinHeight(included.Header.Height)
	for isNew && c.options.Confirmation != ConfirmFinal {
		if claimed, err := nodes.LookupTransaction(ctx, included.ID); err == nil && claimed.Inclusion != nil {
			if len(claimed.Operations) == 1 && claimed.Operations[0].Status == api.OperationApplied && !evidence.CausesPayout(0) {
				return verify.MaskFinality(claimed), nil
			}
			break
		}
		if !wait.Sleep(ctx, c.sender.options.PollInterval) {
			return nil, context.Cause(ctx)
		}
	}
	var reportDelay func(api.Settlement)
	if isNew {
		reportDelay = func(settlement api.Settlement) {
			outcome := newPendingOutcome(included.ID, api.StageIncluded, api.AsOf{})
			outcome.Inclusion = &api.Inclusion{Height: included.Header.Height, Final: true}
			c.publishProgress(Progress{Stage: api.StageIncluded, Outcome: outcome, Settlement: settlement})
		}
		reportDelay(api.Settlement{})
	}
	query := proof.NewQuery(c.network.ChainID, included.Transaction)
	if _, err := c.sender.completeEvidence(ctx, c.client.caller.GetSelected(), query, evidence, reportDelay); err != nil {
		return nil, err
	}
	// The receipt of a paid withdrawal has no header, so evidence would keep the time of the call's own EVM block.
	timestampMs, err := c.wallet.FetchHeightTimeMs(ctx, included.Header.Height)
	if err != nil {
		return nil, err
	}
	included.Header.TimestampMs = timestampMs
	if claimed, err := nodes.LookupTransaction(ctx, included.ID); err == nil { // It supplies only wording.
		evidence.SetClaim(claimed)
	}
	return evidence.BuildOutcome(), nil
}

// settleWalletTransaction is SettleTransaction for an EVM transaction, whose hash and nonce unconfirmed has.
func (t *Trader) settleWalletTransaction(ctx context.Context, unconfirmed *UnconfirmedError) (*api.TransactionLookup, error) {
	sent := &evmwallet.Sent{Hash: evmrpc.Hash(unconfirmed.TransactionID), Nonce: unconfirmed.Sequence}
	wallet, err := t.getWallet()
	if err == nil {
		err = wallet.Replace(ctx, sent)
	}
	if err != nil {
		identity := *unconfirmed
		identity.Cause = errors.New(err.Error()) // The type of err says nothing about the transaction.
		return nil, &identity
	}
	return t.waitForWalletOutcome(ctx, sent, false)
}

// dropClaimedRefusal removes the refusal from result once its amount is no longer claimable. A later receipt shows the payment.
func (s *Sender) dropClaimedRefusal(ctx context.Context, result *proof.Result) error {
	contract, transfer := evmwallet.Contract{Network: s.verifier.Network(), Endpoint: s.client.evmEndpoint}, result.Refusal.Transfer
	claimable, err := contract.GetClaimable(ctx, transfer.Coin, transfer.To)
	if err != nil || claimable < transfer.Amount {
		result.Refusal = nil
	}
	return err
}
