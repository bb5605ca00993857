package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// olderReleaseError reports that the replica at index knows no incarnations, and has published an entry that this one lacks.
// That entry may be the only trace of this replica's move, so its vote could elect a replica that lacks later entries.
// With isAdoption, it reports that the replica at index would keep no trace of a move that is being confirmed.
type olderReleaseError struct {
	index      int
	statuses   []Status
	isAdoption bool
}

func (e *olderReleaseError) Error() string {
	if e.isAdoption {
		return fmt.Sprintf("replica %d runs an older release, which cannot record that this replica's earlier watermarks are outdated; "+
			"upgrade it, or use kaldera ledger recover", e.index)
	}
	return fmt.Sprintf("replica %d is ahead and last took part with an older release, so it cannot tell whether this replica has since "+
		"run on another machine; start the other replicas, or use kaldera ledger recover", e.index)
}

// checkOlderReleases returns an *olderReleaseError to a confirmed replica without a majority that knows incarnations.
func (s *Storage) checkOlderReleases(statuses []Status) error {
	own := s.GetStatus()
	upgraded := slices.DeleteFunc(slices.Clone(statuses), func(status Status) bool { return !status.knowsIncarnations() })
	if s.countConfirmed(upgraded) >= s.config.ReplicaCount/2 {
		return nil
	}
	for _, status := range statuses {
		if !status.knowsIncarnations() && (status.AppliedIndex > own.Last.Index || status.Committed.Compare(own.Last) > 0) {
			return fmt.Errorf("%w: %w", ErrNotJoined, &olderReleaseError{index: status.Index, statuses: statuses})
		}
	}
	return nil
}

// checkAnnouncement returns an *olderReleaseError unless a majority without this replica has stored its new incarnation, announced.
func (s *Storage) checkAnnouncement(announced uint64, statuses []Status) error {
	older := slices.DeleteFunc(slices.Clone(statuses), func(status Status) bool { return status.Incarnations[s.config.Index] >= announced })
	if len(older) == 0 || len(statuses)-len(older) > s.config.ReplicaCount/2 {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrNotJoined, &olderReleaseError{index: older[0].Index, statuses: statuses, isAdoption: true})
}

// verifyIncarnation calls ExchangeIncarnations, and resolves an *olderReleaseError with a barrier. A majority without this replica
// then holds every entry that it may have forgotten. Status.IsLeader does not prove that, because the leader may have been paused.
func verifyIncarnation(ctx context.Context, remote Remote) error {
	err := remote.ExchangeIncarnations(ctx)
	refusal, found := errors.AsType[*olderReleaseError](err)
	if !found {
		return err
	}
	for _, status := range refusal.statuses {
		if status.IsLeader {
			_, barrierErr := remote.CommitBarrier(ctx, status.Index)
			if barrierErr == nil {
				return nil
			}
			err = errors.Join(err, barrierErr)
		}
	}
	return err
}
