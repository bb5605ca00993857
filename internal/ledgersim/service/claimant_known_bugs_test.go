package service_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestExpectedFailureClosedSecondExchangeIsNoClaimant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		l.shortenSuccessionDelay()
		second, signers := l.spareKey.Address(), l.handOverSpare()
		l.sendAsCustody()
		authority := ledgertest.NewAuthority(2, signers...)
		for index := range authority.Keys {
			authority.Keys[index].Owner = authority.Keys[index].Key.Address()
		}
		authority.RefusesTransfers = true
		l.executeTransactions(l.signAsAccount(second, []ledger.Operation{{Authority: authority}}, signers...))
		l.executeTransactions(l.signAsAccount(second, ledgertest.NewTransfers(1, servicetest.Recipient, ledgertest.InitialBalance), signers...))
		closed := l.fetchAccount(second)
		require.Equal(t, true, ledgersim.YieldsCustodyRole(&closed))
		time.Sleep(3 * successionDelayBlocks * l.config.BlockInterval)
		details := fetchJSON[ledgerapi.Details](l, "/v1/details")
		require.Equal(t, l.keys[0].Address(), details.Custody)
		require.ExpectedFailure(t, "LEADS-814", len(details.Claimants) == 1)
	})
}
