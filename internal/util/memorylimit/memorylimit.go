package memorylimit

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// limitBytesMin leaves 512 MiB of 4 GiB for the binary, and for a burst that outruns the collector.
	limitBytesMin = 3_584 << 20
	// Above limitBytesMin, garbage may take a quarter of the live heap beyond headroomBaseBytes. That is at
	// least 200 MiB, and lets two copies of the largest default state fit in 4 GiB.
	headroomBaseBytes = 2_560 << 20
	updateInterval    = 100 * time.Millisecond
	// gcPercentMax bounds the garbage of a small heap that grows before the next update.
	gcPercentMax   = 400
	liveHeapMetric = "/gc/heap/live:bytes"
)

// Maintain sets the runtime's soft memory limit until ctx ends, and then restores the previous one.
//
// A fixed limit would keep the collector running all the time once the live heap approaches it, as with a raised
// orders_max or a second copy of the state. So the limit follows the live heap from there on.
func Maintain(ctx context.Context) {
	followLiveHeap(ctx, debug.SetMemoryLimit, computeLimitBytes)
}

// AllowGarbage raises the collector's percentage from percentMin until ctx ends, so that about garbageBytes are
// allocated between two collections. The limit of Maintain takes precedence.
func AllowGarbage(ctx context.Context, garbageBytes int64, percentMin int) {
	followLiveHeap(ctx, debug.SetGCPercent, func(liveBytes int64) int {
		return max(percentMin, int(min(100*garbageBytes/max(liveBytes, 1), gcPercentMax)))
	})
}

// followLiveHeap keeps a setting of the runtime at computeSetting of the live heap, and restores it when ctx ends.
func followLiveHeap[T comparable](ctx context.Context, swapSetting func(T) T, computeSetting func(liveBytes int64) T) {
	samples := []metrics.Sample{{Name: liveHeapMetric}}
	computeCurrent := func() T {
		metrics.Read(samples)
		return computeSetting(int64(samples[0].Value.Uint64()))
	}
	setting := computeCurrent()
	defer swapSetting(swapSetting(setting))
	for wait.Sleep(ctx, updateInterval) {
		if next := computeCurrent(); next != setting {
			setting = next
			swapSetting(setting) // Each call stops the world.
		}
	}
}

func computeLimitBytes(liveBytes int64) int64 {
	return max(limitBytesMin, liveBytes+(liveBytes-headroomBaseBytes)/4)
}
