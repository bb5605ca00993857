package simulation

import "github.com/tidwall/btree"

// scheduler is the simulated clock. Actions due at the same time run in the order of scheduling.
type scheduler struct {
	nowMs   uint64
	actions btree.Map[uint64, []func()]
}

func (s *scheduler) scheduleAt(timeMs uint64, action func()) {
	timeMs = max(timeMs, s.nowMs)
	earlier, _ := s.actions.Get(timeMs)
	s.actions.Set(timeMs, append(earlier, action))
}

func (s *scheduler) scheduleAfter(delayMs uint64, action func()) {
	s.scheduleAt(s.nowMs+delayMs, action)
}

// runUntil runs every action due before endMs, including those that the actions schedule.
func (s *scheduler) runUntil(endMs uint64) {
	for {
		timeMs, actions, found := s.actions.Min()
		if !found || timeMs >= endMs {
			s.nowMs = endMs
			return
		}
		s.actions.Delete(timeMs)
		s.nowMs = timeMs
		for _, action := range actions {
			action()
		}
	}
}
