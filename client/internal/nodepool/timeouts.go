package nodepool

import (
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// timeoutIntervalPercent gives a read and its probe together about as long as a stream's heartbeat and its margin.
	timeoutIntervalPercent = 160
	// timeoutResponseTimes covers the handshakes of a new connection.
	timeoutResponseTimes = 3
)

// SetProfile sets the network's profile, which is the standard one until then.
func (p *Pool) SetProfile(profile ledger.Profile) { p.profile.Store(uint32(profile)) }

// ComputeTimeout returns how long the node at index may be silent: over a block interval, and a few of its own recent response times, so a
// distant or busy node gets longer. The result is at most timeoutMax, which a node that has never answered gets.
func (p *Pool) ComputeTimeout(index int, timeoutMax time.Duration) time.Duration {
	responseTime := time.Duration(p.nodes[index].responseTime.Load())
	if responseTime == 0 {
		return timeoutMax
	}
	interval := time.Duration(ledger.Profile(p.profile.Load()).IntervalMs()) * time.Millisecond
	return min(interval*timeoutIntervalPercent/100+timeoutResponseTimes*responseTime, timeoutMax)
}

// recordResponseTime halves the peak at each quicker response. Of concurrent calls, one may be lost.
func (p *Pool) recordResponseTime(index int, responseTime time.Duration) {
	peak := &p.nodes[index].responseTime
	peak.Store(max(int64(responseTime), peak.Load()/2, 1))
	if responseTime < ProbeTimeout/2 {
		p.quickAnswerTime.setNow()
	}
}
