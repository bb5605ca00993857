package consensus_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/percentile"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

const regionA, regionB, regionC, regionD = 0, 1, 2, 3

// newFastCluster returns the fast profile's reference network, with a leader in leaderRegion.
func newFastCluster(t *testing.T, seed uint64, leaderRegion int) *cluster {
	c := newCluster(t, seed, 5, conditions{regions: []int{regionA, regionB, regionC, regionD, regionA}, syncMsMax: 5, blockIntervalMs: 250})
	c.expectProgress("all replicas are new")
	for c.regions[c.findLeader().index] != leaderRegion {
		c.findLeader().process.node.HandOver(leaderRegion)
		c.runFor(1500)
		c.expectProgress("the leader has handed over")
	}
	c.runFor(1000 + c.random.IntN(c.blockIntervalMs))
	return c
}

// measureFailover returns the time from injectFault until the first block of another term is published.
func (c *cluster) measureFailover(injectFault func(leader *replica)) (delayMs int) {
	faultMs, lostTerm := c.nowMs, c.findLeader().process.getLeaderTerm()
	injectFault(c.findLeader())
	c.runUntil(60_000, func() bool {
		head := c.published[len(c.published)-1]
		return head.position.Term > lostTerm && head.command != ""
	})
	return c.nowMs - faultMs
}

func (r *replica) cutOffRegion() {
	for from := range r.replicas {
		for to := range r.replicas {
			r.isCut[from][to] = (r.regions[from] == r.regions[r.index]) != (r.regions[to] == r.regions[r.index])
		}
	}
}

func TestFastLedgerHasItsNextBlockWithinOneAndAHalfSeconds(t *testing.T) {
	for name, test := range map[string]struct {
		leaderRegion int
		injectFault  func(*replica)
	}{
		"the leader is killed":    {regionA, (*replica).killProcess},
		"region A is cut off":     {regionA, (*replica).cutOffRegion},
		"region D is cut off":     {regionD, (*replica).cutOffRegion},
		"the leader's disk hangs": {regionA, func(r *replica) { r.syncDelayMs = 100_000 }},
	} {
		t.Run(name, func(t *testing.T) {
			var delaysMs []int
			runSeeds(t, func(t *testing.T, seed uint64) {
				delaysMs = append(delaysMs, newFastCluster(t, seed, test.leaderRegion).measureFailover(test.injectFault))
			})
			slices.Sort(delaysMs)
			t.Logf("median %d ms, p99 %d ms", percentile.FindNearestRank(delaysMs, 50), percentile.FindNearestRank(delaysMs, 99))
			if delayMs := slices.Max(delaysMs); delayMs > 1500 {
				t.Errorf("the next block took %d ms, expected at most 1500", delayMs)
			}
		})
	}
}

func TestLeaderHandsOverOnlyIfItsDiskIsSlowerThanTheOthers(t *testing.T) {
	for name, test := range map[string]struct{ leaderDelayMs, followerDelayMs, expectedElectionCount int }{
		"one slow disk": {200, 0, 1}, "one disk that keeps the cadence": {60, 0, 0}, "only slow disks": {400, 400, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFastCluster(t, 0, regionA)
			termCount := len(c.leaderByTerm)
			for _, r := range c.replicas {
				r.syncDelayMs = test.followerDelayMs
			}
			c.findLeader().syncDelayMs = test.leaderDelayMs
			c.runFor(70_000)
			require.Equal(t, test.expectedElectionCount, len(c.leaderByTerm)-termCount)
		})
	}
}

func TestLostSuccessorCostsOneElection(t *testing.T) {
	c := newFastCluster(t, 0, regionA)
	delayMs := c.measureFailover(func(leader *replica) {
		leader.process.node.HandOver(regionD)
		c.replicas[regionD].killProcess()
	})
	if delayMs > 3000 {
		t.Errorf("the next block took %d ms, expected at most 3000", delayMs)
	}
}

func TestFollowerAnswersAnEarlyPreVoteAtATimeoutThatFollowsTheRoundTrips(t *testing.T) {
	const ms = time.Millisecond
	for path, expectedTicks := range map[consensus.Path]int{
		{RoundTripMin: 220 * ms, RoundTripPeak: 300 * ms}: 10, {RoundTripMin: 340 * ms, RoundTripPeak: 340 * ms}: 14,
		{RoundTripMin: 70 * ms, RoundTripPeak: 400 * ms}: 15, {RoundTripPeak: time.Minute}: 20,
	} {
		n := newDrivenNodeOfProfile(t, true)
		n.SetPaths(consensus.Paths{1: path})
		n.receiveMessage(newMessage(raftpb.MsgHeartbeat, 2, 3))
		n.receiveMessage(newMessage(raftpb.MsgPreVote, 3, 4))
		tickCount := 0
		for ; n.takeSent(raftpb.MsgPreVoteResp) == nil && tickCount <= consensus.ElectionTicks; tickCount++ {
			require.NoError(t, n.advanceTicks(1))
		}
		require.Equal(t, expectedTicks, tickCount)
	}
}
