package snapshot

import "github.com/kaldera-market/kaldera/internal/core/exchange"

// selectIntervals uses the node's own settings under rules version 1, which has no snapshot parameters.
func (s *schedule) selectIntervals(state *exchange.State) (intervals Intervals, isEligible bool) {
	if !state.HasCheckpoints() {
		return s.intervalsV1, true
	}
	return getIntervals(state)
}
