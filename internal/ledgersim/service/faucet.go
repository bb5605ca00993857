package service

import (
	"math"
	"net/http"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// The faucet's rate limits, for each recipient and for each client.
const (
	faucetRecipientRatePerSecond = 1.0 / 60
	faucetRecipientBurst         = 5
	faucetClientRatePerSecond    = 5
	faucetClientBurst            = 300
)

// faucet pays any address on a development ledger.
type faucet struct{ *replica }

func (f faucet) newHandler() http.Handler {
	if f.faucetKey == nil {
		return httpapi.NewRefusalHandler(http.StatusNotFound, "this ledger has no faucet")
	}
	clients := httpserve.NewRateLimiter(faucetClientRatePerSecond, faucetClientBurst, f.config.Limits.TrustedProxies...)
	recipients := httpserve.NewRateLimiter(faucetRecipientRatePerSecond, faucetRecipientBurst)
	return clients.Wrap(httpapi.HandleJSON(func(request *http.Request) (result ledger.SubmitResult, err error) {
		body, err := httpapi.DecodeJSONRequest[ledgerapi.FaucetRequest](request)
		switch {
		case err != nil:
			return result, err
		case body.Address.IsZero():
			return result, httpapi.NewStatusError(http.StatusBadRequest, "address is missing")
		case !recipients.Allow(string(body.Address[:]), 1):
			return result, httpapi.NewStatusError(http.StatusTooManyRequests, "the faucet has just paid %s; retry in a minute",
				body.Address)
		}
		err = f.state.useLedger(func() error {
			current := f.state.ledger
			result = current.Submit(f.signTransfer(current.GetAccount(f.faucetKey.Address()), body.Address))[0]
			return nil
		})
		return result, err
	}))
}

// signTransfer returns an ordinary transaction that pays Config.FaucetAmount of every coin.
func (f faucet) signTransfer(sender ledger.Account, recipient ledger.Address) *ledger.SignedTransaction {
	transaction := ledger.Transaction{
		Sender: sender.Address, Sequence: sender.PendingSequences[0], AuthorityVersion: sender.AuthorityVersion,
	}
	for _, coin := range f.genesis.Coins {
		amount := f.config.FaucetAmount * uint64(math.Pow10(int(coin.Decimals)))
		transfer := &ledger.Transfer{To: recipient, Coin: coin.Symbol, Amount: amount, Memo: "faucet"}
		transaction.Operations = append(transaction.Operations, ledger.Operation{Transfer: transfer})
	}
	return ledger.SignTransaction(f.genesis.ChainID, transaction, f.faucetKey)
}
