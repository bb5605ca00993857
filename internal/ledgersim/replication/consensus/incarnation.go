package consensus

import (
	"errors"
	"fmt"
)

// Incarnations holds the highest known incarnation of each replica, by index. A replica's incarnation grows whenever
// it is confirmed without its watermark. So the others can tell that a watermark on its former machine is outdated.
type Incarnations [5]uint64

func (i *Incarnations) raiseEntry(index int, incarnation uint64) {
	i[index] = max(i[index], incarnation)
}

// SelectIncarnation returns the replica's incarnation if it is confirmed. Otherwise it returns the one that its
// confirmation will begin, which is at least timeMs, because reboots may have erased all knowledge of the earlier ones.
func (s *Storage) SelectIncarnation(timeMs uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unconfirmedCause == nil {
		return s.watermark.Incarnations[s.config.Index]
	}
	s.raiseNextIncarnation(timeMs)
	return s.nextIncarnation
}

func (s *Storage) raiseNextIncarnation(timeMs uint64) {
	s.nextIncarnation = max(s.nextIncarnation, s.watermark.Incarnations[s.config.Index]+1, timeMs)
}

// SaveIncarnations stores the entries of reported that describe other replicas.
func (s *Storage) SaveIncarnations(reported Incarnations) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	raised := s.watermark
	for index, incarnation := range reported {
		if index != s.config.Index {
			raised.Incarnations.raiseEntry(index, incarnation)
		}
	}
	if raised == s.watermark {
		return nil
	}
	err := s.config.Watermarks.SaveWatermark(raised)
	if err == nil {
		s.watermark = raised
	}
	return err
}

// CheckIncarnation must succeed before a process first joins, and before each confirmation. statuses are the answers of the
// other replicas that have saved announced, the result of SelectIncarnation. Its errors are like those of Join.
//
// A new incarnation needs the answers of a majority without this replica, and an existing one those of a majority
// with it. Any two such sets have another replica in common.
func (s *Storage) CheckIncarnation(announced uint64, statuses []Status) error {
	for _, status := range statuses {
		if err := s.SaveIncarnations(status.Incarnations); err != nil {
			return err
		}
		if known := status.Incarnations[s.config.Index]; known > announced {
			cause := fmt.Errorf("replica %d knows that this replica has since run with another watermark", status.Index)
			if err := s.revokeConfirmation(cause, known); err != nil {
				return err
			}
			return fmt.Errorf("%w: %w", ErrNotJoined, cause)
		}
	}
	cause, confirmedCount, minorityMax := s.CheckConfirmed(), s.countConfirmed(statuses), s.config.ReplicaCount/2
	switch {
	case len(statuses) == s.config.ReplicaCount-1:
	case cause != nil && len(statuses) <= minorityMax:
		return fmt.Errorf("%w: %w; %w", ErrNotJoined, cause, errNoConfirmation)
	case cause == nil && confirmedCount < minorityMax:
		return fmt.Errorf("%w: %d other confirmed replicas answer, expected %d", ErrNotJoined, confirmedCount, minorityMax)
	}
	if cause != nil {
		return s.checkAnnouncement(announced, statuses)
	}
	return s.checkOlderReleases(statuses)
}

// countConfirmed omits a replica of which this one knows a later incarnation. Such a replica runs on its former machine,
// and reports that it is confirmed until its own CheckIncarnation.
func (s *Storage) countConfirmed(statuses []Status) (count int) {
	known := s.GetStatus().Incarnations
	for _, status := range statuses {
		if status.IsConfirmed && status.Incarnations[status.Index] >= known[status.Index] {
			count++
		}
	}
	return count
}

var errNoConfirmation = errors.New("it needs a leader that the others have elected, an answer from every replica, or kaldera ledger recover")
