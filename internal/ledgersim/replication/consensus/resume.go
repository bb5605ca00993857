package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// nonces holds a Status.Nonce for each replica of a set, by index, and 0 for the others.
type nonces [IndexCount]uint64

// Resumption is a proposal that has passed. Each of Members may enter the group of Term while it has that nonce and the log that ends at Last.
// So the group's first majority has been unconfirmed since before the reports were signed, and no other group has had a majority meanwhile.
type Resumption struct {
	Term    uint64         `json:"term"`
	Last    store.Position `json:"last"`
	Members nonces         `json:"members"`
}

// Waivers names the evidence without which an operator lets the ledger resume.
type Waivers struct {
	// Reports waives the support of custody's seats.
	Reports bool `json:"reports,omitempty"`
	// Watermarks accepts the loss of entries that a replica remembers to have published.
	Watermarks bool `json:"watermarks,omitempty"`
	// Objections accepts the loss of blocks whose signed headers somebody shows.
	Objections bool `json:"objections,omitempty"`
	// Launch accepts that a chain without seats may be older than the launch. Reports implies it.
	Launch bool `json:"launch,omitempty"`
}

// Recovery is an operator's statement that the replicas which do not answer will never return with their directories. Its Waivers apply
// to the proposal of the log that ends at Last. It is part of the Watermark, so no backup can bring it back, and it ends with the
// replica's first entry of a new group. The zero value states nothing.
type Recovery struct {
	Last    store.Position `json:"last"`
	Waivers Waivers        `json:"waivers,omitzero"`
	// IsFirstStart marks the waiver of a new directory, which is no statement about the other replicas.
	IsFirstStart bool `json:"is_first_start,omitempty"`
}

var errRecovered = errors.New("the directory is new, or an operator has recovered it")

func (s Status) isRecovered() bool { return s.Recovery != Recovery{} && !s.Recovery.IsFirstStart }

// isResumable excludes a recovered replica that has entered a group, where it may still acknowledge an entry.
func (s Status) isResumable() bool { return s.isRecovered() && !s.IsConfirmed }

// Recover takes a stopped replica out of its group, and records a Recovery.
func (s *Storage) Recover(waivers Waivers) error {
	own := s.GetStatus()
	if err := CheckWatermarks([]Status{own}, own.Last); err != nil && !waivers.Watermarks {
		return err
	}
	s.mutex.Lock()
	s.watermark.Recovery, s.watermark.AdoptedLast = Recovery{Last: own.Last, Waivers: waivers}, store.Position{}
	s.mutex.Unlock()
	return s.revokeConfirmation(errRecovered)
}

// CheckAlone returns the reason for which a ledger's only replica cannot start without an operator, or nil.
func (s *Storage) CheckAlone() error {
	cause := s.CheckConfirmed()
	if cause == nil {
		return nil
	}
	answers := survey{statuses: []Status{s.GetStatus()}}
	waivers, err := answers.checkResumable()
	if err == nil {
		_, err = s.buildProposal(answers, waivers)
	}
	if err != nil {
		return fmt.Errorf("%w; %w", cause, err)
	}
	return nil
}

// checkResumable returns the waivers for the newest log, or the reason for which that log must not be proposed.
func (s survey) checkResumable() (waivers Waivers, _ error) {
	if s.hasGroupWithMajority() {
		return waivers, errors.New("a confirmed majority is electing a leader")
	}
	// A delayed entry, and an acknowledgement that its sender has forgotten, could still make that replica publish a block.
	// It leaves its group once it has had no leader for leaderlessTicksMax.
	if inferring := s.selectStatuses(func(status Status) bool { return status.InfersCommits }); s.isComplete() && len(inferring) > 0 {
		return waivers, fmt.Errorf("replica %d has not yet noticed that its group has no majority", inferring[0].Index)
	}
	if !s.isComplete() && !s.listQuorums().isMajority(s.selectStatuses(Status.isResumable)) {
		return waivers, errors.Join(
			errors.New("it needs a leader that the others have elected, an answer from every replica, or kaldera ledger recover on a majority"), s.queryErr)
	}
	last := selectNewest(s.statuses)[0].Last
	for _, status := range s.selectStatuses(func(status Status) bool { return status.Recovery.Last == last }) {
		granted := status.Recovery.Waivers
		waivers = Waivers{
			waivers.Reports || granted.Reports, waivers.Watermarks || granted.Watermarks, waivers.Objections || granted.Objections, waivers.Launch || granted.Launch,
		}
	}
	if waivers.Watermarks {
		return waivers, nil
	}
	return waivers, CheckWatermarks(s.statuses, last)
}

