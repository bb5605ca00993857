package peer

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

// BenchmarkConnectMesh times 50 nodes that all dial each other at the same moment, as after a restart of
// the whole network. Each iteration keeps 2,450 sockets open until the end, so run it with -benchtime 1x.
func BenchmarkConnectMesh(b *testing.B) {
	for b.Loop() {
		nodes, endpoints := make([]*testNode, 50), map[ledger.PublicKey]string{}
		for index := range nodes {
			nodes[index] = startNode(b, index)
			endpoints[nodes[index].key] = nodes[index].endpoint
		}
		for _, node := range nodes {
			delete(endpoints, node.key)
			node.SetPeers(endpoints)
			endpoints[node.key] = node.endpoint
		}
		for index, first := range nodes {
			for _, second := range nodes[:index] {
				waittest.WaitUntil(b, "the pair is connected", func() bool { return shareConnection(first, second) })
			}
		}
	}
}
