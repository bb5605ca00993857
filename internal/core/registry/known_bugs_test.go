package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// A heartbeat names the node's final height, which trails an EVM chain by its finality delay. So every signer lags equally.
func TestExpectedFailureSignersAreHealthyOnAChainWithSlowFinality(t *testing.T) {
	n := newNetwork(t, 5)
	setLag(n.nodes, 5)
	n.advanceBlocks(2 * feeIntervalBlocks)
	n.fees[0] = 1_000
	n.advanceBlocks(feeIntervalBlocks)
	require.ExpectedFailure(t, "CHAIN-2", n.PooledFees().Get(0) == 1_000)
}

func TestExpectedFailureOperatorShowsAFalseHeartbeatAfterACorrectOne(t *testing.T) {
	n := newNetwork(t, 5)
	n.advanceBlocks(2 * feeIntervalBlocks)
	node := n.nodes[0]
	node.hasWrongHash = true
	n.sendHeartbeat(node)
	require.Equal(t, Diverged, n.GetHealth(n.getOperator(node)))
	node.hasWrongHash = false
	n.advanceBlocks(1)
	n.sendHeartbeat(node)
	require.ExpectedFailure(t, "WEB-400", n.getOperator(node).ReportedHealth == Healthy)
}
