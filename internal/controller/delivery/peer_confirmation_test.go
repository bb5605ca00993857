package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestPeerHeadCountsOnlyOnceItsBranchIsShownToBeCurrent(t *testing.T) {
	const startUnixMs = 1_000_000
	announceHead := func(n *testNetwork, header ledger.Header) {
		signed := (&ledger.Block{Header: header}).Sign(replaytest.ChainID, replaytest.ProducerKey())
		n.receiveMessages(1, &status{signedHead: ledger.CutSignedHeader(signed)})
	}
	reportLeaderHead := func(n *testNetwork, header ledger.Header) {
		block := ledger.Block{Header: header}
		block.Sign(replaytest.ChainID, replaytest.ProducerKey()) // That sets BodyHash.
		n.nodes[0].HandleLeaderHead(ledger.BlockRef{Height: block.Height, Hash: block.ComputeHash(replaytest.ChainID)})
	}
	old := ledger.Header{Height: 200, TimestampMs: startUnixMs - 1}
	for name, test := range map[string]struct {
		heads          []ledger.Header
		leaderHead     ledger.Header
		expectedHeight uint64
	}{
		"no ledger answers":       {[]ledger.Header{old, old}, ledger.Header{}, 0},
		"another branch":          {[]ledger.Header{old}, ledger.Header{Height: 200}, 0},
		"dated in the future":     {[]ledger.Header{{Height: 200, TimestampMs: 2 * startUnixMs}}, ledger.Header{Height: 70}, 0},
		"the head falls":          {[]ledger.Header{old, {Height: 70}}, ledger.Header{}, 0},
		"the leader's head":       {[]ledger.Header{old}, old, 200},
		"produced since start":    {[]ledger.Header{{Height: 200, TimestampMs: startUnixMs}}, ledger.Header{}, 200},
		"the head rises":          {[]ledger.Header{old, {Height: 201}}, ledger.Header{}, 201},
		"an emptied peer returns": {[]ledger.Header{old, {Height: 70}, {Height: 71}}, ledger.Header{}, 71},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isLeaderFirst := range []bool{false, true} {
				n := newTestNetwork(t, 2)
				n.nodes[0].config.StartUnixMs = startUnixMs
				if isLeaderFirst {
					reportLeaderHead(n, test.leaderHead)
				}
				for _, head := range test.heads {
					n.nodes[0].SetConnected(n.nodes[1].key, false)
					n.nodes[0].SetConnected(n.nodes[1].key, true)
					announceHead(n, head)
				}
				if !isLeaderFirst {
					reportLeaderHead(n, test.leaderHead)
				}
				require.Equal(t, test.expectedHeight, n.nodes[0].GetHeights().Signed)
			}
		})
	}
}

// The case with isOpenBug is an expected failure: an open part of NODE-82.
func TestPeerThatCatchesUpOnAnAbandonedBranchIsNotConfirmed(t *testing.T) {
	const abandonedHeight = 150
	for firstHeight, isOpenBug := range map[uint64]bool{abandonedHeight: false, abandonedHeight - 20: true} {
		n := newTestNetwork(t, 3)
		n.nodes[0].config.StartUnixMs = 1_000_000
		announceHeight := func(peerIndex int, height uint64) {
			signed := (&ledger.Block{Header: ledger.Header{Height: height, TimestampMs: height}}).Sign(replaytest.ChainID, replaytest.ProducerKey())
			n.receiveMessages(peerIndex, &status{signedHead: ledger.CutSignedHeader(signed)})
		}
		announceHeight(1, abandonedHeight)
		announceHeight(2, firstHeight)
		announceHeight(2, abandonedHeight)
		require.Equal(t, isOpenBug, n.nodes[0].GetHeights().Signed > 0)
	}
}
