package delivery

import (
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// The helpers of this file drive the first node of a testNetwork without delays, and without a reaction of its peers.

func (n *testNetwork) receiveMessages(senderIndex int, contents ...message) {
	n.t.Helper()
	n.nodes[0].AdvanceTime(n.nowMs)
	for _, content := range contents {
		require.NoError(n.t, n.nodes[0].HandleMessage(n.nodes[senderIndex].key, content.appendTo(nil)))
	}
}

func (n *testNetwork) receiveUpdates(updates ...shard.Update) {
	n.t.Helper()
	n.nodes[0].AdvanceTime(n.nowMs)
	for _, update := range updates {
		require.NoError(n.t, n.nodes[0].HandleStreamUpdate(update))
	}
}

func (n *testNetwork) receiveBlocks(blocks ...*testBlock) {
	n.t.Helper()
	for _, block := range blocks {
		n.receiveUpdates(shard.Update{Block: block.encoded})
	}
}

// produceBlocks extends the chain by count empty blocks, and streams them to nobody.
func (n *testNetwork) produceBlocks(count int) (blocks []*testBlock) {
	for range count {
		blocks = append(blocks, n.produceBlock(0, nil))
	}
	return blocks
}

func (n *testNetwork) restartAt(final ledger.BlockRef) {
	n.nodes[0].Restart(View{Final: final, Sources: n.nodes[0].view.Sources, TimeoutMs: testTimeoutMs})
}

func (n *testNetwork) removeSource(key ledger.PublicKey) {
	delete(n.nodes[0].view.Sources, key)
	n.nodes[0].SetView(n.nodes[0].view)
}

func (n *testNetwork) takeOutput(afterMs uint64) Output {
	n.nowMs += afterMs
	n.nodes[0].AdvanceTime(n.nowMs)
	return n.nodes[0].TakeOutput()
}

// requireRecipients requires that the messages of type T after afterMs go to the nodes of expected, and returns them.
func requireRecipients[T message](n *testNetwork, afterMs uint64, expected ...int) (contents []T) {
	n.t.Helper()
	var actual []int
	for _, sent := range n.takeOutput(afterMs).Messages {
		if content, isSelected := require.Value(decodeMessage(sent.Payload)).(T); isSelected {
			contents, actual = append(contents, content), append(actual, int(sent.To[0]))
		}
	}
	require.Equal(n.t, expected, actual)
	return contents
}

// describeHolder returns the status of a peer that has the whole chain up to head.
func describeHolder(head *testBlock) *status {
	return &status{signedHead: ledger.CutSignedHeader(head.encoded), finalHeight: head.Height, heightMax: head.Height + openHeightsMin}
}

// forgeChunk returns the first chunk of an unsigned block at height.
func forgeChunk(height uint64) *blockChunk {
	data := make([]byte, chunkBytesMax)
	copy(data, (&ledger.Block{Header: ledger.Header{Height: height}}).EncodeHeader())
	return &blockChunk{data: data}
}
