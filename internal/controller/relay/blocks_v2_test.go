package relay

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestBlocksForVersion2PeersAreBoundedInCountAndBytes(t *testing.T) {
	var relay Relay
	requireStoredCount := func(expected int, height uint64, sizeBytes int) {
		t.Helper()
		relay.AddBlock(ledger.BlockRef{Height: height}, make([]byte, sizeBytes))
		require.Equal(t, expected, len(relay.store.blocks))
	}
	for index := range storedBlocksMax + 1 {
		requireStoredCount(min(index+1, storedBlocksMax), uint64(index), 1)
	}
	requireStoredCount(1, 1, storedBytesMax/2)
	requireStoredCount(2, 2, storedBytesMax/2)
	requireStoredCount(2, 3, 1)
	requireStoredCount(1, 4, storedBytesMax+1)
}

func TestVersion2RequestIsAnsweredOnceAndOnlyWithStoredData(t *testing.T) {
	for request, expectedCount := range map[*blockRequest]int{
		{firstHeight: 1, headHeight: 1}: 0, {firstHeight: 0}: 0, {firstHeight: 2}: 0, {firstHeight: 1, offset: chunkBytesMax}: 0,
		{firstHeight: 1, knownHashes: []ledger.Hash{{9}}}: 1,
	} {
		n := newTestNetwork(t)
		encoded, hash := n.produceBlock(), ledger.Hash{1}
		n.deliverMessage(n.local, Message{n.first.key, request.appendTo(nil)})
		n.advanceTime(2)
		expected := slices.Concat(codec.AppendBytes([]byte{kindBlockChunk}, ledger.CutSignedHeader(encoded)), hash[:], codec.AppendBytes([]byte{0, 1}, encoded))
		require.Equal(t, true, bytes.Equal(bytes.Repeat(expected, expectedCount), slices.Concat(n.local.chunks...)))
	}
}

func TestVersion2PeerAnswersAnEncodedRequestWithADecodableChunk(t *testing.T) {
	n := newTestNetwork(t)
	encoded := n.produceBlock()
	n.deliverMessage(n.local, Message{n.first.key, EncodeBlockRequest(delivery.RequestV2{Height: 1, Offset: 2})})
	n.advanceTime(2)
	require.Equal(t, true, IsBlockChunk(n.local.chunks[0]))
	expected := delivery.ChunkV2{SignedHead: ledger.CutSignedHeader(encoded), BlockHash: ledger.Hash{1}, Offset: 2, IsLast: true, Data: encoded[2:]}
	require.Equal(t, expected, require.Value(DecodeBlockChunk(n.local.chunks[0])))
}

func TestUnelectedVersion2PeerGetsBlocksAtALowRate(t *testing.T) {
	const durationMs = 4_000
	n := newTestNetwork(t)
	n.first.unelectedKey = n.local.key
	n.produceBlock(n.newFiller(chunkBytesMax)...)
	for range durationMs {
		n.deliverMessage(n.local, Message{n.first.key, EncodeBlockRequest(delivery.RequestV2{Height: 1})})
		n.advanceTime(1)
	}
	if count := len(n.local.chunks); count < 2 || count > 4 {
		t.Errorf("the peer got %d MiB in %d ms, expected 2 to 4", count, durationMs)
	}
}
