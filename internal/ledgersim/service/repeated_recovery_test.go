package service_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// recoverTwice recovers a ledger twice from one set of backups, first with a clock that differs by clockOffset. It leaves replica 2
// stopped on the first recovery's branch, whose blocks are dated blockTimeOffset ahead, and the others on the second's.
// The second recovery includes the replicas at secondIndexes.
func recoverTwice(t *testing.T, clockOffset, blockTimeOffset time.Duration, secondIndexes []int) *replicaFixture {
	f := startReplicas(t, 3, service.Config{IsManual: true})
	recoverReplicas := func(indexes []int) {
		for _, index := range indexes {
			require.Value(service.Recover(f.Directories[index], service.RecoverOptions{
				ReplicaIndex: &index, WatermarkDirectory: f.WatermarkDirectories[index], AbandonsLostBlocks: true,
			}))
		}
	}
	f.extendAndStop(f.indexes...)
	backups, firstTime := []string{copyDirectory(t, f.Directories[0]), copyDirectory(t, f.Directories[1])}, time.Now().Add(clockOffset)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(firstTime.Round(0)))
		recoverReplicas(f.indexes)
	})
	f.Start(f.indexes...)
	f.waitForRoles()
	require.Value(f.StepAtTime(uint64(time.Now().Add(blockTimeOffset).UnixMilli())))
	f.extendAndStop(f.indexes...)
	copy(f.Directories, backups)
	recoverReplicas(secondIndexes)
	f.Start(0, 1)
	f.extendAndStop(0, 1)
	return f
}

// waitForExit returns the first of the replicas at indexes that fails, and its error.
func (f *replicaFixture) waitForExit(indexes ...int) (int, error) {
	exitedIndexes, results := make(chan int, len(indexes)), make([]error, len(f.Servers))
	for _, index := range indexes {
		server := f.Servers[index]
		go func() {
			if results[index] = server.Run(f.T.Context()); results[index] != nil {
				exitedIndexes <- index
			}
		}()
	}
	select {
	case index := <-exitedIndexes:
		return index, results[index]
	case <-time.After(servicetest.HangTimeout):
		f.T.Fatalf("no replica exited within %s", servicetest.HangTimeout)
		return -1, nil
	}
}

func (f *replicaFixture) expectDivergence(expectedIndex int) {
	f.T.Helper()
	index, err := f.waitForExit(f.indexes...)
	require.Equal(f.T, expectedIndex, index)
	require.ErrorContains(f.T, err, "lacks this directory's published Raft entry")
}

func TestReplicaOfAnEarlierRecoveryWithAClockAheadExitsBesideALeader(t *testing.T) {
	f := recoverTwice(t, time.Hour, 0, []int{0, 1, 2})
	f.Start(0, 1)
	f.WaitForLeader(0, 1)
	f.Start(2)
	f.expectDivergence(2)
}

// Two replicas have the same states with either clockOffset, so neither may exit before the third has started.
func TestReplicaOfAnEarlierRecoveryExits(t *testing.T) {
	t.Parallel()
	for _, clockOffset := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(clockOffset.String(), func(t *testing.T) {
			f := recoverTwice(t, clockOffset, 0, []int{0, 1, 2})
			f.Start(0, 2)
			f.expectNoService(0, 2)
			f.Start(1)
			f.expectDivergence(2)
			f.Stop(2)
			require.Equal(t, false, f.hasLostHeads())
			f.extendAndStop(0, 1)
		})
	}
}

// LEDGER-83 is open if the abandoned blocks are dated after the second recovery, like blocks that a later rollback has lost.
func TestExpectedFailureReplicaOfAnEarlierRecoveryWithBlocksDatedAheadStopsNoLeader(t *testing.T) {
	f := recoverTwice(t, time.Hour, 2*time.Hour, []int{0, 1, 2})
	f.Reboot(2)
	f.Start(0, 1)
	f.WaitForLeader(0, 1)
	f.Start(2)
	t.Log("if no replica exits, LEDGER-83 no longer shows; make this a regression test, and remove its row from README.md")
	_, err := f.waitForExit(0, 1)
	require.ErrorContains(t, err, "lacks published blocks")
	t.Log("expected failure LEDGER-83: the leader of the kept branch exited")
}

// LEDGER-83 is open if replica 2 has kept its watermark, whose incarnations of the others follow the second recovery's.
func TestExpectedFailureWatermarkOfAnEarlierRecoveryRevokesNoConfirmation(t *testing.T) {
	f := recoverTwice(t, time.Hour, 0, []int{0, 1})
	f.Start(0, 2)
	t.Log("if replica 0 stays confirmed, LEDGER-83 no longer shows; make this a regression test, and update its row in README.md")
	f.waitForRevocation(0)
	t.Log("expected failure LEDGER-83: the recovered replica needs another confirmation")
}

