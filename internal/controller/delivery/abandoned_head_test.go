package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// receiveDatedBlocks streams a chain whose timestamps are 1,000 times the heights.
func (n *testNetwork) receiveDatedBlocks(headHeight uint64) {
	for height, parent := uint64(1), n.head.Hash; height <= headHeight; height++ {
		block := ledger.Block{Header: ledger.Header{Height: height, Parent: parent, TimestampMs: 1_000 * height}}
		n.receiveUpdates(shard.Update{Block: block.Sign(replaytest.ChainID, replaytest.ProducerKey())})
		parent = block.ComputeHash(replaytest.ChainID)
	}
}

func TestHigherHeadThatIsOlderThanTheFinalBlockIsIgnored(t *testing.T) {
	const headHeight, peerHeight = 5, 200
	finalTimestampMs := 1_000 * ledger.ComputeFinalHeight(headHeight)
	for timestampMs, expectedHeight := range map[uint64]uint64{finalTimestampMs - 1: headHeight, finalTimestampMs: peerHeight} {
		n := newTestNetwork(t, 2)
		n.receiveDatedBlocks(headHeight)
		peerHead := ledger.Block{Header: ledger.Header{Height: peerHeight, TimestampMs: timestampMs}}
		n.receiveMessages(1, &status{signedHead: ledger.CutSignedHeader(peerHead.Sign(replaytest.ChainID, replaytest.ProducerKey()))})
		require.Equal(t, expectedHeight, n.nodes[0].GetHeights().Signed)
		require.Equal(t, 0, n.nodes[0].GetCounters().BannedPeers)
	}
}

func TestHeadIsNotAnnouncedAfterALowerAndNewerLedgerHead(t *testing.T) {
	const headHeight = 5
	finalHeight := ledger.ComputeFinalHeight(headHeight)
	for name, test := range map[string]struct {
		header      ledger.Header
		key         *ledger.PrivateKey
		isAnnounced bool
	}{
		"recovered ledger": {ledger.Header{Height: finalHeight - 1, TimestampMs: 5_001}, replaytest.ProducerKey(), false},
		"lagging mirror":   {ledger.Header{Height: finalHeight - 1, TimestampMs: 5_000}, replaytest.ProducerKey(), true},
		"fork":             {ledger.Header{Height: finalHeight + 1, TimestampMs: 5_001}, replaytest.ProducerKey(), true},
		"forgery":          {ledger.Header{Height: finalHeight - 1, TimestampMs: 5_001}, replaytest.SigningKey(0), true},
	} {
		t.Run(name, func(t *testing.T) {
			n, ledgerHead := newTestNetwork(t, 2), ledger.Block{Header: test.header}
			n.receiveDatedBlocks(headHeight)
			n.nodes[0].HandleLedgerHead(ledger.CutSignedHeader(ledgerHead.Sign(replaytest.ChainID, test.key)))
			announced, _ := require.Value(decodeMessage(n.nodes[0].encodeStatus())).(*status)
			require.Equal(t, test.isAnnounced, len(announced.signedHead) > 0)
			report := n.takeOutput(0).Report
			require.Equal(t, !test.isAnnounced, report != nil && report.IsHeadAbandoned)
		})
	}
}

func TestSnapshotIsAbandonedIfALowerLedgerHeadIsNewerThanThePreviousHead(t *testing.T) {
	ledgerHead := ledger.Block{Header: ledger.Header{Height: 50, TimestampMs: 5_000}}
	for name, test := range map[string]struct {
		previousHead ledger.Header
		isAbandoned  bool
	}{
		"recovered ledger": {ledger.Header{Height: 100, TimestampMs: 4_999}, true},
		"lagging mirror":   {ledger.Header{Height: 110, TimestampMs: 5_000}, false},
		"fetched snapshot": {ledger.Header{Height: 40, TimestampMs: 4_000}, false},
		"first run":        {},
	} {
		t.Run(name, func(t *testing.T) {
			config := newTestNetwork(t, 1).nodes[0].config
			config.PreviousHead = test.previousHead
			engine := New(config, View{Final: ledger.BlockRef{Height: 100, Hash: ledger.Hash{1}}})
			engine.HandleLedgerHead(ledger.CutSignedHeader(ledgerHead.Sign(replaytest.ChainID, replaytest.ProducerKey())))
			report := engine.TakeOutput().Report
			require.Equal(t, test.isAbandoned, report != nil && report.IsHeadAbandoned)
		})
	}
}
