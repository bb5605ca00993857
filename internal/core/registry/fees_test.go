package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// listFeeTotals returns the unclaimed, earned and missed fees of node in asset 0.
func (n *network) listFeeTotals(node *testNode) []uint64 {
	operator := n.getOperator(node)
	return []uint64{operator.Fees.Get(0), operator.EarnedFees.Get(0), operator.MissedFees.Get(0)}
}

func TestOnlyHealthySignersEarnFees(t *testing.T) {
	for name, makeUnhealthy := range map[string]func(*testNode){
		"silent":   func(node *testNode) { node.isDown = true },
		"lagging":  func(node *testNode) { node.lagBlocks = 9 },
		"diverged": func(node *testNode) { node.hasWrongHash = true },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 5)
			candidate := n.addCandidate(testBond, 0)
			makeUnhealthy(n.nodes[0])
			n.advanceBlocks(2 * feeIntervalBlocks)
			n.fees[0] = 1_000
			n.advanceBlocks(feeIntervalBlocks)
			n.mustApply(n.nodes[1].owner, protocol.ClaimFees{})
			n.restoreSnapshot()
			require.Equal(t, []uint64{0, 0, 200}, n.listFeeTotals(n.nodes[0]))
			require.Equal(t, []uint64{0, 250, 0}, n.listFeeTotals(n.nodes[1]))
			require.Equal(t, []uint64{250, 250, 0}, n.listFeeTotals(n.nodes[2]))
			require.Equal(t, []uint64{0, 0, 0}, n.listFeeTotals(candidate))
			n.expectStatus(n.nodes[0], StatusSigner)

			*n.nodes[0] = testNode{owner: n.nodes[0].owner, key: n.nodes[0].key}
			n.fees[0] = 1_000
			n.advanceBlocks(feeIntervalBlocks)
			require.Equal(t, []uint64{200, 200, 200}, n.listFeeTotals(n.nodes[0]))
		})
	}
}

func TestFeesStayPooledWithoutAHealthySigner(t *testing.T) {
	n := newNetwork(t, 4)
	setDown(n.nodes, true)
	n.advanceBlocks(2 * feeIntervalBlocks)
	n.fees[0] = 1_000
	n.advanceBlocks(10 * feeIntervalBlocks)
	require.Equal(t, Amounts{1_000}, n.PooledFees())
	require.Equal(t, []uint64{0, 0, 0}, n.listFeeTotals(n.nodes[0]))
	n.expectSignerCount(4)

	setDown(n.nodes, false)
	n.advanceBlocks(feeIntervalBlocks)
	require.Equal(t, []uint64{250, 250, 0}, n.listFeeTotals(n.nodes[0]))
}

func TestSuspendedSignerMissesFees(t *testing.T) {
	n := newNetwork(t, 20)
	setDown(n.nodes[:5], true)
	n.advanceBlocks(5 * feeIntervalBlocks)
	suspended, _ := n.FindOperator(n.Active().Suspended[0])
	n.fees[0] = 2_400
	n.advanceBlocks(feeIntervalBlocks)
	suspended, _ = n.FindOperator(suspended.Owner)
	require.Equal(t, Amounts{150}, suspended.MissedFees)
	require.Equal(t, []uint64{160, 160, 0}, n.listFeeTotals(n.nodes[5]))
}

func TestRulesVersion4PaysASilentSigner(t *testing.T) {
	n := newNetworkWith(t, repeatBond(5, testBond), parameterValues{protocol.RulesVersion: 4})
	n.nodes[0].isDown = true
	n.advanceBlocks(2 * feeIntervalBlocks)
	n.fees[0] = 1_000
	n.advanceBlocks(feeIntervalBlocks)
	require.Equal(t, []uint64{200, 0, 0}, n.listFeeTotals(n.nodes[0]))
}
