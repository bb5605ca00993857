package replication

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// Without a threshold of the signers, nothing else bounds the block's time.
func TestExpectedFailureTwoWrongClocksDoNotOutvoteACorrectOne(t *testing.T) {
	clock := newAgreedClock(trueTime)
	for peerIndex := 1; peerIndex <= 2; peerIndex++ {
		clock.recordPeerTime(peerIndex, wrongTime.UnixMilli(), 0)
	}
	require.ExpectedFailure(t, "CLOCK-1", clock.computeTime(0).After(trueTime.AddDate(0, 1, 0)))
}
