package consensus

import (
	"context"
	"fmt"
)

// Incarnations holds the highest known incarnation of each replica, by index. A replica's incarnation grows whenever
// it is confirmed without its watermark. So the others can tell that a watermark on its former machine is outdated.
//
// A new incarnation needs the answers of a majority of its group without this replica, and an existing one those of a
// majority with it. Any two such sets have another replica in common. Storage.PlanChange keeps that true across memberships.
type Incarnations [IndexCount]uint64

func (i *Incarnations) raiseEntry(index int, incarnation uint64) {
	i[index] = max(i[index], incarnation)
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

// announceIncarnation begins an incarnation of an unconfirmed replica, and returns the answers of those that have stored it.
// That invalidates the replica's other watermarks, so it happens only when nothing else can refuse the confirmation.
// The incarnation is at least the time in milliseconds, because reboots may have erased all knowledge of the earlier ones.
func (s *Storage) announceIncarnation(ctx context.Context, remote Remote) (announced uint64, _ survey) {
	s.mutex.Lock()
	announced = max(s.watermark.Incarnations[s.config.Index]+1, uint64(s.config.GetTime().UnixMilli()))
	s.watermark.Incarnations[s.config.Index] = announced
	s.mutex.Unlock()
	return announced, s.querySurvey(ctx, remote, announced)
}

// checkIncarnation learns the incarnations that the group of term knows. It revokes the confirmation, and wraps ErrNotJoined,
// if that group or a later epoch knows a higher one than announced. The other groups were abandoned, with whatever their clocks said.
func (s *Storage) checkIncarnation(answers survey, term, announced uint64) error {
	for _, status := range answers.statuses[1:] {
		isSameGroup := getGroup(status.Term) == getGroup(term)
		if isSameGroup {
			if err := s.SaveIncarnations(status.Incarnations); err != nil {
				return err
			}
		}
		if known := status.Incarnations[s.config.Index]; known > announced && (isSameGroup || GetEpoch(status.Term) > GetEpoch(term)) {
			s.mutex.Lock()
			s.watermark.Incarnations.raiseEntry(s.config.Index, known) // The next one exceeds it, even if it is from a clock that was ahead.
			s.mutex.Unlock()
			return s.leaveGroup(fmt.Errorf("replica %d knows that this replica has since run with another watermark", status.Index))
		}
	}
	return nil
}
