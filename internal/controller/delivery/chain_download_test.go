package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// newNetworkBehindTwoSources returns a network whose first node has just asked node 1 for its chain.
func newNetworkBehindTwoSources(t *testing.T) (n *testNetwork, blocks []*testBlock) {
	n = newTestNetwork(t, 3)
	blocks = n.produceBlocks(chainRequestBlocksMax + 2)
	n.restartAt(blocks[0].BlockRef)
	for _, index := range []int{1, 2} {
		n.receiveMessages(index, describeHolder(blocks[len(blocks)-1]))
	}
	request := requireRecipients[*chainRequest](n, testTimeoutMs, 1)[0]
	require.Equal(t, []uint64{2, 1 + chainRequestBlocksMax}, []uint64{request.firstHeight, request.lastHeight})
	return n, blocks
}

func TestOnlyProgressOfTheNextBlockPostponesTheNextChainRequest(t *testing.T) {
	n, blocks := newNetworkBehindTwoSources(t)
	next := n.signBlock(blocks[0].BlockRef, 0, largeBytes)
	requireRecipients[*chainRequest](n, testTimeoutMs-1)
	n.receiveMessages(1, describeHolder(blocks[9]), &shardUpdate{n.signBlock(next.BlockRef, 0, largeBytes).shards.GetUpdate(1)})
	requireRecipients[*chainRequest](n, 1, 2)
	requireRecipients[*chainRequest](n, testTimeoutMs-1)
	n.receiveMessages(2, &shardUpdate{next.shards.GetUpdate(2)})
	requireRecipients[*chainRequest](n, testTimeoutMs-1)
	requireRecipients[*chainRequest](n, 1, 1)
}

func TestSourceThatSendsChunksDoublesTheTimeoutAndIsNotAskedToStartAgain(t *testing.T) {
	n, _ := newNetworkBehindTwoSources(t)
	n.receiveMessages(1, forgeChunk(2))
	for _, expected := range []int{2, 2, 2, 1} {
		requireRecipients[*chainRequest](n, 2*testTimeoutMs-1)
		requireRecipients[*chainRequest](n, 1, expected)
	}
}

func TestChunksAreKeptOnlyFromASourceAndForAMissingBlockAtAnOpenHeight(t *testing.T) {
	n, blocks := newNetworkBehindTwoSources(t)
	source := n.nodes[0].peersByKey[n.nodes[1].key]
	for height, expected := range map[uint64]bool{1: false, 2: true, 1 + openHeightsMin: true, 2 + openHeightsMin: false} {
		n.receiveMessages(1, forgeChunk(height))
		require.Equal(t, expected, source.partial != nil)
	}
	next := n.signBlock(blocks[0].BlockRef, 0, largeBytes)
	n.receiveMessages(1, &shardUpdate{next.shards.GetUpdate(1)}, &blockChunk{data: next.encoded[:chunkBytesMax]})
	require.Equal(t, chunkBytesMax, len(source.partial))
	n.receiveBlocks(next)
	require.Equal(t, 0, len(source.partial))

	n.removeSource(source.key)
	n.receiveMessages(1, forgeChunk(3))
	require.Equal(t, 0, len(source.partial))
}

func TestChunksOfTheSecondRequestedBlockDoubleTheTimeoutToo(t *testing.T) {
	n, blocks := newNetworkBehindTwoSources(t)
	n.takeOutput(1)
	n.receiveMessages(1, &blockChunk{isLast: true, data: blocks[1].encoded}, forgeChunk(3))
	requireRecipients[*chainRequest](n, 2*testTimeoutMs-1)
	require.Equal(t, []ledger.Hash{blocks[1].Hash}, requireRecipients[*status](n, 1, 2)[0].completeHashes)
}

func TestLastRemainingSourceIsAskedDespiteItsFailures(t *testing.T) {
	n, _ := newNetworkBehindTwoSources(t)
	n.nodes[0].peersByKey[n.nodes[2].key].failureCount = 9
	n.nodes[0].SetConnected(n.nodes[1].key, false)
	requireRecipients[*chainRequest](n, testTimeoutMs, 2)
}

func TestSourceThatWithholdsItsChainPreventsNoBackfill(t *testing.T) {
	n, blocks := newNetworkBehindTwoSources(t)
	restarted := describeHolder(blocks[9])
	restarted.oldestHeight = 9
	n.receiveMessages(2, restarted)
	requireRecipients[*chainRequest](n, testTimeoutMs, 2, 1)
}
