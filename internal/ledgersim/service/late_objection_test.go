package service_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestHeadsWithinTheHeadCheckStopTheLeaderIfItDecidesAfterTheCheck(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.extendAndStop(f.indexes...)
	backups := []string{copyDirectory(t, f.Directories[0]), copyDirectory(t, f.Directories[1]), copyDirectory(t, f.Directories[2])}
	f.Start(f.indexes...)
	f.waitForRoles()
	f.ProduceBlocks(4)
	lostHeads := f.FetchHeads(6, 7, 8)
	f.Stop(f.indexes...)
	copy(f.Directories, backups)
	f.Reboot(f.indexes...)
	objectionTime := time.Now().Add(-time.Hour)
	for index, directory := range backups {
		require.Value(service.Recover(directory,
			service.RecoverOptions{ReplicaIndex: &index, WatermarkDirectory: f.WatermarkDirectories[index], AcceptsLoss: true}))
	}
	f.Start(f.indexes...)
	leader, _ := f.waitForRoles()
	require.Equal(t, true, f.BeginHeadCheck(t.Context()))
	f.ExtendHeadCheck(-time.Hour) // The check has ended, but after objectionTime.
	require.NoError(t, f.DecideLostHeads(lostHeads, objectionTime))
	_, err := os.Stat(filepath.Join(f.Directories[leader], "lost-heads.json"))
	require.NoError(t, err)
}
