package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

var secondEpoch = ledger.ComputeFirstBranch(1)

func TestForgedHeadOfALaterEpochChangesNothing(t *testing.T) {
	n := newTestNetwork(t, 3)
	n.receiveMessages(1, describeHolder(n.signBlock(ledger.BlockRef{Height: 9}, 0, 0)))
	forged := (&ledger.Block{Header: ledger.Header{Height: 1, Branch: secondEpoch}}).Sign(replaytest.ChainID, replaytest.SigningKey(0))
	n.receiveMessages(2, &status{signedHead: forged})
	_, err := n.nodes[0].HandleLedgerHead(forged)
	require.ErrorContains(t, err, "sign")
	heights := n.nodes[0].GetHeights()
	require.Equal(t, []uint64{0, 10, 1}, []uint64{heights.Epoch, heights.Signed, n.nodes[0].GetCounters().BannedPeers})
}

func TestLaterEpochWinsATieAndNeverYieldsToAnEarlierOne(t *testing.T) {
	n := newTestNetwork(t, 1)
	earlier, later := n.signBlock(n.head, 0, 0), n.signBlock(n.head, secondEpoch, 0)
	for _, block := range []*testBlock{earlier, later, n.signBlock(earlier.BlockRef, 0, 0)} {
		n.streamBlock(block, n.nodes[:1])
	}
	n.head = later.BlockRef
	n.requireDelivery(2*delayMs, n.nodes[:1])
}

func TestPeersOfTheEarlierEpochStillSupplyTheShardsOfTheFirstBlock(t *testing.T) {
	n := newTestNetwork(t, 6)
	n.produceBlock(0, n.nodes)
	n.requireDelivery(testTimeoutMs, n.nodes)
	first := n.signBlock(n.head, secondEpoch, 2*shard.BlockBytesMin)
	for _, node := range n.nodes {
		require.Value(node.HandleLedgerHead(first.encoded))
	}
	n.head = first.BlockRef
	n.streamBlock(first, n.nodes[:6])
	n.requireDelivery(testTimeoutMs/2, n.nodes[:6])
	require.Equal(t, 0, n.nodes[0].GetCounters().LedgerRequests)
}

func TestOutdatedPeerCannotPushItsBlocks(t *testing.T) {
	n := newTestNetwork(t, 2)
	lost := n.signBlock(n.head, 0, shard.BlockBytesMin)
	require.Value(n.nodes[0].HandleLedgerHead(n.signBlock(n.head, secondEpoch, 0).encoded))
	n.receiveMessages(1, describeHolder(lost))
	for index := range lost.shards.Manifest.ShardCount {
		n.receiveMessages(1, &shardUpdate{lost.shards.GetUpdate(index)})
	}
	require.Equal(t, 0, n.nodes[0].CountReadyBlocks())
}

// Otherwise a syncing node would take its own head for the ledger's, and start to sign.
func TestEpochFromAnUnelectedPeerKeepsTheHeightOfItsProof(t *testing.T) {
	n := newTestNetwork(t, 1)
	require.Value(n.nodes[0].HandleLedgerHead(n.signBlock(ledger.BlockRef{Height: 99}, 0, 0).encoded))
	n.receiveMessages(1, describeHolder(n.signBlock(ledger.BlockRef{Height: 100}, secondEpoch, 0)))
	require.Equal(t, []uint64{1, 101}, []uint64{n.nodes[0].GetHeights().Epoch, n.nodes[0].GetHeights().Signed})
}

func TestPeersBlocksProveALossOnlyInALaterEpoch(t *testing.T) {
	for _, branch := range []uint64{1, secondEpoch} {
		n := newTestNetwork(t, 2)
		replacement := n.signBlock(n.head, branch, 0)
		for range 1 + ledger.FinalityDepth {
			n.produceBlock(0, n.nodes[:1])
		}
		n.advanceTime(delayMs)
		n.streamBlock(replacement, n.nodes[1:2])
		for parent := replacement; parent.Height < 8; n.streamBlock(parent, n.nodes[1:2]) {
			parent = n.signBlock(parent.BlockRef, branch, 0)
		}
		n.advanceTime(4 * testTimeoutMs)
		expected := map[uint64]ledger.BlockRef{secondEpoch: replacement.BlockRef}[branch]
		require.Equal(t, expected, n.nodes[0].report.FinalFork)
	}
}
