package client

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const faucetAttemptsMax = 3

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
		poll := func() (*api.TransactionLookup, error) { return t.client.lookupOnLedger(ctx, result.ID) }
		outcome, err := t.pollUntilSettled(ctx, result.ID, poll, func(pollErr error) error {
			if IsNotFound(pollErr) {
				return pollErr
			}
			return nil
		})
		if !IsNotFound(err) {
			return outcome, err
		}
	}
	return nil, fmt.Errorf("the ledger dropped the faucet's transfer %d times", faucetAttemptsMax)
}
