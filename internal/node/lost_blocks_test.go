package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// startProxy returns the URL of an endpoint that is n's ledger, except for handlers.
func (n *testNetwork) startProxy(handlers map[string]http.HandlerFunc) string {
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(require.Value(url.Parse(n.ledger.URL))))
	for pattern, handler := range handlers {
		routes.Handle(pattern, handler)
	}
	proxy := httptest.NewServer(routes)
	n.t.Cleanup(proxy.Close)
	return proxy.URL
}

// startLaterEpochProxy returns the URL of an endpoint that is n's ledger, but shows a head of epoch 1 at height.
func (n *testNetwork) startLaterEpochProxy(height uint64) string { return n.startHeadProxy(1, height) }

// startHeadProxy returns the URL of an endpoint that reports a signed head at height in epoch.
func (n *testNetwork) startHeadProxy(epoch, height uint64) string {
	info := require.Value(n.ledger.Client.GetInfo(n.t.Context()))
	head := ledger.Block{Header: ledger.Header{Height: height, Branch: ledger.ComputeFirstBranch(epoch)}}
	info.SignedHead = head.Sign(n.genesis.ChainID, replaytest.ProducerKey())
	info.Head = ledger.BlockRef{Height: height, Hash: head.ComputeHash(n.genesis.ChainID)}
	return n.startProxy(map[string]http.HandlerFunc{
		"/v1/info": func(writer http.ResponseWriter, _ *http.Request) { httpserve.WriteJSON(writer, http.StatusOK, info) },
	})
}

func TestNodeWhoseSnapshotIsLostIsStaleUntilALaterEpochHaltsIt(t *testing.T) {
	t.Parallel()
	abandoned, recovered := startNetwork(t, 1), newNetwork(t, 1)
	node := abandoned.nodes[0]
	abandoned.produceCertifiedSnapshot(node)
	recovered.produceBlocks(3)
	node.stop()
	node.config.Ledger.URLs = []string{recovered.startProxy(nil)}
	node.start()
	waittest.WaitUntil(t, "the node is live and has the ledger's answer", func() bool {
		status := node.getStatus()
		require.Equal(t, false, status.State == api.StateLive && !status.Stale)
		return strings.Contains(status.Detail, "no ledger endpoint has this node's final block")
	})
	node.stop()
	node.config.Ledger.URLs = []string{newNetwork(t, 1).startLaterEpochProxy(3)}
	for range 2 { // The evidence outlasts a restart.
		node.start()
		node.waitForResponse("/v1/status", `"state":"halted"`)
		halt := node.getStatus().Halt
		require.Equal(t, []any{"final_fork", 4}, []any{halt.Cause, len(halt.Headers)})
		waittest.WaitUntil(t, "the halt is saved", func() bool {
			_, err := os.Stat(filepath.Join(node.config.DataDirectory, "halt.snapshot"))
			return err == nil
		})
	}
}

// startNetworkWithLostBlocks returns two live nodes whose final blocks a restored ledger, at a new URL, has abandoned.
// That ledger has yet to sign a block of its new epoch.
func startNetworkWithLostBlocks(t *testing.T) *testNetwork {
	network := newNetwork(t, 2)
	network.produceBlocks(3)
	require.NoError(t, network.ledger.Close())
	backupDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(network.ledgerDirectory)))
	require.NoError(t, os.Chmod(filepath.Join(backupDirectory, "producer.key"), 0o600))
	network.openLedger()
	for _, node := range network.nodes {
		node.config.Ledger.URLs = []string{network.ledger.URL}
	}
	network.startNodes()
	network.produceCertifiedSnapshot(network.nodes...)
	require.NoError(t, network.ledger.Close())

	network.ledgerDirectory = backupDirectory
	require.Value(service.Recover(backupDirectory, service.RecoverOptions{
		WatermarkDirectory: ledgertest.GetWatermarkDirectory(backupDirectory), Waivers: consensus.Waivers{Reports: true, Watermarks: true, Objections: true},
	}))
	network.openLedger()
	return network
}

