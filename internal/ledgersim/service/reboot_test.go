package service_test

import (
	"strconv"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestRebootWhileAReplicaIsDownStopsThreeReplicasButNotFive(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(strconv.Itoa(replicaCount), func(t *testing.T) {
			const downIndex, rebootedIndex = 0, 1
			f := startReplicas(t, replicaCount, service.Config{})
			f.waitForRoles()
			f.ProduceBlocks(3)
			f.Stop(downIndex, rebootedIndex)
			f.Reboot(rebootedIndex)
			f.Start(rebootedIndex)
			running := f.indexes[1:]
			if replicaCount == 3 {
				f.expectNoService(rebootedIndex)
				f.Start(downIndex)
				running = f.indexes
			}
			f.useReplica(f.WaitForLeader(running...))
			require.Equal(t, 4, f.ProduceBlocks(1).Height)
		})
	}
}
