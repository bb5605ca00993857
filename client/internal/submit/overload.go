package submit

import (
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

// Without these limits, a node could withhold every order by pausing.
const (
	// PauseMax bounds one pause.
	PauseMax         = 10 * time.Second
	pausesPerNodeMax = 8
)

// IsPaused reports whether new orders must fail before they are signed.
func (m *Machine) IsPaused() bool { return m.now < m.pauseEndTime }

// PauseOrders applies a node's request for a pause that came with an admission, or with the answer to a read.
func (m *Machine) PauseOrders(node int, duration time.Duration) {
	if m.startPause(duration) {
		m.leaveNode(node)
	}
}

// startPause does nothing while a pause is running.
func (m *Machine) startPause(duration time.Duration) (shouldLeaveNode bool) {
	if m.IsPaused() {
		return false
	}
	m.pauseEndTime, m.pauseCount = m.now+min(duration, PauseMax), (m.pauseCount+1)%pausesPerNodeMax
	return m.pauseCount == 0
}

// applyDecline gives up those entries of a declined request that must not wait for capacity.
func (m *Machine) applyDecline(entries, declinedBefore []*entry, failure Failure) {
	var shed []*entry
	for _, e := range entries {
		if e.declineCount++; failure.Code == api.CodeOverloaded || (failure.Code == api.CodeRateLimited && e.loadCode == "") {
			e.loadCode = failure.Code
		}
		isOverdue := (failure.PausesOrders && e.Kind == KindOrder) || m.now-e.startTime >= m.config.SubmitTimeout
		switch {
		case m.isSheddable(e):
			if failure.PausesOrders || m.hasExhaustedNodes(e) {
				shed = append(shed, e)
			}
		case e.Kind == KindNoOp:
		case (isOverdue && !e.mayBeAccepted) || (slices.Contains(declinedBefore, e) && e.blocksUrgentEntry()):
			delete(e.lane.obstacles, e)
			m.abandonEntry(e, api.CodeOverloaded)
		case slices.Contains(declinedBefore, e):
			if e.lane.obstacles == nil {
				e.lane.obstacles = map[*entry]bool{}
			}
			e.lane.obstacles[e] = true
		}
	}
	if len(splitDeclinedBatch(entries)) > 1 {
		entries[0].group.retryTime = 0
	}
	if len(shed) > 0 {
		m.shedEntries(shed)
		if !m.IsPaused() {
			m.pauseEndTime = m.now + min(failure.RetryAfter, PauseMax)
		}
	}
}

// abandonObstacles follows the admission of an urgent entry, whose response can arrive after the decline of its predecessors.
func (m *Machine) abandonObstacles(l *lane) {
	for _, e := range sortEntries(slices.Collect(maps.Keys(l.obstacles))) {
		if e.wasDeclined && m.waiting[e] && !e.isReplaced() && e.blocksUrgentEntry() {
			m.abandonEntry(e, api.CodeOverloaded)
		}
	}
	clear(l.obstacles)
}

// hasExhaustedNodes reports whether every node has declined the order e, at least one for load. A rate limit counts only after
// Config.ShedTimeout, because a burst of orders passes it by waiting.
func (m *Machine) hasExhaustedNodes(e *entry) bool {
	return e.declineCount >= m.config.NodeCount &&
		(e.loadCode == api.CodeOverloaded || (e.loadCode == api.CodeRateLimited && m.now-e.startTime >= m.config.ShedTimeout))
}

// blocksUrgentEntry reports whether an admitted cancel waits for e. Its request carries only its nearest predecessors.
func (e *entry) blocksUrgentEntry() bool {
	return !e.isUrgent() && !e.isIncluded && slices.ContainsFunc(e.lane.entries[e.lane.findIndex(e.Sequence+1):], func(later *entry) bool {
		return later.Kind == KindUrgent && (later.stage == api.StageQueued || later.stage == api.StageMempool)
	})
}
