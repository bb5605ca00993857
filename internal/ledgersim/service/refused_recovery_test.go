package service_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestRecoveryWithAnInvalidReplicaIndexChangesNoAcceptedLoss(t *testing.T) {
	t.Parallel()
	directory, config := initProductionLedger(t)
	require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AbandonsLostBlocks: true}))
	path := filepath.Join(directory, "accepted-losses.json")
	expected := string(require.Value(os.ReadFile(path)))
	_, err := service.Recover(directory, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, ReplicaIndex: new(1)})
	require.ErrorContains(t, err, "--replica-index")
	require.Equal(t, expected, string(require.Value(os.ReadFile(path))))
}

// LEDGER-242: the backup has copied a loss at a height that it lacks.
func TestRecoveryThatTheWatermarkRefusesRemovesNoAcceptedLoss(t *testing.T) {
	t.Parallel()
	directory, config := initProductionLedger(t)
	backup := copyDirectory(t, directory)
	server := ledgertest.Open(t, directory, config)
	require.Value(server.Step())
	require.NoError(t, server.Close())
	const expected = `[{"timestamp_ms_max":9000000000000,"head_height":1,"is_unconditional":false,"kept_branch_min":4294967296}]`
	path := filepath.Join(backup, "accepted-losses.json")
	require.NoError(t, os.WriteFile(path, []byte(expected), 0o600))
	_, err := service.Recover(backup, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory})
	require.ErrorContains(t, err, "has published Raft entry")
	require.Equal(t, expected, string(require.Value(os.ReadFile(path))))
}

// extendRecoveredLedger recovers a single replica, and produces blockCount blocks.
func extendRecoveredLedger(t *testing.T, directory, watermarkDirectory string, blockCount int) {
	require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: watermarkDirectory}))
	server := ledgertest.Open(t, directory, service.Config{WatermarkDirectory: watermarkDirectory})
	for range blockCount {
		require.Value(server.Step())
	}
	require.NoError(t, server.Close())
}

// expectWrongRefusal requires that the open bug with bugID refuses the directory, and that DiscardsWatermark recovers it.
func expectWrongRefusal(t *testing.T, bugID, directory, watermarkDirectory string) {
	_, err := service.Recover(directory, service.RecoverOptions{WatermarkDirectory: watermarkDirectory})
	if err == nil {
		t.Fatalf("%s no longer shows; make this a regression test, and remove its row from README.md", bugID)
	}
	require.ErrorContains(t, err, "has published Raft entry")
	t.Logf("expected failure %s: %v", bugID, err)
	require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: watermarkDirectory, DiscardsWatermark: true}))
}

func TestExpectedFailureRecoveryIgnoresAnOlderWatermarkOfAnotherLedger(t *testing.T) {
	t.Parallel()
	directory, config := initProductionLedger(t)
	extendRecoveredLedger(t, directory, config.WatermarkDirectory, 10)
	moved, movedConfig := initProductionLedger(t)
	server := ledgertest.Open(t, moved, movedConfig)
	require.Value(server.Step())
	require.NoError(t, server.Close())
	// Release c6e7c95 stores no replica_id.
	damageFiles(t, filepath.Join(config.WatermarkDirectory, "*-0.watermark"), func(content []byte) []byte {
		return bytes.ReplaceAll(content, []byte("replica_id"), []byte("unknown"))
	})
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(moved, directory))
	expectWrongRefusal(t, "LEDGER-91", directory, config.WatermarkDirectory)
}

// runCopyBesideOriginal runs a copy with an id of release c6e7c95 beside its original. The returned function sets the copy's
// file times, and recovers and runs it with a new watermark directory.
func runCopyBesideOriginal(t *testing.T) (original string, recoverCopyAfterReboot func(fileTime time.Time) (watermarkDirectory string)) {
	t.Parallel()
	original, config := initProductionLedger(t)
	copied := copyDirectory(t, original)
	instancePath := filepath.Join(copied, "instance")
	// An id of release c6e7c95 has no time, and is not in the manifest.
	require.NoError(t, os.WriteFile(instancePath, []byte("COPY\n"), 0o600))
	damageFiles(t, filepath.Join(copied, "ledger.json"), func(content []byte) []byte {
		var fields map[string]json.RawMessage
		require.NoError(t, json.Unmarshal(content, &fields))
		delete(fields, "instance_id")
		delete(fields, "checksum")
		return require.Value(json.Marshal(fields))
	})
	extendRecoveredLedger(t, copied, t.TempDir(), 10)
	server := ledgertest.Open(t, original, config)
	require.Value(server.StepAtTime(uint64(time.Now().Add(time.Millisecond).UnixMilli())))
	require.NoError(t, server.Close())
	return original, func(fileTime time.Time) (watermarkDirectory string) {
		watermarkDirectory = t.TempDir()
		for _, path := range require.Value(filepath.Glob(filepath.Join(copied, "*"))) {
			require.NoError(t, os.Chtimes(path, fileTime, fileTime))
		}
		extendRecoveredLedger(t, copied, watermarkDirectory, 1)
		return watermarkDirectory
	}
}

func TestRecoveryIgnoresACopyWithAResetFileTime(t *testing.T) {
	original, recoverCopyAfterReboot := runCopyBesideOriginal(t)
	_, err := service.Recover(original, service.RecoverOptions{WatermarkDirectory: recoverCopyAfterReboot(time.Now().Add(time.Hour))})
	require.NoError(t, err)
}

// LEDGER-92 is open if every logged block since the copy's last recovery follows the original's head, as in a successor.
func TestExpectedFailureRecoveryIgnoresACopyWithAResetFileTimeAndOnlyLaterBlocks(t *testing.T) {
	original, recoverCopyAfterReboot := runCopyBesideOriginal(t)
	require.Value(service.Recover(original, service.RecoverOptions{WatermarkDirectory: recoverCopyAfterReboot(time.Now().Add(-time.Hour))}))
	expectWrongRefusal(t, "LEDGER-92", original, recoverCopyAfterReboot(time.Now().Add(time.Hour)))
}
