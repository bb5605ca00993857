package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// ErrNotJoined is wrapped by the errors after which Join is called again.
var ErrNotJoined = errors.New("the replica cannot take part yet")

// ErrNotMember is wrapped by the errors of a replica that the membership lacks.
var ErrNotMember = errors.New("this replica has been removed from the ledger; stop it, and delete its directory and backups")

// Remote reaches the other replicas. Every answer is computed after the call began.
type Remote interface {
	// QueryStatuses returns the Status of each of recipients that answers, and an error if one does not. Each first passes
	// announcement to ReceiveAnnouncement. The other methods find the replica at index with FindContact.
	QueryStatuses(ctx context.Context, recipients []ledgerapi.Replica, announcement Announcement) ([]Status, error)
	// CommitBarrier has the leader at index commit and apply a new, empty entry, and returns its position.
	CommitBarrier(ctx context.Context, index int) (store.Position, error)
	// FetchTail calls ExportTail on the replica at index.
	FetchTail(ctx context.Context, index int, previous store.Position) ([]*raftpb.Entry, error)
}

// Join makes one attempt to prepare the replica for NewNode. previous is the error that ended the last Node,
// or nil. Any error that does not wrap ErrNotJoined stops the replica.
func (s *Storage) Join(ctx context.Context, remote Remote, previous *RejoinError) error {
	switch {
	case s.CheckConfirmed() != nil:
		return s.joinUnconfirmed(ctx, remote)
	case previous == nil || previous.isLeaderless:
		if err := s.checkGroup(ctx, remote, previous == nil); err != nil {
			return err
		}
	case previous.isRolledBack:
		return s.leaveGroup(previous)
	case previous.sourceID != 0:
		// After a failure the replica still votes, and a leader tells it again to copy.
		_ = s.copyState(ctx, int(previous.sourceID-1))
	}
	return s.completeJoin(confirmation{})
}

func wrapNotJoined(causes ...error) error {
	return fmt.Errorf("%w: %w", ErrNotJoined, errors.Join(causes...))
}

func (s *Storage) querySurvey(ctx context.Context, remote Remote, incarnation uint64) survey {
	own := s.GetStatus()
	announcement := Announcement{Members: own.Memberships[0]}
	announcement.Incarnations[own.Index] = incarnation
	statuses, err := remote.QueryStatuses(ctx, s.listContacts(own), announcement)
	s.keepContacts(statuses)
	s.proposerIndex.Store(-1)
	for _, status := range statuses {
		if status.IsProposing {
			s.proposerIndex.Store(int64(status.Index))
			s.proposals.keepObjection(status.Objection)
		}
	}
	return survey{statuses: append([]Status{s.GetStatus()}, statuses...), queryErr: err}
}

// FindProposer returns the index of another replica that had an open proposal at the last query of the Join in progress.
func (s *Storage) FindProposer() (index int, found bool) {
	index = int(s.proposerIndex.Load())
	return index, index >= 0
}

// checkGroup returns nil if a confirmed replica may go on in its group. One that has run Raft in this process needs no answer for that.
func (s *Storage) checkGroup(ctx context.Context, remote Remote, isStarting bool) error {
	own := s.GetStatus()
	answers := s.querySurvey(ctx, remote, own.Incarnations[own.Index])
	if err := s.checkIncarnation(answers, own.Term, own.Incarnations[own.Index]); err != nil {
		return err
	}
	if err := s.copyNewerMembership(ctx, answers); err != nil {
		return err
	}
	answers.statuses[0] = s.GetStatus()
	leader, hasLeader := answers.findLeader()
	if hasLeader && getGroup(leader.Term) != getGroup(own.Term) {
		// Only a commit shows that the leader still has a majority, and so that this replica's group has none.
		if barrier, err := remote.CommitBarrier(ctx, leader.Index); err == nil && getGroup(barrier.Term) != getGroup(own.Term) {
			return s.leaveGroup(fmt.Errorf("the ledger has resumed in epoch %d without this replica", GetEpoch(barrier.Term)))
		}
	}
	group, members := answers.listGroup(own.Term), answers.getGroupMembers(own.Term)
	switch {
	case answers.isComplete() && !answers.hasGroupWithMajority():
		return s.leaveGroup(errors.New("all replicas answer, and too few are confirmed to elect a leader"))
	case answers.isRecoveryStalled():
		return s.leaveGroup(errors.New("too few of the recovered replicas have entered the new group"))
	case !isStarting:
		return nil
	case !members.isMajority(group):
		return wrapNotJoined(fmt.Errorf("%d confirmed replicas answer, expected %d", len(group), members.countMajority()), answers.queryErr)
	case hasLeader:
		return nil
	}
	return s.checkHead(answers, selectNewest(group))
}

