package delivery

import (
	"math"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestMalformedOrUnsignedStreamUpdateIsRefused(t *testing.T) {
	n := newTestNetwork(t, 1)
	forged := (&ledger.Block{Header: ledger.Header{Height: 1, Parent: n.head.Hash}}).Encode()
	require.ErrorContains(t, n.nodes[0].HandleStreamUpdate(shard.Update{Block: forged}), "not signed")
	require.ErrorContains(t, n.nodes[0].HandleStreamUpdate(shard.Update{Block: forged[:3]}), "header")
	require.ErrorContains(t, n.nodes[0].HandleFetchedUpdate(shard.Update{Block: forged[:3]}), "header")
}

func TestFinalForkIsReportedDespiteRepeatedAndLaterUpdates(t *testing.T) {
	n := newTestNetwork(t, 1)
	orphan, otherOrphan := n.signBlock(n.head, 1, 0), n.signBlock(n.head, 2, 0)
	n.restartAt(n.produceBlock(0, nil).BlockRef)
	child := n.signBlock(orphan.BlockRef, 1, 0)
	n.receiveBlocks(orphan, child, child, n.signBlock(child.BlockRef, 1, 0), otherOrphan)
	require.Equal(t, &Report{FinalFork: orphan.BlockRef}, n.takeOutput(0).Report)
}

func TestStreamThatRepeatsOrTrailsThePeersMakesNoProgress(t *testing.T) {
	for _, fetchedCount := range []int{0, 2} {
		n := newTestNetwork(t, 2)
		blocks := n.produceBlocks(4)
		n.receiveBlocks(blocks[0])
		n.receiveMessages(1, describeHolder(blocks[3]))
		for _, block := range blocks[1 : 1+fetchedCount] {
			require.NoError(t, n.nodes[0].HandleFetchedUpdate(shard.Update{Block: block.encoded}))
		}
		n.takeOutput(testTimeoutMs - 1)
		n.receiveBlocks(blocks[fetchedCount/2])
		require.Equal(t, &Report{Routes: []Route{{Key: ledger.PublicKey{1}}}, RouteHeight: 4}, n.takeOutput(1).Report)
	}
}

func TestStreamThatWaitsForTheNodeNeedsNoRoute(t *testing.T) {
	n := newTestNetwork(t, 2)
	blocks := n.produceBlocks(readyBlocksMax + openHeightsMax)
	head := blocks[len(blocks)-1]
	n.receiveBlocks(blocks[:len(blocks)-1]...)
	require.ErrorContains(t, n.nodes[0].HandleStreamUpdate(shard.Update{Block: head.encoded}), ErrHeightNotOpen.Error())
	n.receiveMessages(1, describeHolder(head))
	requireRecipients[*chainRequest](n, testTimeoutMs)
	require.Equal(t, Report{}, n.nodes[0].report)
}

func TestOnlyALargeRecentWholeBlockShowsThatTheEndpointLacksShards(t *testing.T) {
	n := newTestNetwork(t, 2)
	final, small := n.produceBlock(largeBytes, nil), n.produceBlock(0, nil)
	recent, sharded := n.produceBlock(largeBytes, nil), n.produceBlock(largeBytes, nil)
	n.receiveMessages(1, describeHolder(recent))
	var actual []bool
	for _, update := range []shard.Update{{Block: final.encoded}, {Block: small.encoded}, {Block: recent.encoded}, sharded.shards.GetUpdate(0)} {
		n.receiveUpdates(update)
		actual = append(actual, requireRecipients[*status](n, delayMs, 1, 2)[0].lacksShards)
	}
	require.Equal(t, []bool{false, false, true, false}, actual)
}

func TestEachChangeOfTheReportIsOutputOnce(t *testing.T) {
	n := newTestNetwork(t, 4)
	blocks := []*testBlock{n.produceBlock(largeBytes, nil), n.produceBlock(largeBytes, nil)}
	expected := Report{Routes: []Route{{Key: ledger.PublicKey{1}, HopCount: math.MaxUint8}}, RouteHeight: 1}
	requireReport := func(senderIndex int, content message, expectedHopCount uint8) {
		t.Helper()
		n.receiveMessages(senderIndex, content)
		require.Equal(t, &expected, n.takeOutput(testTimeoutMs).Report)
		require.Equal(t, nil, n.takeOutput(0).Report)
		require.Equal(t, expectedHopCount, n.nodes[0].announcer.hopCount)
	}
	requireReport(1, &status{signedHead: blocks[0].shards.Manifest.SignedHeader, hopCount: math.MaxUint8}, hopCountMax)
	expected.RouteHeight, expected.Routes[0].HopCount = 2, 0
	requireReport(1, describeHolder(blocks[1]), 1)
	expected.Routes = []Route{{Key: ledger.PublicKey{1}}, {Key: ledger.PublicKey{2}}}
	requireReport(2, describeHolder(blocks[0]), 1)
	expected.ManifestHeight = 2
	n.receiveMessages(1, &shardUpdate{blocks[1].shards.GetUpdate(1)})
	requireReport(1, &shardUpdate{blocks[0].shards.GetUpdate(1)}, 1)
}

func TestHeaderThatIsDroppedUnverifiedIsNoProgressOfTheStream(t *testing.T) {
	n := newTestNetwork(t, 1)
	for branch := range uint64(blocksPerHeightMax) {
		require.NoError(t, n.nodes[0].HandleFetchedUpdate(shard.Update{Block: n.signBlock(n.head, 1+branch, 0).encoded}))
	}
	n.receiveUpdates(shard.Update{Block: (&ledger.Block{Header: ledger.Header{Height: 1, Parent: n.head.Hash}}).Encode()})
	require.Equal(t, 0, n.nodes[0].GetHeights().Stream)
}

func TestWholeBlockShowsAnEndpointWithoutShardsOnlyAboveTheProfilesSize(t *testing.T) {
	for profile, expected := range map[ledger.Profile]bool{ledger.ProfileStandard: true, ledger.ProfileFast: false} {
		n := newTestNetwork(t, 2)
		n.nodes[0].config.Profile = profile
		n.receiveBlocks(n.produceBlock(2*shard.BlockBytesMin, nil))
		require.Equal(t, expected, requireRecipients[*status](n, testTimeoutMs, 1, 2)[0].lacksShards)
	}
}