// isRecoveryStalled reports whether this replica belongs to a recovered majority whose new group can elect no leader.
// A member that has restarted has another nonce, and can no longer enter that group.
func (s survey) isRecoveryStalled() bool {
	own := s.getOwn()
	mayEnter := func(status Status) bool {
		return status.Nonce != 0 && own.Resumption.Members[status.Index] == status.Nonce
	}
	return own.isRecovered() && s.listQuorums().isMajority(s.selectStatuses(Status.isRecovered)) &&
		!s.hasGroupWithMajority() && !slices.ContainsFunc(s.statuses, mayEnter)
}

// CheckWatermarks returns an error if one of statuses has published an entry that the log which ends at last lacks.
func CheckWatermarks(statuses []Status, last store.Position) error {
	for _, status := range statuses {
		if status.Committed.Compare(last) > 0 {
			return fmt.Errorf("replica %d has published Raft entry %d, but the newest directory ends at %d; restore a newer one, or accept "+
				"the loss with kaldera ledger recover --discard-watermark", status.Index, status.Committed.Index, last.Index)
		}
	}
	return nil
}

// resumeLedger takes one step toward a new group, while no replica leads. Nothing but a log that is older than another is discarded.
func (s *Storage) resumeLedger(ctx context.Context, remote Remote, answers survey) error {
	cause, own := s.CheckConfirmed(), answers.getOwn()
	waivers, err := answers.checkResumable()
	if err != nil {
		return wrapNotJoined(cause, err) // An open proposal keeps its reports, so one lost answer costs only one round.
	}
	// As in joinThroughBarrier, the watermark must not confirm a partly updated directory.
	if err := s.revokeConfirmation(cause); err != nil {
		return err
	}
	newest := selectNewest(answers.statuses)
	if own.Last != newest[0].Last {
		s.proposals.withdrawProposal()
		if err := s.saveAdoptedLast(newest[0].Last); err != nil {
			return err
		}
		adoptionErr := s.adoptLog(ctx, remote, newest[0])
		return cmp.Or(s.saveAdoptedLast(s.GetStatus().Last), adoptionErr) // The source may have had more than its answer named.
	}
	quorums := answers.listQuorums()
	candidates := slices.DeleteFunc(newest, func(status Status) bool { return status.Nonce == 0 || !quorums.includesVoter(status) })
	if !quorums.isMajority(candidates) {
		return wrapNotJoined(cause, fmt.Errorf("%d unconfirmed replicas have the newest log, expected %d", len(candidates), quorums[0].countMajority()))
	}
	if candidates[0].Index != own.Index {
		s.proposals.withdrawProposal()
		return wrapNotJoined(cause, fmt.Errorf("replica %d collects the nodes' reports", candidates[0].Index))
	}
	proposed, err := s.buildProposal(answers, waivers)
	if err != nil && s.config.ReplicaCount == 1 {
		return errors.Join(cause, err) // Only an operator can change that.
	} else if err != nil {
		return wrapNotJoined(cause, err)
	}
	for _, status := range candidates {
		proposed.members[status.Index] = status.Nonce
	}
	open := s.proposals.getOpen()
	if open == nil || !open.isCurrent(proposed, quorums, candidates) {
		// A leader can use an acknowledgement that a replica has forgotten until it steps down. So the proposal passes only in a later
		// round, which compares the logs after this one has shown that no such leader remains.
		s.proposals.openProposal(proposed, s.config.GetTime())
		return wrapNotJoined(cause, fmt.Errorf("it asks the nodes to confirm block %d", proposed.chain.Head.Height))
	}
	epoch, err := s.countEvidence(answers)
	if err != nil {
		return wrapNotJoined(err)
	}
	term, err := drawFirstTerm(answers.selectNextEpoch(epoch))
	if err != nil {
		return err
	}
	return s.enterGroup(ctx, remote, Resumption{Term: term, Last: own.Last, Members: open.members})
}

