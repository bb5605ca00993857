package service_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// initProductionLedger creates a directory as kaldera ledger init does.
func initProductionLedger(t *testing.T) (string, service.Config) {
	genesis, _ := ledgertest.NewGenesis(1)
	genesis.TimestampMs = uint64(time.Now().UnixMilli())
	directory, config := t.TempDir(), service.Config{BlockInterval: time.Second, WatermarkDirectory: t.TempDir()}
	options := service.InitOptions{ProducerKey: ledgertest.NewProducerKey(), WatermarkDirectory: config.WatermarkDirectory}
	require.NoError(t, service.Init(directory, genesis, options))
	return directory, config
}

func TestBackupFromBeforeTheFirstStartNeedsRecovery(t *testing.T) {
	directory, config := initProductionLedger(t)
	backup := copyDirectory(t, directory)
	server := ledgertest.Open(t, directory, config)
	require.Value(server.Step())
	require.NoError(t, server.Close())
	damageFiles(t, filepath.Join(config.WatermarkDirectory, "*-0.watermark"), nil)
	_, err := service.Open(t.Context(), backup, config)
	require.ErrorContains(t, err, "kaldera ledger recover")
}

func TestReplicaOnItsFormerMachineDoesNotElectALaggingOne(t *testing.T) {
	const lost, moved, lagging = 0, 1, 2
	f := startReplicas(t, 3, refusingConfig)
	f.waitForRoles()
	f.Stop(moved)
	formerDirectory, formerWatermarks := copyDirectory(t, f.Directories[moved]), f.WatermarkDirectories[moved]
	f.Reboot(moved)
	f.Start(moved)
	f.waitForRoles()
	f.Stop(lagging)
	f.useReplica(f.WaitForLeader(lost, moved))
	published := f.ProduceBlocks(5)
	f.Stop(lost, moved)
	f.Directories[moved], f.WatermarkDirectories[moved] = formerDirectory, formerWatermarks
	f.Start(moved, lagging)
	f.waitForJoinError(moved, "has since run with another watermark")

	f.Start(lost)
	f.waitForRoles()
	f.expectHead(published, f.indexes...)
}

func TestRecoveryAcceptsADifferentBlockOnlyAfterAFork(t *testing.T) {
	f, backup := newBackedUpFixture(t)
	orphaned, published := f.FetchHeads(5, 6, 7), f.FetchHeads(2, 3, 4)
	header := require.Value(ledger.DecodeHeader(published.Headers[2]))
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	require.NoError(t, recoverDirectory(f, service.RecoverOptions{Heads: []ledgerapi.SignedHeads{orphaned}}))

	reported := service.NodeBlock{BlockRef: ledger.BlockRef{Height: 4, Hash: header.ComputeHash(ledgertest.ChainID)}, TimestampMs: header.TimestampMs, HeadHeight: 4}
	for _, isForked := range []bool{false, true} {
		f.Directory = copyDirectory(t, backup)
		require.NoError(t, recoverDirectory(f, service.RecoverOptions{Waivers: discardedWatermark}))
		f.RestartServer()
		_, err := f.Fork(1, ledgerapi.ForkReorder)
		require.ErrorContains(t, err, "precedes the ledger's resume")
		if f.ProduceBlocks(1); isForked {
			require.Value(f.Fork(1, ledgerapi.ForkReorder))
		} else {
			f.ProduceBlocks(1)
		}
		require.ErrorContains(t, recoverDirectory(f, service.RecoverOptions{Heads: []ledgerapi.SignedHeads{published}}), "a node has another block")
		require.ErrorContains(t, recoverDirectory(f, service.RecoverOptions{NodeBlocks: []service.NodeBlock{reported}}), "a node has another block 4")
	}
}

func TestRecoveryRefusesAChainThatIsMarkedCorruptUntilItIsRepaired(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	// Random bytes are stored uncompressed, and fill several of a table's blocks. Only VerifyRecords reads an old ledger block.
	payloads, random := make([][4096]byte, 8), rand.NewChaCha8([32]byte{})
	for index := range payloads {
		require.Value(random.Read(payloads[index][:]))
		f.SubmitTransactions(f.Client, ledgertest.SignOperations(f.Keys[0], 0, uint64(index), ledgertest.NewData(string(payloads[index][:]))))
		f.ProduceBlocks(1)
	}
	f.ProduceBlocks(5)
	require.NoError(t, recoverDirectory(f, service.RecoverOptions{})) // Opening a database moves its log into a table.
	replaceBytes := func(previous, next []byte) {
		damageFiles(t, filepath.Join(f.Directory, "chain", "*.sst"), func(content []byte) []byte { return bytes.ReplaceAll(content, previous, next) })
	}
	intact := payloads[3][2000:2032]
	damaged := flipLastBit(bytes.Clone(intact))
	replaceBytes(intact, damaged)
	markerPath := filepath.Join(f.Directory, "chain", "corrupt")
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	err := recoverDirectory(f, service.RecoverOptions{})
	require.ErrorContains(t, err, "chain/corrupt")
	require.Equal(t, true, store.IsCorruption(err))

	replaceBytes(damaged, intact)
	require.NoError(t, recoverDirectory(f, service.RecoverOptions{}))
	_, err = os.Stat(markerPath)
	require.Equal(t, true, os.IsNotExist(err))
}

func TestIndexOfAbandonedBlocksIsRebuilt(t *testing.T) {
	for _, replacedCount := range []int{0, 6} {
		f, backup := newBackedUpFixture(t)
		payment, abandonedIndex := f.SignPayments(1)[0], filepath.Join(f.Directory, "index")
		f.ExpectStatus(payment, ledgerapi.StateFinal, 3)
		f.Directory = backup
		require.NoError(t, recoverDirectory(f, service.RecoverOptions{Waivers: abandonment}))
		f.RestartServer()
		f.ProduceBlocks(replacedCount)
		require.NoError(t, f.Close())
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(backup, "index")), os.Rename(abandonedIndex, filepath.Join(backup, "index"))))
		f.RestartServer()
		f.ProduceBlocks(6)
		f.ExpectStatus(payment, ledgerapi.StateUnknown, 0)
	}
}

func TestEmptyReplicaAsksAllOthersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		require.NoError(t, keyfile.Save(filepath.Join(directory, datadir.ProducerKeyFileName), ledgertest.NewProducerKey()))
		ctx, cancel := context.WithCancel(t.Context())
		var dialCount atomic.Int64
		membership := replication.Membership{
			Addresses: []string{"a:1", "b:1", "c:1", "d:1", "e:1"},
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				dialCount.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			},
		}
		results := make(chan error, 1)
		go func() {
			_, err := service.Open(ctx, directory, service.Config{WatermarkDirectory: t.TempDir(), Membership: membership})
			results <- err
		}()
		synctest.Wait()
		pendingCount := dialCount.Load()
		cancel()
		require.ErrorContains(t, <-results, "no other replica supplied one")
		require.Equal(t, 4, pendingCount)
	})
}
