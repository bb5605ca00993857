package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// Status is what a joining replica learns about each replica, itself included.
type Status struct {
	Index        int    `json:"index"`
	AppliedIndex uint64 `json:"applied_index"`
	IsLeader     bool   `json:"is_leader"`
	IsConfirmed  bool   `json:"is_voter"`
	HasHadLeader bool   `json:"has_had_leader"`
	// Term names the replica's group if it is confirmed, and is otherwise the highest that it knows.
	Term uint64 `json:"term"`
	// Last is the last entry that the replica can supply.
	Last store.Position `json:"last"`
	// Committed is the last entry that it knows to be committed, even if its directory has lost that entry.
	Committed    store.Position `json:"committed"`
	Incarnations Incarnations   `json:"incarnations"`

	Address string `json:"address,omitempty"`
	// Memberships holds the applied membership, and then those of the later entries up to Last. It is never empty.
	Memberships memberships `json:"memberships,omitempty"`
	// Nonce identifies the present period in which the replica is unconfirmed, and is 0 outside one.
	Nonce    uint64   `json:"nonce,omitempty"`
	Recovery Recovery `json:"recovery,omitzero"`
	// Heads holds the newest blocks that the replica has published, and Objection those that have blocked its proposal.
	Heads     Heads `json:"heads,omitempty"`
	Objection Heads `json:"objection,omitempty"`
	// HasStaleHead is set from the start of a process until it first joins, if its head is older than Config.HeadAgeMax.
	HasStaleHead bool `json:"has_stale_head,omitempty"`
	IsProposing  bool `json:"is_proposing,omitempty"`
	// InfersCommits is set while the replica can publish an entry as a follower, without a leader that still runs.
	InfersCommits bool `json:"infers_commits,omitempty"`
	// Resumption is the one through which this process has entered its group, if any.
	Resumption Resumption `json:"resumption,omitzero"`
}

// GetStatus answers another replica's query.
func (s *Storage) GetStatus() Status {
	heads := s.config.StateMachine.ListHeads()
	isProposing, objection := s.proposals.describe()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log, current := s.config.Log, s.role.Load()
	status := Status{
		Index: s.config.Index, AppliedIndex: s.applied.Index, IsLeader: current.isLeader,
		IsConfirmed: s.unconfirmedCause == nil, HasHadLeader: log.State.HasHadLeader, Last: s.applied,
		Committed: selectNewer(s.watermark.Committed, log.State.Compacted), Incarnations: s.watermark.Incarnations,
		Nonce: s.nonce, Recovery: s.watermark.Recovery, Heads: heads, Objection: objection,
		HasStaleHead: !s.hasJoined.Load() && s.config.isHeadStale(heads.getLast()), IsProposing: isProposing, Resumption: s.resumption,
		InfersCommits: s.config.IsFast && s.unconfirmedCause == nil && s.hasJoined.Load() && s.getApplied().IsVoter(s.config.Index),
		Address:       s.config.Address, Memberships: s.listMemberships(),
	}
	if log.HasEntry(s.applied) {
		status.Last = log.GetLastPosition()
	}
	status.Term = max(current.term, log.State.Term, status.Last.Term, s.watermark.Term)
	return status
}

// LoadChain returns the chain that ends with the last block in the log.
func (s *Storage) LoadChain() (Chain, error) {
	s.mutex.Lock()
	applied := s.applied
	s.mutex.Unlock()
	tail, err := s.ExportTail(applied)
	if err != nil {
		return Chain{}, err
	}
	return s.config.StateMachine.LoadChain(tail)
}

// ExportTail returns the entries that follow previous, up to Status.Last.
func (s *Storage) ExportTail(previous store.Position) ([]*raftpb.Entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.config.Log.HasEntry(previous):
		return s.config.Log.ListEntriesAfter(previous.Index)
	case previous == s.applied:
		return nil, nil
	}
	return nil, fmt.Errorf("the log of replica %d lacks entry %d of term %d", s.config.Index, previous.Index, previous.Term)
}
