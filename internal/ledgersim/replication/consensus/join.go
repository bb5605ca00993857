package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// RecoveryTermIncrement exceeds the number of elections that a recovered directory can plausibly have missed.
const RecoveryTermIncrement = 1000

// ErrNotJoined is wrapped by the errors after which Join is called again.
var ErrNotJoined = errors.New("the replica cannot take part yet")

// Remote reaches the other replicas. Every answer is computed after the call began.
type Remote interface {
	// QueryStatuses returns the Status of each other replica that answers, and an error if one does not.
	QueryStatuses(ctx context.Context) ([]Status, error)
	// ExchangeIncarnations tells the other replicas the result of SelectIncarnation, and returns that of CheckIncarnation.
	ExchangeIncarnations(ctx context.Context) error
	// CommitBarrier has the leader at index commit and apply a new, empty entry, and returns its position.
	CommitBarrier(ctx context.Context, index int) (store.Position, error)
	// FetchTail calls ExportTail on the replica at index.
	FetchTail(ctx context.Context, index int, previous store.Position) ([]*raftpb.Entry, error)
}

// Join makes one attempt to prepare the replica for NewNode. previous is the error that ended the last Node,
// or nil. Any error that does not wrap ErrNotJoined stops the replica.
func (s *Storage) Join(ctx context.Context, remote Remote, previous *RejoinError) error {
	var confirmed confirmation
	if previous != nil && previous.isRolledBack {
		if err := s.revokeConfirmation(previous, 0); err != nil {
			return err
		}
	}
	cause := s.CheckConfirmed()
	if cause != nil {
		var err error
		if confirmed, err = s.obtainConfirmation(ctx, remote); err != nil {
			return fmt.Errorf("%w: %w; %w", ErrNotJoined, cause, err)
		}
	} else if previous != nil && previous.sourceID != 0 {
		// After a failure the replica still votes, and a leader tells it again to copy.
		_ = s.copyState(ctx, int(previous.sourceID-1))
	}
	// A new incarnation invalidates the replica's other watermarks, so it is announced only when nothing else can refuse it.
	if cause != nil || previous == nil {
		if err := verifyIncarnation(ctx, remote); err != nil {
			return err
		}
	}
	return s.confirmDirectory(confirmed)
}

func (s *Storage) obtainConfirmation(ctx context.Context, remote Remote) (_ confirmation, err error) {
	// A leader can use an acknowledgement that this replica has forgotten until it steps down. So the logs are
	// compared in a second round, after the first has shown that no such leader remains.
	var statuses []Status
	for range 2 {
		statuses, err = remote.QueryStatuses(ctx)
		if index := slices.IndexFunc(statuses, func(status Status) bool { return status.IsLeader }); index >= 0 {
			confirmed, err := s.copyThroughBarrier(ctx, remote, statuses[index].Index)
			confirmed.awaitsHeads = slices.ContainsFunc(statuses, func(status Status) bool { return status.AwaitsHeads })
			return confirmed, err
		}
		if err != nil {
			return confirmation{}, fmt.Errorf("%w: %w", errNoConfirmation, err)
		}
	}
	return s.adoptNewestLog(ctx, remote, append([]Status{s.GetStatus()}, statuses...))
}

// copyThroughBarrier relies on an entry that a majority has synced without this replica and after its start.
// That entry follows every one that the replica has forgotten, and makes the majority refuse every candidate
// that holds a forgotten vote.
func (s *Storage) copyThroughBarrier(ctx context.Context, remote Remote, leaderIndex int) (confirmation, error) {
	barrier, err := remote.CommitBarrier(ctx, leaderIndex)
	if err == nil {
		err = s.copyState(ctx, leaderIndex)
	}
	if err == nil && s.applied.Index < barrier.Index {
		err = fmt.Errorf("replica %d supplied entry %d, expected at least %d", leaderIndex, s.applied.Index, barrier.Index)
	}
	return confirmation{votedTerm: s.applied.Term, hasHadLeader: true}, err
}

// adoptNewestLog copies the unapplied tail too: an entry may be published by one replica, which then loses its
// disk, before any other knows that it is committed. statuses starts with this replica's.
func (s *Storage) adoptNewestLog(ctx context.Context, remote Remote, statuses []Status) (confirmed confirmation, err error) {
	newest := slices.MaxFunc(statuses, func(a, b Status) int { return a.Last.Compare(b.Last) })
	for _, status := range statuses {
		if err := checkAdoption(newest, status); err != nil {
			return confirmed, err
		}
		confirmed.votedTerm = max(confirmed.votedTerm, status.Term+1)
		confirmed.awaitsHeads = confirmed.awaitsHeads || status.AwaitsHeads
	}
	// A confirmed majority could elect a leader without this replica, so the adoption does not rely on disks alone.
	confirmed.awaitsHeads = confirmed.awaitsHeads || s.countConfirmed(statuses) <= s.config.ReplicaCount/2
	if newest.Index == s.config.Index {
		return confirmed, nil
	}
	if newest.AppliedIndex > s.applied.Index {
		if err := s.copyState(ctx, newest.Index); err != nil {
			return confirmed, err
		}
	}
	confirmed.tail, err = remote.FetchTail(ctx, newest.Index, s.applied)
	last := s.applied
	if len(confirmed.tail) > 0 {
		last = store.GetPosition(confirmed.tail[len(confirmed.tail)-1])
	}
	if err == nil && last.Compare(newest.Last) < 0 {
		err = fmt.Errorf("the log of replica %d no longer reaches entry %d", newest.Index, newest.Last.Index)
	}
	return confirmed, err
}

func (s *Storage) copyState(ctx context.Context, index int) error {
	if err := s.config.StateMachine.CopyState(ctx, index); err != nil {
		return err
	}
	applied, err := s.config.StateMachine.LoadPosition()
	if err == nil {
		s.setApplied(applied)
	}
	return err
}

// checkAdoption returns an error if other shows that the log of newest may lack a published entry.
func checkAdoption(newest, other Status) error {
	switch {
	case other.Last.Index < other.AppliedIndex:
		return fmt.Errorf("replica %d runs an older release, which does not report its log; upgrade it", other.Index)
	case other.HasHadLeader != newest.HasHadLeader:
		return errors.New("some directories are empty and some are used, so a lost majority may have published " +
			"more; stop all replicas and run kaldera ledger recover on each used directory")
	case other.Committed.Compare(newest.Last) > 0:
		return fmt.Errorf("replica %d has published Raft entry %d, but the newest directory ends at %d; restore a newer one",
			other.Index, other.Committed.Index, newest.Last.Index)
	}
	return nil
}

// CheckRecoverable returns the reason for which Recover refuses the directory, or nil.
func (s *Storage) CheckRecoverable() error {
	status := s.GetStatus()
	return checkAdoption(status, status)
}

// Recover confirms a stopped replica on an operator's authority, and lets empty replicas adopt its log.
// It begins a new incarnation of at least timeMs, and returns the new term.
func (s *Storage) Recover(timeMs uint64) (term uint64, err error) {
	if err := s.CheckRecoverable(); err != nil {
		return 0, err
	}
	status := s.GetStatus()
	s.config.Log.State.HasHadLeader = false
	s.raiseNextIncarnation(timeMs)
	// Without timeMs, two recoveries from one backup would create different entries with equal indexes and terms.
	term = max(status.Term+RecoveryTermIncrement, timeMs)
	return term, s.confirmDirectory(confirmation{votedTerm: term, awaitsHeads: true})
}
