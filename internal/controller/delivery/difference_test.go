package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func newDifferenceUpdate(block, rebuilt, orphan *testBlock) shard.Update {
	difference := require.Value(shard.ComputeDifference(replaytest.ChainID, rebuilt.encoded, orphan.encoded))
	return shard.Update{Manifest: block.shards.Manifest, Difference: difference}
}

func TestDifferenceCompletesAReplacementOnlyWithItsOrphan(t *testing.T) {
	for _, hasOrphan := range []bool{true, false} {
		n := newTestNetwork(t, 4)
		node, orphan, replacement := n.nodes[0], n.signBlock(n.head, 0, largeBytes), n.signBlock(n.head, 1, largeBytes)
		if hasOrphan {
			require.NoError(t, node.HandleStreamUpdate(shard.Update{Block: orphan.encoded}))
		}
		require.NoError(t, node.HandleStreamUpdate(newDifferenceUpdate(replacement, replacement, orphan)))
		require.Equal(t, hasOrphan, node.store.findEntry(replacement.Height, replacement.Hash).encoded != nil)
	}
}

func TestDifferenceThatRebuildsAnotherBlockIsRefused(t *testing.T) {
	n := newTestNetwork(t, 4)
	node, orphan, replacement := n.nodes[0], n.signBlock(n.head, 0, largeBytes), n.signBlock(n.head, 1, largeBytes)
	require.NoError(t, node.HandleStreamUpdate(shard.Update{Block: orphan.encoded}))
	require.ErrorContains(t, node.HandleStreamUpdate(newDifferenceUpdate(replacement, orphan, orphan)), "another block")
}
