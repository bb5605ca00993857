package service_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestKeepaliveDuringAHeadCheckConfirmsOnlyAKnownBlock(t *testing.T) {
	f := startReplicas(t, 3, service.Config{BlockInterval: time.Hour})
	f.waitForRoles()
	head := f.ProduceBlocks(3)
	f.Stop(f.indexes...)
	f.Reboot(f.indexes[1:]...)
	f.Start(f.indexes...)
	f.waitForRoles()
	f.ExtendHeadCheck(time.Hour)
	expectWithheldChain(t, f.Server)
	for afterHash, expected := range map[ledger.Hash]uint64{head.Hash: head.Height, {1}: 0} {
		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet, f.URL+"/v1/blocks?from=1&after="+afterHash.String(), nil))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.Equal(t, expected, require.Value(ledgerapi.DecodeFrame(response.Body)).HeadHeight)
		require.NoError(t, response.Body.Close())
	}
}

func TestEveryReplicaStoresAnAcceptedLoss(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	f.Stop(0)
	options := service.RecoverOptions{ReplicaIndex: new(0), WatermarkDirectory: f.WatermarkDirectories[0], AbandonsLostBlocks: true}
	require.Value(service.Recover(f.Directories[0], options))
	f.Start(0)
	for _, directory := range f.Directories {
		waittest.WaitUntil(t, "the replica has stored the accepted loss", func() bool {
			_, err := os.Stat(filepath.Join(directory, "accepted-losses.json"))
			return err == nil
		})
	}
}

func TestReplicaWithAnAbandonedHeadGetsNoCopy(t *testing.T) {
	t.Parallel()
	abandoned, current := servicetest.NewFixture(t, 2, service.Config{}), servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true})
	abandoned.SubmitTransactions(abandoned.Client, abandoned.SignPayments(1)...)
	abandoned.ProduceBlocks(1)
	require.Equal(t, http.StatusNotFound, current.RequestChainCopy(abandoned.BuildChainCopyPath()))
	current.ProduceBlocks(2)
	require.Equal(t, http.StatusConflict, current.RequestChainCopy(abandoned.BuildChainCopyPath()))

	path := current.BuildChainCopyPath()
	require.Equal(t, http.StatusOK, current.RequestChainCopy(path))
	require.Value(current.Fork(1, ledgerapi.ForkReorder))
	require.Equal(t, http.StatusOK, current.RequestChainCopy(path))
}

func TestReplicaWithAnAbandonedBlockBelowAForkGetsNoCopy(t *testing.T) {
	t.Parallel()
	abandoned, current := servicetest.NewFixture(t, 2, service.Config{}), servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true})
	abandoned.SubmitTransactions(abandoned.Client, abandoned.SignPayments(1)...)
	abandoned.ProduceBlocks(2)
	current.ProduceBlocks(2)
	var earlierPaths []string
	for _, depth := range []int{1, 1, 2, 2} {
		earlierPaths = append(earlierPaths, current.BuildChainCopyPath())
		require.Value(current.Fork(depth, ledgerapi.ForkReorder))
		require.Equal(t, http.StatusConflict, current.RequestChainCopy(abandoned.BuildChainCopyPath()))
		for _, path := range earlierPaths {
			require.Equal(t, http.StatusOK, current.RequestChainCopy(path))
		}
	}
}

func TestReplicaWithAnAbandonedForkGetsNoCopy(t *testing.T) {
	t.Parallel()
	abandoned, current := servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true}), servicetest.NewFixture(t, 2, service.Config{})
	abandoned.SubmitTransactions(abandoned.Client, abandoned.SignPayments(1)...)
	abandoned.ProduceBlocks(1)
	require.Value(abandoned.Fork(1, ledgerapi.ForkDrop))
	current.ProduceBlocks(4)
	require.Equal(t, http.StatusConflict, current.RequestChainCopy(abandoned.BuildChainCopyPath()))
}

func TestBackupFromBeforeADiscardedWatermarkIsComparedWithTheNewOne(t *testing.T) {
	t.Parallel()
	original, config := initProductionLedger(t)
	produceBlock := func(directory string) {
		server := ledgertest.Open(t, directory, config)
		require.Value(server.Step())
		require.NoError(t, server.Close())
	}
	produceBlock(original)
	backups := []string{original}
	for _, isRebooted := range []bool{false, false, true, true} {
		restored := copyDirectory(t, original)
		require.Value(service.Recover(restored, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AbandonsLostBlocks: true}))
		if isRebooted {
			config.WatermarkDirectory = t.TempDir()
			require.Value(service.Recover(restored, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory}))
		}
		produceBlock(restored)
		for _, backup := range backups {
			_, err := service.Recover(backup, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AcceptsLoss: true})
			require.ErrorContains(t, err, "has published Raft entry")
			_, err = service.Open(t.Context(), backup, config)
			require.ErrorContains(t, err, "the directory is old or damaged")
			require.ErrorContains(t, err, "would replace final blocks")
		}
		produceBlock(restored)
		backups = append(backups, restored)
	}
}

func TestCopyWithADiscardedWatermarkRunsBesideItsOriginal(t *testing.T) {
	t.Parallel()
	directory, config := initProductionLedger(t)
	copied := copyDirectory(t, directory)
	original := ledgertest.Open(t, directory, config)
	require.Value(original.Step())
	require.Value(service.Recover(copied, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, DiscardsWatermark: true}))
	require.Value(original.StepAtTime(uint64(time.Now().Add(time.Millisecond).UnixMilli())))
	require.NoError(t, original.Close())
	for _, restarted := range []string{copied, directory, copied, directory} {
		server := ledgertest.Open(t, restarted, config)
		require.Value(server.Step())
		require.NoError(t, server.Close())
	}
	for _, order := range [][]string{{copied, directory}, {directory, copied}} {
		config.WatermarkDirectory = t.TempDir()
		for _, rebooted := range order {
			_, err := service.Recover(rebooted, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory})
			require.NoError(t, err)
			server := ledgertest.Open(t, rebooted, config)
			require.Value(server.Step())
			require.NoError(t, server.Close())
		}
	}
}

func TestBackupOfAnotherInstanceIsComparedWithTheWatermarkOfItsPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, config := initProductionLedger(t)
		restoreAndRun := func(backup string, discardsWatermark bool) error {
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.Rename(copyDirectory(t, backup), directory))
			_, err := service.Recover(directory, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, DiscardsWatermark: discardsWatermark})
			if err == nil {
				require.Value(runTimedLedger(t, directory, config, service.HeadCheckDuration+2*time.Second, ledgerapi.SignedHeads{}))
			}
			return err
		}
		first := copyDirectory(t, directory)
		require.NoError(t, restoreAndRun(first, true))
		second := copyDirectory(t, directory)
		for _, discardsWatermark := range []bool{false, true} {
			config.WatermarkDirectory = t.TempDir()
			require.NoError(t, restoreAndRun(first, discardsWatermark))
			require.ErrorContains(t, restoreAndRun(second, false), "has published Raft entry")
		}
		// Release c6e7c95 stores no replica_id.
		damageFiles(t, filepath.Join(config.WatermarkDirectory, "*-0.watermark"), func(content []byte) []byte {
			return bytes.ReplaceAll(content, []byte("replica_id"), []byte("unknown"))
		})
		require.ErrorContains(t, restoreAndRun(second, false), "has published Raft entry")
		require.NoError(t, restoreAndRun(second, true))

		otherLedger, _ := initProductionLedger(t)
		require.NoError(t, restoreAndRun(otherLedger, false))
	})
}
