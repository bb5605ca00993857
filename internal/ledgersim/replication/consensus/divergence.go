package consensus

import "fmt"

// CheckSharedHistory wraps ErrNotJoined while this replica could win an election only with the votes of replicas on another
// recovery's branch. They would exit instead of acknowledging its entries, and terms do not show which recovery came last.
// If they elect a leader, that leader's accepted losses decide. statuses holds the other replicas' answers.
func (s *Storage) CheckSharedHistory(statuses []Status) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log, minorityMax := s.config.Log, s.config.ReplicaCount/2
	var divergedCount, lowerTermCount int
	for _, status := range statuses {
		if !status.IsConfirmed || status.Term == 0 || status.Committed.Term >= s.applied.Term { // Release 4d932fe reports no term.
			continue
		}
		if log.HasEntry(s.applied) && status.Committed.Index > log.State.Compacted.Index && !log.HasEntry(status.Committed) {
			divergedCount++
		}
		// Within one history, a majority has voted in s.applied.Term. This shows a divergence that precedes the log's first entry.
		if !status.AwaitsHeads && status.Term+RecoveryTermIncrement <= s.applied.Term {
			lowerTermCount++
		}
	}
	if lowerTermCount > minorityMax || (divergedCount > 0 && len(statuses)-divergedCount < minorityMax) {
		return fmt.Errorf("%w: %d other replicas have published another branch than this directory's Raft entry %d of term %d; "+
			"start the remaining replicas", ErrNotJoined, max(divergedCount, lowerTermCount), s.applied.Index, s.applied.Term)
	}
	return nil
}
