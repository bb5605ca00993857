package admission

import (
	"sync"
	"time"
)

const (
	// lagSamplesMax bounds a LagMeter. Beyond it, the lag is far above every target anyway.
	lagSamplesMax = 64
	// lagMemory exceeds the time in which slowly growing Windows regain the node's capacity after a lag.
	lagMemory = 10 * time.Second
)

// LagMeter measures for how long the ledger's blocks wait for the node's replay. It takes time as an input, and is safe for concurrent use.
type LagMeter struct {
	mutex sync.Mutex
	// samples holds the ledger's heights that the node has not reached, in ascending order.
	samples []lagSample
	// lagTime is when Measure last had a positive result.
	lagTime time.Time
}

type lagSample struct {
	height        uint64
	firstSeenTime time.Time
}

// Measure returns by how much the oldest block above headHeight has been known for longer than interval, within which a node keeps pace.
func (m *LagMeter) Measure(now time.Time, headHeight, ledgerHeight uint64, interval time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.samples) > 0 && (m.samples[0].height <= headHeight || m.samples[0].height > ledgerHeight) {
		m.samples = m.samples[1:]
	}
	if count := len(m.samples); ledgerHeight > headHeight && (count == 0 || (count < lagSamplesMax && m.samples[count-1].height < ledgerHeight)) {
		m.samples = append(m.samples, lagSample{ledgerHeight, now})
	}
	if len(m.samples) == 0 || now.Sub(m.samples[0].firstSeenTime) <= interval {
		return 0
	}
	m.lagTime = now
	return now.Sub(m.samples[0].firstSeenTime) - interval
}

// HasLagged reports whether Measure has had a positive result within lagMemory.
func (m *LagMeter) HasLagged(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return now.Sub(m.lagTime) < lagMemory
}
