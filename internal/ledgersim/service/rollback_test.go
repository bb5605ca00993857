package service_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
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
	f := startReplicas(t, 3, service.Config{})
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
	f.expectNoService(moved, lagging)

	f.Start(lost)
	f.waitForRoles()
	f.expectHead(published, f.indexes...)
}

func TestLeaderWaitsForHeadsOnlyAfterAMajorityHasRebooted(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	f.ProduceBlocks(3)
	for _, rebooted := range [][]int{{0, 1}, nil} {
		f.Stop(f.indexes...)
		f.Reboot(rebooted...)
		f.Start(f.indexes...)
		f.waitForRoles()
		require.Equal(t, true, f.QueryAwaitsHeads(t.Context()))
	}
	f.ProduceBlocks(1)
	for _, server := range f.Servers {
		require.Value(server.Client.ListForks(t.Context())) // It waits until the replica has the block.
	}
	_, followers := f.waitForRoles()
	f.Stop(followers[0])
	f.Reboot(followers[0])
	f.Start(followers[0])
	f.waitForRoles()
	require.Equal(t, false, f.QueryAwaitsHeads(t.Context()))
}

// runTimedLedger produces timed blocks for duration, and then shows the ledger shown unless that is empty.
// It returns the ledger's last three headers, and the result of Run.
func runTimedLedger(
	t *testing.T, directory string, config service.Config, duration time.Duration, shown ledgerapi.SignedHeads,
) (heads ledgerapi.SignedHeads, _ error) {
	producer := require.Value(service.Open(t.Context(), directory, config))
	defer func() { require.NoError(t, producer.Close()) }()
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error, 1)
	go func() { results <- producer.Run(ctx) }()
	time.Sleep(duration + time.Millisecond)
	for height := 0; ; height++ {
		response := servicetest.RecordResponse(producer.Handler(), servicetest.NewLocalRequest(fmt.Sprint("GET /v1/blocks/", height), ""))
		if response.Code != http.StatusOK {
			break
		}
		heads.Headers = append(heads.Headers[max(0, len(heads.Headers)-2):], ledger.CutSignedHeader(response.Body.Bytes()))
	}
	if len(shown.Headers) > 0 {
		request := servicetest.NewLocalRequest("POST /v1/heads", string(require.Value(json.Marshal(shown))))
		require.Equal(t, true, servicetest.RecordResponse(producer.Handler(), request).Code >= http.StatusConflict)
	}
	synctest.Wait()
	cancel()
	return heads, <-results
}

func TestNodesCanStopARecoveredLedgerOnlyUntilTheLossIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, config := initProductionLedger(t)
		backupHeads := require.Value(runTimedLedger(t, directory, config, 3*time.Second, ledgerapi.SignedHeads{}))
		first, second := copyDirectory(t, directory), copyDirectory(t, directory)
		lost := require.Value(runTimedLedger(t, directory, config, 5*time.Second, ledgerapi.SignedHeads{}))
		options := service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, DiscardsWatermark: true, AcceptsLoss: true}

		require.Value(service.Recover(first, options))
		heads, err := runTimedLedger(t, first, config, service.HeadCheckDuration-time.Second, lost)
		require.Equal(t, backupHeads, heads)
		require.ErrorContains(t, err, "lacks published blocks")
		require.Value(service.Recover(first, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AbandonsLostBlocks: true}))
		require.Value(runTimedLedger(t, first, config, time.Second, lost))

		require.Value(service.Recover(second, options))
		require.Value(runTimedLedger(t, second, config, 2*service.HeadCheckDuration, lost))
		require.Value(service.Recover(second, options))
		require.Value(runTimedLedger(t, second, config, time.Second, lost))
	})
}

