package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestTimeoutsFollowTheIntervalOfTheLastHeader(t *testing.T) {
	for intervalMs, expectedMs := range map[uint64]uint64{0: 750, 1: 25, 400: 100, 1 << 40: 1_250} {
		n := newLiveNode(t, 0) // Its timestamps are 3 s apart.
		n.producer.IntervalMs = intervalMs
		n.applyBlock()
		require.Equal(t, expectedMs, n.GetDeliveryView().TimeoutMs)
	}
}
