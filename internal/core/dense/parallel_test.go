package dense

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestParallelRangesCoverEachIndexOnce(t *testing.T) {
	var mutex sync.Mutex
	endByFirst := map[int]int{}
	ProcessInParallel(10, 4, func(first, end int) {
		mutex.Lock()
		defer mutex.Unlock()
		endByFirst[first] = end
	})
	require.Equal(t, map[int]int{0: 4, 4: 8, 8: 10}, endByFirst)
}

// A background replay and the simulation recover from a panic of Apply, which they cannot do on another goroutine.
func TestPanicOfAnyTaskReachesTheCallerAfterTheOthersReturn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var started sync.WaitGroup
	var returnedCount atomic.Int64
	started.Add(2)
	task := func() {
		defer returnedCount.Add(1)
		started.Done()
		started.Wait() // So one task runs on a worker.
		panic("invalid slot")
	}
	err := panics.Catch(func() error {
		RunTasks(parallelRecordCountMin, task, task)
		return nil
	})
	require.ErrorContains(t, err, "invalid slot")
	require.Equal(t, int64(2), returnedCount.Load())
}
