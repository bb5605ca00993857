package service_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// extendAndStop adds four blocks on the running replicas at indexes, and stops them.
func (f *replicaFixture) extendAndStop(indexes ...int) {
	f.useReplica(f.WaitForLeader(indexes...))
	f.ProduceBlocks(4)
	for _, index := range indexes {
		require.Value(f.Servers[index].Client.ListForks(f.T.Context())) // It waits until the replica has the blocks.
	}
	f.Stop(indexes...)
}

func (f *replicaFixture) hasLostHeads() bool {
	return slices.ContainsFunc(f.Directories, func(directory string) bool {
		_, err := os.Stat(filepath.Join(directory, "lost-heads.json"))
		return err == nil
	})
}

func TestReplicaStopsALeaderThatLacksItsFinalBlocks(t *testing.T) {
	t.Parallel()
	for _, isRebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("rebooted ", isRebooted), func(t *testing.T) {
			f := startReplicas(t, 3, service.Config{})
			f.extendAndStop(f.indexes...)
			backups := []string{copyDirectory(t, f.Directories[0]), copyDirectory(t, f.Directories[1])}
			f.Start(f.indexes...)
			f.extendAndStop(f.indexes...)
			copy(f.Directories, backups)
			f.Reboot(0, 1)
			for index := range backups {
				require.Value(f.recoverReplica(index))
			}
			f.Start(0, 1)
			f.WaitForLeader(0, 1)
			if isRebooted {
				f.Reboot(2)
				f.Start(2)
			}
			waittest.WaitUntil(t, "the leader has stored lost-heads.json", func() bool {
				if !isRebooted { // The request at an exit has a timeout, so the replica is restarted as by systemd.
					f.Start(2)
					_, _ = f.waitForExit(f.indexes...)
					f.Stop(2)
				}
				return f.hasLostHeads()
			})
		})
	}
}

// startOutdatedReplicas recovers and starts replicas 0 to 2 from backups at block 4. It returns their leader, and the heads of lost block 8.
func startOutdatedReplicas(t *testing.T, replicaCount int) (_ *replicaFixture, leader int, lost ledgerapi.SignedHeads) {
	f := startReplicas(t, replicaCount, service.Config{})
	f.extendAndStop(f.indexes...)
	backups := []string{copyDirectory(t, f.Directories[0]), copyDirectory(t, f.Directories[1]), copyDirectory(t, f.Directories[2])}
	f.Start(f.indexes...)
	f.waitForRoles()
	f.ProduceBlocks(4)
	lost = f.FetchHeads(6, 7, 8)
	f.Stop(f.indexes...)
	copy(f.Directories, backups)
	f.Reboot(0, 1, 2)
	for index := range backups {
		require.Value(f.recoverReplica(index))
	}
	f.Start(0, 1, 2)
	leader = f.WaitForLeader(0, 1, 2)
	f.useReplica(leader)
	return f, leader, lost
}

func TestLeaderOfThreeReplicasPassesLostHeadsToItsFollowers(t *testing.T) {
	expectLostHeadsOnFollowers(t, 3)
}

func TestLeaderOfFiveReplicasPassesLostHeadsToItsFollowers(t *testing.T) {
	expectLostHeadsOnFollowers(t, 5)
}

func expectLostHeadsOnFollowers(t *testing.T, replicaCount int) {
	f, _, lost := startOutdatedReplicas(t, replicaCount)
	require.Equal(t, true, f.Client.ShowHeads(t.Context(), lost) != nil)
	for index, directory := range f.Directories[:3] {
		_, err := f.waitForExit(index)
		require.ErrorContains(t, err, "lacks published blocks")
		require.Equal(t, lost, require.Value(service.LoadSignedHeads(filepath.Join(directory, "lost-heads.json"))))
	}
}

// startFollowersThatMissedLostHeads returns three outdated replicas, of which only the stopped formerLeader has lost-heads.json.
func startFollowersThatMissedLostHeads(t *testing.T) (_ *replicaFixture, formerLeader, newLeader int) {
	f, leader, lost := startOutdatedReplicas(t, 3)
	followers := []int{(leader + 1) % 3, (leader + 2) % 3}
	f.Stop(followers...)
	require.NoError(t, f.DecideLostHeads(lost, time.Now()))
	f.Stop(leader)
	require.Equal(t, true, f.hasLostHeads())

	f.Start(followers...)
	return f, leader, f.WaitForLeader(followers...)
}

