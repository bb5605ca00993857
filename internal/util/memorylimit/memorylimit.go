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
)

// Maintain sets the runtime's soft memory limit until ctx ends, and then restores the previous one.
//
// A fixed limit would keep the collector running all the time once the live heap approaches it, as with a raised
// orders_max or a second copy of the state. So the limit follows the live heap from there on.
func Maintain(ctx context.Context) {
	limitBytes := int64(limitBytesMin)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for wait.Sleep(ctx, updateInterval) {
		metrics.Read(samples)
		if next := computeLimitBytes(int64(samples[0].Value.Uint64())); next != limitBytes {
			limitBytes = next
			debug.SetMemoryLimit(limitBytes) // Each call stops the world.
		}
	}
}

func computeLimitBytes(liveBytes int64) int64 {
	return max(limitBytesMin, liveBytes+(liveBytes-headroomBaseBytes)/4)
}
