package replication

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
)

const (
	// TickInterval is the period of Raft's clock.
	TickInterval    = consensus.TickInterval
	electionTimeout = consensus.ElectionTicks * TickInterval
	// logWriteTicksMax is the time for which a leader waits for its own disk before it steps down without a handover.
	logWriteTicksMax = 3 * consensus.ElectionTicks
	// unconfirmedTicksMax is the time for which a follower serves although it applies nothing that the leader confirms.
	unconfirmedTicksMax = 4 * consensus.ElectionTicks
)

// session drives one consensus.Node. Only runLoop's goroutine uses it, and that never waits for the disk
// or the network.
type session struct {
	*Group
	node      *consensus.Node
	appender  *storageWorker
	applier   *storageWorker
	responses chan []*raftpb.Message
	// current is the Leadership in progress or nil, and endCurrent ends its Lifetime.
	current    *Leadership
	endCurrent context.CancelCauseFunc
	// confirmedReadID is that of the last Contact, and unconfirmedTicks its age.
	confirmedReadID  uint64
	unconfirmedTicks int
}

func (g *Group) runSession(ctx context.Context) error {
	node, err := consensus.NewNode(g.storage, rand.Uint64())
	if err != nil {
		return err
	}
	for range len(g.inbox) {
		<-g.inbox // These arrived before the replica had caught up.
	}
	s := &session{
		Group: g, node: node, responses: make(chan []*raftpb.Message),
		appender: newStorageWorker(g.storage.SaveLog), applier: newStorageWorker(g.storage.ApplyEntries),
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.appender.handleMessages(ctx, s.responses) })
	tasks.Go(func() error { return s.applier.handleMessages(ctx, s.responses) })
	tasks.Go(func() error { return s.runLoop(ctx) })
	err = tasks.Wait()
	// A failed write outranks the consensus.RejoinError that may have preceded it.
	return cmp.Or(s.appender.failure, s.applier.failure, err)
}

func (s *session) runLoop(ctx context.Context) (err error) {
	s.isVoting.Store(true)
	defer s.isVoting.Store(false)
	defer s.node.Stop()
	defer s.endLeadership()
	ticks := s.Peers.Ticks
	if ticks == nil {
		ticks = time.Tick(TickInterval)
	}
	for err == nil {
		s.dispatchReady()
		s.updateLeadership()
		appendInput, appendMessage := s.appender.peekQueue()
		applyInput, applyMessage := s.applier.peekQueue()
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			err = s.handleTick()
		case message := <-s.keepalives:
			err = s.handleKeepalive(message)
		case message := <-s.inbox:
			err = s.node.Step(message)
		case proposed := <-s.proposals:
			if proposed.change != nil {
				err = s.node.ProposeChange(proposed.term, proposed.change)
			} else {
				err = s.node.Propose(proposed.term, proposed.command)
			}
		case <-s.yieldRequests:
			s.node.YieldLeadership()
		case term := <-s.stepDownTerms:
			err = s.node.StepDown(term)
		case indexes := <-s.suggestions:
			s.node.SuggestLeaders(indexes)
		case id := <-s.reads.requests:
			s.node.RequestRead(id)
		case responses := <-s.responses:
			s.node.CompleteWrite(responses)
		case appendInput <- appendMessage:
			s.appender.popQueue()
		case applyInput <- applyMessage:
			s.applier.popQueue()
		}
	}
	return err
}

func (s *session) handleTick() error {
	s.sendKeepalives()
	s.node.SetPaths(s.MeasurePaths())
	if !s.isCongested.Load() {
		s.unconfirmedTicks++
	}
	if s.appender.advanceClock() > logWriteTicksMax && s.current != nil && s.current.IsLocal && !s.isSingle() {
		return s.node.StepDown(s.current.Term)
	}
	return s.node.Tick()
}

// sendKeepalives prevents an election while this replica's inbound link is full.
func (s *session) sendKeepalives() {
	if s.isCongested.Load() {
		s.node.PostponeQuorumCheck()
		for _, index := range s.Peers.ListOtherVoters() {
			s.sendKeepalive(s.node.BuildKeepalive(index))
		}
	}
}

// sendKeepalive uses UDP, and a spare connection if there is one.
func (s *session) sendKeepalive(message *raftpb.Message) {
	s.sendDatagram(message)
	if recipient := s.links[message.GetTo()-1]; recipient.spareLimiter.Allow() {
		offerValue(recipient.spareKeepalives, message)
	}
}

// handleKeepalive makes the leader answer a congested follower.
func (s *session) handleKeepalive(message *raftpb.Message) error {
	err := s.node.Step(message)
	answer := s.node.BuildKeepalive(int(message.GetFrom()) - 1)
	if message.GetType() == raftpb.MsgHeartbeatResp && answer.GetType() == raftpb.MsgHeartbeat {
		s.sendKeepalive(answer)
	}
	return err
}

func (s *session) dispatchReady() {
	ready := s.node.TakeReady()
	s.appender.queue = append(s.appender.queue, ready.Appends...)
	s.applier.queue = append(s.applier.queue, ready.Applies...)
	for _, message := range ready.Messages {
		s.links[message.GetTo()-1].sendMessage(message)
	}
}

// updateLeadership ends and begins Leaderships as the node's contact changes.
func (s *session) updateLeadership() {
	contact, found := s.node.GetContact()
	isLocal := contact.LeaderIndex == s.Peers.Index
	if !found || contact.ConfirmedReadID != s.confirmedReadID {
		s.confirmedReadID, s.unconfirmedTicks = contact.ConfirmedReadID, 0
	}
	if !found || (!isLocal && (!s.links[contact.LeaderIndex].isConnected.Load() || s.unconfirmedTicks > unconfirmedTicksMax)) {
		s.endLeadership()
		return
	}
	s.reads.publishConfirmation(contact.ConfirmedReadID)
	if s.current != nil && s.current.Term == contact.Term {
		return
	}
	s.endLeadership()
	s.current = &Leadership{LeaderIndex: contact.LeaderIndex, IsLocal: isLocal, Term: contact.Term}
	s.current.Lifetime, s.endCurrent = context.WithCancelCause(context.Background())
	if isLocal {
		s.lastLocal.Store(s.current)
	}
	s.leadership.Store(leadershipState{current: s.current})
	s.Logger.Info("the ledger has a leader", "leader_index", contact.LeaderIndex, "epoch", consensus.GetEpoch(contact.Term), "term", contact.Term)
}

func (s *session) endLeadership() {
	if s.current == nil {
		return
	}
	cause := ErrLeadershipEnded
	if handover := s.node.GetHandover(); handover.Term == s.current.Term {
		cause = handoverError{handover.SuccessorIndex}
		s.Logger.Info("handing the leadership over", "successor_index", handover.SuccessorIndex, "reason", handover.Reason)
	}
	s.current = nil
	s.leadership.Store(leadershipState{lossTime: time.Now()})
	s.endCurrent(cause)
}