// copyNewerMembership catches up with a replica of the same group that has applied a later change. Without it, this replica may ignore a
// leader that it does not know, or need the votes of replicas that have been removed.
func (s *Storage) copyNewerMembership(ctx context.Context, answers survey) error {
	own := answers.getOwn()
	group := answers.selectStatuses(func(status Status) bool { return getGroup(status.Term) == getGroup(own.Term) })
	source := slices.MaxFunc(group, func(a, b Status) int { return a.Memberships[0].Position.Compare(b.Memberships[0].Position) })
	if source.Memberships[0].Position.Index > own.AppliedIndex {
		_ = s.copyState(ctx, source.Index) // After a failure the replica still votes, and the next Join copies again.
	}
	return s.checkMembership()
}

// checkMembership takes a replica that has applied its removal out of its group.
func (s *Storage) checkMembership() error {
	if !s.getApplied().includes(Status{Index: s.config.Index, Address: s.config.Address}) {
		return s.leaveGroup(ErrNotMember)
	}
	return nil
}

// checkHead gives the nodes time to object to a stale head, because the whole ledger may have run on other machines and returned
// to watermarks that nobody knows to be outdated. newest holds the replicas with the newest log of a confirmed majority. Only they can
// judge an objection, so the first of them proposes, and all starting replicas wait for it.
func (s *Storage) checkHead(answers survey, newest []Status) error {
	own := answers.getOwn()
	if slices.ContainsFunc(newest, func(status Status) bool { return !status.HasStaleHead }) {
		return nil
	}
	if newest[0].Index != own.Index {
		s.proposals.withdrawProposal()
		return wrapNotJoined(fmt.Errorf("replica %d lets the nodes object to its old head", newest[0].Index))
	}
	if open := s.proposals.getOpen(); open == nil || open.last != own.Last {
		chain, err := s.LoadChain()
		if err != nil {
			return err
		}
		chain.waiveReports()
		s.proposals.openProposal(&proposal{last: own.Last, chain: chain}, s.config.GetTime())
	}
	_, err := s.countEvidence(answers)
	if errors.Is(err, ErrLostBlocks) {
		return s.leaveGroup(fmt.Errorf("the watermark is outdated: %w", err))
	} else if err != nil {
		return wrapNotJoined(err)
	}
	return nil
}

// isHeadStale reports whether other processes have had the time to finalize a successor of head. One from the future has an unknown age.
func (c Config) isHeadStale(head Block) bool {
	return c.HeadAgeMax > 0 && c.GetTime().Sub(time.UnixMilli(int64(head.TimestampMs))).Abs() >= c.HeadAgeMax
}

