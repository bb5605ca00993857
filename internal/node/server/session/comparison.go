package session

import "time"

// A node cannot tell whether the others are as slow, and each comparison costs them requests. So it asks only a few clients, and more
// for each that leaves (journal/slow-gateways.md).
const (
	comparisonsPerSecondMin, comparisonsPerSecondMax = 40, 1000
	comparisonsPerDeparture                          = 3
	// comparisonDuration covers a client's probes, its handshake and the finality of its last transactions.
	comparisonDuration = 5 * time.Second
	// comparisonInterval is the least time between two requests to one session.
	comparisonInterval = 30 * time.Second
)

// RequestComparisons follows each block of a slow node. It gives some sessions View.SlowStatus, first those with transactions.
func (h *Hub) RequestComparisons() {
	for _, session := range h.selectComparingSessions(time.Now()) {
		session.scheduleWake()
	}
}

func (h *Hub) selectComparingSessions(now time.Time) (selected []*Session) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	intervalMs := int(h.options.Profile.IntervalMs())
	count := min(comparisonsPerSecondMin*intervalMs/1000+comparisonsPerDeparture*h.departureCount, comparisonsPerSecondMax*intervalMs/1000)
	h.departureCount = 0
	selectIfDue := func(session *Session) {
		if !session.wasAskedWithin(comparisonInterval, now) {
			session.comparisonTime.Store(&now)
			selected = append(selected, session)
		}
	}
	for session := range h.waiting {
		if len(selected) == count {
			break
		}
		selectIfDue(session)
	}
	for position := h.idle.Back(); position != nil && len(selected) < count; position = position.Prev() {
		selectIfDue(position.Value.(*Session))
	}
	return selected
}

func (s *Session) wasAskedWithin(duration time.Duration, now time.Time) bool {
	comparisonTime := s.comparisonTime.Load()
	return comparisonTime != nil && now.Sub(*comparisonTime) < duration
}

// selectStatus returns the status that the client gets at the time now.
func (s *Session) selectStatus(view *View, now time.Time) []byte {
	if s.wasAskedWithin(comparisonDuration, now) {
		return view.SlowStatus
	}
	return view.Status
}

// recordDeparture follows the end of s.
func (s *Session) recordDeparture(now time.Time) {
	if s.wasAskedWithin(comparisonDuration, now) {
		s.hub.mutex.Lock()
		defer s.hub.mutex.Unlock()
		s.hub.departureCount++
	}
}
