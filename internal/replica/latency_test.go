package replica_test

import (
	"flag"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/replica"
)

// networkSize is the number of nodes in the tests of this file that state their faults in percent.
var networkSize = flag.Int("nodes", 20, "number of nodes in the latency tests")

func (n *testNetwork) selectPercent(percent int) []*testNode {
	return n.nodes[:len(n.nodes)*percent/100]
}

func setBlockDelay(nodes []*testNode, intervalPercent uint64) {
	for _, node := range nodes {
		node.blockDelayMs = blockIntervalMs * intervalPercent / 100
	}
}

// newWarmNetwork returns a network whose nodes have measured the block interval and sent attestations.
func newWarmNetwork(t *testing.T, nodeCount int) *testNetwork {
	n := newTestNetwork(t, nodeCount)
	n.produceBlocks(4)
	return n
}

// measureLatencies puts one withdrawal in each of blockCount blocks, and returns the blocks from each
// request to its payment. A withdrawal's amount is its index plus 1.
func (n *testNetwork) measureLatencies(blockCount int) []uint64 {
	n.t.Helper()
	const latencyMax = 100
	latencies := make([]uint64, blockCount)
	for blockIndex := 0; slices.Contains(latencies, 0); blockIndex++ {
		if blockIndex == blockCount+latencyMax {
			n.t.Fatalf("the withdrawals with latency 0 are unpaid: %v", latencies)
		}
		if blockIndex < blockCount {
			n.submitLine(workload.Line{Op: workload.OpWithdraw, Amount: uint64(blockIndex + 1)})
		}
		n.produceBlocks(1)
		for _, included := range n.listTransactions(n.ledger.Head().Height, n.Custody) {
			for _, operation := range included.Operations {
				if operation.Transfer != nil {
					requestIndex := operation.Transfer.Amount - 1
					latencies[requestIndex] = uint64(blockIndex) - requestIndex
				}
			}
		}
	}
	n.t.Logf("worst latency %d of %v", slices.Max(latencies), latencies)
	return latencies
}

// requireLatency checks the worst of blockCount withdrawals, and the worst of the last 8.
func (n *testNetwork) requireLatency(blockCount int, worstMax, lastMax uint64) {
	n.t.Helper()
	latencies := n.measureLatencies(blockCount)
	if slices.Max(latencies) > worstMax || slices.Max(latencies[blockCount-8:]) > lastMax {
		n.t.Errorf("the latencies are %v, expected at most %d and then %d", latencies, worstMax, lastMax)
	}
}

func TestHealthyNetworkPostsAndRelaysNothing(t *testing.T) {
	n := newWarmNetwork(t, *networkSize)
	setBlockDelay(n.selectPercent(10), 150)
	n.requireLatency(12, 1, 1)
	if sum := n.sumCounter(func(c replica.Counters) uint64 { return c.SignaturesPosted + c.Relay.BytesSent }); sum != 0 {
		t.Errorf("the posted signatures and relayed bytes sum to %d, expected 0", sum)
	}
}

func TestAnySplitOfThePeerLinksCostsOneBlock(t *testing.T) {
	for name, isCut := range map[string]func(a, b int) bool{
		"36 and 64 percent": func(a, b int) bool { return a < *networkSize*36/100 && b >= *networkSize*36/100 },
		"three sides":       func(a, b int) bool { return a%3 != b%3 },
		"ring":              func(a, b int) bool { return a > b+1 },
		"no link":           func(int, int) bool { return true },
	} {
		for stateName, state := range map[string]linkState{"refusing": linkRefusing, "silent": linkSilent} {
			t.Run(name+" "+stateName, func(t *testing.T) {
				n := newWarmNetwork(t, *networkSize)
				n.cutLinks(state, isCut)
				n.requireLatency(8, 2, 2)
				counters := n.nodes[0].GetCounters()
				if counters.SignaturesPosted > counters.BatchesSigned {
					t.Errorf("a node posted %d signatures of %d batches", counters.SignaturesPosted, counters.BatchesSigned)
				}
			})
		}
	}
}

// Region 0 has the ledger. Region 1 is cut off from both, and region 2 reaches everything.
func TestRegionReachesTheLedgerThroughAnotherRegion(t *testing.T) {
	for name, state := range map[string]linkState{"refusing": linkRefusing, "silent": linkSilent} {
		t.Run(name, func(t *testing.T) {
			n := newWarmNetwork(t, *networkSize)
			n.cutLinks(state, func(a, b int) bool { return a%3 == 0 && b%3 == 1 })
			for index := 1; index < len(n.nodes); index += 3 {
				n.nodes[index].ledgerLink = state
			}
			n.requireLatency(8, 2, 2)
			n.requireLatency(30, 1, 1)
			signers := n.nodes[0].Chain().State().Signers()
			if _, healthyWeight := signers.SumWeights(signers.Active()); healthyWeight != signers.Active().TotalWeight {
				t.Errorf("weight %d of %d has healthy heartbeats", healthyWeight, signers.Active().TotalWeight)
			}
		})
	}
}

func TestOneNodeWithALedgerLinkIsEnough(t *testing.T) {
	n := newWarmNetwork(t, *networkSize)
	for _, node := range n.nodes[1:] {
		node.ledgerLink = linkSilent
	}
	n.requireLatency(12, 2, 1)
}