func TestLeaderLearnsOfALossThatAnotherReplicasOperatorAccepted(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	f.Stop(f.indexes...)
	backup := copyDirectory(t, f.Directories[0])
	f.Start(f.indexes...)
	f.waitForRoles()
	f.ProduceBlocks(3)
	lost := f.FetchHeads(1, 2, 3)
	f.Stop(f.indexes...)
	f.Reboot(f.indexes...)
	f.Directories[0] = backup
	f.ReplaceDisk(1)
	f.ReplaceDisk(2)
	require.Value(service.Recover(backup, service.RecoverOptions{ReplicaIndex: new(0), WatermarkDirectory: f.WatermarkDirectories[0], AbandonsLostBlocks: true}))
	f.Start(f.indexes...)
	leader, _ := f.waitForRoles()
	require.NoError(t, os.Remove(filepath.Join(f.Directories[leader], "accepted-losses.json")))
	servicetest.ExpectStatusCode(t, f.Client.ShowHeads(t.Context(), lost), http.StatusConflict)
	require.Equal(t, 1, f.ProduceBlocks(1).Height)
}

func TestRecoveryAcceptsADifferentBlockOnlyAfterAFork(t *testing.T) {
	f, backup := newBackedUpFixture(t)
	orphaned, published := f.FetchHeads(5, 6, 7), f.FetchHeads(1, 2, 3)
	header := require.Value(ledger.DecodeHeader(published.Headers[2]))
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	require.NoError(t, recoverDirectory(f, service.RecoverOptions{Heads: []ledgerapi.SignedHeads{orphaned}}))

	reported := service.NodeBlock{BlockRef: ledger.BlockRef{Height: 3, Hash: header.ComputeHash(ledgertest.ChainID)}, TimestampMs: header.TimestampMs, HeadHeight: 3}
	for _, isForked := range []bool{false, true} {
		f.Directory = copyDirectory(t, backup)
		require.NoError(t, recoverDirectory(f, service.RecoverOptions{DiscardsWatermark: true}))
		f.RestartServer()
		if isForked {
			require.Value(f.Fork(1, ledgerapi.ForkReorder))
		} else {
			f.ProduceBlocks(1)
		}
		require.ErrorContains(t, recoverDirectory(f, service.RecoverOptions{Heads: []ledgerapi.SignedHeads{published}}), "a node has another block")
		require.ErrorContains(t, recoverDirectory(f, service.RecoverOptions{NodeBlocks: []service.NodeBlock{reported}}), "a node has another block 3")
	}
}

func TestRefusedStartDoesNotRevokeTheNextOne(t *testing.T) {
	for _, hasOldDirectory := range []bool{false, true} {
		t.Run(fmt.Sprint("old directory ", hasOldDirectory), func(t *testing.T) {
			f := startReplicas(t, 3, service.Config{})
			f.waitForRoles()
			f.Stop(0)
			backup := copyDirectory(t, f.Directories[0])
			f.Start(0)
			f.waitForRoles()
			f.Stop(2)
			f.useReplica(f.WaitForLeader(0, 1))
			published := f.ProduceBlocks(3)
			f.Stop(0)
			directory, watermarkDirectory := f.Directories[0], f.WatermarkDirectories[0]
			if hasOldDirectory {
				f.Directories[0] = backup
			} else {
				f.Reboot(0)
			}
			f.Start(0)
			f.expectNoService(0)
			f.Stop(0)

			f.Directories[0], f.WatermarkDirectories[0] = directory, watermarkDirectory
			f.Start(0)
			f.WaitForLeader(0, 1)
			f.expectHead(published, 0, 1)
		})
	}
}

func TestRecoveryOutranksTheWatermarkOnAnotherMachine(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	f.Stop(0)
	formerWatermarks := f.WatermarkDirectories[0]
	f.Reboot(0)
	f.Start(0)
	f.waitForRoles()
	published := f.ProduceBlocks(1)
	f.Stop(f.indexes...)
	f.WatermarkDirectories[0] = formerWatermarks
	for index := range 2 {
		require.Value(f.recoverReplica(index))
	}
	f.Start(0, 1)
	f.WaitForLeader(0, 1)
	f.expectHead(published, 0, 1)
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

func TestLossThatALaggingReplicaAcceptedStillLetsNodesObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, config := initProductionLedger(t)
		var backups []string
		for range 2 {
			require.Value(runTimedLedger(t, directory, config, 2*time.Second, ledgerapi.SignedHeads{}))
			backups = append(backups, copyDirectory(t, directory))
		}
		lost := require.Value(runTimedLedger(t, directory, config, 5*time.Second, ledgerapi.SignedHeads{}))
		options := service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, DiscardsWatermark: true, AcceptsLoss: true}
		require.Value(service.Recover(backups[0], options))
		require.Value(service.Recover(backups[1], options))
		require.NoError(t, os.Rename(filepath.Join(backups[0], "accepted-losses.json"), filepath.Join(backups[1], "accepted-losses.json")))
		_, err := runTimedLedger(t, backups[1], config, time.Second, lost)
		require.ErrorContains(t, err, "lacks published blocks")
	})
}

