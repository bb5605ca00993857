package bench

import (
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/percentile"
)

// ComputePercentilesMs sorts durations and returns their nearest-rank percentiles, or zeros if there are none.
func ComputePercentilesMs(durations []time.Duration) (p50, p99, p100 float64) {
	slices.Sort(durations)
	getPercentileMs := func(percent int) float64 {
		return percentile.FindNearestRank(durations, percent).Seconds() * 1e3
	}
	return getPercentileMs(50), getPercentileMs(99), getPercentileMs(100)
}