// buildProposal returns a proposal of this replica's log, without members.
func (s *Storage) buildProposal(answers survey, waivers Waivers) (*proposal, error) {
	own := answers.getOwn()
	proposed := &proposal{last: own.Last, waivers: waivers}
	if open := s.proposals.getOpen(); open != nil && open.last == own.Last && open.waivers == waivers {
		proposed.chain = open.chain // Loading it reads the whole tail of the log.
		return proposed, nil
	}
	var err error
	if proposed.chain, err = s.LoadChain(); err != nil {
		return nil, err
	}
	if waivers.Reports {
		proposed.chain.waiveReports()
	}
	if proposed.chain.Custody != nil || slices.ContainsFunc(answers.statuses, func(status Status) bool { return status.Recovery.Last == own.Last }) {
		proposed.chain.ExpectsCustody = proposed.chain.ExpectsCustody && !waivers.Launch
		return proposed, nil
	}
	// No signer can report, so the disks are the only evidence, and one of them may be old.
	if s.config.ReplicaCount == 1 {
		return nil, errors.New("a single replica that starts from an old directory would replace final blocks, and no signer can report on this one; " +
			"make sure that it is the newest, and run kaldera ledger recover --without-nodes")
	}
	if slices.ContainsFunc(answers.selectStatuses(answers.listQuorums().includesVoter), func(status Status) bool { return status.HasHadLeader != own.HasHadLeader }) {
		return nil, errors.New("some directories are empty and some are used, so a lost majority may have published more, and no signer can report; " +
			"stop all replicas and run kaldera ledger recover --without-nodes on each used directory")
	}
	return proposed, nil
}

// isCurrent reports whether p proposes the same as other, and a majority of its members has been unconfirmed ever since it opened.
func (p *proposal) isCurrent(other *proposal, quorums memberships, candidates []Status) bool {
	remaining := slices.DeleteFunc(slices.Clone(candidates), func(status Status) bool { return status.Nonce != p.members[status.Index] })
	return p.last == other.last && p.waivers == other.waivers && quorums.isMajority(remaining)
}

// selectNextEpoch exceeds epoch and those of all terms, except that a first start begins in epoch 0.
func (s survey) selectNextEpoch(epoch uint64) uint64 {
	last, isFirstStart := s.getOwn().Last, false
	for _, status := range s.statuses {
		epoch, isFirstStart = max(epoch, GetEpoch(status.Term)), isFirstStart || (status.Recovery.IsFirstStart && status.Recovery.Last == last)
	}
	if isFirstStart && epoch == 0 {
		return 0
	}
	return epoch + 1
}

// adoptLog copies the unapplied tail too: an entry may be published by one replica, which then loses its
// disk, before any other knows that it is committed. The replica stays unconfirmed.
func (s *Storage) adoptLog(ctx context.Context, remote Remote, newest Status) error {
	if newest.AppliedIndex > s.applied.Index {
		if err := s.copyState(ctx, newest.Index); err != nil {
			return wrapNotJoined(err)
		}
	}
	tail, err := remote.FetchTail(ctx, newest.Index, s.applied)
	if err != nil {
		return wrapNotJoined(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The source may have restarted from an old disk since its answer.
	if len(tail) > 0 && store.GetPosition(tail[len(tail)-1]).Compare(newest.Last) >= 0 {
		if err := s.config.Log.ResumeAt(s.applied, tail); err != nil {
			return err
		}
	}
	return wrapNotJoined(s.unconfirmedCause, fmt.Errorf("it copies the newer log of replica %d", newest.Index))
}

// saveAdoptedLast keeps a Recovery valid through a restart of the process, while adoptLog moves the log's end up to last.
func (s *Storage) saveAdoptedLast(last store.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.watermark.Recovery == (Recovery{}) {
		return nil
	}
	s.watermark.AdoptedLast = last
	return s.config.Watermarks.SaveWatermark(s.watermark)
}

// enterGroup confirms a member of resumed.
func (s *Storage) enterGroup(ctx context.Context, remote Remote, resumed Resumption) error {
	if err := s.revokeConfirmation(s.CheckConfirmed()); err != nil {
		return err
	}
	s.forgetOtherGroup(resumed.Term)
	// The replica's other watermarks belong to other groups, so this only warns the remains of those, and needs no majority.
	s.announceIncarnation(ctx, remote)
	return s.completeJoin(confirmation{votedTerm: resumed.Term, resumption: resumed})
}
