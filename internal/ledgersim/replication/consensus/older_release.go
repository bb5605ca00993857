package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// olderReleaseError reports that the replica at index knows no incarnations, and has published an entry that this one lacks.
// That entry may be the only trace of this replica's move, so its vote could elect a replica that lacks later entries.
type olderReleaseError struct {
	index    int
	statuses []Status
}

func (e *olderReleaseError) Error() string {
	return fmt.Sprintf("replica %d is ahead and last took part with an older release, so it cannot tell whether this replica has since "+
		"run on another machine; start the other replicas, or use kaldera ledger recover", e.index)
}

// checkOlderReleases returns an *olderReleaseError only to a confirmed replica without a majority that knows incarnations.
func (s *Storage) checkOlderReleases(statuses []Status) error {
	own := s.GetStatus()
	upgraded := slices.DeleteFunc(slices.Clone(statuses), func(status Status) bool { return !status.knowsIncarnations() })
	if !own.IsConfirmed || s.countConfirmed(upgraded) >= s.config.ReplicaCount/2 {
		return nil
	}
	for _, status := range statuses {
		if !status.knowsIncarnations() && (status.AppliedIndex > own.Last.Index || status.Committed.Compare(own.Last) > 0) {
			return fmt.Errorf("%w: %w", ErrNotJoined, &olderReleaseError{status.Index, statuses})
		}
	}
	return nil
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
