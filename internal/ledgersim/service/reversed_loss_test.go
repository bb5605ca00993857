package service_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// LEDGER-230: the recovered directory has copied a loss from the replica at acceptingIndex, and a signer objects after 25 s.
func TestRecoveryKeepsACopiedLossOnlyAtItsHeight(t *testing.T) {
	for name, test := range map[string]struct {
		acceptingIndex, recoveredIndex int
		options                        service.RecoverOptions
		expectsExit                    bool
	}{
		"higher chain":                  {0, 1, service.RecoverOptions{AcceptsLoss: true}, true},
		"higher chain after abandoning": {0, 1, service.RecoverOptions{AbandonsLostBlocks: true}, true},
		"lower chain":                   {1, 0, service.RecoverOptions{AcceptsLoss: true}, true},
		"same chain":                    {0, 0, service.RecoverOptions{AcceptsLoss: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory, config := initProductionLedger(t)
				var backups []string
				for range 2 {
					require.Value(runTimedLedger(t, directory, config, 2*time.Second, ledgerapi.SignedHeads{}))
					backups = append(backups, copyDirectory(t, directory))
				}
				lost := require.Value(runTimedLedger(t, directory, config, 5*time.Second, ledgerapi.SignedHeads{}))
				accepting, recovered := copyDirectory(t, backups[test.acceptingIndex]), backups[test.recoveredIndex]
				test.options.WatermarkDirectory, config.WatermarkDirectory = t.TempDir(), t.TempDir()
				require.Value(service.Recover(accepting, test.options))
				require.NoError(t, os.Rename(filepath.Join(accepting, "accepted-losses.json"), filepath.Join(recovered, "accepted-losses.json")))
				require.Value(service.Recover(recovered, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory}))
				_, err := runTimedLedger(t, recovered, config, 25*time.Second, lost)
				if test.expectsExit {
					require.ErrorContains(t, err, "lacks published blocks")
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestRecoveryKeepsALossThatABlockFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, config := initProductionLedger(t)
		backup := copyDirectory(t, directory)
		lost := require.Value(runTimedLedger(t, directory, config, 5*time.Second, ledgerapi.SignedHeads{}))
		config.WatermarkDirectory = t.TempDir()
		require.Value(service.Recover(backup, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AcceptsLoss: true}))
		require.Value(runTimedLedger(t, backup, config, service.HeadCheckDuration+2*time.Second, ledgerapi.SignedHeads{}))
		require.Value(service.Recover(backup, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory}))
		require.Value(runTimedLedger(t, backup, config, time.Second, lost))
	})
}

func TestUnconfirmedStartRemovesOnlyALossBelowItsHead(t *testing.T) {
	f := startReplicas(t, 3, service.Config{IsManual: true})
	f.extendAndStop(f.indexes...)
	higher := `{"timestamp_ms_max":9000000000000,"head_height":1000,"is_unconditional":false,"was_in_future":true,"kept_branch_min":4294967296}`
	path := filepath.Join(f.Directories[0], "accepted-losses.json")
	require.NoError(t, os.WriteFile(path, []byte("["+strings.Replace(higher, ":1000", ":0", 1)+","+higher+"]"), 0o600))
	f.Reboot(0)
	f.Start(0)
	require.Equal(t, "["+higher+"]", string(require.Value(os.ReadFile(path))))
}

// acceptLossOnOtherHead returns the path of a loss that was accepted at block 0, or at block 3 of another branch if isSameHeight is set.
func (l *restoredLedger) acceptLossOnOtherHead(t *testing.T, options service.RecoverOptions, isSameHeight bool) string {
	other, expectedHeight := &restoredLedger{directory: l.initialDirectory, config: l.config}, uint64(0)
	if isSameHeight {
		other.recoverBackup(t, service.RecoverOptions{})
		other.config.IsManual, expectedHeight = true, 3
		producer := require.Value(service.Open(t.Context(), other.directory, other.config))
		for range expectedHeight {
			require.Value(producer.Step())
		}
		require.NoError(t, producer.Close())
	}
	require.Equal(t, expectedHeight, other.recoverBackup(t, options).Head.Height)
	return filepath.Join(other.directory, "accepted-losses.json")
}

// copyLoss stores the file at path as copyAcceptedLosses would.
func (l *restoredLedger) copyLoss(t *testing.T, path string) {
	require.NoError(t, os.Rename(path, filepath.Join(l.directory, "accepted-losses.json")))
}

// showLostHeadsAfter starts the ledger, and reports whether a signer stops it after delay.
func (l *restoredLedger) showLostHeadsAfter(t *testing.T, delay time.Duration) (hasStopped bool) {
	l.startProducer(t)
	time.Sleep(delay)
	statusCode := l.showHeads(l.lostHeads, l.signerKeys[0])
	if hasStopped = l.hasLostHeads(); !hasStopped { // A replica that stops can also answer 503.
		require.Equal(t, http.StatusConflict, statusCode)
	}
	return hasStopped
}

func TestRecoveryRemovesALossOfAnotherBranchAtItsHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restored := createRestoredLedger(t)
		restored.copyLoss(t, restored.acceptLossOnOtherHead(t, service.RecoverOptions{AcceptsLoss: true}, true))
		restored.recoverBackup(t, service.RecoverOptions{})
		require.Equal(t, true, restored.showLostHeadsAfter(t, service.SignerHeadsTimeout+time.Second))
	})
}

// The loss arrives after the recovery, as it does from a replica that was started with an outdated directory.
func TestLossOfAnotherHeadDoesNotEndTheWaitForSigners(t *testing.T) {
	for _, isSameHeight := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			restored := createRestoredLedger(t)
			path := restored.acceptLossOnOtherHead(t, service.RecoverOptions{AcceptsLoss: true}, isSameHeight)
			restored.recoverBackup(t, service.RecoverOptions{})
			restored.copyLoss(t, path)
			require.Equal(t, true, restored.showLostHeadsAfter(t, service.SignerHeadsTimeout-time.Second))
		})
	}
}

func TestLossOfAnotherHeadAppliesAfterTheWaitForSigners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restored := createRestoredLedger(t)
		path := restored.acceptLossOnOtherHead(t, service.RecoverOptions{AcceptsLoss: true}, false)
		restored.recoverBackup(t, service.RecoverOptions{})
		restored.copyLoss(t, path)
		require.Equal(t, false, restored.showLostHeadsAfter(t, service.SignerHeadsTimeout+time.Second))
		require.Equal(t, true, restored.hasNewBlock())
	})
}

// LEDGER-230 is open if the outdated directory was recovered with --abandon-lost-blocks.
func TestExpectedFailureAbandonmentFromAnOutdatedDirectoryLetsASignerObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restored := createRestoredLedger(t)
		path := restored.acceptLossOnOtherHead(t, service.RecoverOptions{AbandonsLostBlocks: true}, false)
		restored.recoverBackup(t, service.RecoverOptions{})
		restored.copyLoss(t, path)
		if restored.showLostHeadsAfter(t, time.Second) {
			t.Fatal("LEDGER-230 no longer shows; make this a regression test, and remove its row from README.md")
		}
		time.Sleep(service.HeadCheckDuration)
		require.Equal(t, true, restored.hasNewBlock())
		t.Log("expected failure LEDGER-230: final block 4 was replaced")
	})
}
