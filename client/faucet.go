package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/ledger"
)

const faucetAttemptsMax = 3

var errFaucetTransferDropped = errors.New("the ledger dropped the faucet's transfer")

// RequestFunds asks a development ledger's faucet for coins and waits for its transfer. The faucet
// does not resubmit, so if a fork drops the transfer, RequestFunds asks again.
func (t *Trader) RequestFunds(ctx context.Context) (*api.TransactionLookup, error) {
	if !t.network.HasFaucet {
		return nil, fmt.Errorf("ledger %s has no faucet; have coins transferred to %s instead",
			t.network.ChainID, t.Address())
	}
	for range faucetAttemptsMax {
		var result ledger.SubmitResult
		if err := t.client.post(ctx, "/v1/ledger/faucet", api.FaucetRequest{Address: t.Address()}, &result); err != nil {
			return nil, err
		}
		if !result.IsPending() {
			return nil, &RefusedError{Code: result.Code, Message: result.Message}
		}
		if t.options.Confirmation == ConfirmSubmitted {
			return newPendingOutcome(result.ID, api.StageMempool, t.network.AsOf), nil
		}
		outcome, err := nodepool.TryEachNode(ctx, t.getRetryingClient().caller, func(index int) (*api.TransactionLookup, error) {
			return t.waitForFaucet(ctx, index, result.ID)
		})
		if err != nil || outcome != nil {
			return outcome, err
		}
	}
	return nil, fmt.Errorf("%w %d times", errFaucetTransferDropped, faucetAttemptsMax)
}

// waitForFaucet waits on the node at index. It returns no outcome if the transfer was dropped.
func (t *Trader) waitForFaucet(ctx context.Context, index int, id ledger.Hash) (*api.TransactionLookup, error) {
	var progress api.TransactionProgress
	var deadlineHeight uint64
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	target := fmt.Sprintf("%s/%s?until=%s", api.SubmissionsPath, id, t.options.Confirmation.getStage())
	err := transport.ReadUpdates(ctx, t.client.caller, index, nodepool.Call{Target: target}, func(update *api.SubmissionUpdate) {
		if len(update.Transactions) > 0 {
			progress, deadlineHeight = update.Transactions[0], update.Height+t.sender.droppedBlockCount
		}
		if progress.Outcome == nil && update.Height > deadlineHeight {
			cancel(errFaucetTransferDropped)
		}
	})
	switch {
	case errors.Is(context.Cause(ctx), errFaucetTransferDropped):
		return nil, nil
	case err != nil || !progress.Done || progress.Outcome == nil:
		return nil, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	t.observeOutcome(new(*progress.Outcome))
	return progress.Outcome, nil
}
