package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// newNetworkWithGap returns a network of two signers whose only ledger connection is node 0's. That node has restarted
// from a snapshot after blockCount blocks of blockBytes, which the others lack. No peer link is open.
func newNetworkWithGap(t *testing.T, blockCount, blockBytes int) *testNetwork {
	n := newTestNetwork(t, 2)
	n.hasShards = false
	n.setLinks(n.nodes, false)
	for range blockCount {
		n.produceBlock(blockBytes, n.nodes[:1])
		n.requireDelivery(delayMs, n.nodes[:1])
	}
	restarted := n.nodes[0]
	restarted.Engine = New(restarted.config, View{Final: n.head, Sources: restarted.view.Sources, TimeoutMs: testTimeoutMs})
	n.produceBlock(blockBytes, n.nodes[:1])
	n.requireDelivery(delayMs, n.nodes[:1])
	return n
}

func TestSourceThatStartedFromALaterSnapshotBackfillsTheGap(t *testing.T) {
	const blockCount = backfillFetchesMax + 8
	n := newNetworkWithGap(t, blockCount, 0)
	n.setLinks(n.nodes, true)
	n.requireDelivery(2*testTimeoutMs, n.nodes[:2])
	require.Equal(t, blockCount, n.nodes[0].GetCounters().LedgerRequests)
}

func TestBackfillRetriesAfterAMissingCorruptOrOrphanedBlock(t *testing.T) {
	n := newNetworkWithGap(t, 3, ledger.DataBytesMax)
	genuine := n.encodedByHeight[1]
	corrupt := append([]byte{}, genuine...)
	corrupt[len(corrupt)/2] ^= 1
	n.setLinks(n.nodes, true)
	for _, answer := range [][]byte{nil, corrupt, n.signBlock(ledger.BlockRef{Hash: ledger.Hash{1}}, 1, 0).encoded} {
		n.encodedByHeight[1] = answer
		n.advanceTime(2 * testTimeoutMs)
		require.Equal(t, 2, n.nodes[0].store.oldestHeight)
	}
	n.encodedByHeight[1] = genuine
	n.requireDelivery(testTimeoutMs, n.nodes[:2])
}

func TestBackfillIsPaced(t *testing.T) {
	const blockBytes, durationMs = 1 << 20, 10_000
	n := newNetworkWithGap(t, 8, blockBytes)
	n.nodes[0].passthrough.fetchedHeights[n.nodes[1].key] = 8 // The peer has had its one fast copy of each block.
	n.setLinks(n.nodes, true)
	n.advanceTime(durationMs)
	require.Equal(t, (backfillBurstMs+durationMs)*backfillBytesPerMs/len(n.encodedByHeight[1])+1, int(n.nodes[0].GetCounters().LedgerRequests))
}

func TestPeerDoesNotWaitForAPacedBackfill(t *testing.T) {
	const blockCount = 40
	n := newNetworkWithGap(t, blockCount, 1<<20)
	n.setLinks(n.nodes, true)
	const durationMs = 4_000
	n.advanceTime(durationMs)
	const bytesMax = (backfillBurstMs+durationMs)*backfillBytesPerMs + (passthroughBurstMs+durationMs)*passthroughBytesPerMs
	require.Equal(t, true, n.nodes[0].GetCounters().LedgerRequests <= bytesMax>>20+2)
	n.requireDelivery(40*testTimeoutMs, n.nodes[:2])
	require.Equal(t, true, n.nodes[0].GetCounters().LedgerRequests <= blockCount+1) // Both may fetch the block at which they meet.
}

func TestUnelectedPeerCausesNoBackfill(t *testing.T) {
	n := newNetworkWithGap(t, 3, 0)
	n.setLinks(n.nodes[2:], true)
	n.advanceTime(4 * testTimeoutMs)
	require.Equal(t, true, n.nodes[2].GetCounters().PeerRequests > 0)
	require.Equal(t, 0, n.nodes[0].GetCounters().LedgerRequests)
}

