package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// StateMachine is the durable state that is replicated.
type StateMachine interface {
	// LoadPosition returns the last entry that the state includes.
	LoadPosition() (store.Position, error)
	// ApplyCommand syncs the effect of a committed command together with its position. An empty command
	// has no other effect. An error stops the replica.
	ApplyCommand(position store.Position, command []byte) error
	// CopyState advances the state to that of the replica at index, or leaves it unchanged.
	CopyState(ctx context.Context, index int) error
}

// Config holds the parts of a Storage.
type Config struct {
	Index        int
	ReplicaCount int
	Log          *store.RaftLog
	Watermarks   WatermarkStore
	StateMachine StateMachine
	// IsFirstStart is set if no copy of the directory has ever been run.
	IsFirstStart bool
}

func (c Config) getRaftID() uint64 { return uint64(c.Index) + 1 }

// Storage is the durable state of a replica for the lifetime of its process. SaveLog and ApplyEntries may run
// concurrently with each other, but not with Join. GetStatus and ExportTail may be called at any time.
type Storage struct {
	config Config
	// role is the Node's state in memory, which can be ahead of the log.
	role atomic.Pointer[role]
	// compactableIndex is the last entry that the Node knows to be applied. It may still read later ones.
	compactableIndex atomic.Uint64

	// mutex guards the writes to config.Log and the fields below.
	mutex     sync.Mutex
	watermark Watermark
	applied   store.Position
	// unconfirmedCause is nil once the directory is known to hold every entry and vote that matters.
	unconfirmedCause error
	// nextIncarnation enters the watermark with the confirmation.
	nextIncarnation uint64
}

type role struct {
	term     uint64
	isLeader bool
}

// OpenStorage compares the directory with its Watermark.
func OpenStorage(config Config) (s *Storage, err error) {
	state := &config.Log.State
	if state.ReplicaCount > 1 && state.ReplicaCount != config.ReplicaCount {
		return nil, fmt.Errorf("the directory belongs to one of %d replicas, and as one of %d it could sign a second "+
			"history; pass the same --replicas as before", state.ReplicaCount, config.ReplicaCount)
	}
	state.ReplicaCount = config.ReplicaCount
	s = &Storage{config: config}
	s.role.Store(&role{})
	if s.applied, err = config.StateMachine.LoadPosition(); err != nil {
		return nil, err
	}
	if s.watermark, err = config.Watermarks.LoadWatermark(); err != nil {
		return nil, err
	}
	if isNewLedger := config.IsFirstStart && config.ReplicaCount == 1 && s.watermark == (Watermark{}); !isNewLedger {
		s.unconfirmedCause = s.watermark.checkDirectory(config.Log, s.applied)
	}
	if s.unconfirmedCause != nil {
		return s, config.Log.SaveState()
	}
	return s, s.confirmDirectory(confirmation{})
}

// CheckConfirmed returns the reason for which the replica must stay out of Raft, or nil.
func (s *Storage) CheckConfirmed() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unconfirmedCause
}

// confirmation is what a replica stores before it takes part in Raft.
type confirmation struct {
	// votedTerm, unless 0, is a term up to which the replica may have cast votes that it has forgotten.
	votedTerm uint64
	// tail, unless empty, replaces the entries after the applied one.
	tail         []*raftpb.Entry
	hasHadLeader bool
	awaitsHeads  bool
}

// confirmDirectory prepares the log for a Node.
func (s *Storage) confirmDirectory(confirmed confirmation) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.config.Log.State
	if confirmed.votedTerm > 0 || s.applied.Term > state.Term {
		state.Term = max(state.Term, s.applied.Term, confirmed.votedTerm)
		state.Vote = s.config.getRaftID() // A vote for itself rules out a second vote in this term.
	}
	state.HasHadLeader = state.HasHadLeader || confirmed.hasHadLeader
	if err := s.config.Log.ResumeAt(s.applied, confirmed.tail); err != nil {
		return err
	}
	s.unconfirmedCause = nil
	s.watermark.AwaitsHeads = s.watermark.AwaitsHeads || confirmed.awaitsHeads
	s.watermark.Incarnations.raiseEntry(s.config.Index, s.nextIncarnation)
	return s.saveWatermark(s.applied)
}

// revokeConfirmation keeps the replica out of Raft, also after a restart, until Join confirms it again. The next
// incarnation exceeds knownIncarnation, even if that is from a clock that was ahead.
func (s *Storage) revokeConfirmation(cause error, knownIncarnation uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unconfirmedCause = cause
	s.watermark = Watermark{Committed: s.watermark.Committed, AwaitsHeads: s.watermark.AwaitsHeads, Incarnations: s.watermark.Incarnations}
	s.watermark.Incarnations.raiseEntry(s.config.Index, knownIncarnation)
	return s.config.Watermarks.SaveWatermark(s.watermark)
}

// saveWatermark records the synced log, and that committed may be published. The caller holds the mutex.
func (s *Storage) saveWatermark(committed store.Position) error {
	state := s.config.Log.State
	s.watermark = Watermark{
		ReplicaCount: state.ReplicaCount, Term: state.Term, Vote: state.Vote, Last: s.config.Log.GetLastPosition(),
		Committed:   selectNewer(s.watermark.Committed, committed),
		AwaitsHeads: s.watermark.AwaitsHeads, Incarnations: s.watermark.Incarnations, HasAppliedEntry: s.watermark.HasAppliedEntry,
	}
	return s.config.Watermarks.SaveWatermark(s.watermark)
}

func selectNewer(a, b store.Position) store.Position {
	if a.Compare(b) > 0 {
		return a
	}
	return b
}

// SaveLog handles one of Ready.Appends, and returns the messages for Node.CompleteWrite. The commit index is
// not stored, because a leader tells it again.
func (s *Storage) SaveLog(message *raftpb.Message) (responses []*raftpb.Message, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log := s.config.Log
	previous := log.State
	if message.GetTerm() != 0 {
		log.State.Term, log.State.Vote = message.GetTerm(), message.GetVote()
	}
	switch {
	case len(message.Entries) > 0:
		log.State.HasHadLeader = s.config.ReplicaCount > 1
		err = log.SaveEntries(message.Entries, s.compactableIndex.Load())
	case log.State != previous:
		err = log.SaveState()
	default:
		return message.Responses, nil
	}
	if err != nil {
		return nil, err
	}
	return message.Responses, s.saveWatermark(s.applied)
}

// ApplyEntries handles one of Ready.Applies, and returns the messages for Node.CompleteWrite.
func (s *Storage) ApplyEntries(message *raftpb.Message) (responses []*raftpb.Message, err error) {
	for _, entry := range message.Entries {
		position := store.GetPosition(entry)
		s.mutex.Lock()
		if len(entry.Data) > 0 && position.Term == s.config.Log.State.Term {
			s.watermark.AwaitsHeads = false
		}
		s.watermark.HasAppliedEntry = true
		err := s.saveWatermark(position)
		s.mutex.Unlock()
		if err == nil {
			err = s.config.StateMachine.ApplyCommand(position, entry.Data)
		}
		if err != nil {
			return nil, fmt.Errorf("apply Raft entry %d: %w", position.Index, err)
		}
		s.setApplied(position)
	}
	return message.Responses, nil
}

func (s *Storage) setApplied(position store.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applied = position
}
