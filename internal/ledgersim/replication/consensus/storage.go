package consensus

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// StateMachine is the durable state that is replicated.
type StateMachine interface {
	// LoadPosition returns the last entry that the state includes.
	LoadPosition() (store.Position, error)
	// ApplyCommand syncs the effect of a committed command together with its position. An empty command
	// has no other effect. An error stops the replica.
	ApplyCommand(position store.Position, command []byte) error
	// LoadMembers returns the last argument of ApplyMembers, or the zero value.
	LoadMembers() (Members, error)
	// ApplyMembers is ApplyCommand for the entry at members.Position.
	ApplyMembers(members Members) error
	// CopyState advances the state to that of the replica at index, or leaves it unchanged.
	CopyState(ctx context.Context, index int) error
	// ListHeads returns the newest blocks of the state. It never waits, and may be called at any time.
	ListHeads() Heads
	// LoadChain returns the chain that the state has once tail is applied. The result is used until the state next changes.
	LoadChain(tail []*raftpb.Entry) (Chain, error)
}

// Config holds the parts of a Storage.
type Config struct {
	Index int
	// Address is the ledgerapi.Replica.Address of this replica.
	Address string
	// ReplicaCount and Addresses are the membership until an entry changes it.
	ReplicaCount int
	Addresses    []string
	Log          *store.RaftLog
	Watermarks   WatermarkStore
	StateMachine StateMachine
	// IsFirstStart is set if no copy of the directory has ever been run.
	IsFirstStart bool
	GetTime      func() time.Time
	// ObjectionWindow is the least time for which a proposal is open.
	ObjectionWindow time.Duration
	// HeadAgeMax, unless 0, is the age of the head from which confirmed replicas that start without a leader make a proposal.
	HeadAgeMax time.Duration
	// IsFast is set on every replica of a ledger with the fast profile, or on none.
	IsFast bool
}

func (c Config) getRaftID() uint64 { return uint64(c.Index) + 1 }

// Storage is the durable state of a replica for the lifetime of its process. SaveLog and ApplyEntries may run
// concurrently with each other, but not with Join. GetStatus, ExportTail, SaveIncarnations and the methods
// that concern proposals, members or contacts may be called at any time.
type Storage struct {
	config Config
	// role is the Node's state in memory, which can be ahead of the log.
	role atomic.Pointer[role]
	// compactableIndex is the last entry that the Node knows to be applied. It may still read later ones.
	compactableIndex atomic.Uint64
	proposals        proposalSlot
	// proposerIndex is the result of FindProposer, or -1.
	proposerIndex atomic.Int64
	// hasJoined is set once a Join has succeeded.
	hasJoined atomic.Bool
	// hasLed marks each replica that a Node of this process has known as the leader. Only the present Node uses it.
	hasLed [IndexCount]bool
	// wasLeaderless is set from the end of a Node for lack of a leader until there is one. Only the present Node uses it.
	wasLeaderless bool

	// members is the membership at applied. It changes with the mutex held.
	members   wait.Value[Members]
	hintMutex sync.Mutex
	hints     hints

	// mutex guards the writes to config.Log and the fields below.
	mutex     sync.Mutex
	watermark Watermark
	applied   store.Position
	// unconfirmedCause is nil once the directory is known to hold every entry and vote that matters.
	unconfirmedCause error
	// nonce and resumption are as in Status.
	nonce      uint64
	resumption Resumption
}

type role struct {
	term     uint64
	isLeader bool
}

// OpenStorage compares the directory with its Watermark.
func OpenStorage(config Config) (s *Storage, err error) {
	state := &config.Log.State
	s = &Storage{config: config}
	s.role.Store(&role{})
	s.proposerIndex.Store(-1)
	s.members.Store(Members{})
	if err := s.loadApplied(); err != nil {
		return nil, err
	}
	switch members := s.getApplied(); {
	case members.IsChanged() && config.ReplicaCount == 1:
		return nil, fmt.Errorf("the directory belongs to one of %d replicas, and alone it could sign a second history; "+
			"pass the same --replicas or --join as before", len(members.List))
	case state.ReplicaCount <= 1:
		state.ReplicaCount = config.ReplicaCount
	case state.ReplicaCount != config.ReplicaCount && !members.IsChanged():
		return nil, fmt.Errorf("the directory belongs to one of %d replicas, and as one of %d it could sign a second "+
			"history; pass the same --replicas as before", state.ReplicaCount, config.ReplicaCount)
	}
	if s.watermark, err = config.Watermarks.LoadWatermark(); err != nil {
		return nil, err
	}
	last := s.GetStatus().Last
	if recovered := s.watermark.Recovery.Last; last != recovered && (last.Compare(recovered) < 0 || last.Compare(s.watermark.AdoptedLast) > 0) {
		s.watermark.Recovery, s.watermark.AdoptedLast = Recovery{}, store.Position{} // The operator decided about another directory.
	}
	isNewLedger := config.IsFirstStart && s.watermark == (Watermark{})
	if isNewLedger && config.ReplicaCount == 1 {
		return s, s.confirmDirectory(confirmation{})
	}
	if isNewLedger {
		// No node can report before the first block.
		s.watermark.Recovery = Recovery{Last: last, Waivers: Waivers{Reports: true}, IsFirstStart: true}
		if err := config.Watermarks.SaveWatermark(s.watermark); err != nil {
			return nil, err
		}
	}
	if s.unconfirmedCause = s.watermark.checkDirectory(config.Log, s.applied); s.unconfirmedCause != nil {
		s.nonce = drawNonce()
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
	// votedTerm, unless 0, names the replica's group, and is a term up to which it may have cast votes that it has forgotten.
	votedTerm    uint64
	hasHadLeader bool
	resumption   Resumption
}

// confirmDirectory prepares the log for a Node.
func (s *Storage) confirmDirectory(confirmed confirmation) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.config.Log.State
	if confirmed.votedTerm > 0 {
		if getGroup(state.Term) != getGroup(confirmed.votedTerm) {
			state.Term, s.watermark.Committed = 0, store.Position{}
		}
		s.resumption = confirmed.resumption
		s.role.Store(&role{})
	}
	if confirmed.votedTerm > 0 || s.applied.Term > state.Term {
		state.Term = max(state.Term, s.applied.Term, confirmed.votedTerm)
		state.Vote = s.config.getRaftID() // A vote for itself rules out a second vote in this term.
	}
	state.HasHadLeader = state.HasHadLeader || confirmed.hasHadLeader
	if err := s.config.Log.ResumeAt(s.applied, nil); err != nil {
		return err
	}
	s.unconfirmedCause, s.nonce = nil, 0
	return s.saveWatermark(s.applied)
}

