package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// restartOnAbandonedBranch returns a node whose snapshot is above the ledger's head. handleHeads serves POST /v1/heads.
func restartOnAbandonedBranch(t *testing.T, handleHeads http.HandlerFunc) *testNode {
	abandoned, recovered := startNetwork(t, 1), newNetwork(t, 1)
	node := abandoned.nodes[0]
	abandoned.produceCertifiedSnapshot(node)
	recovered.produceBlocks(3)
	node.stop()
	// The real handler would stop the ledger, because no operator has accepted the loss.
	routes := http.NewServeMux()
	routes.HandleFunc("POST /v1/heads", handleHeads)
	routes.Handle("/", httputil.NewSingleHostReverseProxy(require.Value(url.Parse(recovered.ledger.URL))))
	proxy := httptest.NewServer(routes)
	t.Cleanup(proxy.Close)
	node.config.Ledger.URLs = []string{proxy.URL}
	node.start()
	return node
}

func TestNodeOnAnAbandonedBranchIsStaleBeforeItsBranchCheckEnds(t *testing.T) {
	node := restartOnAbandonedBranch(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	waittest.WaitUntil(t, "the node is live and has the ledger's answer", func() bool {
		status := node.getStatus()
		require.Equal(t, false, status.State == api.StateLive && !status.Stale)
		return strings.Contains(status.Detail, "no ledger endpoint has this node's final block")
	})
}

func TestNodeOnAnAbandonedBranchIsStale(t *testing.T) {
	node := restartOnAbandonedBranch(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusConflict) })
	node.waitForResponse("/v1/status", "the ledger no longer has this node's final block")
	status := node.getStatus()
	require.Equal(t, true, status.Stale)
	require.Equal(t, true, status.BranchAbandoned)
	require.Equal(t, api.StateLive, status.State)
	statusCode, _ := node.getResponse("/readyz/api")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
}

func TestEmptiedNodeThatStartsBeforeTheRecoveredLedgerIgnoresAPeerOnTheAbandonedBranch(t *testing.T) {
	abandoned, recovered := startNetwork(t, 2), newNetwork(t, 2)
	abandoned.requestWithdrawal()
	abandoned.produceBlocks(20)
	abandoned.waitForAgreement(abandoned.nodes...)
	recovered.produceBlocks(3)
	node := abandoned.nodes[1]
	node.stop()
	node.config.DataDirectory, node.config.Ledger.URLs = t.TempDir(), []string{recovered.ledger.URL}
	node.setFaults(fault.Settings{LedgerDisconnected: true})
	node.start()
	node.waitForMetric("kaldera_peers_connected", 1)
	node.setFaults(fault.Settings{})
	recovered.waitForAgreement(node)
	require.Equal(t, node.getStatus().Height, node.getStatus().LedgerHeight)
}

