package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller/distance"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestTimeoutsFollowTheIntervalOfTheLastHeader(t *testing.T) {
	for intervalMs, expectedMs := range map[uint64]uint64{0: 750, 1: 25, 400: 100, 1 << 40: 1_250} {
		n := newLiveNode(t, 0) // Its timestamps are 3 s apart.
		n.producer.IntervalMs = intervalMs
		n.applyBlock()
		require.Equal(t, expectedMs, n.GetDeliveryView().TimeoutMs)
	}
}

// measureRoundTrip lets one elected peer answer the node's probe after roundTripMs.
func (n *scriptedNode) measureRoundTrip(roundTripMs uint64) {
	peer := distance.New(func(ledger.PublicKey) bool { return true })
	peer.SetConnected(getSignerKey(0), true)
	n.HandlePeerConnect(getSignerKey(1))
	require.NoError(n.t, peer.HandleMessage(getSignerKey(0), n.TakeOutput().DistanceMessages[0].Payload, 0))
	n.AdvanceTime(roundTripMs)
	require.NoError(n.t, n.HandleDistanceMessage(getSignerKey(1), peer.TakeMessages(0)[0].Payload))
}

func TestRoundTripsLengthenTimeoutsOnlyUpToThoseOfTheDefaultInterval(t *testing.T) {
	for _, test := range []struct{ intervalMs, roundTripMs, expectedMs uint64 }{{250, 10, 62}, {250, 80, 160}, {250, 9_000, 750}, {3_000, 9_000, 750}} {
		n := newLiveNode(t, 0)
		n.producer.IntervalMs = test.intervalMs
		n.measureRoundTrip(test.roundTripMs)
		n.applyBlock()
		require.Equal(t, test.expectedMs, n.GetDeliveryView().TimeoutMs)
	}
}

// countPostsAfterEachBlock lets seven fast blocks each seal a batch that no collector submits. The collectors get two blocks.
func countPostsAfterEachBlock(t *testing.T, isPartitioned bool) (postedCounts []uint64) {
	const intervalMs, roundTripMs = 250, 150
	n := newLiveNode(t, 0)
	n.producer.IntervalMs = intervalMs
	n.measureRoundTrip(roundTripMs)
	for index := 2; index < len(n.Chain().State().Signers().Active().Authority.Keys) && !isPartitioned; index++ {
		n.HandlePeerConnect(getSignerKey(index))
	}
	for blockIndex := range uint64(7) {
		n.AdvanceTime((blockIndex + 1) * intervalMs)
		n.sealRefunds(1)
		n.runAt(0)
		n.runAt((blockIndex+2)*intervalMs - 1)
		postedCounts = append(postedCounts, n.GetCounters().SignaturesPosted)
	}
	return postedCounts
}

func TestNodeWaitsForDistantCollectorsBeforeItPostsAndThenSpacesItsPosts(t *testing.T) {
	require.Equal(t, []uint64{0, 0, 0, 4, 4, 6, 6}, countPostsAfterEachBlock(t, false))
}

func TestNodeWithoutAConnectedThresholdPostsEachSignatureAtOnce(t *testing.T) {
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7}, countPostsAfterEachBlock(t, true))
}
