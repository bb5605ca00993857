package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// newNetworkBehindCandidates returns a network in which only nodes 0, 3 and 4 are elected. Nodes 1 and 2 have just
// shown the last of blocks, and node 2 has the older connection.
func newNetworkBehindCandidates(t *testing.T) (n *testNetwork, blocks []*testBlock) {
	n = newTestNetwork(t, 5)
	blocks = append([]*testBlock{n.produceBlock(largeBytes, nil)}, n.produceBlocks(2)...)
	for _, index := range []int{2, 1} {
		n.removeSource(n.nodes[index].key)
		n.nodes[0].SetConnected(n.nodes[index].key, true)
		n.receiveMessages(index, describeHolder(blocks[2]))
	}
	requireRecipients[*chainRequest](n, 0)
	return n, blocks
}

func TestRiseOfAnElectedPeerRestartsTheTimeoutBeforeCandidatesAreAsked(t *testing.T) {
	n, blocks := newNetworkBehindCandidates(t)
	n.takeOutput(testTimeoutMs - 1)
	n.receiveMessages(3, describeHolder(blocks[0]))
	requireRecipients[*chainRequest](n, 1)
	requireRecipients[*chainRequest](n, testTimeoutMs, 3)
	requireRecipients[*chainRequest](n, 1)
	requireRecipients[*chainRequest](n, testTimeoutMs, 2)
}

func TestElectedPeerAndLedgerWaitForNoRequestToACandidate(t *testing.T) {
	n, blocks := newNetworkBehindCandidates(t)
	n.takeOutput(testTimeoutMs - 1)
	n.receiveMessages(1, describeHolder(blocks[2]))
	requireRecipients[*chainRequest](n, 1, 2)
	n.receiveMessages(2, forgeChunk(1))
	n.receiveMessages(3, new(status))
	n.receiveUpdates(shard.Update{Manifest: blocks[0].shards.Manifest})
	require.Equal(t, 1, len(n.takeOutput(0).Fetches))

	n.receiveMessages(3, describeHolder(blocks[2]))
	requireRecipients[*shardRequest](n, 0, 3)
	require.Equal(t, 0, len(n.nodes[0].peersByKey[n.nodes[2].key].partial))
}

func TestHeadOfABannedSignerDoesNotKeepCandidatesFromBeingAsked(t *testing.T) {
	n, blocks := newNetworkBehindCandidates(t)
	corrupt := blocks[0].shards.GetUpdate(0)
	corrupt.Shard.Index++
	n.receiveMessages(3, describeHolder(blocks[2]), &shardUpdate{corrupt})
	requireRecipients[*chainRequest](n, testTimeoutMs, 2)
	n.restartAt(n.head)
	requireRecipients[*chainRequest](n, 0)
}
