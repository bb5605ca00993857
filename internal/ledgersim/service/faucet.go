package service

import (
	"math"
	"net/http"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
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

func (p *Producer) newFaucetHandler() http.Handler {
	if p.faucetKey == nil {
		return newRefusalHandler(http.StatusNotFound, "this ledger has no faucet")
	}
	clients := httpserve.NewRateLimiter(faucetClientRatePerSecond, faucetClientBurst, p.config.Limits.TrustedProxies...)
	recipients := httpserve.NewRateLimiter(faucetRecipientRatePerSecond, faucetRecipientBurst)
	return clients.Wrap(handleJSON(func(request *http.Request) (result ledger.SubmitResult, err error) {
		body, err := decodeJSONRequest[ledgerapi.FaucetRequest](request)
		switch {
		case err != nil:
			return result, err
		case body.Address.IsZero():
			return result, newStatusError(http.StatusBadRequest, "address is missing")
		case !recipients.Allow(string(body.Address[:]), 1):
			return result, newStatusError(http.StatusTooManyRequests, "the faucet has just paid %s; retry in a minute",
				body.Address)
		}
		return readLedger(p, func(current *ledgersim.Ledger) ledger.SubmitResult {
			return current.Submit(p.signFaucetTransfer(current.GetAccount(p.faucetKey.Address()), body.Address))[0]
		})
	}))
}

// signFaucetTransfer returns an ordinary transaction that pays Config.FaucetAmount of every coin.
func (p *Producer) signFaucetTransfer(faucet ledger.Account, recipient ledger.Address) *ledger.SignedTransaction {
	transaction := ledger.Transaction{
		Sender: faucet.Address, Sequence: faucet.PendingSequences[0], AuthorityVersion: faucet.AuthorityVersion,
	}
	for _, coin := range p.genesis.Coins {
		amount := p.config.FaucetAmount * uint64(math.Pow10(int(coin.Decimals)))
		transfer := &ledger.Transfer{To: recipient, Coin: coin.Symbol, Amount: amount, Memo: "faucet"}
		transaction.Operations = append(transaction.Operations, ledger.Operation{Transfer: transfer})
	}
	return ledger.SignTransaction(p.genesis.ChainID, transaction, p.faucetKey)
}
