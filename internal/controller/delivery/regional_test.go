package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	regionalBytes = shard.BlockBytesMin / 2
	// regionalHopsMs covers the stream and one message, and fetchMs one fetch.
	regionalHopsMs = 2*delayMs + 1
	fetchMs        = 2 * delayMs
)

func encodeRegionalShards(block *testBlock, owners []*testNode) *shard.Set {
	var keys []ledger.PublicKey
	for _, owner := range owners {
		keys = append(keys, owner.key)
	}
	return require.Value(shard.EncodeRegionalBlock(replaytest.ChainID, replaytest.ProducerKey(), block.encoded, compression.Compress(block.encoded), keys))
}

// streamRegionalShards is one replica's part of block.
func (n *testNetwork) streamRegionalShards(block *testBlock, owners []*testNode) {
	set := encodeRegionalShards(block, owners)
	for _, owner := range owners {
		for _, index := range set.Manifest.ListOwnedIndexes(owner.key) {
			n.scheduleStep(owner, delayMs, func() { owner.queuedUpdates = append(owner.queuedUpdates, set.GetUpdate(index)) })
		}
	}
}

func countLedgerRequests(nodes []*testNode) (count uint64) {
	for _, node := range nodes {
		count += node.GetCounters().LedgerRequests
	}
	return count
}

func TestRegionalShardsStayInTheirRegionAndCostTheReplicaTwoCopies(t *testing.T) {
	n := newTestNetwork(t, 25)
	regions, outsider := [][]*testNode{n.nodes[:12], n.nodes[12:24]}, n.nodes[24]
	block := n.produceBlock(regionalBytes, n.nodes[24:])
	for _, region := range regions {
		n.streamRegionalShards(block, region)
	}
	n.requireDelivery(regionalHopsMs, n.nodes)
	n.advanceTime(2 * testTimeoutMs)
	require.Equal(t, 0, countLedgerRequests(n.nodes))
	require.Equal(t, 0, outsider.GetCounters().PeerBytes)
	for _, node := range n.nodes[:24] {
		counters := node.GetCounters()
		require.Equal(t, true, counters.StreamBytes < uint64(len(block.encoded)/5))
		require.Equal(t, 11*counters.StreamBytes, counters.ForwardedBytes)
		require.Equal(t, 11*counters.StreamBytes, counters.PeerBytes)
	}
}

func TestFaultyRegionalOwnersCostNothingUpToHalfAndOneFetchBeyond(t *testing.T) {
	for name, injectFault := range map[string]func(n *testNetwork, faulty []*testNode){
		"dead":         func(_ *testNetwork, faulty []*testNode) { setFilter(faulty, func(message) []message { return nil }) },
		"disconnected": func(n *testNetwork, faulty []*testNode) { n.setLinks(faulty, false); setFilter(faulty, withholdData) },
		"withholding":  func(_ *testNetwork, faulty []*testNode) { setFilter(faulty, withholdData) },
		"replaying": func(n *testNetwork, faulty []*testNode) {
			old := &shardUpdate{encodeRegionalShards(n.produceBlock(regionalBytes, n.nodes), n.nodes[:12]).GetUpdate(0)}
			n.requireDelivery(regionalHopsMs, n.nodes)
			setFilter(faulty, filterBlockData(func(message, []byte) []message { return []message{old} }))
		},
		"false": func(_ *testNetwork, faulty []*testNode) {
			setFilter(faulty, filterBlockData(func(content message, _ []byte) []message {
				payload := content.appendTo(nil)
				payload[len(payload)-1] ^= 1
				return []message{require.Value(decodeMessage(payload))}
			}))
		},
		"slow": func(n *testNetwork, faulty []*testNode) { // Each shard arrives within regionalTimeoutMs of the previous one.
			for rank, sender := range faulty {
				sender.filterMessage = filterBlockData(func(content message, _ []byte) []message {
					n.scheduleStep(sender, uint64(rank+1)*(regionalTimeoutMs-1), func() {
						for _, recipient := range n.nodes[len(faulty):12] {
							n.sendMessages(sender, recipient, content)
						}
					})
					return nil
				})
			}
		},
	} {
		for faultyCount, delayMsMax := range map[int]uint64{6: regionalHopsMs, 11: delayMs + regionalTimeoutMs + fetchMs} {
			t.Run(name, func(t *testing.T) {
				n := newTestNetwork(t, 12)
				correct := n.nodes[faultyCount:12]
				injectFault(n, n.nodes[:faultyCount])
				const blockCount = 4
				for range blockCount {
					n.streamRegionalShards(n.produceBlock(regionalBytes, n.nodes[12:]), n.nodes[:12])
					n.requireDelivery(delayMsMax, correct)
					n.advanceTime(ledger.ProfileFast.IntervalMs() - delayMsMax)
				}
				require.Equal(t, map[int]uint64{6: 0, 11: blockCount}[faultyCount], countLedgerRequests(correct))
			})
		}
	}
}