func TestRefusedStartShowsTheLostHeadsToTheNewLeader(t *testing.T) {
	f, formerLeader, newLeader := startFollowersThatMissedLostHeads(t)
	waittest.WaitUntil(t, "the new leader has stored lost-heads.json", func() bool {
		// The request has a timeout, so the start is repeated as by systemd.
		_, err := service.Open(t.Context(), f.Directories[formerLeader], f.CreateConfig(formerLeader))
		require.ErrorContains(t, err, "as lost-heads.json proves")
		_, err = os.Stat(filepath.Join(f.Directories[newLeader], "lost-heads.json"))
		return err == nil
	})
	_, err := f.waitForExit(newLeader)
	require.ErrorContains(t, err, "lacks published blocks")
}

// LEDGER-130 is open if no follower receives the proof, and the leader that has exited is not started again.
func TestExpectedFailureFollowersThatMissTheLostHeadsReplaceNoBlock(t *testing.T) {
	f, _, newLeader := startFollowersThatMissedLostHeads(t)
	t.Log("if no block follows, LEDGER-130 no longer shows; make this a regression test, and remove its row from README.md")
	f.useReplica(newLeader)
	require.Equal(t, 5, f.ProduceBlocks(1).Height)
	t.Log("expected failure LEDGER-130: final block 5 was replaced")
}

// startBranchWithEqualTerm leaves replica 2 stopped with four blocks that replicas 0 and 1 lack. Their leader has the term of those blocks.
func startBranchWithEqualTerm(t *testing.T) *replicaFixture {
	f := startReplicas(t, 3, service.Config{})
	f.extendAndStop(f.indexes...)
	backups, watermarkBackups := slices.Clone(f.Directories), slices.Clone(f.WatermarkDirectories)
	startFromBackups := func(indexes ...int) (term uint64) {
		for _, index := range indexes {
			f.Directories[index], f.WatermarkDirectories[index] = copyDirectory(t, backups[index]), copyDirectory(t, watermarkBackups[index])
		}
		f.Start(indexes...)
		f.useReplica(f.WaitForLeader(indexes...))
		return require.Value(f.Client.GetReplicaStatus(t.Context())).Term
	}
	for { // A split vote increases the term of one branch.
		lostTerm := startFromBackups(f.indexes...)
		f.extendAndStop(2, 0, 1) // Replica 2 stops before another election can begin.
		if startFromBackups(0, 1) == lostTerm {
			return f
		}
		f.Stop(0, 1)
	}
}

func TestFollowerStopsALeaderOfAnEqualTermThatLacksItsFinalBlocks(t *testing.T) {
	f := startBranchWithEqualTerm(t)
	f.Start(2)
	waittest.WaitUntil(t, "the leader has stored lost-heads.json", f.hasLostHeads)
}

func TestReplicaThatCannotReplayABlockStopsALeaderOfAnEqualTerm(t *testing.T) {
	f := startBranchWithEqualTerm(t)
	f.ProduceBlocks(8)
	waittest.WaitUntil(t, "the leader has stored lost-heads.json", func() bool {
		f.Start(2) // The request at an exit has a timeout, so the replica is restarted as by systemd.
		_, _ = f.waitForExit(f.indexes...)
		f.Stop(2)
		return f.hasLostHeads()
	})
}

func TestRecoveryRefusesLoggedBlocksOfAnotherBranch(t *testing.T) {
	f := startBranchWithEqualTerm(t)
	f.ProduceBlocks(8)
	f.Stop(0, 1)
	logDirectory := filepath.Join(f.Directories[2], "raft")
	require.NoError(t, os.RemoveAll(logDirectory))
	require.NoError(t, os.CopyFS(logDirectory, os.DirFS(filepath.Join(f.Directories[0], "raft"))))
	f.Reboot(f.indexes...)
	_, err := f.recoverReplica(2)
	require.ErrorContains(t, err, "belongs to another branch")
	require.NoError(t, os.RemoveAll(logDirectory))
	recovery := require.Value(service.Recover(f.Directories[2], service.RecoverOptions{WatermarkDirectory: f.WatermarkDirectories[2]}))
	require.Equal(t, 8, recovery.Head.Height)
	f.ReplaceDisk(0)
	f.ReplaceDisk(1)
	f.Start(2, 0, 1)
	f.waitForRoles()
	f.expectHead(recovery.Head, f.indexes...)
}

func TestBlockProductionDoesNotReadTheAcceptedLosses(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true})
	path := filepath.Join(f.Directory, "accepted-losses.json")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	_, err := f.Client.Step(t.Context())
	require.NoError(t, require.Value(os.OpenFile(path, os.O_RDWR, 0)).Close()) // It ends a blocked read.
	require.NoError(t, err)
}
