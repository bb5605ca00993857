package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// TickInterval is the time between two calls of Node.Tick.
	TickInterval = 50 * time.Millisecond
	// ElectionTicks is the silence after which a follower considers its leader lost. With Config.IsFast it is the upper bound.
	ElectionTicks = 20
	// FastElectionTicks is the lower bound of that silence with Config.IsFast.
	FastElectionTicks = 10
)

// computeTimeoutTicks returns the silence of the leader with leaderID after which this replica votes for another.
func (n *Node) computeTimeoutTicks(leaderID uint64) int {
	if !n.storage.config.IsFast {
		return ElectionTicks
	}
	// The floor covers TCP's retransmission of a lost heartbeat, and a queue that doubles.
	path := n.paths[leaderID-1]
	floorTicks := int(max(2*path.RoundTripMin, 2*path.RoundTripPeak-path.RoundTripMin)/TickInterval) + 1
	return min(max(FastElectionTicks, floorTicks), ElectionTicks)
}

// detectLostLeader starts the first campaign after a leader's last heartbeat, without Raft's random delay. All followers
// campaign at once, and the tieBreaker selects the one that is nearest to a majority. Later campaigns use Raft's random
// timeout, because fixed turns can repeat a failure without end.
//
// The campaign follows the timeout by one tick, so that the other followers have timed out when its request arrives. One whose
// timeout is longer ignores the request, and answers it at that timeout.
func (n *Node) detectLostLeader() error {
	status, isCampaignDue := n.raft.BasicStatus(), n.isCampaignDue
	n.isCampaignDue = false
	switch {
	case status.RaftState != raft.StateFollower || status.GetTerm() != n.appendGate.term:
	case status.Lead == raft.None && isCampaignDue:
		return n.raft.Campaign()
	case status.Lead != raft.None && n.appendGate.heartbeatAgeTicks >= n.computeTimeoutTicks(status.Lead):
		n.isCampaignDue = true
		if err := n.raft.ForgetLeader(); err != nil || n.earlyRequest == nil {
			return err
		}
		return n.Step(n.earlyRequest)
	}
	return nil
}
