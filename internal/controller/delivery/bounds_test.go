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

func TestBacklogOfASlowConsumerIsBoundedInBytes(t *testing.T) {
	const blockBytes = 2 << 20
	n := newTestNetwork(t, 1)
	n.hasShards = false
	node, next := n.nodes[0], n.produceBlock(blockBytes, nil)
	for range 4 {
		for node.HandleStreamUpdate(shard.Update{Block: next.encoded}) == nil {
			next = n.produceBlock(blockBytes, nil)
		}
		node.TakeBlock()
	}
	if sizeBytes := node.CountReadyBlocks() * blockBytes; sizeBytes < readyBytesMax/2 || sizeBytes > readyBytesMax+openBytesTarget {
		t.Errorf("the backlog has %d bytes, expected %d to %d", sizeBytes, readyBytesMax/2, readyBytesMax+openBytesTarget)
	}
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
