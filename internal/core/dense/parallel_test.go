package dense

import (
	"sync"
	"testing"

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