func TestNodeWithoutRegionalPeersFetchesAtOnce(t *testing.T) {
	n := newTestNetwork(t, 12)
	n.setLinks(n.nodes[:1], false)
	n.streamRegionalShards(n.produceBlock(regionalBytes, nil), n.nodes[:12])
	n.requireDelivery(delayMs+fetchMs, n.nodes[:12])
}

func TestOtherManifestsCannotDisplaceThatOfTheOwnStream(t *testing.T) {
	n := newTestNetwork(t, 12)
	node, block := n.nodes[0], n.produceBlock(regionalBytes, nil)
	for ownerCount := 4; ownerCount < 12; ownerCount++ {
		for _, owners := range [][]*testNode{n.nodes[1:ownerCount], n.nodes[:ownerCount]} {
			n.sendMessages(n.nodes[1], node, &shardUpdate{encodeRegionalShards(block, owners).GetUpdate(1)})
		}
	}
	n.advanceTime(delayMs)
	require.Equal(t, codingsPerBlockMax, node.verifier.callCount)
	n.streamRegionalShards(block, n.nodes[:12])
	n.requireDelivery(regionalHopsMs, n.nodes[:12])
}

func TestStreamWithAnotherOwnersRegionalShardIsFaulty(t *testing.T) {
	n := newTestNetwork(t, 12)
	set := encodeRegionalShards(n.produceBlock(regionalBytes, nil), n.nodes[:12])
	require.ErrorContains(t, n.nodes[0].HandleStreamUpdate(set.GetUpdate(1)), "expected one of [0]")
	relabelled := *set.Manifest
	relabelled.IsRegional = false
	require.ErrorContains(t, n.nodes[0].HandleStreamUpdate(shard.Update{Manifest: &relabelled}), "not signed")
}

func TestOwnerForwardsItsRegionalShardOnceAlsoAfterTheBlockIsComplete(t *testing.T) {
	n := newTestNetwork(t, 12)
	node, block := n.nodes[0], n.produceBlock(regionalBytes, n.nodes[:1])
	n.requireDelivery(delayMs, n.nodes[:1])
	update := encodeRegionalShards(block, n.nodes[:12]).GetUpdate(0)
	for range 2 {
		require.NoError(t, node.HandleStreamUpdate(update))
	}
	require.Equal(t, 11*uint64(len(update.Shard.Data)), node.GetCounters().ForwardedBytes)
}

func TestNodeThatCompletedALargeBlockFromRegionalShardsServesItsOtherShards(t *testing.T) {
	n := newTestNetwork(t, 12)
	region, outsider := n.nodes[:4], n.nodes[4]
	block := n.produceBlock(largeBytes, nil)
	n.streamRegionalShards(block, region)
	n.streamBlock(block, region)
	n.requireDelivery(regionalHopsMs, region)
	request := &shardRequest{height: block.Height, root: block.shards.Manifest.Root}
	for index := range block.shards.Manifest.CountRequiredShards() {
		request.indexes.add(index)
	}
	n.sendMessages(outsider, region[0], request)
	n.requireDelivery(3*delayMs, []*testNode{outsider})
}
