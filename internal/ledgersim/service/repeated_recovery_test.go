package service_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// findExitingReplica recovers a ledger twice from one set of backups, first with a clock that differs by clockOffset. Replica 2
// then starts on the first recovery's branch, beside replica 0 on the second's. It returns the index of the one that exits.
// With hasLeader, replicas 0 and 1 have elected a leader by then.
func findExitingReplica(t *testing.T, clockOffset time.Duration, hasLeader bool) int {
	if !hasLeader { // The leader must answer replica 2 within a wall-clock timeout.
		t.Parallel()
	}
	f := startReplicasSerially(t, 3, service.Config{IsManual: true})
	recoverReplicas := func() {
		for index, directory := range f.Directories {
			require.Value(service.Recover(directory, service.RecoverOptions{
				ReplicaIndex: &index, WatermarkDirectory: f.WatermarkDirectories[index], AbandonsLostBlocks: true,
			}))
		}
	}
	produceBlocks := func(indexes ...int) {
		f.useReplica(f.WaitForLeader(indexes...))
		f.produceBlocks(4)
		for _, index := range indexes {
			require.Value(f.Servers[index].Client.ListForks(t.Context())) // It waits until the replica has the blocks.
		}
		f.Stop(indexes...)
	}
	produceBlocks(f.indexes...)
	backups, firstTime := []string{copyDirectory(t, f.Directories[0]), copyDirectory(t, f.Directories[1])}, time.Now().Add(clockOffset)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(firstTime.Round(0)))
		recoverReplicas()
	})
	f.Start(f.indexes...)
	produceBlocks(f.indexes...)
	copy(f.Directories, backups)
	recoverReplicas()
	f.Start(0, 1)
	produceBlocks(0, 1)

	if hasLeader {
		f.Start(0, 1)
		f.WaitForLeader(0, 1)
		f.Start(2)
	} else {
		f.Start(0, 2)
	}
	exitedIndexes := make(chan int, 2)
	for _, index := range []int{0, 2} {
		server := f.Servers[index]
		go func() {
			if server.Run(t.Context()) != nil {
				exitedIndexes <- index
			}
		}()
	}
	select {
	case index := <-exitedIndexes:
		return index
	case <-time.After(hangTimeout):
		t.Fatalf("no replica exited within %s", hangTimeout)
		return -1
	}
}

func TestReplicaOfAnEarlierRecoveryExits(t *testing.T) {
	require.Equal(t, 2, findExitingReplica(t, -time.Hour, false))
}

func TestReplicaOfAnEarlierRecoveryWithAClockAheadExitsBesideALeader(t *testing.T) {
	require.Equal(t, 2, findExitingReplica(t, time.Hour, true))
}

// LEDGER-83 is open without a leader: the abandoned branch has the greater term, so it wins the election.
func TestExpectedFailureReplicaOfAnEarlierRecoveryWithAClockAheadExits(t *testing.T) {
	if findExitingReplica(t, time.Hour, false) == 2 {
		t.Fatal("LEDGER-83 no longer shows; make this a regression test, and remove its row from README.md")
	}
	t.Log("expected failure LEDGER-83: the replica with the kept branch exited")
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

// LEDGER-81 is open on a former machine, whose watermark still confirms the recovered directory.
func TestExpectedFailureFormerMachineOfARecoveryWithAClockAheadAcceptsNoLaterLoss(t *testing.T) {
	if err := showLostHeads(t, func(string, *service.Config) {}); err != nil {
		t.Fatalf("LEDGER-81 no longer shows (%v); make this a regression test, and remove its row from README.md", err)
	}
	t.Log("expected failure LEDGER-81: the lost blocks' headers did not stop the ledger")
}

func TestNodeCanStopReplicasThatWereRestoredToARecoveryWithAClockAhead(t *testing.T) {
	f := startReplicas(t, 3, service.Config{BlockInterval: time.Hour})
	f.waitForRoles()
	f.produceBlocks(1)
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
	f.produceBlocks(3)
	lost := f.fetchHeads(2, 3, 4)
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
