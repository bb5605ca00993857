package consensus_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/percentile"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// newContinentalCluster has round trips of 80 to 220 ms. Its leader sends blocks of 4 MiB to all followers
// through one link of 100 Mbit/s.
func newContinentalCluster(t *testing.T, seed uint64, replicaCount int) *cluster {
	c := newCluster(t, seed, replicaCount, conditions{
		delayMsMin: 40, delayMsMax: 110, transferMs: 336 * (replicaCount - 1), syncMsMax: 40, blockIntervalMs: 3000,
	})
	c.expectProgress("all replicas are new")
	return c
}

func TestNextBlockFollowsALostLeaderWithinSixSeconds(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			var delaysMs []int
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := newContinentalCluster(t, seed, replicaCount)
				c.runFor(c.random.IntN(c.blockIntervalMs))
				lossMs, lostTerm := c.nowMs, c.findLeader().process.getLeaderTerm()
				c.findLeader().killProcess()
				c.runUntil(60_000, func() bool {
					head := c.published[len(c.published)-1]
					return head.position.Term > lostTerm && head.command != ""
				})
				c.logEvent("the next block took %d ms", c.nowMs-lossMs)
				delaysMs = append(delaysMs, c.nowMs-lossMs)
			})
			slices.Sort(delaysMs)
			timelyCount, _ := slices.BinarySearch(delaysMs, 6001)
			t.Logf("median %d ms, p99 %d ms, maximum %d ms",
				percentile.FindNearestRank(delaysMs, 50), percentile.FindNearestRank(delaysMs, 99), slices.Max(delaysMs))
			require.Equal(t, len(delaysMs), timelyCount)
		})
	}
}

func TestSlowTransfersAndSyncsCauseNoElection(t *testing.T) {
	c := newContinentalCluster(t, 0, 3)
	c.runFor(10_000)
	termCount, blockCount := len(c.leaderByTerm), len(c.published)
	c.transferMs, c.syncMsMax = 8000, 3000
	c.runFor(300_000)
	require.Equal(t, termCount, len(c.leaderByTerm))
	require.Equal(t, true, len(c.published) > blockCount+10)
}
