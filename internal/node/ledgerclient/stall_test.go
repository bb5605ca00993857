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
			require.Equal(t, test.expectedChecks, listStallChecks(&detector, test.heights, test.bytesPerCheck))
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

func TestSignerWaitsForAnArrivingFrameOnlyWhileItCatchesUpOrHasNoOtherEndpoint(t *testing.T) {
	for name, test := range map[string]struct {
		endpointCount  int
		lagBlocks      uint64
		expectedChecks []int64
	}{
		"at the head":   {2, 1, []int64{stallChecksMax, stallChecksMax + 2*frameChecksInitial}},
		"catching up":   {2, 100, []int64{frameChecksInitial, 3 * frameChecksInitial}},
		"only endpoint": {1, 1, []int64{frameChecksInitial, 3 * frameChecksInitial}},
	} {
		t.Run(name, func(t *testing.T) {
			detector := stallDetector{endpointCount: test.endpointCount, isSigner: true}
			heights := delivery.Heights{Stream: 7, Signed: 7 + test.lagBlocks, Accepted: 11}
			require.Equal(t, false, detector.checkStream(heights, 0))
			require.Equal(t, test.expectedChecks, listStallChecks(&detector, heights, frameProgressBytesMin))
		})
	}
}

// listStallChecks returns the numbers of the first two checks that report a stall.
func listStallChecks(detector *stallDetector, heights delivery.Heights, bytesPerCheck int64) (checks []int64) {
	for check := int64(1); check < 1000 && len(checks) < 2; check++ {
		if detector.checkStream(heights, check*bytesPerCheck) {
			checks = append(checks, check)
		}
	}
	return checks
}
