package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// With Config.IsFast, every replica sends its acknowledgements to all others. A follower then applies Raft's commit rule
// itself, up to a round trip before the leader's notice would arrive (journal/ledger-fast-blocks.md). Two arguments assumed
// that only a leader commits: Node.coverUncommitted restores that for reads, and Status.InfersCommits for a resume.

// acknowledgements holds, by replica, the last index up to which its synced log equals that of the leader of term.
type acknowledgements struct {
	term    uint64
	indexes [IndexCount]uint64
}

// recordMessage reports whether message is an acknowledgement that a does not have yet.
func (a *acknowledgements) recordMessage(message *raftpb.Message) (isNew bool) {
	senderIndex := message.GetFrom() - 1
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() || message.GetTerm() < a.term || senderIndex >= IndexCount {
		return false
	}
	if message.GetTerm() > a.term {
		*a = acknowledgements{term: message.GetTerm()}
	}
	isNew = message.GetIndex() > a.indexes[senderIndex]
	a.indexes[senderIndex] = max(a.indexes[senderIndex], message.GetIndex())
	return isNew
}

// findMajorityIndex returns the highest index that a majority of voters has acknowledged.
func (a *acknowledgements) findMajorityIndex(voters []int) uint64 {
	var sorted []uint64
	for _, voter := range voters {
		sorted = append(sorted, a.indexes[voter])
	}
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}

// shareAcknowledgement copies response, which follows this replica's write, to the voters that it is not addressed to.
func (n *Node) shareAcknowledgement(response *raftpb.Message) {
	config := n.storage.config
	if !config.IsFast || !n.acknowledgements.recordMessage(response) {
		return
	}
	for _, index := range n.members.ListVoters() {
		if id := uint64(index) + 1; id != response.GetFrom() && id != response.GetTo() {
			n.ready.Messages = append(n.ready.Messages, &raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: new(response.GetFrom()), To: new(id), Term: new(response.GetTerm()), Index: new(response.GetIndex()),
			})
		}
	}
}

// inferCommit advances a follower's commit index to an entry of the present term that it and a majority have acknowledged in that term.
func (n *Node) inferCommit() {
	config, status := n.storage.config, n.raft.BasicStatus()
	if !config.IsFast || status.RaftState != raft.StateFollower || status.Lead == raft.None || status.GetTerm() != n.acknowledgements.term {
		return
	}
	// The leader may count by another membership until this replica has applied every change.
	if n.lastChangeIndex > n.applied.Index || !n.members.IsVoter(config.Index) {
		return
	}
	index := min(n.acknowledgements.findMajorityIndex(n.members.ListVoters()), n.acknowledgements.indexes[config.Index])
	if term, err := config.Log.Term(index); err == nil && term == status.GetTerm() && index > status.GetCommit() {
		// A heartbeat is the library's only input for a commit index. Step refuses only a message from outside the membership.
		_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &status.Lead, To: &status.ID, Term: &term, Commit: &index})
	}
}

func (n *Node) recordChanges(appended []*raftpb.Entry) {
	for _, entry := range appended {
		if isChange(entry) {
			n.lastChangeIndex = max(n.lastChangeIndex, entry.GetIndex())
		}
	}
}

// coverUncommitted makes the leader's answers to reads name its last entry, which a follower may have published already.
func (n *Node) coverUncommitted(output raft.Ready) {
	if len(output.Entries) > 0 {
		n.lastIndex = output.Entries[len(output.Entries)-1].GetIndex()
	}
	if !n.storage.config.IsFast {
		return
	}
	for _, message := range output.Messages {
		if message.GetType() == raftpb.MsgReadIndexResp {
			message.Index = new(n.lastIndex)
		}
	}
	if n.raft.BasicStatus().RaftState == raft.StateLeader {
		for index := range output.ReadStates {
			output.ReadStates[index].Index = n.lastIndex
		}
	}
}
