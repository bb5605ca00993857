package replication

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The leader sends its own datagrams, so a fix in either the leader or the followers ends this failure. The clock is simulated.
func TestExpectedFailureDatagramsDelayNoFailoverFromAnUnreachableLeader(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, leader, followers := startEmulatedNetwork(t, 3).getRoles()
		startBursts(time.Hour, leader)
		time.Sleep(2 * failoverTimeout)
		require.ExpectedFailure(t, "KNOWN-10", !hasLeader(followers))
	})
}
