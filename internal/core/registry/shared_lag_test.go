package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newEVMNetwork(t *testing.T, parameters parameterValues) *network {
	n := newNetworkWith(t, repeatBond(5, testBond), parameters)
	n.chainID = ledger.FormatEVMChainID(1337, ledger.Address{1})
	return n
}

// CHAIN-2: a heartbeat names the node's final height, which trails an EVM chain by its finality delay.
func TestLagThatEverySignerSharesIsHealthyOnAnEVMChain(t *testing.T) {
	listHealths := func(n *network, lagBlocks ...uint64) (healths []Health) {
		n.advanceBlocks(20)
		for index, lag := range lagBlocks {
			setLag(n.nodes[index:], lag)
		}
		n.advanceBlocks(30)
		for _, node := range n.nodes {
			healths = append(healths, n.GetHealth(n.getOperator(node)))
		}
		return healths
	}
	require.Equal(t, []Health{Healthy, Healthy, Healthy, Healthy, Lagging}, listHealths(newEVMNetwork(t, nil), 5, 5, 5, 8, 9))
	require.Equal(t, []Health{Healthy, Healthy, Lagging, Lagging, Lagging}, listHealths(newEVMNetwork(t, nil), 0, 3, 4, 5, 5))
	require.Equal(t, []Health{Healthy, Healthy, Lagging, Lagging, Lagging}, listHealths(newEVMNetwork(t, nil), 8, 8, 9))
	// The registry retains no state hash for a lag above 12.
	require.Equal(t, []Health{Healthy, Healthy, Lagging, Lagging, Lagging}, listHealths(newEVMNetwork(t, parameterValues{protocol.LagBlocksMax: 10}), 5, 12, 13))
	require.Equal(t, []Health{Lagging, Lagging, Lagging, Lagging, Lagging}, listHealths(newNetwork(t, 5), 5))
}
