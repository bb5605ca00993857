package bench

import (
	"slices"
	"time"
)

// ComputePercentilesMs sorts durations and returns their nearest-rank percentiles, or zeros if there are none.
func ComputePercentilesMs(durations []time.Duration) (p50, p99, p100 float64) {
	if len(durations) == 0 {
		return 0, 0, 0
	}
	slices.Sort(durations)
	getPercentileMs := func(percent int) float64 {
		return durations[(len(durations)*percent+99)/100-1].Seconds() * 1e3
	}
	return getPercentileMs(50), getPercentileMs(99), getPercentileMs(100)
}