func TestNodeBehindALaggingMirrorFollowsAPeerAtTheLeadersHeadBeforeTheNextBlock(t *testing.T) {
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
	for _, pattern := range []string{"/v1/details", "/v1/accounts/", fmt.Sprint("/v1/blocks/", network.genesis.Start.Height)} {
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

func TestSnapshotOfAnAbandonedBranchIsRefused(t *testing.T) {
	abandoned, recovered := startNetwork(t, 2), newNetwork(t, 2)
	abandoned.produceCertifiedSnapshot(abandoned.nodes...)
	recovered.produceBlocks(2 * snapshotIntervalBlocks)
	node := abandoned.nodes[1]
	node.stop()
	node.config.DataDirectory, node.config.Ledger.URLs = t.TempDir(), []string{recovered.ledger.URL}
	node.environment = &followerEnvironment{DefaultEnvironment{}, func(config *ledgerclient.FollowerConfig) {
		config.HandleBlock = func(ctx context.Context, _ *replay.VerifiedBlock, _ uint64) error {
			<-ctx.Done()
			return ctx.Err()
		}
	}}
	node.start()
	waittest.WaitUntil(t, "the snapshot is refused or fetched", func() bool {
		return node.getMetric("kaldera_snapshot_fetch_failures_total") > 0 || node.getMetric("kaldera_snapshots_fetched_total") > 0
	})
	require.Equal(t, 0, node.getMetric("kaldera_snapshots_fetched_total"))
}

// The case with isOpenBug is an expected failure: the open part of NODE-82.
func TestNodeWithoutALedgerLinkRefusesTheSnapshotOfAnAbandonedBranch(t *testing.T) {
	abandoned := startNetwork(t, 2)
	abandoned.produceCertifiedSnapshot(abandoned.nodes...)
	abandoned.waitForAgreement(abandoned.nodes...)
	require.NoError(t, abandoned.ledger.Close())
	node := abandoned.nodes[1]
	seeds := []string{abandoned.nodes[0].config.Peer.GetEndpoint()}
	for _, test := range []struct {
		recoveredHeight uint64
		seeds           []string
		isOpenBug       bool
	}{
		{snapshotIntervalBlocks - 1, seeds, false},
		{10 * snapshotIntervalBlocks, nil, false},
		{10 * snapshotIntervalBlocks, seeds, true},
	} {
		node.stop()
		node.config.DataDirectory, node.config.Peer.Seeds = t.TempDir(), test.seeds
		node.environment = &followerEnvironment{DefaultEnvironment{}, func(config *ledgerclient.FollowerConfig) {
			getView := config.GetView
			config.GetView = func() delivery.View {
				config.HandleHead(test.recoveredHeight) // A peer on the recovered branch would report that.
				return getView()
			}
		}}
		node.start()
		waittest.WaitUntil(t, "the snapshot is refused or fetched", func() bool {
			// An attempt asks the peer as an operator and as a seed, so a third failure shows that both have failed.
			return node.getMetric("kaldera_snapshot_fetch_failures_total") > 2 || node.getMetric("kaldera_snapshots_fetched_total") > 0
		})
		require.Equal(t, test.isOpenBug, node.getMetric("kaldera_snapshots_fetched_total") > 0)
	}
}

func TestBlockIsAbandonedOnlyIfNoEndpointConfirmsIt(t *testing.T) {
	networks := map[string]*testNetwork{"same": newNetwork(t, 1), "shorter": newNetwork(t, 1), "other": newNetwork(t, 1), "down": newNetwork(t, 1)}
	networks["same"].requestWithdrawal()
	networks["other"].produceBlocks(5)
	require.NoError(t, networks["down"].ledger.Close())
	block := require.Value(networks["same"].ledger.Client.GetInfo(t.Context())).Head
	for _, test := range []struct {
		names                 []string
		isAbandoned, hasError bool
	}{
		{[]string{"same"}, false, false},
		{[]string{"shorter", "other", "same"}, false, false},
		{[]string{"shorter"}, true, false},
		{[]string{"down", "other"}, true, false},
		{[]string{"down"}, false, true},
	} {
		client := require.Value(ledgerclient.NewClient(test.names, func(name string) (ledgerapi.Client, error) { return networks[name].ledger.Client, nil }))
		isAbandoned, err := client.IsBlockAbandoned(t.Context(), networks["same"].genesis.Custody.Address, block)
		if isAbandoned != test.isAbandoned || (err != nil) != test.hasError {
			t.Errorf("IsBlockAbandoned returned %t, %v for the endpoints %v", isAbandoned, err, test.names)
		}
	}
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

func TestFollowerOfARestartedNodeGetsThePreviousHead(t *testing.T) {
	network, configs := startNetwork(t, 1), make(chan ledgerclient.FollowerConfig, 1)
	node := network.nodes[0]
	network.produceCertifiedSnapshot(node)
	node.stop()
	node.environment = &followerEnvironment{DefaultEnvironment{}, func(config *ledgerclient.FollowerConfig) { configs <- *config }}
	node.start()
	require.Equal(t, true, (<-configs).PreviousHead.Height >= snapshotIntervalBlocks)
}
