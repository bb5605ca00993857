package delivery

import (
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// newNetworkWithLostKeys returns 10 signers, of which the first 7 run with replacement keys. The lost keys still own the shards.
func newNetworkWithLostKeys(t *testing.T) *testNetwork {
	n := newTestNetwork(t, 10)
	for index, node := range n.nodes[:7] {
		lostKey := ledger.PublicKey{byte(index), 1}
		n.owners.Keys[index].Key = lostKey
		sources := node.view.Sources // All nodes share this map.
		sources[node.key] = append(sources[node.key], shard.ComputeOwnerID(lostKey))
		sources[lostKey] = sources[node.key]
	}
	return n
}

func TestShardsOfLostKeysAreRequestedWithoutATimeout(t *testing.T) {
	n := newNetworkWithLostKeys(t)
	n.produceBlock(largeBytes, n.nodes)
	n.requireDelivery(testTimeoutMs/2, n.nodes)
}

// SEED-800: nodes 7 to 9 own shards and have lost their ledger link unnoticed. That costs one timeout, and the own stream another.
func TestLostKeysCostSignersWithoutALedgerLinkNoThirdTimeout(t *testing.T) {
	n := newNetworkWithLostKeys(t)
	n.produceBlock(largeBytes, n.nodes[:5])
	n.requireDelivery(3*testTimeoutMs, n.nodes)
}
