package service_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestExpectedFailureHolderOfBothProducerKeysNeedsApprovalsForAHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		saveNextKey(t, l.directory)
		require.Equal(t, http.StatusOK, l.postJSON("/v1/heads", signFinalHandover(nextProducerKey, nextProducerKey)))
		time.Sleep(5 * time.Second)
		require.ExpectedFailure(t, "REPLICA-33", l.fetchHandovers().Len() == 1)
	})
}

// Whoever can put a key on every replica can also set Config.Witness, so no check of a shown header could close REPLICA-33.
func TestExpectedFailureOperatorOfTheReplicasNeedsTheExchangesApprovalsForAHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		saveNextKey(t, l.directory)
		var approvals []ledger.KeySignature
		for _, key := range l.handOverSpare() {
			approvals = append(approvals, ledgerapi.ApproveHandover(ledgertest.ChainID, key, nextProducerKey.PublicKey()))
		}
		request := ledgerapi.SignHandoverRequest(ledgertest.ChainID, ledgertest.NewProducerKey(), nextProducerKey.PublicKey(), approvals)
		require.Equal(t, http.StatusConflict, l.postJSON(ledgerapi.HandoverPath, request))
		_ = l.stop() // Run reports the Close.
		l.config.Witness = l.spareKey.Address()
		l.startProducer()
		l.postJSON(ledgerapi.HandoverPath, request)
		require.ExpectedFailure(t, "REPLICA-33", l.fetchHandovers().Len() == 1)
	})
}

func TestExpectedFailureSuccessorOnAnUnlistedAddressGetsTheCustodyRole(t *testing.T) {
	genesis, keys := ledgertest.NewGenesis(2)
	f := &servicetest.Fixture{Server: ledgertest.Start(t, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}), T: t, Keys: keys}
	for index, key := range keys {
		authority := ledgertest.NewAuthority(2, ledgertest.NewKey(10+index), ledgertest.NewKey(20+index))
		f.SubmitTransactions(f.Client, ledgertest.SignOperations(key, 0, 0, []ledger.Operation{{Authority: authority}}))
		f.ProduceBlocks(50) // The first exchange sends nothing, as after its closing.
	}
	require.Equal(t, 1, require.Value(f.Client.GetAccount(t.Context(), keys[1].Address())).AuthorityVersion)
	require.ExpectedFailure(t, "OPS-300", require.Value(f.Client.GetDetails(t.Context())).Custody == keys[0].Address())
}

// The chain is also that of a leaked spare key, so a fix needs an input from outside the chain.
func TestExpectedFailureSuccessorGetsTheCustodyRoleOnceItsPredecessorHasClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, signers := closeBesideLegacyClaimant(t)
		hasPredecessorRole := l.fetchCustody() == l.keys[0].Address()
		l.config.Witness = l.spareKey.Address()
		l.expectWitnessKeys(signers...)
		require.ExpectedFailure(t, "OPS-800", hasPredecessorRole)
	})
}

func TestExpectedFailureRestoreRefusesTheDamagedAttachmentOfAnEarlierReleasesMirror(t *testing.T) {
	lost, directory := createLostLedger(t), createKeyDirectory(t, ledgertest.NewProducerKey())
	manifest, mirror := require.Value(datadir.LoadManifest(lost.mirrorDirectory, true)), require.Value(datadir.Lock(lost.mirrorDirectory))
	manifest.AttachmentChecksum = ""
	require.NoError(t, errors.Join(mirror.WriteManifest(manifest), mirror.Close()))
	damageFiles(t, filepath.Join(lost.mirrorDirectory, datadir.AttachmentFileName), flipLastBit)
	_, err := service.Restore(t.Context(), directory, service.RestoreOptions{MirrorDirectory: lost.mirrorDirectory, WatermarkDirectory: t.TempDir()})
	require.ExpectedFailure(t, "LEDGER-402", err == nil && string(require.Value(os.ReadFile(filepath.Join(directory, datadir.AttachmentFileName)))) != "attached")
}

// resumeCopy resumes a copy of backup on a new machine without any report, and returns its heads after producing for duration.
func (l *signedLedger) resumeCopy(backup string, duration time.Duration) ledgerapi.SignedHeads {
	l.rebootMachine()
	l.directory = copyDirectory(l.t, backup)
	l.recoverDirectory(consensus.Waivers{Reports: true})
	l.startProducer()
	time.Sleep(resumeDuration + duration)
	l.expectEpoch(1)
	return l.fetchHeads()
}

func TestExpectedFailureSecondForcedResumeSupersedesTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		backup := l.createBackup()
		abandoned := l.resumeCopy(backup, 5*time.Second)
		current := l.resumeCopy(backup, 10*time.Second)
		l.rebootMachine()
		l.startProducer()
		require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(current, l.keys...)))
		l.postJSON("/v1/heads", abandoned)
		time.Sleep(resumeDuration)
		require.ExpectedFailure(t, "LEDGER-404", l.fetchStatus().Objection != "")

		l.rebootMachine()
		l.recoverDirectory(abandonment)
		l.startProducer()
		time.Sleep(resumeDuration)
		l.expectEpoch(2)
		kept := fetchJSON[ledgerapi.SignedHeads](l, fmt.Sprint("/v1/heads?height=", require.Value(ledger.DecodeHeader(current.Headers[len(current.Headers)-1])).Height))
		require.Equal(t, current, kept)
	})
}

func TestExpectedFailureRunningReplicaStopsOnceItIsShownItsResumedCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		moved := &signedLedger{t: t, config: l.config, stop: func() error { return nil }}
		later := moved.resumeCopy(l.createBackup(), 5*time.Second)
		_ = moved.stop() // Run reports the Close.
		require.Equal(t, http.StatusConflict, l.postJSON("/v1/heads", later))
		shownHeads := l.fetchHeads()
		time.Sleep(resumeDuration)
		require.ExpectedFailure(t, "LEDGER-404", l.fetchStatus().Proposal == nil && !reflect.DeepEqual(shownHeads, l.fetchHeads()))
	})
}

func TestExpectedFailureLedgerRepeatsAnAbandonedHandover(t *testing.T) {
	for name, hasNextKey := range map[string]bool{"with the next key": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := startSignedLedger(t)
				l.rebootMachine()
				if hasNextKey {
					saveNextKey(t, l.directory)
				}
				l.recoverDirectory(abandonment)
				l.startProducer()
				time.Sleep(resumeDuration)
				l.postJSON("/v1/heads", signFinalHandover(nextProducerKey, nextProducerKey))
				time.Sleep(time.Minute)
				if hasNextKey {
					require.Equal(t, 1, l.fetchHandovers().Len())
				} else {
					require.ExpectedFailure(t, "REPLICA-6", l.fetchHandovers().Len() == 0)
				}
			})
		})
	}
}
