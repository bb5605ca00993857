package memorylimit

import (
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestLimitLeavesALargerHeapMoreRoomForGarbage(t *testing.T) {
	require.Equal(t, 3_584<<20, computeLimitBytes(2_800<<20))
	require.Equal(t, 3_840<<20, computeLimitBytes(3_584<<20))
	require.Equal(t, 7_040<<20, computeLimitBytes(6<<30))
}

func TestLimitHoldsUntilTheContextEnds(t *testing.T) {
	getLimitBytes := func() int64 { return debug.SetMemoryLimit(-1) }
	previous := getLimitBytes()
	synctest.Test(t, func(t *testing.T) {
		go Maintain(t.Context())
		time.Sleep(3 * updateInterval)
		require.Equal(t, limitBytesMin, getLimitBytes())
	})
	require.Equal(t, previous, getLimitBytes())
}
