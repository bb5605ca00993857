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

	// A replica of release 4d932fe omits the fields below.

	Term uint64 `json:"term"`
	// Last is the last entry that the replica can supply.
	Last store.Position `json:"last"`
	// Committed is the last entry that it knows to be committed, even if its directory has lost that entry.
	Committed store.Position `json:"committed"`

	// The fields below are as in the Watermark. A replica of release c6e7c95 omits them.

	AwaitsHeads     bool         `json:"awaits_heads"`
	Incarnations    Incarnations `json:"incarnations"`
	HasAppliedEntry bool         `json:"has_applied_entry"`
}

// knowsIncarnations is false for a replica of an older release, which ignores announcements, and for one that has not
// taken part since its upgrade.
func (s Status) knowsIncarnations() bool { return s.HasAppliedEntry || s.Incarnations[s.Index] > 0 }

// GetStatus answers another replica's query.
func (s *Storage) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log, current := s.config.Log, s.role.Load()
	status := Status{
		Index: s.config.Index, AppliedIndex: s.applied.Index, IsLeader: current.isLeader,
		IsConfirmed: s.unconfirmedCause == nil, HasHadLeader: log.State.HasHadLeader,
		Term: max(current.term, log.State.Term, s.applied.Term, s.watermark.Term), Last: s.applied,
		Committed:   selectNewer(s.watermark.Committed, log.State.Compacted),
		AwaitsHeads: s.watermark.AwaitsHeads, Incarnations: s.watermark.Incarnations, HasAppliedEntry: s.watermark.HasAppliedEntry,
	}
	if log.HasEntry(s.applied) {
		status.Last = log.GetLastPosition()
	}
	return status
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