// NODE-82: the peer keeps the old URL of the ledger, so only the emptied node can show it the loss.
func TestEmptiedNodeFollowsARestoredLedgerAndHaltsItsPeerOnTheLostBlocks(t *testing.T) {
	t.Parallel()
	network := startNetworkWithLostBlocks(t)
	network.produceBlocks(1)
	peerNode, emptied := network.nodes[0], network.nodes[1]
	emptied.stop()
	epoch := new(require.Value(ledger.DecodeHeader(require.Value(network.ledger.Client.GetInfo(t.Context())).SignedHead))).GetEpoch()
	emptied.config.DataDirectory, emptied.config.Ledger.URLs, emptied.config.EpochMin = t.TempDir(), []string{network.ledger.URL}, epoch
	emptied.start()
	network.waitForAgreement(emptied)
	peerNode.waitForResponse("/v1/status", fmt.Sprint("set epoch_min = ", epoch))
	network.produceBlocks(2 * snapshotIntervalBlocks)
	network.waitForAgreement(emptied)
}

// NODE-82: the emptied node asks its peer, which has a snapshot of epoch 0, as an operator, as a seed and at a URL.
func TestSnapshotOfAnEarlierEpochIsLoadedOnlyIfTheLedgerHasKeptIt(t *testing.T) {
	t.Parallel()
	const ledgerHeight = 10 * snapshotIntervalBlocks
	original, recovered := startNetwork(t, 2), newNetwork(t, 2)
	original.produceCertifiedSnapshot(original.nodes...)
	recovered.produceBlocks(2 * snapshotIntervalBlocks)
	source, node := original.nodes[0], original.nodes[1]
	for name, test := range map[string]struct {
		ledger   *testNetwork
		epochMin uint64
		isLoaded bool
	}{"kept": {original, 0, true}, "lost": {recovered, 0, false}, "below epoch_min": {original, 1, false}} {
		node.stop()
		node.config.DataDirectory, node.config.Ledger.URLs = t.TempDir(), []string{test.ledger.startLaterEpochProxy(ledgerHeight)}
		node.config.Peer.Seeds, node.config.Snapshot.URLs = []string{source.config.Peer.GetEndpoint()}, []string{"http://" + source.config.API.Listen}
		node.config.EpochMin = test.epochMin
		node.environment = &followerEnvironment{DefaultEnvironment{}, func(config *ledgerclient.FollowerConfig) {
			config.HandleReport = func(delivery.Report) {} // Only the endpoint's height starts a fetch, however late it answers.
			config.HandleBlock = func(ctx context.Context, _ *replay.VerifiedBlock, _ uint64) error {
				<-ctx.Done()
				return ctx.Err()
			}
		}}
		node.start()
		waittest.WaitUntil(t, "the snapshot is fetched, or refused from all 3 sources", func() bool {
			return node.getMetric("kaldera_snapshot_fetch_failures_total") >= 3 || node.getMetric("kaldera_snapshots_fetched_total") > 0
		})
		if isLoaded := node.getMetric("kaldera_snapshots_fetched_total") > 0; isLoaded != test.isLoaded {
			t.Errorf("%s: the snapshot is loaded: %t, expected %t", name, isLoaded, test.isLoaded)
		}
	}
}

// signLostHeads returns heads of epoch 0 that end at lastHeight, and that n's ledger lacks.
func (n *testNetwork) signLostHeads(lastHeight uint64) (heads ledgerapi.SignedHeads) {
	var parent ledger.Hash
	for height := lastHeight + 1 - ledgerapi.SignedHeadsMax; height <= lastHeight; height++ {
		lost := ledger.Block{Header: ledger.Header{Height: height, Parent: parent}}
		heads.Headers = append(heads.Headers, ledger.TrimSignedHeader(lost.Sign(n.genesis.ChainID, replaytest.ProducerKey())))
		parent = lost.ComputeHash(n.genesis.ChainID)
	}
	return heads
}

