package replication

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// A leader whose inbound link is full sends such datagrams. The clock is simulated.
func TestExpectedFailureDatagramsDelayNoFailoverFromAnUnreachableLeader(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leadership, leader, followers := startEmulatedNetwork(t, 3).getRoles()
		leader.stallConnections(time.Hour)
		for sequence := range uint64(2 * failoverTimeout / TickInterval) {
			deliverHeartbeats(leader.group.Peers.getDatagramKey(), sequence, leadership, followers)
			time.Sleep(TickInterval)
		}
		require.ExpectedFailure(t, "KNOWN-10", !hasLeader(followers))
	})
}
