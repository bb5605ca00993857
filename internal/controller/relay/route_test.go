package relay

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// setDirectRoutes sets routes whose peers all announce a ledger connection of their own.
func (h *testHost) setDirectRoutes(keys ...ledger.PublicKey) {
	routes := make([]delivery.Route, len(keys))
	for index, key := range keys {
		routes[index].Key = key
	}
	h.SetRoutes(routes)
}

// announceHopCounts tells local and first that only second has a ledger connection.
func (n *testNetwork) announceHopCounts() {
	n.local.SetRoutes([]delivery.Route{{Key: n.second.key}, {Key: n.first.key, HopCount: 1}})
	n.first.SetRoutes([]delivery.Route{{Key: n.second.key}, {Key: n.local.key, HopCount: 1}})
	n.advanceTime(1)
}

// requireCallCounts starts one call, and compares how often local, first and second have tried it directly.
func (n *testNetwork) requireCallCounts(expected ...int) {
	n.t.Helper()
	n.startCall(Request{Address: n.custody})
	n.advanceTime(2 * hopsMax)
	require.Equal(n.t, expected, []int{len(n.local.directCalls), len(n.first.directCalls), len(n.second.directCalls)})
}

func TestMutualSourcesChangeToThePeerWithALedgerConnection(t *testing.T) {
	n := newTestNetwork(t)
	n.local.setDirectRoutes(n.first.key, n.second.key)
	n.first.setDirectRoutes(n.local.key, n.second.key)
	n.advanceTime(1)
	n.announceHopCounts()
	n.requireCallCounts(1, 0, 1)
}

func TestCallDoesNotCircleAmongNodesThatAbandonedTheOnlyConnectedPeer(t *testing.T) {
	n := newTestNetwork(t)
	n.announceHopCounts()
	n.local.AbandonSource()
	n.first.AbandonSource()
	n.requireCallCounts(1, 1, 1)
}

func TestLaggingPeerDoesNotReplaceAFartherSource(t *testing.T) {
	n := newTestNetwork(t)
	n.local.SetRoutes([]delivery.Route{{Key: n.first.key, HopCount: 1}, {Key: n.second.key}})
	n.requireCallCounts(1, 1, 0)
}

func TestForwardedCallAlsoReachesTheSourceBesideAFailedPeerThatClaimsToBeNearer(t *testing.T) {
	n := newTestNetwork(t)
	requester := ledger.PublicKey{1}
	n.local.SetConnected(requester, true)
	n.announceHopCounts()
	n.local.AbandonSource()
	require.NoError(t, n.local.HandleMessage(requester, (&callRequest{Request: Request{Address: n.custody}, hopCount: 1}).appendTo(nil)))
	var recipients []ledger.PublicKey
	for _, sent := range n.local.TakeOutput().Messages {
		recipients = append(recipients, sent.To)
	}
	require.Equal(t, []ledger.PublicKey{n.second.key, n.first.key}, recipients)
}

func TestSourceIsLeftAfterTwoFailuresDespiteTheOldFailuresOfAnotherRoute(t *testing.T) {
	n := newTestNetwork(t)
	n.local.setDirectRoutes(n.second.key)
	for range 100 {
		n.advanceTime(1)
		n.local.AbandonSource()
	}
	n.local.setDirectRoutes(n.first.key, n.second.key)
	for range 2 {
		n.advanceTime(1)
		n.local.AbandonSource()
	}
	n.requireCallCounts(1, 0, 1)
}
