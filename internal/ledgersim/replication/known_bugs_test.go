package replication

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// Without a threshold of the signers, nothing else bounds the block's time.
func TestExpectedFailureTwoWrongClocksDoNotOutvoteACorrectOne(t *testing.T) {
	clock := newAgreedClock(trueTime)
	for peerIndex := 1; peerIndex <= 2; peerIndex++ {
		clock.recordPeerTime(peerIndex, wrongTime.UnixMilli(), 0)
	}
	require.ExpectedFailure(t, "CLOCK-1", clock.computeTime(0).After(trueTime.AddDate(0, 1, 0)))
}

// The retirement closes every link between the replicas, and a new one takes several round trips of 80 ms. The clock is simulated.
func TestExpectedFailureKeyRetirementDelaysNoCommitOfDistantReplicasByABlock(t *testing.T) {
	const blockInterval = 250 * time.Millisecond
	var commitDuration time.Duration
	runInBubble(t, func(t *testing.T) {
		network := startEmulatedNetworkWithDelay(t, 3, 40*time.Millisecond)
		leadership, leader, _ := network.getRoles()
		measureCommitWithKeys := func(heldKeys ...*ledger.PrivateKey) time.Duration {
			for _, replica := range network.replicas {
				require.NoError(t, replica.group.Peers.SetKeys(heldKeys...))
			}
			startTime := time.Now()
			require.NoError(t, leader.commitCommand(leadership, []byte("block")))
			return time.Since(startTime)
		}
		oldKey, newKey := ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})
		require.Equal(t, true, measureCommitWithKeys(oldKey, newKey) < blockInterval)
		commitDuration = measureCommitWithKeys(newKey)
	})
	require.ExpectedFailure(t, "HANDOVER-2", commitDuration > blockInterval)
}
