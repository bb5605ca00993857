package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// suspendMaximum exhausts the suspension budget of a network of 100 equal signers.
func (n *network) suspendMaximum() (active, suspended []*testNode) {
	n.missTwoBlocks(n.nodes[36:])
	n.executeBatches()
	for _, node := range n.nodes {
		if n.IsSuspended(node.owner) {
			suspended = append(suspended, node)
		} else {
			active = append(active, node)
		}
	}
	return active, suspended
}

func TestThresholdIsOver70PercentOfTheActiveWeight(t *testing.T) {
	n := newNetwork(t, 100)
	require.Equal(t, false, n.canMoveCoins(n.nodes[:70]))
	require.Equal(t, true, n.canMoveCoins(n.nodes[:71]))

	active, suspended := n.suspendMaximum()
	require.Equal(t, 10, len(suspended))
	require.Equal(t, true, n.canMoveCoins(active[:64]))
	// The suspended signers add no weight, so the other 27 can stop payouts.
	require.Equal(t, false, n.canMoveCoins(append(suspended, active[:63]...)))
}

func TestSuspensionsLowerTheWeightThatMovesThePrice(t *testing.T) {
	n := newNetwork(t, 100)
	active, _ := n.suspendMaximum()
	sendFeed := func(nodes []*testNode, price uint64) {
		n.applyAsOwners(nodes, protocol.PriceFeed{Prices: []uint64{price, 1, 0, 0, 0, 0}})
	}
	// Of the reporters, moverCount send price and the others repeat the reference price. The other signers abstain.
	for _, step := range []struct{ reporterCount, moverCount, price, expected uint64 }{
		{90, 63, 9_000, 4_000}, {90, 64, 9_000, 9_000}, {63, 63, 400, 9_000}, {64, 31, 400, 9_000}, {64, 32, 400, 400},
	} {
		sendFeed(n.nodes, 0)
		sendFeed(active[:step.reporterCount], n.Prices()[0])
		sendFeed(active[:step.moverCount], step.price)
		n.advanceBlocks(1)
		require.Equal(t, step.expected, n.Prices()[0])
	}
}
