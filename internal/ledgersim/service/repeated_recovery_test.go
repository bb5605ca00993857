package service_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// findExitingReplica recovers a ledger twice from one set of backups, first with a clock that differs by clockOffset. Replica 2
// then starts on the first recovery's branch, beside replica 0 on the second's. It returns the index of the one that exits.
func findExitingReplica(t *testing.T, clockOffset time.Duration) int {
	f := startReplicas(t, 3, service.Config{IsManual: true})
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

	f.Start(0, 2)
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
	require.Equal(t, 2, findExitingReplica(t, -time.Hour))
}

// LEDGER-83 is open: the abandoned branch has the greater term, so it wins the election.
func TestExpectedFailureReplicaOfAnEarlierRecoveryWithAClockAheadExits(t *testing.T) {
	if findExitingReplica(t, time.Hour) == 2 {
		t.Fatal("LEDGER-83 no longer shows; make this a regression test, and remove its row from README.md")
	}
	t.Log("expected failure LEDGER-83: the replica with the kept branch exited")
}

// LEDGER-81 is open for a backup that has no block after the recovery: the recovery's date covers the kept branch too.
func TestExpectedFailureBackupOfARecoveryWithAClockAheadAcceptsNoLaterLoss(t *testing.T) {
	var directory string
	var config service.Config
	parent := t
	synctest.Test(t, func(*testing.T) { // The clock of each bubble starts at the same time.
		directory, config = initProductionLedger(parent)
		time.Sleep(time.Hour)
		require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory, AbandonsLostBlocks: true}))
	})
	synctest.Test(t, func(t *testing.T) {
		backup := copyDirectory(t, directory)
		lost := require.Value(runTimedLedger(t, directory, config, service.HeadCheckDuration+5*time.Second, ledgerapi.SignedHeads{}))
		config.WatermarkDirectory = t.TempDir()
		require.Value(service.Recover(backup, service.RecoverOptions{WatermarkDirectory: config.WatermarkDirectory}))
		if _, err := runTimedLedger(t, backup, config, time.Second, lost); err != nil {
			t.Fatalf("LEDGER-81 no longer shows (%v); make this a regression test, and remove its row from README.md", err)
		}
		t.Log("expected failure LEDGER-81: the lost blocks' headers did not stop the ledger")
	})
}
