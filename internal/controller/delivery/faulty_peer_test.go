package delivery

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestFaultySourceCostsBoundedTime(t *testing.T) {
	for name, newFilter := range map[string]func(old *testBlock) func(message) []message{
		"withholding": func(*testBlock) func(message) []message { return withholdData },
		"corrupting":  func(*testBlock) func(message) []message { return corruptData },
		"old blocks": func(old *testBlock) func(message) []message {
			return filterBlockData(func(message, []byte) []message { return []message{&blockChunk{isLast: true, data: old.encoded}} })
		},
		"unsigned height": func(*testBlock) func(message) []message {
			forged := &status{signedHead: (&ledger.Block{Header: ledger.Header{Height: 1 << 40}}).EncodeHeader()}
			return func(message) []message { return []message{forged} }
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 3)
			old := n.produceBlock(0, n.nodes)
			n.requireDelivery(testTimeoutMs, n.nodes)
			n.nodes[1].filterMessage = newFilter(old)
			n.produceBlock(0, n.nodes[1:])
			n.requireDelivery(2*testTimeoutMs+5*delayMs, n.nodes)
			require.Equal(t, n.head.Height, n.nodes[0].GetHeights().Signed)
			n.produceBlock(0, n.nodes[1:])
			n.requireDelivery(5*delayMs, n.nodes)
		})
	}
}

func TestEndlessChunksDoNotKeepAnotherSourceFromBeingAsked(t *testing.T) {
	n := newTestNetwork(t, 3)
	node, faulty := n.nodes[0], n.nodes[1]
	faulty.filterMessage = withholdData
	data := make([]byte, chunkBytesMax)
	copy(data, n.produceBlock(0, n.nodes[1:]).encoded)
	n.advanceTime(testTimeoutMs + 3*delayMs)
	for index := range uint64(2*testTimeoutMs/delayMs + 2) {
		n.sendMessages(faulty, node, &blockChunk{offset: index * chunkBytesMax, data: data})
		n.advanceTime(delayMs)
		require.Equal(t, node.head == n.head, node.peersByKey[faulty.key].partial == nil)
	}
	n.requireDelivery(0, n.nodes)
}

func TestChunkFromAPeerThatWasNotAskedIsDropped(t *testing.T) {
	n := newTestNetwork(t, 2)
	n.sendMessages(n.nodes[1], n.nodes[0], &blockChunk{isLast: true, data: n.produceBlock(0, nil).encoded})
	n.advanceTime(delayMs)
	require.Equal(t, 0, n.nodes[0].head.Height)
}

func TestVerifiedManifestDoesNotValidateAnotherWithItsSignature(t *testing.T) {
	for _, isForgeryFirst := range []bool{false, true} {
		n := newTestNetwork(t, 5)
		node, other := n.nodes[0], n.signBlock(n.head, 1, largeBytes).shards.GetUpdate(1)
		block := n.produceBlock(largeBytes, nil)
		forged := *block.shards.Manifest
		forged.Root = other.Manifest.Root
		if !isForgeryFirst {
			n.streamBlock(block, n.nodes[:1])
		}
		n.sendMessages(n.nodes[1], node, &shardUpdate{shard.Update{Manifest: &forged, Shard: other.Shard}})
		n.streamBlock(block, n.nodes)
		n.requireDelivery(twoHopsMs, n.nodes)
		require.Equal(t, 1, node.counters.BannedPeers)
	}
}

func TestPeerCausesOneFailedVerificationForEachConnection(t *testing.T) {
	n := newTestNetwork(t, 2)
	node, manifest := n.nodes[0], *n.produceBlock(largeBytes, nil).shards.Manifest
	for index := range byte(100) {
		forged := manifest
		forged.Root = ledger.Hash{index}
		header := (&ledger.Block{Header: ledger.Header{Height: 1 + uint64(index)}}).EncodeHeader()
		n.sendMessages(n.nodes[1], node, &shardUpdate{shard.Update{Manifest: &forged}}, &status{signedHead: header})
	}
	n.advanceTime(delayMs)
	require.Equal(t, []int{1, 0}, []int{node.verifier.callCount, len(node.store.entries)})
}

func TestShardsAboveTheOpenHeightsTakeNoMemoryOrVerification(t *testing.T) {
	n := newTestNetwork(t, 3)
	for range 3 * openHeightsMin {
		n.sendMessages(n.nodes[1], n.nodes[0], &shardUpdate{n.produceBlock(largeBytes, nil).shards.GetUpdate(1)})
	}
	n.advanceTime(delayMs)
	require.Equal(t, []int{openHeightsMin, openHeightsMin}, []int{len(n.nodes[0].store.entries), n.nodes[0].verifier.callCount})
}

