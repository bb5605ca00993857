package service_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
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

func TestExpectedFailureRestoreRefusesTheDamagedAttachmentOfAnEarlierReleasesMirror(t *testing.T) {
	lost, directory := createLostLedger(t), createKeyDirectory(t, ledgertest.NewProducerKey())
	manifest, mirror := require.Value(datadir.LoadManifest(lost.mirrorDirectory, true)), require.Value(datadir.Lock(lost.mirrorDirectory))
	manifest.AttachmentChecksum = ""
	require.NoError(t, errors.Join(mirror.WriteManifest(manifest), mirror.Close()))
	damageFiles(t, filepath.Join(lost.mirrorDirectory, datadir.AttachmentFileName), flipLastBit)
	_, err := service.Restore(t.Context(), directory, service.RestoreOptions{MirrorDirectory: lost.mirrorDirectory, WatermarkDirectory: t.TempDir()})
	require.ExpectedFailure(t, "LEDGER-402", err == nil && string(require.Value(os.ReadFile(filepath.Join(directory, datadir.AttachmentFileName)))) != "attached")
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
