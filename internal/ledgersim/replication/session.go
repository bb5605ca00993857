package replication

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
)

const (
	tickInterval   = 50 * time.Millisecond
	heartbeatTicks = 2
	// commitTimeout ends the session of a leader whose disk hangs, since it would still send heartbeats.
	commitTimeout = 30 * time.Second

	appendBytesMax      = 1 << 20
	inflightMessagesMax = 64
	inflightBytesMax    = 64 << 20
)

// errSessionEnded is wrapped by the errors after which a replica joins its group again.
var errSessionEnded = errors.New("the Raft session ended")

// session is one run of a Raft node. Only runLoop's goroutine uses it, and that never waits for the disk
// or the network, so that a large block delays no heartbeat.
type session struct {
	*Group
	node      *raft.RawNode
	appender  *storageWorker
	applier   *storageWorker
	responses chan []*raftpb.Message
	contact   leaderContact
	election  electionTimer
	// compactableIndex is the last entry that node knows to be applied. It may still read later ones.
	compactableIndex atomic.Uint64
}

// leaderContact is the progress toward a Leadership.
type leaderContact struct {
	term     uint64
	leaderID uint64
	// requestID names the request for the leader's commit index, and commitIndex is 0 until the answer.
	requestID     string
	commitIndex   uint64
	endLeadership context.CancelCauseFunc
}

func (g *Group) runSession(ctx context.Context) error {
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.Peers.getRaftID(), Storage: g.log, Applied: g.GetAppliedIndex(),
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: appendBytesMax, MaxInflightMsgs: inflightMessagesMax, MaxInflightBytes: inflightBytesMax,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, // A broken invariant still panics.
	})
	if err == nil && g.isSingle() {
		err = node.Campaign()
	}
	if err != nil {
		return err
	}
	for range len(g.inbox) {
		<-g.inbox // These arrived before the replica had caught up.
	}
	s := &session{Group: g, node: node, responses: make(chan []*raftpb.Message)}
	s.appender = newStorageWorker(s.saveLog)
	s.applier = newStorageWorker(s.applyEntries)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.appender.handleMessages(ctx, s.responses) })
	tasks.Go(func() error { return s.applier.handleMessages(ctx, s.responses) })
	tasks.Go(func() error { return s.runLoop(ctx) })
	err = tasks.Wait()
	// A failed write outranks the errSessionEnded that may have preceded it.
	return cmp.Or(s.appender.failure, s.applier.failure, err)
}

func (s *session) runLoop(ctx context.Context) (err error) {
	defer s.setContact(0, raft.None)
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for err == nil {
		s.dispatchOutput()
		s.updateLeadership()
		appendInput, appendMessage := s.appender.peekQueue()
		applyInput, applyMessage := s.applier.peekQueue()
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			err = s.handleTick()
		case message := <-s.inbox:
			err = s.handleMessage(message)
		case proposed := <-s.proposals:
			err = s.handleProposal(proposed)
		case responses := <-s.responses:
			s.routeMessages(responses)
		case appendInput <- appendMessage:
			s.appender.popQueue()
		case applyInput <- applyMessage:
			s.applier.popQueue()
		}
	}
	return err
}

func (s *session) dispatchOutput() {
	for s.node.HasReady() {
		ready := s.node.Ready()
		for _, answer := range ready.ReadStates {
			if string(answer.RequestCtx) == s.contact.requestID && s.contact.commitIndex == 0 {
				s.contact.commitIndex = answer.Index
			}
		}
		s.routeMessages(ready.Messages)
	}
	s.compactableIndex.Store(s.node.BasicStatus().Applied)
}

func (s *session) routeMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		switch recipientID := message.GetTo(); recipientID {
		case raft.LocalAppendThread:
			s.appender.queue = append(s.appender.queue, message)
		case raft.LocalApplyThread:
			s.applier.queue = append(s.applier.queue, message)
		case s.Peers.getRaftID():
			_ = s.node.Step(message) // It refuses only a message from outside the membership.
		default:
			s.links[recipientID-1].sendMessage(message)
			if message.GetType() == raftpb.MsgSnap {
				// The follower copies the state by itself. Raft repeats the message until it has.
				s.node.ReportSnapshot(recipientID, raft.SnapshotFailure)
			}
		}
	}
}

