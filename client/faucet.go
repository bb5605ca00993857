package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const faucetAttemptsMax = 3

// RequestFunds asks a development ledger's faucet for coins and waits for its transfer. The faucet
// does not resubmit, so if a fork drops the transfer, RequestFunds asks again.
func (t *Trader) RequestFunds(ctx context.Context) (*api.LedgerTransaction, error) {
	for range faucetAttemptsMax {
		var result ledger.SubmitResult
		if err := t.client.post(ctx, "/v1/ledger/faucet", api.FaucetRequest{Address: t.Address()}, &result); err != nil {
			return nil, err
		}
		if !result.IsPending() {
			return nil, &RefusedError{Code: result.Code, Message: result.Message}
		}
		transaction, err := t.waitLedgerTransaction(ctx, result.ID)
		if err != nil || transaction.Status != api.TransactionUnknown {
			return transaction, err
		}
	}
	return nil, fmt.Errorf("the ledger dropped the faucet's transfer %d times", faucetAttemptsMax)
}

// waitLedgerTransaction polls until the transaction has the configured confirmation or is dropped.
func (t *Trader) waitLedgerTransaction(ctx context.Context, id ledger.Hash) (*api.LedgerTransaction, error) {
	for {
		transaction, err := t.client.GetLedgerTransaction(ctx, id)
		switch {
		case errors.Is(err, ErrUnavailable):
		case err != nil:
			return nil, err
		case transaction.Status == api.TransactionUnknown,
			t.options.Confirmation.isReached(transaction.Status == api.TransactionIncluded, transaction.Final):
			return transaction, nil
		}
		t.reportProgress(Progress{TransactionID: id, Outcome: describeLedgerTransaction(transaction), Err: err})
		if err := sleep(ctx, t.sender.options.PollInterval); err != nil {
			return nil, err
		}
	}
}

func describeLedgerTransaction(transaction *api.LedgerTransaction) *api.TransactionLookup {
	if transaction == nil {
		return nil
	}
	outcome := &api.TransactionLookup{ID: transaction.ID, Status: transaction.Status}
	if transaction.Status == api.TransactionIncluded {
		outcome.Inclusion = &api.Inclusion{Height: transaction.IncludedHeight, Final: transaction.Final, TransactionID: transaction.ID}
	}
	return outcome
}
