package node

import (
	"testing"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestRelayChainFollowsForksAndSurvivesItsRoot(t *testing.T) {
	network, upstream := newNetwork(t, 4), ""
	for _, node := range network.nodes {
		listener := listenOnLoopback(t)
		requireNoError(t, listener.Close())
		t.Setenv("KALDERA_RELAY_FROM", upstream)
		upstream = listener.Addr().String()
		t.Setenv("KALDERA_RELAY_LISTEN", upstream)
		node.start()
		network.waitForAgreement(node)
	}
	for range 20 {
		network.produceBlocks(4)
		network.waitForAgreement(network.nodes...)
		_, err := network.ledger.Fork(2, ledgerapi.ForkReorder)
		requireNoError(t, err)
		network.produceBlocks(1)
		network.waitForAgreement(network.nodes...)
	}
	network.nodes[3].waitForMetric("kaldera_forks_total", 20)
	network.nodes[0].stop()
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
	network.waitForAgreement(network.nodes[1:]...)
}
