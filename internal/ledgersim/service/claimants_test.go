package service_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// handOverSpare makes the spare account a claimant, and returns the two keys that it then needs.
func (l *signedLedger) handOverSpare() []*ledger.PrivateKey {
	signers := []*ledger.PrivateKey{ledgertest.NewKey(10), ledgertest.NewKey(11)}
	l.executeTransactions(l.signAsAccount(l.spareKey.Address(), []ledger.Operation{{Authority: ledgertest.NewAuthority(2, signers...)}}, l.spareKey))
	return signers
}

func (l *signedLedger) sendAsCustody() {
	l.executeTransactions(l.signAsAccount(l.keys[0].Address(), ledgertest.NewData("checkpoint"), l.keys...))
}

func TestClaimantSharesThePriorityUnlessAWitnessIsNamed(t *testing.T) {
	for name, hasWitness := range map[string]bool{"by default": false, "with a witness": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := startSignedLedger(t)
				custody, claimant := l.keys[0].Address(), l.spareKey.Address()
				expectedClaimants, expectedSequences := []ledger.Address{claimant}, []uint64{1, 2}
				if hasWitness {
					l.config.Witness, expectedClaimants, expectedSequences = custody, nil, []uint64{2, 1}
				}
				l.shortenSuccessionDelay()
				signers := l.handOverSpare()
				require.Equal(t, expectedClaimants, fetchJSON[ledgerapi.Details](l, "/v1/details").Claimants)
				transfers := ledgertest.NewTransfers(ledger.TransfersPerBlockMax, ledger.Address{0xAA}, 1)
				second := ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{Sender: custody, Sequence: 1, Operations: transfers}, l.keys...)
				l.executeTransactions(l.signAsAccount(custody, transfers, l.keys...), second, l.signAsAccount(claimant, transfers, signers...))
				time.Sleep(l.config.BlockInterval)
				require.Equal(t, expectedSequences, []uint64{l.fetchAccount(custody).Sequences[0], l.fetchAccount(claimant).Sequences[0]})
			})
		})
	}
}

func TestClaimantConfirmsAResumeOnlyIfTheHeadIsRecentOrCustodyWasIdle(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasCustodySent bool
		outage         time.Duration
		reporterCount  int
		isResumed      bool
	}{
		"a power loss while thieves send":      {true, time.Minute, 2, true},
		"a long outage after silent thieves":   {false, 2 * time.Hour, 2, true},
		"an old backup of a running exchange":  {true, 2 * time.Hour, 2, false},
		"less than the threshold of claimants": {false, time.Minute, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := startSignedLedger(t)
				signers := l.handOverSpare()
				if testCase.hasCustodySent {
					l.sendAsCustody()
				}
				time.Sleep(3 * l.config.BlockInterval)
				heads := l.fetchHeads()
				l.rebootMachine()
				time.Sleep(testCase.outage)
				l.startProducer()
				require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(heads, signers[:testCase.reporterCount]...)))
				time.Sleep(consensus.SeatTimeout - time.Second)
				require.Equal(t, true, l.fetchStatus().Proposal != nil)
				time.Sleep(resumeDuration)
				require.Equal(t, testCase.isResumed, l.fetchStatus().Proposal == nil)
			})
		})
	}
}

func TestClaimantCannotOverruleAnObjection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		signers := l.handOverSpare()
		oldHeads := l.fetchHeads()
		backup := l.createBackup()
		time.Sleep(resumeDuration + 5*l.config.BlockInterval)
		heads := l.fetchHeads()
		l.rebootMachine()
		l.directory = backup
		l.startProducer()
		require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(oldHeads, signers...)))
		time.Sleep(consensus.SeatTimeout - 5*time.Second)
		l.postJSON("/v1/heads", heads)
		time.Sleep(2 * consensus.SeatTimeout)
		require.Equal(t, true, l.fetchStatus().Proposal != nil)
	})
}

func TestClaimantCannotDelayAResumeThatCustodyConfirms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		l.handOverSpare()
		heads := l.fetchHeads()
		l.rebootMachine()
		l.startProducer()
		require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(heads, l.keys...)))
		time.Sleep(resumeDuration)
		l.expectEpoch(1)
	})
}
