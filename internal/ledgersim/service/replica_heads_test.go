package service_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

// extendAndStop adds four blocks on the running replicas at indexes, and stops them.
func (f *replicaFixture) extendAndStop(indexes ...int) {
	f.useReplica(f.WaitForLeader(indexes...))
	f.produceBlocks(4)
	for _, index := range indexes {
		require.Value(f.Servers[index].Client.ListForks(f.t.Context())) // It waits until the replica has the blocks.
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

func TestBlockProductionDoesNotReadTheAcceptedLosses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, service.Config{EnableAdmin: true})
	path := filepath.Join(f.directory, "accepted-losses.json")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	_, err := f.Client.Step(t.Context())
	require.NoError(t, require.Value(os.OpenFile(path, os.O_RDWR, 0)).Close()) // It ends a blocked read.
	require.NoError(t, err)
}
