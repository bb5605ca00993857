package dense

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ProcessInParallel calls process for disjoint ranges of at most rangeLength indexes that together
// cover 0 to count, and returns when all calls have. A small count uses no other goroutine.
//
// Workers take ranges from a shared counter, so a core that is busy elsewhere delays nothing.
func ProcessInParallel(count, rangeLength int, process func(first, end int)) {
	if count <= rangeLength {
		process(0, count)
		return
	}
	var takenCount atomic.Int64
	processRanges := func() {
		for {
			first := int(takenCount.Add(int64(rangeLength))) - rangeLength
			if first >= count {
				return
			}
			process(first, min(first+rangeLength, count))
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), count/rangeLength) - 1 {
		workers.Go(processRanges)
	}
	processRanges()
	workers.Wait()
}

// RunInParallel calls both functions concurrently and returns when both have.
//
// The caller runs neither itself: the scheduler lets another core take the newest goroutine of a busy
// core only after a sleep of about 50 µs, but an older one at once.
func RunInParallel(first, second func()) {
	var workers sync.WaitGroup
	workers.Go(first)
	workers.Go(second)
	workers.Wait()
}
