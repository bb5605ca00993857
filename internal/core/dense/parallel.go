package dense

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// ProcessInParallel calls process for disjoint ranges of at most rangeLength indexes that together
// cover 0 to count, and returns when all calls have. A small count uses no other goroutine.
//
// Workers take ranges from a shared counter, so a core that is busy elsewhere delays nothing.
// If a call panics, ProcessInParallel panics after the others have returned, so its caller can recover and unlock.
func ProcessInParallel(count, rangeLength int, process func(first, end int)) {
	if count <= rangeLength {
		process(0, count)
		return
	}
	var takenCount atomic.Int64
	var firstPanic atomic.Pointer[string]
	processRanges := func() {
		defer func() {
			if value := recover(); value != nil {
				firstPanic.CompareAndSwap(nil, new(fmt.Sprintf("%v\n%s", value, debug.Stack())))
			}
		}()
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
	if message := firstPanic.Load(); message != nil {
		panic(*message)
	}
}

// parallelRecordCountMin records take longer to process than another core takes to wake.
const parallelRecordCountMin = 1024

// RunTasks calls each of tasks, which process recordCount records and must not modify what another one reads. It starts
// them in order, so the longest should be first. A small recordCount uses no other goroutine.
func RunTasks(recordCount int, tasks ...func()) {
	rangeLength := 1
	if recordCount < parallelRecordCountMin {
		rangeLength = len(tasks)
	}
	ProcessInParallel(len(tasks), rangeLength, func(first, end int) {
		for _, task := range tasks[first:end] {
			task()
		}
	})
}
