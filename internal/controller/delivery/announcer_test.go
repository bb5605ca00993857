package delivery

import (
	"maps"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	fastIntervalMs = 250
	// announcedPeerCount is the least for which the stride is routineStrideMax.
	announcedPeerCount = routineRecipientsMin * routineStrideMax
)

// newAnnouncingNetwork returns a network whose first node has sent the status of its first block to all peers.
func newAnnouncingNetwork(t *testing.T, intervalMs uint64) *testNetwork {
	n := newTestNetwork(t, announcedPeerCount)
	view := n.nodes[0].view
	view.IntervalMs = intervalMs
	n.nodes[0].SetView(view)
	require.Equal(t, announcedPeerCount, len(n.announceBlock(0)))
	return n
}

// announceBlock streams a whole block to the first node, and returns the recipients of its status.
func (n *testNetwork) announceBlock(sizeBytes int) []byte {
	n.nowMs += fastIntervalMs
	if block := n.produceBlock(sizeBytes, nil); block.shards == nil {
		n.receiveBlocks(block)
	} else {
		for index := range block.shards.Manifest.CountRequiredShards() {
			n.receiveUpdates(block.shards.GetUpdate(index))
		}
	}
	return n.listStatusRecipients(0)
}

func (n *testNetwork) listStatusRecipients(afterMs uint64) (recipients []byte) {
	for _, sent := range n.takeOutput(afterMs).Messages {
		if sent.Payload[0] == kindStatus {
			recipients = append(recipients, sent.To[0])
		}
	}
	return recipients
}

func TestRoutineStatusesReachEachPeerInTurnAndAllOnceBlocksStop(t *testing.T) {
	n := newAnnouncingNetwork(t, fastIntervalMs)
	statusCounts := map[byte]int{}
	for range routineStrideMax {
		recipients := n.announceBlock(0)
		require.Equal(t, routineRecipientsMin, len(recipients))
		for _, recipient := range recipients {
			statusCounts[recipient]++
		}
	}
	require.Equal(t, slices.Repeat([]int{1}, announcedPeerCount), slices.Collect(maps.Values(statusCounts)))
	require.Equal(t, Output{WakeAtMs: n.nowMs + flushIntervals*fastIntervalMs}, n.takeOutput(0))
	require.Equal(t, announcedPeerCount-routineRecipientsMin, len(n.listStatusRecipients(flushIntervals*fastIntervalMs)))
}

func TestEveryPeerGetsTheStatusOfAShardedBlockOrOfALongInterval(t *testing.T) {
	require.Equal(t, announcedPeerCount, len(newAnnouncingNetwork(t, fastIntervalMs).announceBlock(2*shard.BlockBytesMin)))
	require.Equal(t, announcedPeerCount, len(newAnnouncingNetwork(t, 0).announceBlock(0)))
}

func TestRelayedOrReconnectedPeerGetsTheStatusAtOnce(t *testing.T) {
	n := newAnnouncingNetwork(t, fastIntervalMs)
	n.receiveMessages(1, &status{hopCount: 1})
	for range 2 {
		if !slices.Contains(n.announceBlock(0), 1) {
			t.Error("the relayed peer got no status")
		}
		n.nodes[0].SetConnected(n.nodes[2].key, true)
		require.Equal(t, []byte{2}, n.listStatusRecipients(0))
	}
}
