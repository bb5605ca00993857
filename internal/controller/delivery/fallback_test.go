package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestUnelectedPeerIsASourceOnlyAfterATimeoutWithoutAnotherRoute(t *testing.T) {
	for _, sizeBytes := range []int{0, largeBytes} {
		n := newTestNetwork(t, 2)
		node, candidate := n.nodes[0], n.nodes[2]
		n.setLinks(n.nodes[2:], false)
		block := n.produceBlock(sizeBytes, n.nodes[2:])
		n.requireDelivery(testTimeoutMs, n.nodes[2:])
		n.setLinks(n.nodes[2:], true)
		if block.shards != nil {
			n.sendMessages(candidate, node, &shardUpdate{block.shards.GetUpdate(0)})
		}
		n.advanceTime(testTimeoutMs - delayMs)
		require.Equal(t, Heights{Accepted: openHeightsMin}, node.GetHeights())
		require.Equal(t, []int{0, 0, 0}, []int{len(node.report.Routes), int(node.counters.PeerRequests), node.store.sizeBytes})
		n.requireDelivery(5*delayMs, n.nodes)

		// Each signer now has an elected peer at the head, but that has no other route either.
		n.advanceTime(testTimeoutMs)
		n.produceBlock(0, n.nodes[2:])
		n.requireDelivery(5*delayMs, n.nodes)
	}
}

// measureDeliveryMs returns the time that node 0, which has no stream, takes for each of some blocks that reach
// the candidate leadMs before node 1.
func measureDeliveryMs(t *testing.T, sizeBytes int, leadMs uint64, filter func(message) []message) (durationsMs []uint64) {
	n := newTestNetwork(t, 2)
	n.nodes[2].filterMessage = filter
	for range 3 {
		block := n.produceBlock(sizeBytes, n.nodes[2:])
		n.advanceTime(leadMs)
		n.streamBlock(block, n.nodes[1:2])
		startMs := n.nowMs
		for n.nodes[0].head != n.head && n.nowMs < startMs+8*testTimeoutMs {
			n.advanceTime(1)
		}
		durationsMs = append(durationsMs, n.nowMs-startMs)
		n.requireDelivery(testTimeoutMs, n.nodes[:2])
	}
	return durationsMs
}

func TestFaultyUnelectedPeerThatAnnouncesEachBlockFirstCostsNoTimeout(t *testing.T) {
	// Node 1 announces its own fallback, which can postpone its next status.
	const announcementIntervalMs = testTimeoutMs / announcementsPerTimeoutMax
	for name, filter := range map[string]func(message) []message{"withholding": withholdData, "corrupting": corruptData} {
		for _, sizeBytes := range []int{0, largeBytes} {
			for leadMs := uint64(0); leadMs < 3*testTimeoutMs; leadMs += 3 * delayMs {
				expectedMs := measureDeliveryMs(t, sizeBytes, leadMs, func(message) []message { return nil })
				for index, actualMs := range measureDeliveryMs(t, sizeBytes, leadMs, filter) {
					if actualMs > expectedMs[index]+announcementIntervalMs {
						t.Errorf("%s peer, lead %d ms: block %d of %d bytes took %d ms, and %d ms without that peer",
							name, leadMs, index+1, sizeBytes, actualMs, expectedMs[index])
					}
				}
			}
		}
	}
}

func TestElectedPeerThatOnlyAnnouncesDoesNotExcludeAnUnelectedSource(t *testing.T) {
	n := newTestNetwork(t, 2)
	setFilter(n.nodes[1:2], withholdData)
	for range 3 {
		n.produceBlock(0, n.nodes[1:])
		n.advanceTime(4 * testTimeoutMs)
	}
	for range 3 {
		n.produceBlock(0, n.nodes[1:])
		n.requireDelivery(4*testTimeoutMs, n.nodes)
	}
}
