package session

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/node/gateway/outcomes"
)

// changedWaits holds the waits that the next update must visit. It has its own mutex, because the forwarder adds to it under its lock.
type changedWaits struct {
	mutex sync.Mutex
	waits []*transactionWait
}

func (c *changedWaits) add(changed *transactionWait) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !changed.isChanged {
		changed.isChanged, c.waits = true, append(c.waits, changed)
	}
}

// takeAll empties c.
func (c *changedWaits) takeAll() (taken []*transactionWait) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken, c.waits = c.waits, nil
	for _, changed := range taken {
		changed.isChanged = false
	}
	return taken
}

// reportChange makes the writer visit changed now.
func (s *Session) reportChange(changed *transactionWait) {
	s.changedWaits.add(changed)
	s.changed.Send()
}

// fullVisit is the last update that visited every wait.
type fullVisit struct {
	branch *outcomes.Branch
	height uint64
	time   time.Time
}

// selectWaits returns the waits that may have changed, in the order of submission. All may at a new head. The forwarder reports no change
// of a transaction that another request has added, so all are also visited before each heartbeat.
func (s *Session) selectWaits(view *View, now time.Time) (selected []*transactionWait, isAll bool) {
	selected = s.changedWaits.takeAll()
	if last := s.lastFullVisit; last.branch != view.Branch || last.height != view.AsOf.Height || now.Sub(last.time) >= s.hub.heartbeat/2 {
		s.lastFullVisit = fullVisit{view.Branch, view.AsOf.Height, now}
		return s.waits, true
	}
	slices.SortFunc(selected, compareSubmissionOrder)
	return selected, false
}

func compareSubmissionOrder(a, b *transactionWait) int { return cmp.Compare(a.number, b.number) }

// waitShare is what one wait adds to a waitSummary for as long as it does not change. A Session keeps their sum.
type waitShare struct{ pendingBytes, omittedBytes, unsettledCount int }

func (s *Session) setShare(current *transactionWait, share waitShare) {
	s.shares.pendingBytes += share.pendingBytes - current.share.pendingBytes
	s.shares.omittedBytes += share.omittedBytes - current.share.omittedBytes
	s.shares.unsettledCount += share.unsettledCount - current.share.unsettledCount
	current.share = share
}

// removeEndedWaits takes time for each wait, so without isDue it waits until half of them have ended.
func (s *Session) removeEndedWaits(isDue bool) {
	if endedCount := len(s.waits) - len(s.waitsByTag); endedCount == 0 || (!isDue && 2*endedCount < len(s.waits)) {
		return
	}
	endedBytes := 0
	s.waits = slices.DeleteFunc(s.waits, func(open *transactionWait) bool {
		if open.hasEnded {
			endedBytes += open.memoryBytes
		}
		return open.hasEnded
	})
	hasEnded := func(listed *transactionWait) bool { return listed.hasEnded }
	s.unreported, s.unstarted = slices.DeleteFunc(s.unreported, hasEnded), slices.DeleteFunc(s.unstarted, hasEnded)
	if s.addMemory(-endedBytes); len(s.waits) == 0 {
		s.hub.setWaiting(s, false)
	}
}