func TestIndexOfAbandonedBlocksIsRebuilt(t *testing.T) {
	for _, replacedCount := range []int{0, 6} {
		f, backup := newBackedUpFixture(t)
		payment, abandonedIndex := f.SignPayments(1)[0], filepath.Join(f.Directory, "index")
		f.ExpectStatus(payment, ledgerapi.StateFinal, 3)
		f.Directory = backup
		require.NoError(t, recoverDirectory(f, service.RecoverOptions{AbandonsLostBlocks: true}))
		f.RestartServer()
		f.ProduceBlocks(replacedCount)
		require.NoError(t, f.Close())
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(backup, "index")), os.Rename(abandonedIndex, filepath.Join(backup, "index"))))
		f.RestartServer()
		f.ProduceBlocks(6)
		f.ExpectStatus(payment, ledgerapi.StateUnknown, 0)
	}
}

func TestNodeCanStopASingleReplicaOnItsFormerMachine(t *testing.T) {
	for _, formerDuration := range []time.Duration{0, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			former, formerConfig := initProductionLedger(t)
			if formerDuration > 0 {
				require.Value(runTimedLedger(t, former, formerConfig, formerDuration, ledgerapi.SignedHeads{}))
			}
			moved, config := copyDirectory(t, former), formerConfig
			config.WatermarkDirectory = t.TempDir()
			require.Value(service.Recover(moved, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory}))
			published := require.Value(runTimedLedger(t, moved, config, 2*service.HeadCheckDuration, ledgerapi.SignedHeads{}))

			heads, err := runTimedLedger(t, former, formerConfig, service.HeadCheckDuration-time.Second, published)
			require.ErrorContains(t, err, "lacks published blocks")
			require.Equal(t, uint64(formerDuration/time.Second), require.Value(ledger.DecodeHeader(heads.Headers[len(heads.Headers)-1])).Height)
		})
	}
}

func TestRecoveryWithAClockAheadAcceptsNoLaterLoss(t *testing.T) {
	var directory string
	var config service.Config
	var abandoned ledgerapi.SignedHeads
	parent := t
	synctest.Test(t, func(t *testing.T) { // The clock of each bubble starts at the same time.
		directory, config = initProductionLedger(parent)
		require.Value(runTimedLedger(t, directory, config, time.Second, ledgerapi.SignedHeads{}))
		backup := copyDirectory(parent, directory)
		abandoned = require.Value(runTimedLedger(t, directory, config, 5*time.Second, ledgerapi.SignedHeads{}))
		time.Sleep(365 * 24 * time.Hour)
		directory = backup
		require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AbandonsLostBlocks: true}))
	})
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Minute)
		require.Value(runTimedLedger(t, directory, config, service.HeadCheckDuration+2*time.Second, abandoned))
		backup := copyDirectory(t, directory)
		lost := require.Value(runTimedLedger(t, directory, config, 5*time.Second, ledgerapi.SignedHeads{}))
		for _, downtime := range []time.Duration{0, 366 * 24 * time.Hour} { // The second ends after the recovery's date.
			time.Sleep(downtime)
			restored := copyDirectory(t, backup)
			config.WatermarkDirectory = t.TempDir()
			require.Value(service.Recover(restored, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory}))
			require.Value(runTimedLedger(t, restored, config, time.Second, abandoned))
			_, err := runTimedLedger(t, restored, config, time.Second, lost)
			require.ErrorContains(t, err, "lacks published blocks")
		}
	})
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
