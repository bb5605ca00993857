package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/protocol"
)

// The node is the only signer, so its signature alone would pay the unfunded payout.
func TestNodeThatBreaksAnInvariantSignsNothing(t *testing.T) {
	n := newTestNetwork(t, 1)
	node := n.nodes[0]
	node.Chain().State().Payouts().Enqueue(payout.Payout{Kind: protocol.Withdrawal, To: n.Traders[1], Amount: 1})
	n.produceBlocks(4)
	if halt := requireHalt(t, node, controller.HaltInvariant); halt.Height != 2 {
		t.Errorf("the node halted for block %d, expected 2", halt.Height)
	}
	if sequence := n.ledger.GetAccount(n.Custody).PendingSequences[protocol.LaneTransfer]; sequence != 0 {
		t.Errorf("custody has sent %d transactions, expected 0", sequence)
	}
}
