package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

func forwardRequest(writer http.ResponseWriter, request *http.Request, targetURL string) {
	httputil.NewSingleHostReverseProxy(require.Value(url.Parse(targetURL))).ServeHTTP(writer, request)
}

// duplicateListener lets a run close its listener without releasing the port.
func duplicateListener(listener net.Listener) net.Listener {
	file := require.Value(listener.(*net.TCPListener).File())
	defer file.Close()
	return require.Value(net.FileListener(file))
}

// startWithRepeats is start for a stopped node, with the repeated runs of Run.
func (n *testNode) startWithRepeats() (runCount *atomic.Int32) {
	runCount = new(atomic.Int32)
	apiListener, peerListener := listenOnLoopback(n.t), listenOnLoopback(n.t)
	n.config.API.Listen, n.config.Peer.Listen = apiListener.Addr().String(), peerListener.Addr().String()
	ctx, cancel := context.WithCancel(n.t.Context())
	options := Options{Config: n.config, Logger: n.logger, Environment: fault.NewInjector(n.getFaultsPath(), replaytest.ChainID, n.logger), ignoresStarvation: true}
	var running sync.WaitGroup
	running.Go(func() {
		if err := repeatAbandonedRuns(options, func(options Options) error {
			runCount.Add(1)
			return runWithListeners(ctx, options, duplicateListener(apiListener), duplicateListener(peerListener))
		}); err != nil {
			n.t.Error(err)
		}
	})
	n.stop = func() { cancel(); running.Wait() }
	n.t.Cleanup(n.stop)
	return runCount
}

// copyPeerBlocks starts n's second node, whose data directory the caller has replaced, without a ledger link. It returns once the node has its peer's head.
func (n *testNetwork) copyPeerBlocks(ledgerURL string) (runCount *atomic.Int32) {
	node, peerHeight := n.nodes[1], n.nodes[0].getStatus().Height
	node.config.Ledger.URLs = []string{ledgerURL}
	node.setFaults(fault.Settings{LedgerDisconnected: true})
	runCount = node.startWithRepeats()
	waittest.WaitUntil(n.t, "the node has its peer's head", func() bool { return node.getStatus().Height == peerHeight })
	require.Equal(n.t, api.StateSyncing, node.getStatus().State)
	return runCount
}

func TestEmptiedNodeDiscardsTheAbandonedBlocksThatItHasCopied(t *testing.T) {
	t.Parallel()
	network := startNetworkWithLostBlocks(t)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	var queryCount atomic.Int32
	runCount := network.copyPeerBlocks(network.startProxy(map[string]http.HandlerFunc{"/v1/info": func(writer http.ResponseWriter, request *http.Request) {
		queryCount.Add(1)
		forwardRequest(writer, request, network.ledger.URL)
	}}))
	node.setFaults(fault.Settings{})
	waittest.WaitUntil(t, "the node has probed the ledger's old head", func() bool { return queryCount.Load() >= 5 })
	require.Equal(t, api.StateSyncing, node.getStatus().State)
	network.produceBlocks(1)
	waittest.WaitUntil(t, "the node has started again", func() bool { return runCount.Load() == 2 })
	network.waitForAgreement(node)
}

func TestNodeThatStartsWithAFileDeletesNothing(t *testing.T) {
	t.Parallel()
	network := startNetworkWithLostBlocks(t)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	path := filepath.Join(node.config.DataDirectory, "notes")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	network.copyPeerBlocks(network.ledger.URL)
	network.produceBlocks(1)
	node.setFaults(fault.Settings{})
	node.waitForResponse("/v1/status", `"state":"halted"`)
	require.Value(os.Stat(path))
}

func TestExpectedFailureEmptiedNodeDiscardsAbandonedBlocksAfterARestart(t *testing.T) {
	t.Parallel()
	network := startNetworkWithLostBlocks(t)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	network.copyPeerBlocks(network.ledger.URL)
	node.stop()
	network.copyPeerBlocks(network.ledger.URL)
	network.produceBlocks(1)
	node.setFaults(fault.Settings{})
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
	runCount := node.startWithRepeats()
	network.waitForAgreement(node)
	infoURL.Store(new(network.startLaterEpochProxy(3)))
	node.waitForResponse("/v1/status", `"state":"halted"`)
	require.Equal(t, 1, int(runCount.Load()))
}

func TestSyncingNodeHaltsForTheLossOfBlocksThatItsEndpointHasShown(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ shownHeight, proofHeight uint64 }{
		"above the node's final block": {40, 3}, "only the peer has the later blocks": {6, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, 2)
			network.produceBlocks(10)
			network.waitForAgreement(network.nodes...)
			node := network.nodes[1]
			node.stop()
			node.config.DataDirectory = t.TempDir()
			// The endpoint's head is far above or below the peer's, so the node keeps syncing.
			var infoURL atomic.Pointer[string]
			var queryCount atomic.Int32
			infoURL.Store(new(network.startHeadProxy(0, test.shownHeight)))
			runCount := network.copyPeerBlocks(network.startProxy(map[string]http.HandlerFunc{"/v1/info": func(writer http.ResponseWriter, request *http.Request) {
				queryCount.Add(1)
				forwardRequest(writer, request, *infoURL.Load())
			}}))
			node.setFaults(fault.Settings{})
			waittest.WaitUntil(t, "the node has probed the endpoint", func() bool { return queryCount.Load() >= 5 })
			require.Equal(t, api.StateSyncing, node.getStatus().State)
			infoURL.Store(new(network.startLaterEpochProxy(test.proofHeight)))
			waittest.WaitUntil(t, "the node has seen the later epoch", func() bool { return runCount.Load() > 1 || node.getStatus().State == api.StateHalted })
			require.Equal(t, 1, int(runCount.Load()))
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
