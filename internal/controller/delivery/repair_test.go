package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestChunksOfEarlierSourcesDoNotExtendTheTimeoutOfASlowSource(t *testing.T) {
	n := newTestNetwork(t, 25)
	node, earlierSources, slowSource := n.nodes[0], n.nodes[1:1+partialBlocksMax], n.nodes[1+partialBlocksMax]
	setFilter(earlierSources, withholdData)
	n.produceBlock(0, n.nodes[1:])
	n.requireDelivery(5*testTimeoutMs, n.nodes)
	slowSource.filterMessage = withholdData
	var blocks []*testBlock
	for index := range 40 {
		data := make([]byte, chunkBytesMax)
		copy(data, (&ledger.Block{Header: ledger.Header{Height: node.head.Height + 1}}).EncodeHeader())
		for _, source := range earlierSources {
			n.sendMessages(source, node, &blockChunk{data: data})
		}
		blocks = append(blocks, n.produceBlock(0, n.nodes[1:]))
		// A block interval has 4 timeouts, and slowSource sends one block in 7.
		for timeoutCount := 4*index + 1; timeoutCount <= 4*index+4; timeoutCount++ {
			n.advanceTime(testTimeoutMs)
			if timeoutCount%7 == 0 {
				n.sendMessages(slowSource, node, &blockChunk{isLast: true, data: blocks[timeoutCount/7-1].encoded})
			}
		}
	}
	n.requireDelivery(0, n.nodes)
}

func TestSourceWhoseEndpointLacksShardsServesABlockThatItAssembled(t *testing.T) {
	n := newTestNetwork(t, 25)
	node, source := n.nodes[0], n.nodes[1]
	n.setLinks(n.nodes[:1], false)
	block := n.produceBlock(largeBytes, n.nodes[2:])
	n.requireDelivery(testTimeoutMs, n.nodes[1:])
	n.streamBlock(&testBlock{encoded: block.encoded}, n.nodes[1:2])
	n.scheduleStep(source, delayMs, func() { source.SetConnected(node.key, true) })
	n.scheduleStep(node, delayMs, func() { node.SetConnected(source.key, true) })
	n.requireDelivery(2*testTimeoutMs, n.nodes)
}

func TestStreamThatEndsWhileItIsBlockedHidesNoRoute(t *testing.T) {
	n := newTestNetwork(t, 5)
	node := n.nodes[0]
	var err error
	for range openHeightsMin + 1 {
		err = node.HandleStreamUpdate(shard.Update{Manifest: n.produceBlock(largeBytes, n.nodes[1:]).shards.Manifest})
	}
	require.ErrorContains(t, err, ErrHeightNotOpen.Error())
	n.requireDelivery(2*testTimeoutMs, n.nodes)
	require.Equal(t, 4, len(node.report.Routes))
}

// listRequestedPeers returns the indexes of the nodes to which node sends a shardRequest at nowMs.
func listRequestedPeers(node *testNode, nowMs uint64) (indexes []int) {
	node.AdvanceTime(nowMs)
	for _, sent := range node.TakeOutput().Messages {
		if sent.Payload[0] == kindShardRequest {
			indexes = append(indexes, int(sent.To[0]))
		}
	}
	return indexes
}

// newNetworkWithAMissedBlock returns a network in which only the first node lacks block, and has just received its manifest.
func newNetworkWithAMissedBlock(t *testing.T) (n *testNetwork, block *testBlock) {
	n = newTestNetwork(t, 32)
	block = n.produceBlock(largeBytes, nil)
	holder := status{signedHead: block.shards.Manifest.SignedHeader, heightMax: openHeightsMin, completeHashes: []ledger.Hash{block.Hash}}
	for _, source := range n.nodes[1:] {
		require.NoError(t, n.nodes[0].HandleMessage(source.key, holder.appendTo(nil)))
	}
	n.nodes[0].AdvanceTime(n.nowMs)
	require.NoError(t, n.nodes[0].HandleStreamUpdate(shard.Update{Manifest: block.shards.Manifest}))
	return n, block
}

func TestOnlyAnEighthOfTheRequiredShardsPostponesRepair(t *testing.T) {
	for shardCount, expectsRequest := range []bool{true, true, false} {
		n, block := newNetworkWithAMissedBlock(t)
		node := n.nodes[0]
		require.Equal(t, 0, len(listRequestedPeers(node, n.nowMs+testTimeoutMs-1)))
		for index := range shardCount {
			require.NoError(t, node.HandleFetchedUpdate(block.shards.GetUpdate(index)))
		}
		require.Equal(t, expectsRequest, len(listRequestedPeers(node, n.nowMs+testTimeoutMs)) > 0)
	}
}

