package service_test

import (
	"net/http"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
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

func TestClaimantCannotConfirmAResume(t *testing.T) {
	for name, idleBlockCount := range map[string]time.Duration{"custody is sending": 3, "custody is idle": 41} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := startSignedLedger(t)
				signers := l.handOverSpare()
				l.sendAsCustody()
				time.Sleep(idleBlockCount * l.config.BlockInterval)
				heads := l.fetchHeads()
				l.rebootMachine()
				l.startProducer()
				require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(heads, signers...)))
				time.Sleep(2 * consensus.SeatTimeout)
				require.Equal(t, true, l.fetchStatus().Proposal != nil)
			})
		})
	}
}

// LAST-700. A successor on an unlisted address is no claimant, so the advice must not depend on one.
func TestReplicaThatLacksReportsNamesCustodyAndSuggestsAWitnessBeforeAWaiver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		l.rebootMachine()
		l.startProducer()
		time.Sleep(resumeDuration)
		waiting := fetchJSON[struct{ Waiting string }](l, "/v1/replica").Waiting
		require.Equal(t, true, regexp.MustCompile(l.keys[0].Address().String()+".*theft.*--witness.*only if.*--without-nodes").MatchString(waiting))
	})
}

func TestLedgerResumesIfAClaimantIsOlderThanCustodysAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thirdKey := ledger.NewPrivateKey(ledger.Seed{0xEF})
		l := startSignedLedger(t, ledgersim.GenesisAccount{Address: thirdKey.Address(), Balances: []uint64{0}, IsPriority: true})
		l.handOverSpare()
		closed := ledgertest.NewAuthority(2, l.keys...)
		for index := range closed.Keys {
			closed.Keys[index].Owner = closed.Keys[index].Key.Address()
		}
		closed.RefusesTransfers = true
		closing := append(ledgertest.NewTransfers(1, ledger.Address{0xAA}, ledgertest.InitialBalance), ledger.Operation{Authority: closed})
		l.executeTransactions(l.signAsAccount(l.keys[0].Address(), closing, l.keys...))
		signers := []*ledger.PrivateKey{ledgertest.NewKey(20), ledgertest.NewKey(21)}
		l.executeTransactions(l.signAsAccount(thirdKey.Address(), []ledger.Operation{{Authority: ledgertest.NewAuthority(2, signers...)}}, thirdKey))
		require.Equal(t, thirdKey.Address(), l.fetchCustody())
		heads := l.fetchHeads()
		l.rebootMachine()
		l.startProducer()
		require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(heads, signers...)))
		time.Sleep(resumeDuration)
		l.expectEpoch(1)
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
