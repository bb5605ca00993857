package controller

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestBlockIntervalIsTheClampedMedianOfTheLastSevenGaps(t *testing.T) {
	for expectedMs, gapsMs := range map[uint64][]uint64{
		3_000: {},
		100:   {1},
		5_000: {9_000},
		500:   {500, 0, 0},
		200:   {900, 900, 900, 900, 200, 200, 200, 200},
	} {
		var estimator intervalEstimator
		timestampMs := uint64(1_000_000)
		estimator.addTimestamp(timestampMs)
		for _, gapMs := range gapsMs {
			timestampMs += gapMs
			estimator.addTimestamp(timestampMs)
		}
		require.Equal(t, expectedMs/2, estimator.computeShareMs(50))
	}
}
