package delivery

import (
	"maps"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestBranchThatReplacesAFinalBlockIsNeverAdopted(t *testing.T) {
	n := newTestNetwork(t, 1)
	node, parent := n.nodes[0], n.head
	for _, block := range append(n.produceBlocks(ledger.FinalityDepth+1), nil) {
		if block != nil {
			n.receiveBlocks(block)
		}
		competing := n.signBlock(parent, 1, 0)
		require.NoError(t, node.HandleFetchedUpdate(shard.Update{Block: competing.encoded}))
		parent = competing.BlockRef
	}
	require.Equal(t, n.head.Height, node.GetHeights().Received)
	final, orphan := node.store.entries[1][0], node.store.entries[1][1]
	require.Equal(t, true, final.decoded != nil && orphan.decoded == nil)
}

func TestRestartKeepsOnlyBlocksThatDescendFromTheSnapshot(t *testing.T) {
	n := newTestNetwork(t, 1)
	node, blocks := n.nodes[0], n.produceBlocks(5)
	n.receiveBlocks(blocks...)
	n.restartAt(blocks[0].BlockRef)
	require.Equal(t, 3, node.GetHeights().Final)
	require.Equal(t, 2, node.TakeBlock().Source().Height)

	n.restartAt(n.head)
	require.Equal(t, true, node.store.findChainEntry(5).decoded == nil)
	n.receiveBlocks(n.produceBlocks(1)...)
	require.Equal(t, 5, node.GetHeights().Final)
	require.Equal(t, 1, node.CountReadyBlocks())

	n.restartAt(ledger.BlockRef{Height: 5, Hash: ledger.Hash{5}})
	require.Equal(t, Heights{Received: 5, Final: 5, Accepted: 5 + openHeightsMin, Stream: 5, Endpoint: 6, Signed: 6}, node.GetHeights())
}

func TestBlocksOfAHeightAndManifestsOfABlockAreBounded(t *testing.T) {
	n := newTestNetwork(t, codingsPerBlockMax+1)
	node, block := n.nodes[0], n.signBlock(n.head, 0, largeBytes)
	for index := range n.owners.Keys {
		owners := &ledger.Authority{Threshold: 1, Keys: n.owners.Keys[index : index+1]}
		n.receiveUpdates(require.Value(shard.EncodeBlock(replaytest.ChainID, replaytest.ProducerKey(), block.encoded, owners)).GetUpdate(0))
	}
	require.Equal(t, []int{1, codingsPerBlockMax}, []int{len(node.store.entries[1]), len(node.store.entries[1][0].codings)})
	for branch := range uint64(blocksPerHeightMax) {
		n.receiveBlocks(n.signBlock(n.head, 1+branch, 0))
	}
	require.Equal(t, blocksPerHeightMax, len(node.store.entries[1]))
}

func TestRedundantDataTakesNoMemory(t *testing.T) {
	n := newTestNetwork(t, 2)
	node, knownOrphan, unknownOrphan := n.nodes[0], n.signBlock(n.head, 1, largeBytes), n.signBlock(n.head, 2, largeBytes)
	n.receiveUpdates(shard.Update{Manifest: knownOrphan.shards.Manifest})
	n.receiveBlocks(n.produceBlocks(ledger.FinalityDepth)...)
	head := n.produceBlock(largeBytes, nil)
	n.receiveBlocks(head)
	expectedBytes := node.store.sizeBytes
	for _, update := range []shard.Update{{Block: head.encoded}, head.shards.GetUpdate(1), {Block: knownOrphan.encoded}, unknownOrphan.shards.GetUpdate(0)} {
		require.NoError(t, node.HandleFetchedUpdate(update))
		require.Equal(t, expectedBytes, node.store.sizeBytes)
	}
}

func TestDecodedBlocksAreKeptOnlyWithinTheBacklogAndTakingOneOpensHeights(t *testing.T) {
	n := newTestNetwork(t, 1)
	node := n.nodes[0]
	n.receiveBlocks(n.produceBlocks(readyBlocksMax + 1)...)
	require.Equal(t, true, node.store.findChainEntry(readyBlocksMax+1).decoded == nil)
	requireRecipients[*status](n, testTimeoutMs, 1)
	for range 2 {
		require.Equal(t, n.nowMs-testTimeoutMs, node.TakeBlock().CompletedAtMs)
	}
	require.Equal(t, true, node.store.findChainEntry(1).decoded == nil)
	require.Equal(t, n.head.Height+openHeightsMax, requireRecipients[*status](n, testTimeoutMs, 1)[0].heightMax)
}

func TestOnlyFinalBlocksAreEvictedAndTheirHashesWithThem(t *testing.T) {
	n := newTestNetwork(t, 1)
	node, blocks := n.nodes[0], n.produceBlocks(5)
	for _, block := range blocks {
		n.receiveBlocks(block)
		node.TakeBlock()
		node.store.addBytes(node.store.findChainEntry(block.Height), retainedBytesMax)
	}
	require.Equal(t, []uint64{4, 5}, slices.Sorted(maps.Keys(node.store.entries)))
	require.Equal(t, []uint64{3, 4, 5}, slices.Sorted(maps.Keys(node.store.chain)))

	n.receiveBlocks(blocks...) // An endpoint that repeats evicted blocks shows no fork.
	n.takeOutput(0)
	require.Equal(t, Report{}, node.report)
}

func TestAcceptedHeightDoesNotFallAfterALargeBlock(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.hasShards = false
	n.receiveBlocks(n.produceBlock(0, nil), n.produceBlock(2<<20, nil))
	require.Equal(t, 1+openHeightsMax, n.nodes[0].GetHeights().Accepted)
}

func TestSnapshotOfTheBacklogOpensHeightsEvenAfterTheLargestBlock(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.receiveBlocks(n.produceBlocks(readyBlocksMax + openHeightsMax - 1)...)
	n.nodes[0].store.findChainEntry(n.head.Height).encoded = make([]byte, shard.BlockBytesMax)
	n.restartAt(n.head)
	require.Equal(t, n.head.Height+openHeightsMin, n.nodes[0].GetHeights().Accepted)
}

func TestBacklogCountsTheMemoryOfDecodedBlocks(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.hasShards = false
	for sizeBytes := 0; sizeBytes < readyBytesMax; sizeBytes += n.nodes[0].store.findChainEntry(n.head.Height).decoded.EstimateBytes() {
		require.Equal(t, false, n.nodes[0].store.isBacklogFull())
		block := ledger.Block{Header: ledger.Header{Height: n.head.Height + 1, Parent: n.head.Hash}}
		block.Transactions = slices.Repeat([]ledger.IncludedTransaction{{Transaction: ledger.Transaction{
			Operations: slices.Repeat([]ledger.Operation{{Data: []byte{1}}}, 1000),
		}}}, 100)
		n.receiveUpdates(shard.Update{Block: block.Sign(replaytest.ChainID, replaytest.ProducerKey())})
		n.head = ledger.BlockRef{Height: block.Height, Hash: block.ComputeHash(replaytest.ChainID)}
	}
	require.Equal(t, true, n.nodes[0].store.isBacklogFull())
}
