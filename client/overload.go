package client

import (
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

const (
	// overloadMemory is how long after an overload of all nodes a single refusal counts as another.
	overloadMemory = 30 * time.Second
	// In such an overload, the client still leaves a node that has admitted nothing after this many of its Retry-After periods.
	shedPeriodsMax = 3
)

// overloadState decides when a Client stops sending orders. One node's refusal moves an order to the next node. A second
// refusal suggests that all are overloaded, and trying them all would multiply their requests and connections.
// A node that refuses many clients asks them to stop at the first refusal.
type overloadState struct {
	mutex sync.Mutex
	// lastErr is the last refusal, from the node at lastIndex.
	lastErr   error
	lastIndex int64
	lastTime  time.Time
	// shedEndTime is when orders may be sent again.
	shedEndTime time.Time
	// shedPeriodCount counts the periods of shedding since the last admission or move.
	shedPeriodCount int
}

// recordRefusal reports whether the client should leave the node at index.
func (s *overloadState) recordRefusal(index int64, err error, nodeCount int) (shouldMove bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	isGeneral := nodeCount == 1 || getRetryAfter(err) >= api.ShedRetryAfterMsMin*time.Millisecond || now.Sub(s.shedEndTime) < overloadMemory ||
		(index != s.lastIndex && now.Sub(s.lastTime) <= getRetryAfter(s.lastErr))
	s.lastErr, s.lastIndex, s.lastTime = err, index, now
	if isGeneral && !now.Before(s.shedEndTime) {
		s.shedPeriodCount = (s.shedPeriodCount + 1) % shedPeriodsMax
		shouldMove = s.shedPeriodCount == 0
	}
	if endTime := now.Add(max(getRetryAfter(err), retryDelayInitial)); isGeneral && endTime.After(s.shedEndTime) {
		s.shedEndTime = endTime
	}
	return !isGeneral || shouldMove
}

// recordAdmission records that the node at index admitted a request of an order's priority. It reports whether that
// node has capacity while another has none, which ends the shedding.
func (s *overloadState) recordAdmission(index int64) (shouldMove bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shedPeriodCount = 0
	now := time.Now()
	if index == s.lastIndex || now.After(s.shedEndTime) {
		return false
	}
	s.shedEndTime = now
	return true
}

// checkOrders returns ErrOverloaded while no order should be signed or sent.
func (s *overloadState) checkOrders() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().Before(s.shedEndTime) {
		return newOverloadError(s.lastErr)
	}
	return nil
}

// isGeneral reports whether all nodes were recently overloaded.
func (s *overloadState) isGeneral() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.shedEndTime) < overloadMemory
}
