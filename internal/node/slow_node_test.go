package node

import (
	"context"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// slowEnvironment makes a node lag by an exact number of blocks: it delays every block above heightMax.
type slowEnvironment struct {
	DefaultEnvironment
	heightMax wait.Value[uint64]
}

func (e *slowEnvironment) NewFollower(client *ledgerclient.Client, config ledgerclient.FollowerConfig) *ledgerclient.Follower {
	handleBlock := config.HandleBlock
	config.HandleBlock = func(ctx context.Context, block *replay.VerifiedBlock, headHeight uint64) error {
		for {
			heightMax, changed := e.heightMax.Load()
			if block.Source().Height <= heightMax {
				return handleBlock(ctx, block, headHeight)
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return ledgerclient.NewFollower(client, config)
}

func TestSlowNodeKeepsSigningAfterItJumpsToASnapshot(t *testing.T) {
	t.Parallel()
	const lagBlocks = 3
	network := newNetwork(t, 4) // A batch needs three nodes.
	slow, environment := network.nodes[3], new(slowEnvironment)
	environment.heightMax.Store(0)
	slow.environment = environment
	network.startNodes()
	network.produceCertifiedSnapshot(network.nodes[:3]...)
	slow.waitForMetric("kaldera_height", snapshotIntervalBlocks)
	require.Equal(t, api.StateLive, slow.getStatus().State)

	network.nodes[0].stop()
	network.requestWithdrawal()
	requestHeight := network.getAccount(network.genesis.Custody.Address).Height
	network.produceBlocks(lagBlocks)
	network.waitForAgreement(network.nodes[1:3]...)
	slow.waitForMetric("kaldera_ledger_height", float64(requestHeight+lagBlocks))
	require.Equal(t, false, network.hasPendingBatch())
	environment.heightMax.Store(requestHeight)
	network.expectPaymentInNextBlock()
	if status := slow.getStatus(); status.State != api.StateLive || status.Height != requestHeight {
		t.Errorf("the slow node is %s at height %d, expected live at %d", status.State, status.Height, requestHeight)
	}
}