func TestSnapshotSkipsTheSavedHeadsOnlyIfTheLedgerHasTheirFinalBlock(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	network.produceCertifiedSnapshot(network.nodes...)
	source, node := network.nodes[0], network.nodes[1]
	for name, isKept := range map[string]bool{"kept": true, "lost": false} {
		node.stop()
		heads := require.Value(network.ledger.Client.GetHeads(t.Context(), 5))
		if !isKept {
			heads = network.signLostHeads(5)
		}
		node.config.DataDirectory, node.config.Peer.Seeds = t.TempDir(), []string{source.config.Peer.GetEndpoint()}
		require.NoError(t, os.WriteFile(filepath.Join(node.config.DataDirectory, "ledger-heads.json"), require.Value(json.Marshal(heads)), 0o600))
		node.environment = &followerEnvironment{DefaultEnvironment{}, func(config *ledgerclient.FollowerConfig) {
			config.HandleBlock = func(ctx context.Context, _ *replay.VerifiedBlock, _ uint64) error {
				<-ctx.Done()
				return ctx.Err()
			}
		}}
		node.start()
		waittest.WaitUntil(t, "the snapshot is fetched or refused", func() bool {
			return node.getMetric("kaldera_snapshots_fetched_total") > 0 || (!isKept && node.getMetric("kaldera_snapshot_fetch_failures_total") >= 3)
		})
		if isLoaded := node.getMetric("kaldera_snapshots_fetched_total") > 0; isLoaded != isKept {
			t.Errorf("%s: the snapshot is loaded: %t, expected %t", name, isLoaded, isKept)
		}
	}
}

func TestHaltedNodeAndNodeWithoutALedgerLinkReport(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 2)
	network.produceBlocks(5)
	halted, relayed := network.nodes[0], network.nodes[1]
	halt := haltFile{haltFormatVersion, network.genesis.ComputeHash(), 0, api.Halt{Cause: "final_fork"}}
	require.NoError(t, halt.saveFile(filepath.Join(halted.config.DataDirectory, "halt.json")))
	relayed.setFaults(fault.Settings{LedgerDisconnected: true})
	requireReports(t, network, replaytest.ProducerKey())
}

func TestNodesUnderOldRulesReport(t *testing.T) {
	t.Parallel()
	network := openStoredNetwork(t)
	requireReports(t, network, workload.DeriveKey(storedSeed, workload.RoleProducer, 0))
}

// requireReports starts the nodes with the saved headers up to the ledger's head, and waits until each has answered a proposal for that block.
func requireReports(t *testing.T, network *testNetwork, producerKey *ledger.PrivateKey) {
	headHeight := require.Value(network.ledger.Client.GetInfo(t.Context())).Head.Height
	var heads ledgerapi.SignedHeads
	for _, height := range []uint64{headHeight - 2, headHeight - 1, headHeight} {
		heads.Headers = append(heads.Headers, ledger.CutSignedHeader(require.Value(network.ledger.Client.GetBlock(t.Context(), height))))
	}
	proposal := ledgerapi.Proposal{Nonce: ledger.Hash{1}, Head: ledger.BlockRef{Height: headHeight}}
	proposal.Sign(network.genesis.ChainID, producerKey)
	var reportedHeights sync.Map
	ledgerURL := network.startProxy(map[string]http.HandlerFunc{
		"GET " + ledgerapi.ResumePath: func(writer http.ResponseWriter, _ *http.Request) {
			httpserve.WriteJSON(writer, http.StatusOK, ledgerapi.ResumeStatus{Proposal: &proposal})
		},
		"POST " + ledgerapi.ReportsPath: func(writer http.ResponseWriter, request *http.Request) {
			var report ledgerapi.Report
			if json.NewDecoder(request.Body).Decode(&report) == nil && report.Nonce == proposal.Nonce {
				headers := require.Value(report.Verify(network.genesis.ChainID, network.genesis.ProducerKey))
				reportedHeights.Store(report.Signatures[0].Key, headers[2].Height)
			}
			httpserve.WriteJSON(writer, http.StatusOK, struct{}{})
		},
	})
	for _, node := range network.nodes {
		require.NoError(t, os.MkdirAll(node.config.DataDirectory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(node.config.DataDirectory, "ledger-heads.json"), require.Value(json.Marshal(heads)), 0o600))
		node.config.Ledger.URLs = []string{ledgerURL}
		node.start()
	}
	for _, operator := range network.genesis.Operators {
		waittest.WaitUntil(t, "the ledger has the report", func() bool {
			height, _ := reportedHeights.Load(operator.SigningKey)
			return height == headHeight
		})
	}
}

