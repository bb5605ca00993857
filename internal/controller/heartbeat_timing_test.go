package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestHeartbeatWaitsForTheNewestBlockButNotForASecond(t *testing.T) {
	for _, isBlockApplied := range []bool{true, false} {
		n := newLiveNode(t, 0)
		n.SetPrices(map[protocol.MarketID]uint64{0: 1})
		n.ObserveLedgerHeight(1)
		n.runAt(0)
		require.Equal(t, 1, n.GetCounters().HeartbeatsSent)
		if isBlockApplied {
			n.applyBlock()
		} else {
			n.ObserveLedgerHeight(2)
		}
		n.runAt(0)
		require.Equal(t, 2, n.GetCounters().HeartbeatsSent)
	}
}
