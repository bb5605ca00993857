package controller_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// getOperator returns a node's entry in the registry of the first node.
func (n *testNetwork) getOperator(index int) *registry.Operator {
	operator, _ := n.nodes[0].Chain().State().Signers().FindOperator(n.OwnerKey(index).Address())
	return operator
}

func (n *testNetwork) listHeartbeatHeights(node *testNode) (heights []uint64) {
	for height := range uint64(len(n.blocks)) {
		for range n.listTransactions(height, node.key.Address()) {
			heights = append(heights, height)
		}
	}
	return heights
}

func TestHeartbeatsAreStaggeredAndFollowTheLedgerHeight(t *testing.T) {
	n := newTestNetwork(t, 8)
	n.nodes[1].lagBlocks = 25
	n.produceBlocks(40)
	offsets := map[uint64]bool{}
	for index, node := range n.nodes {
		heights := n.listHeartbeatHeights(node)
		if second := heights[1]; !slices.Equal(heights, []uint64{1, second, second + 10, second + 20, second + 30}) {
			t.Errorf("node %d has heartbeats at %v", index, heights)
		}
		offsets[heights[1]] = true
	}
	if len(offsets) < 4 {
		t.Errorf("8 nodes use only the offsets %v", offsets)
	}
	current, lagging := n.getOperator(0).ReportedHealth, n.getOperator(1).ReportedHealth
	if current != registry.Healthy || lagging != registry.Lagging {
		t.Errorf("the current node is %s and the lagging one %s", current, lagging)
	}
}

func TestDroppedHeartbeatIsSentAgainAheadOfTheSchedule(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.executeForcedBatch()
	for n.ledger.CountPending() == 0 {
		n.produceBlocks(1)
	}
	droppedHeight := n.ledger.Head().Height + 1
	n.restartLedger()
	n.produceBlocks(5)
	if heights := n.listHeartbeatHeights(n.nodes[0]); !slices.Equal(heights, []uint64{1, droppedHeight + ledger.FinalityDepth + 1}) {
		t.Errorf("the heartbeat of block %d was dropped, and the chain has heartbeats at %v", droppedHeight, heights)
	}
}

func TestChangedPricesAndEndpointArePublishedInTheNextBlock(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.nodes[0].config.Endpoint = "node.example:8900"
	n.restartNodes(n.nodes[0])
	n.produceBlocks(1)
	if n.getOperator(0).Endpoint != "node.example:8900" {
		t.Errorf("the endpoint is %q", n.getOperator(0).Endpoint)
	}
	n.nodes[0].SetPrices(map[protocol.MarketID]uint64{0: 3_500, 1: 0})
	n.deliverBlocks()
	n.produceBlocks(1)
	if !slices.Equal(n.getOperator(0).Feed, []uint64{3_500, 0, 2_000, 500, 1_000, 250}) {
		t.Errorf("the feed is %v", n.getOperator(0).Feed)
	}
}

func TestCandidateHeartbeatsOnceBondedAndIsElected(t *testing.T) {
	n := newTestNetwork(t, 3)
	candidate := &testNode{config: n.nodes[0].config}
	candidate.config.Keys = []*ledger.PrivateKey{n.SigningKey(3)}
	n.nodes = append(n.nodes, candidate)
	n.restartNodes(candidate)
	n.produceBlocks(12)
	if n.listHeartbeatHeights(candidate) != nil {
		t.Error("a node without a bond sent a heartbeat")
	}
	n.submitLine(workload.Line{Op: workload.OpBond, Node: 3, Amount: 5_000 * workload.Unit})
	n.produceBlocks(4)
	if len(n.ledger.GetAccount(n.Custody).Authority.Keys) != 4 {
		t.Error("the candidate is not in the custody authority 3 blocks after its bond")
	}
}
