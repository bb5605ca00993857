package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const chunkBytesV2 = 1 << 20

// networkV2 is node 0 without a stream, whose peers 1 and 2 have protocol version 2 and the ledger's chain.
type networkV2 struct {
	*testNetwork
	node     *testNode
	requests map[ledger.PublicKey]RequestV2
	// filterChunk returns whether the peer from sends chunk, which it may modify.
	filterChunk func(from ledger.PublicKey, chunk *ChunkV2) bool
}

func newNetworkV2(t *testing.T) *networkV2 {
	n := &networkV2{testNetwork: newTestNetwork(t, 3), requests: map[ledger.PublicKey]RequestV2{}}
	n.node, n.filterChunk = n.nodes[0], func(ledger.PublicKey, *ChunkV2) bool { return true }
	n.setLinks(n.nodes, false)
	clear(n.events)
	n.node.SetConnectedV2(n.nodes[1].key)
	n.node.SetConnectedV2(n.nodes[2].key)
	return n
}

func (n *networkV2) runTimeouts(timeoutCount int) {
	for range timeoutCount * testTimeoutMs / delayMs {
		n.nowMs += delayMs
		n.node.AdvanceTime(n.nowMs)
		for key, request := range n.requests {
			if request.Height <= n.head.Height {
				delete(n.requests, key)
				n.answerRequest(request)
			}
		}
		for n.node.CountReadyBlocks() > 0 {
			n.node.TakeBlock()
		}
		output := n.node.TakeOutput()
		require.Equal(n.t, 0, len(output.Messages))
		for _, request := range output.RequestsV2 {
			n.requests[request.To] = request
		}
	}
}

func (n *networkV2) answerRequest(request RequestV2) {
	block := n.blocks[n.head.Hash]
	chunk := ChunkV2{SignedHead: ledger.CutSignedHeader(block.encoded), Offset: request.Offset}
	for block.Height > request.Height {
		block = n.blocks[require.Value(ledger.DecodeHeader(block.encoded)).Parent]
	}
	end := min(request.Offset+chunkBytesV2, len(block.encoded))
	chunk.BlockHash, chunk.IsLast, chunk.Data = block.Hash, end == len(block.encoded), block.encoded[request.Offset:end]
	if n.filterChunk(request.To, &chunk) {
		n.node.HandleChunkV2(request.To, chunk)
	}
}

func (n *networkV2) requireHead() {
	n.t.Helper()
	require.Equal(n.t, n.head, ledger.BlockRef{Height: n.node.store.headHeight, Hash: n.node.store.chain[n.node.store.headHeight]})
}

func TestNodeWithoutAStreamFollowsVersion2PeersThroughAFork(t *testing.T) {
	n := newNetworkV2(t)
	ancestor := n.produceBlock(2*chunkBytesV2, nil)
	n.runTimeouts(idleTimeoutsV2 + 2)
	n.requireHead()
	require.Equal(t, []Route{{Key: n.nodes[1].key}}, n.node.report.Routes)
	n.produceBlock(0, nil)
	n.produceBlock(0, nil)
	n.runTimeouts(1)
	n.requireHead()
	n.head = ancestor.BlockRef
	for range ledger.FinalityDepth + 1 {
		n.head = n.signBlock(n.head, 1, 0).BlockRef
	}
	n.runTimeouts(1)
	n.requireHead()
}

func TestFaultyVersion2SourceIsReplaced(t *testing.T) {
	for name, corruptChunk := range map[string]func(*ChunkV2) bool{
		"silent":  func(*ChunkV2) bool { return false },
		"false":   func(chunk *ChunkV2) bool { chunk.Data = chunk.Data[1:]; return true },
		"endless": func(chunk *ChunkV2) bool { chunk.Data, chunk.IsLast = nil, false; return true },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkV2(t)
			n.filterChunk = func(from ledger.PublicKey, chunk *ChunkV2) bool { return from != n.nodes[1].key || corruptChunk(chunk) }
			n.produceBlock(0, nil)
			n.runTimeouts(idleTimeoutsV2 + turnTimeoutsV2 + 1)
			n.requireHead()
		})
	}
}

func TestNodeWithAStreamAsksNoVersion2Peer(t *testing.T) {
	n := newNetworkV2(t)
	for range 5 {
		require.NoError(t, n.node.HandleStreamUpdate(shard.Update{Block: n.produceBlock(0, nil).encoded}))
		n.runTimeouts(4)
	}
	require.Equal(t, 0, len(n.requests))
}
