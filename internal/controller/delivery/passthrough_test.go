package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestSourcePassesOnTheBlocksThatItsStoreCannotRetain(t *testing.T) {
	for blockBytes, blockCount := range map[int]int{0: 100, 1 << 20: 8} {
		n := newNetworkWithGap(t, blockCount, blockBytes)
		source := n.nodes[0]
		source.store.hasEvicted = true
		oldestHeight := source.store.oldestHeight
		n.setLinks(n.nodes, true)
		n.requireDelivery(10*testTimeoutMs, n.nodes[:2])
		require.Equal(t, uint64(blockCount), source.GetCounters().LedgerRequests)
		require.Equal(t, oldestHeight, source.store.oldestHeight)
	}
}

func TestPassthroughSendsNoCorruptBlockAndRetries(t *testing.T) {
	n := newNetworkWithGap(t, 40, 0)
	n.nodes[0].store.hasEvicted = true
	genuine := n.encodedByHeight[20]
	n.encodedByHeight[20] = genuine[:len(genuine)-1]
	n.setLinks(n.nodes, true)
	n.advanceTime(4 * testTimeoutMs)
	require.Equal(t, 19, n.nodes[1].head.Height)
	n.encodedByHeight[20] = genuine
	n.requireDelivery(6*testTimeoutMs, n.nodes[:2])
	require.Equal(t, 0, n.nodes[1].GetCounters().BannedPeers)
}

func TestRepeatedPassthroughHasTheRateOfABackfill(t *testing.T) {
	const durationMs = 20_000
	n := newNetworkWithGap(t, 40, 0)
	source, faulty := n.nodes[0], n.nodes[1]
	source.store.hasEvicted = true
	source.SetConnected(faulty.key, true)
	for range durationMs / 10 {
		n.sendMessages(faulty, source, &status{heightMax: statusHeightsMax}, &chainRequest{firstHeight: 1})
		n.advanceTime(10)
	}
	const countMax = statusHeightsMax + (backfillBurstMs+durationMs)*backfillBytesPerMs/messageBytesMin + 1
	if count := source.GetCounters().LedgerRequests; count <= statusHeightsMax || count > countMax {
		t.Errorf("the peer caused %d fetches, expected over %d and at most %d", count, statusHeightsMax, countMax)
	}
}