func (s *session) handleTick() error {
	if s.isSingle() {
		return nil // It has no election to repeat and no heartbeat to send.
	}
	if !s.Peers.hasTimeouts() {
		// The request makes the leader send heartbeats, and unlike a tick it advances no timer.
		s.node.ReadIndex([]byte(s.contact.requestID))
		return nil
	}
	if s.node.BasicStatus().RaftState != raft.StateLeader {
		s.requestCommitIndex()
		return s.tickElection()
	}
	if pending := s.pendingProposal.Load(); pending != nil && time.Since(pending.startTime) > commitTimeout {
		return fmt.Errorf("%w: a command was not applied within %s", errSessionEnded, commitTimeout)
	}
	s.node.Tick()
	return nil
}

func (s *session) handleMessage(message *raftpb.Message) error {
	if err := s.checkCandidacy(); err != nil {
		return err
	}
	status := s.node.BasicStatus()
	switch {
	case message.GetTerm() < status.GetTerm():
	case message.GetType() == raftpb.MsgSnap && message.GetSnapshot().GetMetadata().GetIndex() > status.GetCommit():
		return fmt.Errorf("%w: the leader has discarded entry %d", errSessionEnded, status.GetCommit()+1)
	case message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() > s.log.GetLastIndex():
		s.isVoter.Store(false)
		return fmt.Errorf("%w: the directory lacks entry %d, which it has acknowledged", errSessionEnded, message.GetCommit())
	}
	_ = s.node.Step(message) // It refuses only a message from outside the membership.
	s.election.observeMessage(message, s.node.BasicStatus())
	return nil
}

// handleProposal ignores a proposal whose Leadership has ended; Commit notices that by itself.
func (s *session) handleProposal(proposed *proposal) error {
	if status := s.node.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != proposed.term {
		return nil
	}
	return s.node.Propose(proposed.command)
}

// updateLeadership ends and begins Leaderships as the node's state changes.
func (s *session) updateLeadership() {
	status := s.node.BasicStatus()
	leaderID := status.Lead
	isLocal := leaderID == s.Peers.getRaftID()
	if leaderID != raft.None && !isLocal && !s.links[leaderID-1].isConnected.Load() {
		leaderID = raft.None
	}
	if leaderID != s.contact.leaderID || status.GetTerm() != s.contact.term {
		s.setContact(status.GetTerm(), leaderID)
		s.requestCommitIndex()
		s.dispatchOutput()
	}
	applied, _ := s.applied.Load()
	hasCaughtUp := applied.Term == s.contact.term &&
		(isLocal || (s.contact.commitIndex > 0 && applied.Index >= s.contact.commitIndex))
	if hasCaughtUp && s.contact.endLeadership == nil {
		begun := &Leadership{LeaderIndex: int(leaderID - 1), IsLocal: isLocal, Term: s.contact.term}
		begun.Lifetime, s.contact.endLeadership = context.WithCancelCause(context.Background())
		s.leadership.Store(leadershipState{current: begun})
		s.Logger.Info("the ledger has a leader", "leader_index", begun.LeaderIndex, "term", begun.Term)
	}
}

func (s *session) setContact(term, leaderID uint64) {
	if s.contact.endLeadership != nil {
		s.leadership.Store(leadershipState{lossTime: time.Now()})
		s.contact.endLeadership(ErrLeadershipEnded)
	}
	s.contact = leaderContact{term: term, leaderID: leaderID, requestID: rand.Text()}
}

func (s *session) requestCommitIndex() {
	if s.contact.leaderID != raft.None && s.contact.leaderID != s.Peers.getRaftID() && s.contact.commitIndex == 0 {
		s.node.ReadIndex([]byte(s.contact.requestID))
	}
}
