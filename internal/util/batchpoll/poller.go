package batchpoll

import (
	"sync"
	"sync/atomic"
	"time"
)

// Poller serves the connections of Adopt. It has a goroutine and descriptors only while any of them is open. It is safe for concurrent use.
type Poller struct {
	// Interval is the least time between the starts of two passes. Input that finds the Poller idle starts one at once.
	Interval time.Duration
	// RunPass must call pass, which returns once the readers of all ready connections have read.
	RunPass func(pass func())

	lastPass atomic.Pointer[passTimes]

	mutex sync.Mutex
	// open is nil while there is no connection.
	open *connectionSet
}

// passTimes describes one pass.
type passTimes struct {
	startTime time.Time
	// duration is that of the previous pass until isComplete. It is 0 if the Poller was idle in between.
	duration   time.Duration
	isComplete bool
}

// GetDelay returns for how long input waits for its reader because the process is busy.
func (p *Poller) GetDelay() time.Duration {
	switch pass := p.lastPass.Load(); {
	case pass == nil:
		return 0
	case pass.isComplete:
		return pass.duration
	default:
		return max(pass.duration, time.Since(pass.startTime))
	}
}
