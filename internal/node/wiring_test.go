package node

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

// followerEnvironment passes the follower's configuration to editConfig.
type followerEnvironment struct {
	Environment
	editConfig func(*ledgerclient.FollowerConfig)
}

func (e *followerEnvironment) NewFollower(client *ledgerclient.Client, config ledgerclient.FollowerConfig) *ledgerclient.Follower {
	e.editConfig(&config)
	return e.Environment.NewFollower(client, config)
}

func (n *testNode) newInjector() Environment {
	return fault.NewInjector(n.getFaultsPath(), replaytest.ChainID, n.logger)
}

func TestNodeThatFellBehindIsStillStaleTwoBlocksFromTheHead(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 1)
	node, permits := network.nodes[0], make(chan struct{}, 1)
	node.environment = &followerEnvironment{DefaultEnvironment{}, func(config *ledgerclient.FollowerConfig) {
		handleBlock := config.HandleBlock
		config.HandleBlock = func(ctx context.Context, block *replay.VerifiedBlock, headHeight uint64) error {
			config.HandleHead(headHeight) // The follower leaves a height that precedes the block to handleBlock.
			select {
			case <-permits:
				return handleBlock(ctx, block, headHeight)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}}
	network.startNodes()
	const headHeight = 6
	network.produceBlocks(headHeight)
	waittest.WaitUntil(t, "the node knows the ledger's height", func() bool { return node.getStatus().LedgerHeight == headHeight })
	for height := uint64(1); height <= headHeight-2; height++ {
		permits <- struct{}{}
		waittest.WaitUntil(t, "the block is applied", func() bool { return node.getStatus().Height == height })
		require.Equal(t, true, node.getStatus().Stale)
	}
	permits <- struct{}{}
	waittest.WaitUntil(t, "the node is current", func() bool { return !node.getStatus().Stale })
}

func TestNodeWhoseEndpointsFailedStaysSyncingAtTheHeadOfASyncingPeer(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 2)
	network.produceBlocks(5)
	node, configs := network.nodes[0], make(chan ledgerclient.FollowerConfig, 1)
	node.setFaults(fault.Settings{LedgerDisconnected: true})
	node.environment = &followerEnvironment{node.newInjector(), func(config *ledgerclient.FollowerConfig) { configs <- *config }}
	node.start()
	node.waitForResponse("/v1/status", "waiting for the ledger") // The controller exists.
	config := <-configs
	config.HandleInitialFailure()
	config.HandleReport(delivery.Report{Routes: []delivery.Route{{Key: replaytest.SigningKey(1).PublicKey()}}, RouteHeight: 1})
	block := require.Value(config.Verifier.VerifyBlock(require.Value(network.ledger.Client.GetBlock(t.Context(), 1))))
	require.NoError(t, config.HandleBlock(t.Context(), block, 1))
	require.Equal(t, 1, node.getStatus().Height)
	require.Equal(t, api.StateSyncing, node.getStatus().State)
}

func TestNodeShowsItsHeadsToAllSilentEndpointsOfThePreviousReleaseAtOnce(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	network.produceBlocks(1)
	network.waitForAgreement(node)
	node.stop()
	const endpointCount = 4
	var openRequestCount atomic.Int32
	node.config.Ledger.URLs = nil
	for range endpointCount {
		endpoint := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/heads" {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
			openRequestCount.Add(1)
			defer openRequestCount.Add(-1)
			<-request.Context().Done()
		}))
		t.Cleanup(endpoint.Close)
		node.config.Ledger.URLs = append(node.config.Ledger.URLs, endpoint.URL)
	}
	node.start()
	waittest.WaitUntil(t, "each endpoint has an open request", func() bool { return openRequestCount.Load() == endpointCount })
}