func TestReceivedShardIsForwardedOnlyByItsOwnerAndOnlyOnce(t *testing.T) {
	n := newTestNetwork(t, 10)
	update := n.produceBlock(largeBytes, nil).shards.GetUpdate(0)
	for range 5 {
		for _, node := range n.nodes[:9] {
			n.sendMessages(n.nodes[9], node, &shardUpdate{update})
		}
		n.advanceTime(testTimeoutMs)
	}
	var copyCounts []int
	for _, node := range n.nodes {
		copyCounts = append(copyCounts, int(node.counters.ForwardedBytes)/len(update.Shard.Data))
	}
	require.Equal(t, append([]int{10}, make([]int, 10)...), copyCounts)
}

func TestRepeatedRequestsAndConnectionsDownloadABoundedNumberOfCopies(t *testing.T) {
	n := newTestNetwork(t, 3)
	node, requester := n.nodes[0], n.nodes[1]
	block := n.produceBlock(largeBytes, n.nodes)
	n.requireDelivery(testTimeoutMs, n.nodes)
	request := &shardRequest{height: 1, root: block.shards.Manifest.Root, indexes: indexSet(bytes.Repeat([]byte{0xff}, len(indexSet{})))}
	for range 20 {
		node.SetConnected(requester.key, true)
		n.sendMessages(requester, node, &status{heightMax: openHeightsMax}, request)
		n.advanceTime(testTimeoutMs)
	}
	if received := requester.counters.PeerBytes; received < 2*largeBytes || received > (blockCopiesPerPeerMax+1)*largeBytes {
		t.Errorf("the peer received %d bytes of a block of %d", received, largeBytes)
	}
}

func TestFinalBlocksAreEvictedAndASlowConsumerClosesTheOpenHeights(t *testing.T) {
	n := newTestNetwork(t, 1)
	fast, slow := n.nodes[0], n.nodes[1]
	var err error
	for range retainedBlocksMax + 1 {
		update := shard.Update{Block: n.produceBlock(0, nil).encoded}
		require.NoError(t, fast.HandleStreamUpdate(update))
		fast.TakeBlock()
		if err == nil {
			err = slow.HandleStreamUpdate(update)
		}
	}
	require.ErrorContains(t, err, ErrHeightNotOpen.Error())
	require.Equal(t, []int{retainedBlocksMax, readyBlocksMax - 1 + openHeightsMax}, []int{len(fast.store.entries), slow.CountReadyBlocks()})
}

func FuzzHandleMessage(f *testing.F) {
	source := newTestNetwork(f, 3)
	block := source.produceBlock(shard.BlockBytesMin, nil)
	for _, seed := range []message{
		&status{signedHead: ledger.CutSignedHeader(block.encoded), heightMax: 4, completeHashes: []ledger.Hash{block.Hash}},
		&shardUpdate{block.shards.GetUpdate(0)},
		&shardRequest{height: 1, root: block.shards.Manifest.Root, indexes: indexSet{1, 2, 3}},
		&shardRefusal{height: 1, root: block.shards.Manifest.Root, indexes: indexSet{1}},
		&chainRequest{firstHeight: 1, lastHeight: 9},
		&blockChunk{isLast: true, data: block.encoded[:200]},
	} {
		f.Add(seed.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeMessage(slices.Clone(payload))
		if err != nil {
			return
		}
		require.Equal(t, true, bytes.Equal(payload, decoded.appendTo(nil)))
		n := newTestNetwork(t, 3)
		n.produceBlock(shard.BlockBytesMin, n.nodes)
		for range 2 {
			n.sendMessages(n.nodes[1], n.nodes[0], decoded)
			n.requireDelivery(testTimeoutMs, n.nodes[:1])
		}
	})
}

func TestFormerlyBannedSourceIsAskedOnceThePreferredOneFailsTwice(t *testing.T) {
	for name, sizeBytes := range map[string]int{"whole block": 0, "shards": largeBytes} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 3)
			n.nodes[0].banPeer(n.nodes[0].peersByKey[n.nodes[2].key])
			n.setLinks(n.nodes[2:3], true)
			n.nodes[1].filterMessage = withholdData
			n.produceBlock(sizeBytes, n.nodes[1:])
			n.requireDelivery(4*testTimeoutMs, n.nodes)
			n.produceBlock(sizeBytes, n.nodes[1:])
			n.requireDelivery(4*testTimeoutMs, n.nodes)
		})
	}
}

func TestWithholdingSourceAmongTwoDelaysShardsByLessThanAnInterval(t *testing.T) {
	n := newTestNetwork(t, 3)
	n.nodes[1].filterMessage = withholdData
	for range 3 {
		n.produceBlock(largeBytes, n.nodes[1:])
		n.requireDelivery(4*testTimeoutMs, n.nodes)
	}
}