// revokeConfirmation keeps the replica out of Raft, also after a restart, until Join confirms it again.
func (s *Storage) revokeConfirmation(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unconfirmedCause == nil {
		s.nonce, s.resumption = drawNonce(), Resumption{}
	}
	s.unconfirmedCause, s.watermark.ReplicaCount = cause, 0
	return s.config.Watermarks.SaveWatermark(s.watermark)
}

// forgetOtherGroup precedes an unconfirmed replica's entry into the group of term. The incarnations that it knows from
// another group may come from a clock that was ahead.
func (s *Storage) forgetOtherGroup(term uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if getGroup(s.watermark.Term) == getGroup(term) {
		return
	}
	var known Incarnations
	known[s.config.Index] = s.watermark.Incarnations[s.config.Index]
	s.watermark.Incarnations = known
}

// saveWatermark records the synced log, and that committed may be published. The caller holds the mutex.
func (s *Storage) saveWatermark(committed store.Position) error {
	state, previous := s.config.Log.State, s.watermark
	s.watermark = Watermark{
		ReplicaCount: state.ReplicaCount, Term: state.Term, Vote: state.Vote, Last: s.config.Log.GetLastPosition(),
		Committed: selectNewer(previous.Committed, committed), Incarnations: previous.Incarnations,
	}
	// Until the new group's first entry, a restart of one member can still make another proposal necessary.
	if !previous.Recovery.IsFirstStart && getGroup(s.watermark.Last.Term) != getGroup(state.Term) {
		s.watermark.Recovery, s.watermark.AdoptedLast = previous.Recovery, previous.AdoptedLast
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
		err := s.saveWatermark(position)
		s.mutex.Unlock()
		if err == nil {
			err = s.applyEntry(entry)
		}
		if err != nil {
			return nil, fmt.Errorf("apply Raft entry %d: %w", position.Index, err)
		}
	}
	return message.Responses, nil
}

func (s *Storage) applyEntry(entry *raftpb.Entry) (err error) {
	position, members := store.GetPosition(entry), s.getApplied()
	if !isChange(entry) {
		err = s.config.StateMachine.ApplyCommand(position, entry.Data)
	} else if _, members, err = decodeChange(entry); err == nil {
		err = s.config.StateMachine.ApplyMembers(members)
	}
	if err == nil {
		s.setApplied(position, members)
	}
	return err
}

func (s *Storage) loadApplied() error {
	applied, positionErr := s.config.StateMachine.LoadPosition()
	members, membersErr := s.config.StateMachine.LoadMembers()
	if err := cmp.Or(positionErr, membersErr); err != nil {
		return err
	}
	if !members.IsChanged() {
		members = NewMembers(s.config.ReplicaCount, s.config.Addresses)
	}
	s.setApplied(applied, members)
	return nil
}

func (s *Storage) setApplied(position store.Position, members Members) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applied = position
	if previous := s.getApplied(); previous.List == nil || previous.Position != members.Position {
		s.members.Store(members)
	}
}

// listMemberships needs the mutex.
func (s *Storage) listMemberships() memberships {
	listed := memberships{s.getApplied()}
	if !s.config.Log.HasEntry(s.applied) {
		return listed
	}
	tail, _ := s.config.Log.ListEntriesAfter(s.applied.Index) // The log has these entries.
	for _, entry := range tail {
		if !isChange(entry) {
			continue
		}
		if _, members, err := decodeChange(entry); err == nil { // ApplyEntries reports the error.
			listed = append(listed, members)
		}
	}
	return listed
}