func TestPeerThatKeepsWithdrawingItsRequestCausesFewFetches(t *testing.T) {
	n := newNetworkWithGap(t, backfillFetchesMax, 0)
	node, faulty := n.nodes[0], n.nodes[1]
	node.SetConnected(faulty.key, true)
	for range 160 {
		n.sendMessages(faulty, node, &status{}, &chainRequest{firstHeight: 1}, &status{finalHeight: n.head.Height, heightMax: n.head.Height})
		n.advanceTime(6)
	}
	n.advanceTime(delayMs)
	const windowCount = backfillBurstMs*backfillBytesPerMs/backfillWindowBytes + 1
	require.Equal(t, windowCount*backfillFetchesMax, node.GetCounters().LedgerRequests)
}

// newRestartedNetwork returns a network whose first node has loaded a snapshot at height, and has received no block.
func newRestartedNetwork(t *testing.T, height uint64) *testNetwork {
	n := newTestNetwork(t, 3)
	n.head.Height = height - 2
	n.restartAt(n.produceBlocks(2)[1].BlockRef)
	return n
}

func (n *testNetwork) receiveBackfillRequest(senderIndex int, finalHeight uint64) {
	n.receiveMessages(senderIndex, &status{finalHeight: finalHeight, heightMax: finalHeight}, &chainRequest{firstHeight: finalHeight + 1})
}

func TestBackfillNeedsARequestAndAGapThatTheStoreCanRetain(t *testing.T) {
	const height = 2 * retainedBlocksMax
	for gapCount, expected := range map[uint64]int{0: 0, 3: 3, retainedBlocksMax - 1: backfillFetchesMax, retainedBlocksMax: 0} {
		n := newRestartedNetwork(t, height)
		n.receiveMessages(2, &status{finalHeight: height - 9, heightMax: height})
		n.receiveBackfillRequest(1, height-gapCount)
		require.Equal(t, 0, len(n.takeOutput(0).Fetches))
		n.receiveBlocks(n.produceBlocks(1)...)
		require.Equal(t, expected, len(n.takeOutput(0).Fetches))
		n.receiveBlocks(n.produceBlocks(1)...)
		n.receiveMessages(1, &status{finalHeight: height + 1, heightMax: height + 1})
		require.Equal(t, 0, len(n.takeOutput(0).Fetches))
	}
}

func TestBackfillPausesAfterAFailureAndEndsOnceTheStoreIsFull(t *testing.T) {
	n := newRestartedNetwork(t, 9)
	node := n.nodes[0]
	n.receiveBlocks(n.produceBlocks(1)...)
	n.receiveBackfillRequest(1, 7)
	n.receiveBackfillRequest(2, 8)
	fetches := n.takeOutput(0).Fetches
	node.FinishBlockFetch(fetches[1], n.encodedByHeight[8])
	require.Equal(t, fetches[:1], n.takeOutput(0).Fetches)
	require.Equal(t, uint64(len(n.encodedByHeight[8])), node.GetCounters().FetchedBytes)
	node.FinishBlockFetch(fetches[0], nil)
	require.Equal(t, 0, len(n.takeOutput(testTimeoutMs/fetchesPerTimeoutMax-1).Fetches))

	node.store.addBytes(node.store.findChainEntry(10), retainedBytesMax-node.store.sizeBytes)
	node.FinishBlockFetch(n.takeOutput(1).Fetches[0], n.encodedByHeight[9])
	require.Equal(t, retainedBytesMax, node.store.sizeBytes)
	require.Equal(t, 0, len(n.takeOutput(testTimeoutMs).Fetches))
}

func TestSourcesWithALedgerConnectionAreAskedForABackfillInTurn(t *testing.T) {
	n := newTestNetwork(t, 5)
	source := describeHolder(n.produceBlocks(3)[2])
	source.oldestHeight = 3
	n.receiveMessages(2, source)
	n.receiveMessages(3, source)
	source.hopCount = 1
	n.receiveMessages(4, source)
	for _, expected := range []int{2, 3, 2} {
		requireRecipients[*chainRequest](n, testTimeoutMs-1)
		require.Equal(t, 2, requireRecipients[*chainRequest](n, 1, expected)[0].lastHeight)
	}
	wakeAtMs := n.takeOutput(testTimeoutMs).WakeAtMs
	require.Equal(t, n.nowMs+testTimeoutMs, wakeAtMs)
}