func TestNodeBehindALaggingMirrorFollowsAPeerBeforeTheNextBlock(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	oldInfo := require.Value(json.Marshal(require.Value(network.ledger.Client.GetInfo(t.Context()))))
	network.produceBlocks(10)
	network.waitForAgreement(network.nodes...)
	leader := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(network.ledger.URL)))
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/info", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(oldInfo)
	})
	for _, pattern := range []string{"/v1/details", "/v1/accounts/", "/v1/heads"} {
		routes.Handle(pattern, leader)
	}
	mirror := httptest.NewServer(routes)
	t.Cleanup(mirror.Close)
	node := network.nodes[1]
	node.stop()
	node.config.DataDirectory, node.config.Ledger.URLs = t.TempDir(), []string{mirror.URL}
	node.start()
	network.waitForAgreement(network.nodes...)
}

// countingEnvironment counts the messages to the zero key.
type countingEnvironment struct {
	Environment
	messageCount atomic.Int32
}

func (e *countingEnvironment) NewPeerNetwork(key *ledger.PrivateKey, config peer.Config) (peer.Network, error) {
	network, err := e.Environment.NewPeerNetwork(key, config)
	return countingNetwork{network, &e.messageCount}, err
}

type countingNetwork struct {
	peer.Network
	messageCount *atomic.Int32
}

func (n countingNetwork) Send(to ledger.PublicKey, _ []byte) {
	if to.IsZero() {
		n.messageCount.Add(1)
	}
}

func TestNodeHaltedOnAnAbandonedBranchDeliversNoBlocks(t *testing.T) {
	t.Parallel()
	network, configs := newNetwork(t, 1), make(chan ledgerclient.FollowerConfig, 1)
	environment := &countingEnvironment{
		Environment: &followerEnvironment{DefaultEnvironment{}, func(config *ledgerclient.FollowerConfig) { configs <- *config }},
	}
	network.nodes[0].environment = environment
	network.startNodes()
	config := <-configs
	config.SendMessage(delivery.Message{})
	require.Equal(t, 1, environment.messageCount.Load())
	config.HandleReport(delivery.Report{FinalFork: ledger.BlockRef{Hash: ledger.Hash{1}}})
	config.SendMessage(delivery.Message{})
	require.Equal(t, 1, environment.messageCount.Load())
}

// startResumedNetwork returns two nodes with a certified snapshot, whose ledger has resumed after block 5 without a loss.
func startResumedNetwork(t *testing.T) *testNetwork {
	network := startNetwork(t, 2)
	network.produceBlocks(5)
	network.waitForAgreement(network.nodes...)
	require.NoError(t, network.ledger.Close())
	require.Value(service.Recover(network.ledgerDirectory, service.RecoverOptions{
		WatermarkDirectory: ledgertest.GetWatermarkDirectory(network.ledgerDirectory), Waivers: consensus.Waivers{Reports: true},
	}))
	network.openLedger()
	for _, node := range network.nodes {
		node.config.Ledger.URLs = []string{network.ledger.URL}
	}
	network.startNodes()
	network.produceCertifiedSnapshot(network.nodes...)
	return network
}

// skipSavedHeads starts n's second node with only heads and a stalled replay, and returns once it has fetched the snapshot.
// serveHeads answers its queries for the ledger's heads and headers.
func (n *testNetwork) skipSavedHeads(heads ledgerapi.SignedHeads, serveHeads http.HandlerFunc) *testNode {
	t, source, node := n.t, n.nodes[0], n.nodes[1]
	node.stop()
	node.config.DataDirectory, node.config.Peer.Seeds = t.TempDir(), []string{source.config.Peer.GetEndpoint()}
	require.NoError(t, os.WriteFile(filepath.Join(node.config.DataDirectory, "ledger-heads.json"), require.Value(json.Marshal(heads)), 0o600))
	node.config.Ledger.URLs = []string{n.startProxy(map[string]http.HandlerFunc{"/v1/heads": func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("height") != "0" { // A start needs block 0.
			serveHeads(writer, request)
			return
		}
		forwardRequest(writer, request, n.ledger.URL)
	}, "/v1/headers": serveHeads})}
	node.environment = &followerEnvironment{DefaultEnvironment{}, func(config *ledgerclient.FollowerConfig) {
		config.HandleReport = func(delivery.Report) {} // Blocks that no source stores prove no epoch.
		config.HandleBlock = func(ctx context.Context, _ *replay.VerifiedBlock, _ uint64) error {
			<-ctx.Done()
			return ctx.Err()
		}
	}}
	node.start()
	waittest.WaitUntil(t, "the snapshot is fetched", func() bool { return node.getMetric("kaldera_snapshots_fetched_total") > 0 })
	return node
}

