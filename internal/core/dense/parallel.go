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
