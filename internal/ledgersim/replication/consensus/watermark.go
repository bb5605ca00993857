package consensus

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// Watermark is the least that a replica's directory must hold. It is saved after each sync, and before the
// vote, acknowledgement or publication that depends on the sync. The zero value means that nothing is known.
type Watermark struct {
	ReplicaCount int            `json:"replica_count"`
	Term         uint64         `json:"term"`
	Vote         uint64         `json:"vote"`
	Last         store.Position `json:"last"`
	// Committed is the last entry that the replica may have published.
	Committed store.Position `json:"committed"`
	// AwaitsHeads is set from a confirmation that relied on disks alone until the next published block. All those
	// disks may be old, and then only the nodes can tell.
	AwaitsHeads  bool         `json:"awaits_heads"`
	Incarnations Incarnations `json:"incarnations"`
	// HasAppliedEntry is set by the first applied entry. Release c6e7c95 erases it together with Incarnations.
	HasAppliedEntry bool `json:"has_applied_entry"`
}

// WatermarkStore may lose its Watermark, but must never return an older one than the last that it saved.
type WatermarkStore interface {
	LoadWatermark() (Watermark, error)
	SaveWatermark(Watermark) error
}

// checkDirectory returns an error unless log and a state machine at applied hold everything in w.
func (w Watermark) checkDirectory(log *store.RaftLog, applied store.Position) error {
	state := log.State
	switch {
	case w.ReplicaCount != state.ReplicaCount && w.Committed.Compare(selectNewer(applied, log.GetLastPosition())) > 0:
		return fmt.Errorf("the directory is old or damaged: it lacks the published Raft entry %d of term %d", w.Committed.Index, w.Committed.Term)
	case w.ReplicaCount != state.ReplicaCount:
		return errors.New("this machine has no watermark of the replica, as after a reboot, a move or an upgrade")
	case state.Term < w.Term || (state.Term == w.Term && w.Vote != 0 && state.Vote != w.Vote):
		return fmt.Errorf("the directory is old or damaged: it lacks the replica's vote in term %d", w.Term)
	case w.Last.Index > applied.Index && !log.HasEntry(w.Last):
		return fmt.Errorf("the directory is old or damaged: it lacks Raft entry %d", w.Last.Index)
	case applied.Index < state.Compacted.Index:
		return fmt.Errorf("the directory is old or damaged: the chain ends at Raft entry %d, and the log starts after %d",
			applied.Index, state.Compacted.Index)
	}
	return nil
}
