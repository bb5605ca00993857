package liveness

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// A stream is overdue after overdueChecks checks without progress, of which checksPerInterval fit in Monitor.Interval.
	checksPerInterval = 2
	overdueChecks     = 3
	// A ping's timeout is the longer of timeoutIntervals intervals and timeoutRoundTrips round trips, and at most timeoutMax.
	timeoutIntervals  = 2
	timeoutRoundTrips = 4
	timeoutMax        = 2 * time.Second
	// IntervalMax is the longest Monitor.Interval at which the timeout follows the interval.
	IntervalMax = timeoutMax / timeoutIntervals
)

// Progress is the position of a stream.
type Progress struct {
	// ItemCount counts the complete items, and PartialBytes the received part of the next.
	ItemCount    uint64
	PartialBytes int64
}

// Monitor watches the stream from the active one of ServerCount servers.
type Monitor struct {
	ServerCount int
	// Interval is the usual time between two items of the stream.
	Interval       time.Duration
	GetActiveIndex func() int
	GetProgress    func() Progress
	// Ping returns nil if the server at index has answered. It must return once ctx ends.
	Ping func(ctx context.Context, index int) error
	// Replace activates the server at newIndex, unless the one at oldIndex has been left meanwhile.
	Replace func(oldIndex, newIndex int)
}

// Run calls Replace until ctx ends. It does so at most once for each item, so that a server that answers pings but sends nothing
// cannot keep a slow one from its turn.
func (m Monitor) Run(ctx context.Context) {
	var progress Progress
	var roundTrip time.Duration
	measuredIndex, idleCount, hasReplaced := -1, 0, false
	for m.ServerCount > 1 && wait.Sleep(ctx, m.Interval/checksPerInterval) {
		previous, index := progress, m.GetActiveIndex()
		if progress, idleCount = m.GetProgress(), idleCount+1; progress != previous {
			idleCount, hasReplaced = 0, hasReplaced && progress.ItemCount == previous.ItemCount
		}
		switch {
		case index != measuredIndex:
			measuredIndex, roundTrip = index, m.measureRoundTrip(ctx, index)
		case idleCount >= overdueChecks && !hasReplaced:
			startTime := time.Now()
			newIndex := m.findServer(ctx, index, min(max(timeoutIntervals*m.Interval, timeoutRoundTrips*roundTrip), timeoutMax))
			if idleCount = 0; newIndex == index {
				roundTrip = time.Since(startTime)
			} else if hasReplaced = m.GetProgress() == progress; hasReplaced {
				m.Replace(index, newIndex)
			}
		}
	}
}

func (m Monitor) measureRoundTrip(ctx context.Context, index int) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, timeoutMax)
	defer cancel()
	startTime := time.Now()
	_ = m.Ping(ctx, index) // A server that fails gets the time until its failure.
	return time.Since(startTime)
}

// findServer returns activeIndex unless that server is silent for timeout. It then returns the first after it that has answered.
// The others are asked only in the second half of timeout, so a pause of this process lets none of them overtake the active one.
func (m Monitor) findServer(ctx context.Context, activeIndex int, timeout time.Duration) int {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	activeEnded, answeredOffsets := make(chan struct{}), make(chan int, m.ServerCount)
	go func() {
		defer close(activeEnded)
		_ = m.Ping(ctx, activeIndex) // A failure is no silence, and ends the stream too.
	}()
	waitForActive := func(duration time.Duration) bool {
		select {
		case <-activeEnded:
			return true
		case <-time.After(duration):
			return false
		}
	}
	if waitForActive(timeout / 2) {
		return activeIndex
	}
	for offset := 1; offset < m.ServerCount; offset++ {
		go func() {
			if m.Ping(ctx, (activeIndex+offset)%m.ServerCount) == nil {
				answeredOffsets <- offset
			}
		}()
	}
	if waitForActive(timeout / 2) {
		return activeIndex
	}
	select {
	case offset := <-answeredOffsets:
		for range len(answeredOffsets) {
			offset = min(offset, <-answeredOffsets)
		}
		return (activeIndex + offset) % m.ServerCount
	case <-activeEnded:
	case <-time.After(timeoutMax):
	}
	return activeIndex
}
