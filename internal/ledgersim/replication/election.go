package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Replicas campaign in turn instead of at Raft's random times. Between continents, a round trip is a
// large part of any short random range, so random campaigns often split the vote
// (journal/ledger-replication.md). Only a leader's node is ticked, which disables the random timer.
const (
	// electionTicks without a heartbeat end the trust in a leader: five round trips between continents.
	electionTicks   = 15
	electionTimeout = electionTicks * tickInterval
	// turnTicks separates the campaigns of two replicas by more than a round trip.
	turnTicks = 4
	// retryTicks is added before a repeated campaign, so that slow disks can sync their votes.
	retryTicks = 10
	// candidacyDurationMax bounds the time in which a candidate of five replicas collects votes.
	candidacyDurationMax = (electionTicks + 5*turnTicks + retryTicks) * tickInterval
)

// electionTimer decides when a replica that does not lead campaigns.
type electionTimer struct {
	// silentTicks counts from the last message of a leader or the last vote for another replica.
	silentTicks  int
	lastLeaderID uint64
	campaignTime time.Time
}

func (s *session) tickElection() error {
	s.election.silentTicks++
	replicaCount := s.Peers.CountReplicas()
	// The replica after the last leader has turn 0.
	turn := (s.Peers.Index + replicaCount - int(s.election.lastLeaderID)) % replicaCount
	switch {
	case s.election.silentTicks == electionTicks:
		return s.node.ForgetLeader()
	case s.election.silentTicks > electionTicks+turn*turnTicks:
		s.election.silentTicks = -retryTicks
		s.election.campaignTime = time.Now()
		return s.node.Campaign()
	}
	return nil
}

// observeMessage restarts the timer if message, which led to status, came from the leader or won a vote.
func (t *electionTimer) observeMessage(message *raftpb.Message, status raft.BasicStatus) {
	isFromLeader := message.GetFrom() == status.Lead &&
		(message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgApp)
	switch {
	case message.GetTerm() != status.GetTerm():
	case isFromLeader:
		t.silentTicks = 0
		t.lastLeaderID = status.Lead
	case message.GetType() == raftpb.MsgVote && message.GetFrom() == status.GetVote():
		t.silentTicks = 0
	}
}

// checkCandidacy ends a candidacy that a pause of the process has prolonged. Its votes may come from a
// replica that has since lost its disk and can vote again (see copyAfterBarrier).
func (s *session) checkCandidacy() error {
	if time.Since(s.election.campaignTime) > candidacyDurationMax && s.node.BasicStatus().RaftState == raft.StateCandidate {
		return fmt.Errorf("%w: the process was paused during an election", errSessionEnded)
	}
	return nil
}
