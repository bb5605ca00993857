package service_test

import (
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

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
	config.IsManual = true
	produceBlock := func(directory string) {
		server := ledgertest.Open(t, directory, config)
		require.Value(server.Step())
		require.NoError(t, server.Close())
	}
	produceBlock(original)
	backups := []string{original}
	for range 2 {
		restored := copyDirectory(t, original)
		require.Value(service.Recover(restored, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, Waivers: abandonment}))
		produceBlock(restored)
		for _, backup := range backups {
			_, err := service.Recover(backup, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, Waivers: consensus.Waivers{Reports: true}})
			require.ErrorContains(t, err, "has published Raft entry")
			_, err = service.Open(t.Context(), backup, config)
			require.ErrorContains(t, err, "the directory is old or damaged")
		}
		produceBlock(restored)
		backups = append(backups, restored)
	}
}

func TestCopyOfADevelopmentLedgerRunsBesideItsOriginal(t *testing.T) {
	t.Parallel()
	f, copied := newBackedUpFixture(t)
	require.Value(service.Recover(copied, service.RecoverOptions{WatermarkDirectory: f.Config.WatermarkDirectory, Waivers: discardedWatermark}))
	running := ledgertest.Open(t, copied, f.Config)
	f.ProduceBlocks(1)
	require.Equal(t, 3, require.Value(running.Step()).Height)
	f.RestartServer()
	require.Equal(t, 9, f.ProduceBlocks(1).Height)
}