// countEvidence adds what the replicas know to the open proposal, and decides it.
func (s *Storage) countEvidence(answers survey) (epoch uint64, _ error) {
	remedy := "start the replica that has them, run kaldera ledger restore, or accept their loss with kaldera ledger recover --abandon-lost-blocks"
	for _, status := range answers.statuses {
		copiedErr, publishedErr := s.SubmitReport(Report{Heads: status.Objection}), s.SubmitReport(Report{Heads: status.Heads})
		for _, err := range []error{copiedErr, publishedErr} {
			if err != nil && !errors.Is(err, ErrLostBlocks) {
				return 0, err
			}
		}
		// The order of logs does not follow the blocks of a directory that was restored from a mirror, or that is on another branch.
		if publishedErr != nil {
			remedy = fmt.Sprintf("replica %d has blocks that this log lacks; to keep them, stop the other replicas and start them with "+
				"producer.key alone", status.Index)
		}
	}
	epoch, err := s.proposals.decideProposal(s.config.GetTime(), s.config.ObjectionWindow)
	if errors.Is(err, ErrLostBlocks) {
		err = fmt.Errorf("%w; %s", err, remedy)
	}
	return epoch, err
}

func (s *Storage) joinUnconfirmed(ctx context.Context, remote Remote) error {
	answers := s.querySurvey(ctx, remote, 0)
	own := answers.getOwn()
	if leader, found := answers.findLeader(); found {
		s.proposals.withdrawProposal()
		return s.joinThroughBarrier(ctx, remote, leader)
	}
	for _, status := range answers.statuses {
		if resumed := status.Resumption; resumed.Members[own.Index] == own.Nonce && resumed.Last == own.Last {
			return s.enterGroup(ctx, remote, resumed)
		}
	}
	return s.resumeLedger(ctx, remote, answers)
}

// joinThroughBarrier relies on an entry that a majority has synced without this replica and after its start.
// That entry follows every one that the replica has forgotten, and makes the majority refuse every candidate
// that holds a forgotten vote.
func (s *Storage) joinThroughBarrier(ctx context.Context, remote Remote, leader Status) error {
	cause := s.CheckConfirmed()
	if !leader.Memberships[0].includes(s.GetStatus()) {
		return wrapNotJoined(ErrNotMember)
	}
	barrier, err := remote.CommitBarrier(ctx, leader.Index)
	if err != nil {
		return wrapNotJoined(cause, err)
	}
	// A directory that is brought up to date could match its watermark again.
	if err := s.revokeConfirmation(cause); err != nil {
		return err
	}
	err = s.copyState(ctx, leader.Index)
	if err == nil && (s.applied.Index < barrier.Index || getGroup(s.applied.Term) != getGroup(barrier.Term)) {
		err = fmt.Errorf("replica %d supplied entry %d, expected at least %d", leader.Index, s.applied.Index, barrier.Index)
	}
	if err != nil {
		return wrapNotJoined(cause, err)
	}
	term := s.applied.Term
	s.forgetOtherGroup(term)
	announced, answers := s.announceIncarnation(ctx, remote)
	if err := s.checkIncarnation(answers, term, announced); err != nil {
		return err
	}
	if witnesses := answers.selectStatuses(func(status Status) bool {
		return status.Index != s.config.Index && getGroup(status.Term) == getGroup(term)
	}); !answers.getGroupMembers(term).isMajority(witnesses) {
		return wrapNotJoined(cause, errors.New("no majority has stored this replica's new incarnation"), answers.queryErr)
	}
	return s.completeJoin(confirmation{votedTerm: term, hasHadLeader: true})
}

// completeJoin ends what concerns only a replica outside Raft.
func (s *Storage) completeJoin(confirmed confirmation) error {
	if err := s.checkMembership(); err != nil {
		return err
	}
	s.clearHints()
	s.proposals.withdrawProposal()
	s.proposals.clearObjection()
	s.proposerIndex.Store(-1)
	s.hasJoined.Store(true)
	return s.confirmDirectory(confirmed)
}

// leaveGroup revokes the confirmation, and returns the result for Join.
func (s *Storage) leaveGroup(cause error) error {
	s.proposals.withdrawProposal()
	if err := s.revokeConfirmation(cause); err != nil {
		return err
	}
	return wrapNotJoined(cause)
}

func (s *Storage) copyState(ctx context.Context, index int) error {
	if err := s.config.StateMachine.CopyState(ctx, index); err != nil {
		return err
	}
	return s.loadApplied()
}