func TestSourcesThatWithheldShardsAreAskedLastEvenAfterReconnecting(t *testing.T) {
	n, _ := newNetworkWithAMissedBlock(t)
	node, key := n.nodes[0], n.nodes[1].key
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, 7, 8}, listRequestedPeers(node, n.nowMs+testTimeoutMs))
	require.Equal(t, 0, len(listRequestedPeers(node, n.nowMs+2*testTimeoutMs-1)))
	require.Equal(t, []int{9, 10, 11, 12, 13, 14, 15, 16}, listRequestedPeers(node, n.nowMs+2*testTimeoutMs))
	encodedStatus := node.peersByKey[key].status.appendTo(nil)
	node.SetConnected(key, false)
	node.SetConnected(key, true)
	require.NoError(t, node.HandleMessage(key, encodedStatus))
	require.Equal(t, []int{17, 18, 19, 20, 21, 22, 23, 24}, listRequestedPeers(node, n.nowMs+3*testTimeoutMs))
}

func TestFailedFetchIsRepeatedAfterADelayForTheMissingShardsOnly(t *testing.T) {
	n := newTestNetwork(t, 10)
	n.setLinks(n.nodes, false)
	node, block := n.nodes[0], n.produceBlock(largeBytes, nil)
	node.AdvanceTime(n.nowMs)
	require.NoError(t, node.HandleStreamUpdate(block.shards.GetUpdate(0)))
	request := node.TakeOutput().Fetches[0]
	require.NoError(t, node.HandleFetchedUpdate(block.shards.GetUpdate(request.Indexes[0])))
	require.Equal(t, true, node.FinishFetch(request))
	output := node.TakeOutput()
	require.Equal(t, 0, len(output.Fetches))
	require.Equal(t, n.nowMs+testTimeoutMs/fetchesPerTimeoutMax, output.WakeAtMs)
	node.AdvanceTime(output.WakeAtMs)
	require.Equal(t, request.Indexes[1:], node.TakeOutput().Fetches[0].Indexes)
	node.Restart(View{Final: block.BlockRef, TimeoutMs: testTimeoutMs})
	require.Equal(t, false, node.FinishFetch(request))
}

func TestForkOrSnapshotDuringAPartialDownloadBansNoPeer(t *testing.T) {
	for _, hasShards := range []bool{false, true} {
		for _, loadsSnapshot := range []bool{false, true} {
			n := newTestNetwork(t, 4)
			n.hasShards = hasShards
			node, parent := n.nodes[0], n.produceBlock(0, n.nodes).BlockRef
			n.produceBlock(2<<20, n.nodes[1:])
			for node.counters.PeerBytes == 0 {
				n.advanceTime(1)
			}
			require.Equal(t, parent, node.head)
			replacement := n.signBlock(parent, 1, 3*chunkBytesMax)
			n.head = replacement.BlockRef
			n.streamBlock(replacement, n.nodes[1:])
			for range ledger.FinalityDepth {
				n.produceBlock(largeBytes, n.nodes[1:])
			}
			if loadsSnapshot {
				node.Restart(View{Final: replacement.BlockRef, Sources: node.view.Sources, TimeoutMs: testTimeoutMs})
			}
			n.requireDelivery(4*testTimeoutMs, n.nodes)
			require.Equal(t, 0, node.counters.BannedPeers)
			require.Equal(t, ledger.BlockRef{}, node.report.FinalFork)
		}
	}
}

func TestNewlyElectedPeerBecomesASourceWithoutAnotherStatus(t *testing.T) {
	n := newTestNetwork(t, 1)
	node, candidate := n.nodes[0], n.nodes[1]
	n.produceBlock(0, n.nodes[1:])
	n.advanceTime(2 * testTimeoutMs)
	n.scheduleStep(node, 1, func() {
		node.SetView(View{Sources: map[ledger.PublicKey][]shard.OwnerID{candidate.key: {shard.ComputeOwnerID(candidate.key)}}, TimeoutMs: testTimeoutMs})
	})
	n.requireDelivery(testTimeoutMs, n.nodes)
}

func TestStreamThatDeliversWithinTheTimeoutNeedsNoRoute(t *testing.T) {
	n := newTestNetwork(t, 2)
	n.advanceTime(4 * testTimeoutMs)
	blocks := []*testBlock{n.produceBlock(0, n.nodes[1:]), n.produceBlock(0, n.nodes[1:])}
	for _, block := range blocks {
		n.advanceTime(testTimeoutMs - 2*delayMs)
		require.Equal(t, []int{0, 0}, []int{len(n.nodes[0].report.Routes), int(n.nodes[0].counters.PeerRequests)})
		n.streamBlock(block, n.nodes[:1])
	}
	n.requireDelivery(delayMs, n.nodes)
}

func TestBlockWithAnUnknownParentIsNoProgressOfTheStream(t *testing.T) {
	n := newTestNetwork(t, 1)
	node, orphan := n.nodes[0], n.signBlock(n.head, 1, 0)
	n.produceBlock(0, nil)
	n.streamBlock(orphan, n.nodes)
	n.produceBlock(0, n.nodes)
	n.advanceTime(delayMs)
	require.Equal(t, orphan.BlockRef, node.head)
	require.Equal(t, 1, node.GetHeights().Stream)
}
