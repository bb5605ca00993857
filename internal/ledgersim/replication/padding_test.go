package replication

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestConnectionFromDialContextGetsNoPadding(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n := startEmulatedNetworkWithDelay(t, 3, paddingRoundTripThreshold)
		time.Sleep(paddingDelay)
		for _, r := range n.replicas {
			require.Equal(t, true, r.sentBytes.Load() < ledger.DefaultBlockBytesMax/10)
		}
	})
}
