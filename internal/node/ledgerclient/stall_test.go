package ledgerclient

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestStreamStallsOnlyWhileItWithholdsABlockThatTheNodeAccepts(t *testing.T) {
	behind := delivery.Heights{Stream: 7, Signed: 9, Accepted: 11}
	for name, test := range map[string]struct {
		heights       delivery.Heights
		bytesPerCheck int64
		// expectedChecks holds the numbers of the first two checks that report a stall.
		expectedChecks []int64
	}{
		"at the head":      {heights: delivery.Heights{Stream: 9, Signed: 9, Accepted: 13}},
		"lagging consumer": {heights: delivery.Heights{Stream: 7, Signed: 9, Accepted: 7}},
		"silent":           {behind, 0, []int64{stallChecksMax, 2 * stallChecksMax}},
		"too slow":         {behind, frameProgressBytesMin / 8, []int64{stallChecksMax, 2 * stallChecksMax}},
		"endless frame":    {behind, frameProgressBytesMin, []int64{frameChecksInitial, 3 * frameChecksInitial}},
	} {
		t.Run(name, func(t *testing.T) {
			detector := stallDetector{endpointCount: 2, streamHeight: test.heights.Stream}
			var checks []int64
			for check := int64(1); check < 1000 && len(checks) < 2; check++ {
				if detector.checkStream(test.heights, check*test.bytesPerCheck) {
					checks = append(checks, check)
				}
			}
			require.Equal(t, test.expectedChecks, checks)
		})
	}
}

func TestFastStreamIsTooSlowOnceItsLagGrowsAlthoughEachCheckFindsABlock(t *testing.T) {
	const producedBlocksPerCheck, checkCountMax = 2, 100
	for deliveredBlocksPerCheck, expectedCheckCount := range map[uint64]int{producedBlocksPerCheck: checkCountMax, 1: 17} {
		detector, heights, checkCount := stallDetector{endpointCount: 2, profile: ledger.ProfileFast}, delivery.Heights{Signed: 1}, 0
		for isTooSlow := false; !isTooSlow && checkCount < checkCountMax; checkCount++ {
			heights.Signed += producedBlocksPerCheck
			heights.Stream += deliveredBlocksPerCheck
			heights.Accepted = heights.Stream + 16
			isTooSlow = detector.checkStream(heights, 0)
		}
		require.Equal(t, expectedCheckCount, checkCount)
	}
}
