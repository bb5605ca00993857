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
	newFutureHeader := func(height uint64) ledger.Header {
		return ledger.Header{Height: height, TimestampMs: 2*startUnixMs + height}
	}
	for name, test := range map[string]struct {
		heads          []ledger.Header
		leaderHead     ledger.Header
		expectedHeight uint64
	}{
		"no ledger answers":       {[]ledger.Header{old, old}, ledger.Header{}, 0},
		"another branch":          {[]ledger.Header{old}, ledger.Header{Height: 200}, 0},
		"dated in the future":     {[]ledger.Header{{Height: 200, TimestampMs: 2 * startUnixMs}}, ledger.Header{Height: 70}, 0},
		"the head falls":          {[]ledger.Header{old, newFutureHeader(70)}, ledger.Header{}, 0},
		"the leader's head":       {[]ledger.Header{old}, old, 200},
		"produced since start":    {[]ledger.Header{{Height: 200, TimestampMs: startUnixMs}}, ledger.Header{}, 200},
		"the clock is slow":       {[]ledger.Header{newFutureHeader(200), newFutureHeader(201)}, ledger.Header{}, 201},
		"an emptied peer returns": {[]ledger.Header{old, newFutureHeader(70), newFutureHeader(71)}, ledger.Header{}, 71},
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

// The agreement of two peers shows no more than one peer's head does.
func TestPeerThatCatchesUpOnAnAbandonedBranchIsNotConfirmed(t *testing.T) {
	const abandonedHeight = 150
	for _, firstHeight := range []uint64{abandonedHeight, abandonedHeight - 20} {
		n := newTestNetwork(t, 3)
		n.nodes[0].config.StartUnixMs = 1_000_000
		announceHeight := func(peerIndex int, height uint64) {
			signed := (&ledger.Block{Header: ledger.Header{Height: height, TimestampMs: height}}).Sign(replaytest.ChainID, replaytest.ProducerKey())
			n.receiveMessages(peerIndex, &status{signedHead: ledger.CutSignedHeader(signed)})
		}
		announceHeight(1, abandonedHeight)
		announceHeight(2, firstHeight)
		announceHeight(2, abandonedHeight)
		require.Equal(t, 0, n.nodes[0].GetHeights().Signed)
	}
}

// All heads precede the node's start: the peer catches up, or the node's clock is fast.
func TestOldHeadIsConfirmedOnlyIfItRisesAtThePaceOfItsTimestamps(t *testing.T) {
	const intervalMs = 3_000
	type announcement struct{ atMs, height uint64 }
	for name, test := range map[string]struct {
		announcements []announcement
		isConfirmed   bool
	}{
		"the peer catches up":       {[]announcement{{0, 130}, {50, 131}, {100, 140}, {150, 150}, {60_000, 150}}, false},
		"it stalls twice":           {[]announcement{{0, 130}, {9_000, 131}, {9_050, 132}, {18_000, 133}, {18_050, 150}}, false},
		"it replays a block in 1 s": {[]announcement{{0, 130}, {1_000, 131}, {2_000, 132}, {3_000, 133}}, false},
		"the clock is fast":         {[]announcement{{0, 130}, {10, 131}, {2_900, 131}, {3_500, 132}, {5_900, 132}, {6_000, 133}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 2)
			node := n.nodes[0]
			node.config.StartUnixMs = 1_000_000
			startMs := node.nowMs
			for _, announced := range test.announcements {
				block := ledger.Block{Header: ledger.Header{Height: announced.height, TimestampMs: announced.height * intervalMs}}
				head := status{signedHead: ledger.CutSignedHeader(block.Sign(replaytest.ChainID, replaytest.ProducerKey()))}
				node.AdvanceTime(startMs + announced.atMs)
				require.NoError(t, node.HandleMessage(n.nodes[1].key, head.appendTo(nil)))
			}
			require.Equal(t, test.isConfirmed, node.GetHeights().Signed > 0)
			require.Equal(t, test.isConfirmed, node.IsPeerConfirmed(n.nodes[1].key))
		})
	}
}

// The producer repeats its timestamp after its clock has stepped back.
func TestOldHeadThatRisesWithoutANewTimestampIsConfirmed(t *testing.T) {
	for _, hasHeader := range []bool{false, true} {
		n := newTestNetwork(t, 2)
		node := n.nodes[0]
		node.config.StartUnixMs = 1_000_000
		for height := uint64(130); height <= 130+pacedRisesMin; height++ {
			head := status{finalHeight: height, heightMax: height}
			if block := (ledger.Block{Header: ledger.Header{Height: height, TimestampMs: 500_000}}); hasHeader {
				head.signedHead = ledger.CutSignedHeader(block.Sign(replaytest.ChainID, replaytest.ProducerKey()))
			}
			node.AdvanceTime(node.nowMs + 3_000)
			require.NoError(t, node.HandleMessage(n.nodes[1].key, head.appendTo(nil)))
		}
		require.Equal(t, hasHeader, node.IsPeerConfirmed(n.nodes[1].key))
	}
}