// Replica 0 receives the same incarnations from the future as in LEDGER-83, but here they belong to the later recovery.
func TestWatermarkOfALaterRecoveryWithAClockAheadRevokesAFormerMachine(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.extendAndStop(f.indexes...)
	backups, formerWatermarks := []string{copyDirectory(t, f.Directories[0]), copyDirectory(t, f.Directories[1])}, slices.Clone(f.WatermarkDirectories[:2])
	f.Reboot(f.indexes...)
	recoveryTime := time.Now().Add(time.Hour).Round(0)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(recoveryTime))
		for _, index := range f.indexes {
			require.Value(f.recoverReplica(index))
		}
	})
	f.Start(f.indexes...)
	f.extendAndStop(f.indexes...)
	copy(f.Directories, backups)
	copy(f.WatermarkDirectories, formerWatermarks)
	f.Start(0, 2)
	f.waitForRevocation(0)
	f.Stop(2)
	f.Start(1)
	f.expectNoService(0, 1)
}

func (f *replicaFixture) waitForRevocation(index int) {
	path := require.Value(filepath.Glob(filepath.Join(f.WatermarkDirectories[index], fmt.Sprintf("*-%d.watermark", index))))[0]
	waittest.WaitUntil(f.T, fmt.Sprintf("replica %d has lost its confirmation", index), func() bool {
		return bytes.Contains(require.Value(os.ReadFile(path)), []byte(`"replica_count":0`))
	})
}

// showLostHeads recovers a ledger with a clock that is ahead, and runs a copy of it on another machine. It then calls prepareStart
// on the original, which has no block after the recovery, and returns the result of a run that is shown the copy's heads.
func showLostHeads(t *testing.T, prepareStart func(directory string, config *service.Config)) (err error) {
	var directory string
	var config service.Config
	parent := t
	synctest.Test(t, func(*testing.T) { // The clock of each bubble starts at the same time.
		directory, config = initProductionLedger(parent)
		time.Sleep(time.Hour)
		require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AbandonsLostBlocks: true}))
	})
	synctest.Test(t, func(t *testing.T) {
		moved, movedConfig := copyDirectory(t, directory), config
		movedConfig.WatermarkDirectory = t.TempDir()
		require.Value(service.Recover(moved, service.RecoverOptions{WatermarkDirectory: movedConfig.WatermarkDirectory}))
		lost := require.Value(runTimedLedger(t, moved, movedConfig, service.HeadCheckDuration+5*time.Second, ledgerapi.SignedHeads{}))
		prepareStart(directory, &config)
		_, err = runTimedLedger(t, directory, config, time.Second, lost)
	})
	return err
}

func TestBackupOfARecoveryWithAClockAheadAcceptsNoLaterLoss(t *testing.T) {
	require.ErrorContains(t, showLostHeads(t, func(directory string, config *service.Config) {
		config.WatermarkDirectory = t.TempDir()
		require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AcceptsLoss: true}))
	}), "lacks published blocks")
}

func TestFormerMachineOfARecoveryWithAClockAheadAcceptsNoLaterLoss(t *testing.T) {
	require.ErrorContains(t, showLostHeads(t, func(string, *service.Config) {}), "lacks published blocks")
	require.ErrorContains(t, showLostHeads(t, func(string, *service.Config) { time.Sleep(2 * time.Hour) }), "lacks published blocks")
}

func TestSecondRecoveryAbandonsTheBlocksAfterARecoveryWithAClockAhead(t *testing.T) {
	require.NoError(t, showLostHeads(t, func(directory string, config *service.Config) {
		require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AbandonsLostBlocks: true}))
	}))
}

func TestRecoveryWithACorrectClockKeepsTheBranchNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, config := initProductionLedger(t)
		require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AbandonsLostBlocks: true}))
		heads := require.Value(runTimedLedger(t, directory, config, service.HeadCheckDuration+3*time.Second, ledgerapi.SignedHeads{}))
		require.Equal(t, 0, require.Value(ledger.DecodeHeader(heads.Headers[2])).Branch)
	})
}

func TestNodeCanStopReplicasThatWereRestoredToARecoveryWithAClockAhead(t *testing.T) {
	f := startReplicas(t, 3, service.Config{BlockInterval: time.Hour})
	f.waitForRoles()
	f.ProduceBlocks(1)
	for _, server := range f.Servers {
		require.Value(server.Client.ListForks(t.Context())) // It waits until the replica has the block.
	}
	f.Stop(f.indexes...)
	var backups []string
	recoveryTime := time.Now().Add(time.Hour).Round(0)
	for index, directory := range f.Directories {
		synctest.Test(t, func(*testing.T) {
			time.Sleep(time.Until(recoveryTime))
			require.Value(service.Recover(directory, service.RecoverOptions{
				ReplicaIndex: &index, WatermarkDirectory: f.WatermarkDirectories[index], AbandonsLostBlocks: true,
			}))
		})
		backups = append(backups, copyDirectory(t, directory))
	}
	f.Start(f.indexes...)
	f.waitForRoles()
	require.Equal(t, true, f.BeginHeadCheck(t.Context()))
	f.ProduceBlocks(3)
	lost := f.FetchHeads(2, 3, 4)
	f.Stop(f.indexes...)
	f.Reboot(f.indexes...)
	copy(f.Directories, backups)
	f.Start(f.indexes...)
	leader, _ := f.waitForRoles()
	require.Equal(t, true, f.BeginHeadCheck(t.Context()))
	f.ExtendHeadCheck(time.Hour)
	require.Equal(t, true, f.Client.ShowHeads(t.Context(), lost) != nil)
	_, err := os.Stat(filepath.Join(f.Directories[leader], "lost-heads.json"))
	require.NoError(t, err)
}
