package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestNodesAgreeOnTheLowerBranchOfASplitWithSmallBlocks(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		n := newTestNetwork(t, 6)
		var competing []*testBlock
		parent := n.head
		for range ledger.FinalityDepth {
			block := n.signBlock(parent, 1, 0)
			competing, parent = append(competing, block), block.BlockRef
			n.streamBlock(block, n.nodes[3:])
			n.produceBlock(0, n.nodes[:3])
			n.requireDelivery(testTimeoutMs/2, n.nodes)
		}
		if isAbandoned {
			n.produceBlock(0, n.nodes)
		} else {
			for _, block := range append(competing, n.signBlock(parent, 1, 0)) {
				n.head = block.BlockRef
				n.streamBlock(block, n.nodes)
			}
		}
		n.requireDelivery(delayMs, n.nodes)
	}
}

func TestEachSourceIsAskedOnceForATiedBranch(t *testing.T) {
	n := newTestNetwork(t, 3)
	n.receiveBlocks(n.signBlock(n.head, 1, 0))
	for _, index := range []int{1, 2, 3} {
		n.receiveMessages(index, describeHolder(n.signBlock(n.head, 0, 0)))
	}
	requireRecipients[*chainRequest](n, 0, 1)
	requireRecipients[*chainRequest](n, testTimeoutMs-1)
	requireRecipients[*chainRequest](n, 1, 2)
	requireRecipients[*chainRequest](n, testTimeoutMs)
}

func TestForgedOrHigherTiedBranchIsNotRequested(t *testing.T) {
	n := newTestNetwork(t, 4)
	n.receiveBlocks(n.signBlock(n.head, 1, 0))
	n.receiveMessages(1, describeHolder(n.signBlock(n.head, 2, 0)))
	lower := n.signBlock(n.head, 0, 0)
	forged := ledger.Block{Header: ledger.Header{Height: lower.Height}}
	n.receiveMessages(2, &status{signedHead: ledger.CutSignedHeader(forged.Sign(replaytest.ChainID, replaytest.SigningKey(0)))})
	n.receiveMessages(3, describeHolder(lower))
	requireRecipients[*chainRequest](n, 0, 3)
	require.Equal(t, 1, n.nodes[0].GetCounters().BannedPeers)
}
