package replication

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestLongerRouteReplacesTheShortestRoundTrip(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const addedDelay = 40 * time.Millisecond
		n := startEmulatedNetwork(t, 3)
		leadership, leader, followers := n.getRoles()
		n.addedDelay.Store(int64(addedDelay))
		time.Sleep(2*minimumPeriod + time.Second)
		require.NoError(t, leadership.Lifetime.Err())
		require.Equal(t, 2*(emulatedDelay+addedDelay), leader.group.MeasurePaths()[followers[0].group.Peers.Index].RoundTripMin)
	})
}

func TestOwnQueueDoesNotRaiseTheShortestRoundTrip(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n := startEmulatedNetwork(t, 3)
		_, leader, followers := n.getRoles()
		for range 4 {
			go func() {
				for t.Context().Err() == nil {
					_ = leader.group.Egress.ReserveBytes(t.Context(), egress.ClassPublic, chunkBytes) // It fails when the test ends.
				}
			}()
		}
		n.addedDelay.Store(int64(40 * time.Millisecond))
		time.Sleep(3 * minimumPeriod)
		require.Equal(t, 2*emulatedDelay, leader.group.MeasurePaths()[followers[0].group.Peers.Index].RoundTripMin)
	})
}
