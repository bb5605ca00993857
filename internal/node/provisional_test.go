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
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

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

// copyLostBlocks starts n's second node, whose data directory the caller has replaced, without a ledger link. It returns once the node has its peer's head.
func (n *testNetwork) copyLostBlocks() (runCount *atomic.Int32) {
	node, lostHeight := n.nodes[1], n.nodes[0].getStatus().Height
	node.config.Ledger.URLs = []string{n.ledger.URL}
	node.setFaults(fault.Settings{LedgerDisconnected: true})
	runCount = node.startWithRepeats()
	waittest.WaitUntil(n.t, "the node has the lost blocks", func() bool { return node.getStatus().Height == lostHeight })
	require.Equal(n.t, api.StateSyncing, node.getStatus().State)
	return runCount
}

func TestEmptiedNodeDiscardsTheAbandonedBlocksThatItHasCopied(t *testing.T) {
	t.Parallel()
	network, _ := startNetworkWithLostBlocks(t)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	runCount := network.copyLostBlocks()
	node.setFaults(fault.Settings{})
	waittest.WaitUntil(t, "the node has started again", func() bool { return runCount.Load() == 2 })
	network.waitForAgreement(node)
}

func TestNodeThatStartsWithAFileDeletesNothing(t *testing.T) {
	t.Parallel()
	network, _ := startNetworkWithLostBlocks(t)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	path := filepath.Join(node.config.DataDirectory, "notes")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	network.copyLostBlocks()
	node.setFaults(fault.Settings{})
	node.waitForResponse("/v1/status", `"state":"halted"`)
	require.Value(os.Stat(path))
}

func TestExpectedFailureEmptiedNodeDiscardsAbandonedBlocksAfterARestart(t *testing.T) {
	t.Parallel()
	network, _ := startNetworkWithLostBlocks(t)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory = t.TempDir()
	network.copyLostBlocks()
	node.stop()
	network.copyLostBlocks()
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
	var showsLoss atomic.Bool
	proxies := [2]http.Handler{}
	for index, target := range []string{network.ledger.URL, network.startLaterEpochProxy(3)} {
		proxies[index] = httputil.NewSingleHostReverseProxy(require.Value(url.Parse(target)))
	}
	node.config.Ledger.URLs = []string{network.startProxy(map[string]http.HandlerFunc{"/v1/info": func(writer http.ResponseWriter, request *http.Request) {
		if showsLoss.Load() {
			proxies[1].ServeHTTP(writer, request)
		} else {
			proxies[0].ServeHTTP(writer, request)
		}
	}})}
	node.startWithRepeats()
	network.waitForAgreement(node)
	showsLoss.Store(true)
	node.waitForResponse("/v1/status", `"state":"halted"`)
}
