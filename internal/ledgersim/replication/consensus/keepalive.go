package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A keepalive is a heartbeat, or the answer to one, without a commit index or the context of a read. It only
// restarts a timeout, and neither Raft's safety nor a read depends on time.

// BuildKeepalive returns the message that tells the replica at index that this one runs in its term.
func (n *Node) BuildKeepalive(index int) *raftpb.Message {
	status, kind := n.raft.BasicStatus(), raftpb.MsgHeartbeatResp
	if status.RaftState == raft.StateLeader {
		kind = raftpb.MsgHeartbeat
	}
	return &raftpb.Message{Type: &kind, From: &status.ID, To: new(uint64(index) + 1), Term: new(status.GetTerm())}
}

// PostponeQuorumCheck keeps a leader from stepping down although it hears no follower, for one or two election timeouts.
// A follower assumes nothing about its leader, so that no load can delay the replacement of a dead one.
func (n *Node) PostponeQuorumCheck() {
	for _, index := range n.members.ListVoters() {
		if sent := n.BuildKeepalive(index); sent.GetType() == raftpb.MsgHeartbeat && index != n.storage.config.Index {
			// Step refuses only a message from outside the membership.
			_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: sent.To, To: sent.From, Term: sent.Term})
		}
	}
}
