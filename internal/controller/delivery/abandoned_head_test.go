package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestHigherHeadThatIsOlderThanTheFinalBlockIsIgnored(t *testing.T) {
	const headHeight, peerHeight = 5, 200
	finalTimestampMs := 1_000 * ledger.ComputeFinalHeight(headHeight)
	for timestampMs, expectedHeight := range map[uint64]uint64{finalTimestampMs - 1: headHeight, finalTimestampMs: peerHeight} {
		n := newTestNetwork(t, 2)
		for height, parent := uint64(1), n.head.Hash; height <= headHeight; height++ {
			block := ledger.Block{Header: ledger.Header{Height: height, Parent: parent, TimestampMs: 1_000 * height}}
			n.receiveUpdates(shard.Update{Block: block.Sign(replaytest.ChainID, replaytest.ProducerKey())})
			parent = block.ComputeHash(replaytest.ChainID)
		}
		peerHead := ledger.Block{Header: ledger.Header{Height: peerHeight, TimestampMs: timestampMs}}
		n.receiveMessages(1, &status{signedHead: ledger.CutSignedHeader(peerHead.Sign(replaytest.ChainID, replaytest.ProducerKey()))})
		require.Equal(t, expectedHeight, n.nodes[0].GetHeights().Signed)
		require.Equal(t, 0, n.nodes[0].GetCounters().BannedPeers)
	}
}
