package node

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

func forwardRequest(writer http.ResponseWriter, request *http.Request, targetURL string) {
	httputil.NewSingleHostReverseProxy(require.Value(url.Parse(targetURL))).ServeHTTP(writer, request)
}

// startNetworkWithEmptiedNode returns a network of 10 blocks, and its second node, which is stopped and has an empty data directory.
func startNetworkWithEmptiedNode(t *testing.T) (*testNetwork, *testNode) {
	network := startNetwork(t, 2)
	network.produceBlocks(10)
	network.waitForAgreement(network.nodes...)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	return network, node
}

// copyPeerBlocks starts n's second node, whose data directory the caller has replaced, without a ledger link. It returns once the node has its peer's head.
func (n *testNetwork) copyPeerBlocks(ledgerURL string) {
	node, peerHeight := n.nodes[1], n.nodes[0].getStatus().Height
	node.config.Ledger.URLs = []string{ledgerURL}
	node.setFaults(fault.Settings{LedgerDisconnected: true})
	node.start()
	waittest.WaitUntil(n.t, "the node has its peer's head", func() bool { return node.getStatus().Height == peerHeight })
	require.Equal(n.t, api.StateSyncing, node.getStatus().State)
}

func TestExpectedFailureEmptiedNodeDiscardsTheAbandonedBlocksThatItHasCopied(t *testing.T) {
	t.Parallel()
	network := startNetworkWithLostBlocks(t)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	var queryCount atomic.Int32
	network.copyPeerBlocks(network.startProxy(map[string]http.HandlerFunc{"/v1/info": func(writer http.ResponseWriter, request *http.Request) {
		queryCount.Add(1)
		forwardRequest(writer, request, network.ledger.URL)
	}}))
	node.setFaults(fault.Settings{})
	waittest.WaitUntil(t, "the node has probed the ledger's old head", func() bool { return queryCount.Load() >= 5 })
	require.Equal(t, api.StateSyncing, node.getStatus().State)
	network.produceBlocks(1)
	waittest.WaitUntil(t, "the node has stopped syncing", func() bool { return node.getStatus().State != api.StateSyncing })
	require.ExpectedFailure(t, "NODE-82", node.getStatus().State == api.StateHalted)
}

func TestEmptiedNodeThatHasBeenLiveHaltsForALoss(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	network.produceBlocks(10)
	node := network.nodes[0]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	var infoURL atomic.Pointer[string]
	infoURL.Store(&network.ledger.URL)
	node.config.Ledger.URLs = []string{network.startProxy(map[string]http.HandlerFunc{"/v1/info": func(writer http.ResponseWriter, request *http.Request) {
		forwardRequest(writer, request, *infoURL.Load())
	}})}
	node.start()
	network.waitForAgreement(node)
	infoURL.Store(new(network.startLaterEpochProxy(3)))
	node.waitForResponse("/v1/status", `"state":"halted"`)
}

func TestSyncingNodeHaltsForTheLossOfBlocksThatItsEndpointHasShown(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ shownHeight, proofHeight uint64 }{
		"above the node's final block": {40, 3}, "only the peer has the later blocks": {6, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, node := startNetworkWithEmptiedNode(t)
			// The endpoint's head is far above or below the peer's, so the node keeps syncing.
			var infoURL atomic.Pointer[string]
			var queryCount atomic.Int32
			infoURL.Store(new(network.startHeadProxy(0, test.shownHeight)))
			network.copyPeerBlocks(network.startProxy(map[string]http.HandlerFunc{"/v1/info": func(writer http.ResponseWriter, request *http.Request) {
				queryCount.Add(1)
				forwardRequest(writer, request, *infoURL.Load())
			}}))
			node.setFaults(fault.Settings{})
			waittest.WaitUntil(t, "the node has probed the endpoint", func() bool { return queryCount.Load() >= 5 })
			require.Equal(t, api.StateSyncing, node.getStatus().State)
			infoURL.Store(new(network.startLaterEpochProxy(test.proofHeight)))
			node.waitForResponse("/v1/status", `"state":"halted"`)
		})
	}
}

func TestEmptiedNodeAheadOfItsEndpointBecomesLiveOnceThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	network.produceBlocks(3)
	oldInfo := require.Value(network.ledger.Client.GetInfo(t.Context()))
	network.produceCertifiedSnapshot(network.nodes...)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	var queryCount atomic.Int32
	network.copyPeerBlocks(network.startProxy(map[string]http.HandlerFunc{"/v1/info": func(writer http.ResponseWriter, request *http.Request) {
		if queryCount.Add(1) < 5 {
			httpserve.WriteJSON(writer, http.StatusOK, oldInfo)
		} else {
			forwardRequest(writer, request, network.ledger.URL)
		}
	}}))
	node.setFaults(fault.Settings{})
	waittest.WaitUntil(t, "the endpoint has caught up", func() bool { return queryCount.Load() > 5 })
	network.produceBlocks(1)
	network.waitForAgreement(node)
}

// N6: no header tells whether an operator has decided the loss, and the node may have the only proof.
func TestSyncingNodeHaltsForTheLossOfBlocksThatOnlyItsPeerHasShown(t *testing.T) {
	t.Parallel()
	network, node := startNetworkWithEmptiedNode(t)
	network.copyPeerBlocks(network.startLaterEpochProxy(3))
	network.nodes[0].stop()
	finalHeight := node.getStatus().FinalHeight
	node.setFaults(fault.Settings{})
	waittest.WaitUntil(t, "the node has halted or lost its blocks", func() bool {
		status := node.getStatus()
		return status.State == api.StateHalted || status.FinalHeight < finalHeight
	})
	require.Equal(t, api.StateHalted, node.getStatus().State)
	node.setFaults(fault.Settings{LedgerDisconnected: true})
	node.start()
	node.waitForResponse("/v1/status", `"state":"halted"`)
	require.Equal(t, "final_fork", node.getStatus().Halt.Cause)
}
