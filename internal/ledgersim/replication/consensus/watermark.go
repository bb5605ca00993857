package consensus

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// Watermark is the least that a replica's directory must hold. It is saved after each sync, and before the
// vote, acknowledgement or publication that depends on the sync. The zero value means that nothing is known.
type Watermark struct {
	// ReplicaCount is 0 unless the replica is confirmed.
	ReplicaCount int            `json:"replica_count"`
	Term         uint64         `json:"term"`
	Vote         uint64         `json:"vote"`
	Last         store.Position `json:"last"`
	// Committed is the last entry that the replica may have published.
	Committed    store.Position `json:"committed"`
	Incarnations Incarnations   `json:"incarnations"`
	Recovery     Recovery       `json:"recovery,omitzero"`
	// AdoptedLast is the end of the newer log that the replica has begun to copy since Recovery. The waivers do not apply to that log.
	AdoptedLast store.Position `json:"adopted_last,omitzero"`
	// AwaitsHeads is set by release 5461ec3 while no node has confirmed its disks.
	AwaitsHeads bool `json:"awaits_heads,omitempty"`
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
	case w.Recovery != Recovery{} && w.ReplicaCount == 0:
		return errRecovered
	case w.ReplicaCount != state.ReplicaCount || w.AwaitsHeads:
		return errors.New("this machine has no watermark of the replica, as after a reboot or a move")
	case state.Term < w.Term || getGroup(state.Term) != getGroup(w.Term) || (state.Term == w.Term && w.Vote != 0 && state.Vote != w.Vote):
		return fmt.Errorf("the directory is old or damaged: it lacks the replica's vote in term %d", w.Term)
	case w.Last.Index > applied.Index && !log.HasEntry(w.Last):
		return fmt.Errorf("the directory is old or damaged: it lacks Raft entry %d", w.Last.Index)
	case applied.Index < state.Compacted.Index:
		return fmt.Errorf("the directory is old or damaged: the chain ends at Raft entry %d, and the log starts after %d",
			applied.Index, state.Compacted.Index)
	}
	return nil
}