func TestNodeHaltsOnceTheLedgerShowsThatItsSnapshotHasSkippedALostBlock(t *testing.T) {
	t.Parallel()
	network := startResumedNetwork(t)
	var serveHeads atomic.Value
	serveHeads.Store(http.NotFoundHandler())
	lost := network.signLostHeads(30)
	node := network.skipSavedHeads(lost, func(writer http.ResponseWriter, request *http.Request) {
		serveHeads.Load().(http.HandlerFunc)(writer, request)
	})

	// An endpoint on an abandoned branch decides nothing.
	var queryCount atomic.Int32
	serveHeads.Store(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		queryCount.Add(1)
		httpserve.WriteJSON(writer, http.StatusOK, network.signLostHeads(28))
	}))
	waittest.WaitUntil(t, "the node has repeated its query", func() bool { return queryCount.Load() >= 2 })
	require.Equal(t, true, node.getStatus().Halt == nil)

	serveHeads.Store(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		forwardRequest(writer, request, network.ledger.URL)
	}))
	node.waitForResponse("/v1/status", `"state":"halted"`)
	require.Equal(t, lost.Headers, node.getStatus().Halt.Headers[:len(lost.Headers)])
}

func TestNodeComparesSkippedHeadsAfterARestartWhateverTheEpochs(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isLost bool
		height uint64
	}{"kept": {false, 5}, "replaced in a later epoch": {true, 30}, "replaced in the same epoch": {true, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startResumedNetwork(t)
			skipped := require.Value(network.ledger.Client.GetHeads(t.Context(), test.height))
			if test.isLost {
				skipped = network.signLostHeads(test.height)
			}
			node := network.skipSavedHeads(skipped, http.NotFound)
			countSkippedFiles := func() int {
				return len(require.Value(filepath.Glob(filepath.Join(node.config.DataDirectory, "ledger-heads.skipped-*"))))
			}
			waittest.WaitUntil(t, "the node has the snapshot's state", func() bool { return node.getStatus().Height > test.height })
			node.stop()
			require.Equal(t, 1, countSkippedFiles())
			// The first block after the snapshot replaces the saved heads.
			for _, name := range []string{"ledger-heads.json", "ledger-heads.slots"} {
				require.NoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, name)))
			}
			node.config.Ledger.URLs, node.environment = []string{network.ledger.URL}, DefaultEnvironment{}
			node.start()
			if test.isLost {
				node.waitForResponse("/v1/status", `"state":"halted"`)
				require.Equal(t, skipped.Headers, node.getStatus().Halt.Headers[:len(skipped.Headers)])
			} else {
				waittest.WaitUntil(t, "the node has deleted the skipped heads", func() bool { return countSkippedFiles() == 0 })
				network.waitForAgreement(node)
			}
		})
	}
}

func TestSnapshotOfALaterEpochIsLoadedWithoutTheLedgersAnswerOnceTheReplayStalls(t *testing.T) {
	t.Parallel()
	network := startResumedNetwork(t)
	node := network.skipSavedHeads(require.Value(network.ledger.Client.GetHeads(t.Context(), 5)), http.NotFound)
	if count := node.getMetric("kaldera_snapshot_fetch_failures_total"); count < stalledAttemptsMax {
		t.Errorf("the node has refused the snapshot %g times, expected at least %d", count, stalledAttemptsMax)
	}
}
