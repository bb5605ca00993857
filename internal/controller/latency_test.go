package controller_test

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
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
	if sum := n.sumCounter(func(c controller.Counters) uint64 { return c.SignaturesPosted + c.Relay.BytesSent }); sum != 0 {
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

// KNOWN-2: the timers must leave time for the block's transfer, which takes 35% of an interval with 25 signers and blocks of 1 MiB.
func TestPartitionWithSlowBlockTransfersCostsOneBlock(t *testing.T) {
	n := newWarmNetwork(t, 25)
	setBlockDelay(n.nodes, 35)
	n.cutLinks(linkSilent, func(int, int) bool { return true })
	n.requireLatency(16, 2, 2)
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

func TestSlowSignersAreSuspended(t *testing.T) {
	for _, test := range []struct {
		nodeCount, slowPercent      int
		intervalPercent, latencyMax uint64
	}{
		{*networkSize, 30, 150, 4}, {*networkSize, 36, 150, 4}, {25, 32, 150, 4}, {*networkSize, 30, 300, 10}, {*networkSize, 30, 1_000, 32},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			n := newWarmNetwork(t, test.nodeCount)
			collateral := n.getLastState().Signers().Collateral()
			setBlockDelay(n.selectPercent(test.slowPercent), test.intervalPercent)
			n.requireLatency(int(test.latencyMax)+14, test.latencyMax, 1)
			refusedCount := n.sumCounter(func(c controller.Counters) uint64 { return c.BatchesRefused })
			if refusedMax := 16 * cosign.CollectorCount * test.latencyMax; refusedCount > refusedMax {
				t.Errorf("the ledger refused %d batches behind the rotation, expected at most %d", refusedCount, refusedMax)
			}
			if actual := n.getLastState().Signers().Collateral(); actual != collateral {
				t.Errorf("the collateral is %d, expected %d as before", actual, collateral)
			}
		})
	}
}

// getLastState returns the state of the last node, which no test slows down.
func (n *testNetwork) getLastState() *exchange.State { return n.nodes[len(n.nodes)-1].Chain().State() }

func TestSlowSignersThatRestartSignAgain(t *testing.T) {
	n := newWarmNetwork(t, *networkSize)
	setBlockDelay(n.selectPercent(30), 110)
	n.restartNodes(n.selectPercent(30)...)
	n.requireLatency(24, 10, 1)
}

func TestLeavesNeverHandTheThresholdToLaggingSigners(t *testing.T) {
	genesis := workload.NewGenesis(2, 1_000*workload.Unit, max(40, *networkSize), 5_000*workload.Unit)
	t.Parallel()
	n := startTestNetwork(t, genesis)
	setBlockDelay(n.selectPercent(25), 150)
	for index := len(n.nodes) * 3 / 4; index < len(n.nodes); index++ {
		n.submitLine(workload.Line{Op: workload.OpUnbond, Node: index})
	}
	n.requireLatency(50, 1, 1)
}

func TestJoinerWithoutPeersCostsOneBlock(t *testing.T) {
	n := newWarmNetwork(t, 25)
	n.stopNodes(n.nodes[:7]...)
	joiner := &testNode{config: controller.Config{Genesis: n.Exchange, Keys: []*ledger.PrivateKey{n.SigningKey(25)}}}
	n.nodes = append(n.nodes, joiner)
	n.restartNodes(joiner)
	n.cutLinks(linkRefusing, func(a, _ int) bool { return a == 25 })
	n.submitLine(workload.Line{Op: workload.OpBond, Node: 25, Amount: 5_000 * workload.Unit})
	n.requireLatency(16, 2, 2)
	if _, found := n.ledger.GetAccount(n.Custody).Authority.FindKey(joiner.key); !found {
		t.Error("the joiner is not in the custody authority")
	}
}

func TestNodesOnDifferentTipsPayOneBlockAfterTheForkEnds(t *testing.T) {
	for depth := 1; depth <= ledger.FinalityDepth; depth++ {
		t.Run(fmt.Sprint("depth ", depth), func(t *testing.T) {
			n := newWarmNetwork(t, *networkSize)
			n.submitLine(workload.Line{Op: workload.OpWithdraw, Amount: 1})
			require.NoError(t, n.ledger.StartSplit(depth))
			for range depth + 1 {
				n.finishInterval()
				extension := n.ledger.ExtendChain(n.nowMs)
				n.blocks = append(n.blocks[:extension.Branch[0].Height], extension.Branch...)
				for index, node := range n.nodes {
					visible := extension.Branch
					if index%2 == 1 && extension.CompetingBranch != nil {
						visible = extension.CompetingBranch
					}
					for _, block := range visible {
						node.queuedBlocks = append(node.queuedBlocks, block.Encoded)
					}
					node.nextHeight = uint64(len(n.blocks))
				}
				n.deliverBlocks()
			}
			n.requirePayouts(1, 0, 0)
			if count, version := n.countPayouts(1), n.ledger.GetAccount(n.Custody).AuthorityVersion; count != 1 || version != n.Exchange.Custody.AuthorityVersion {
				t.Errorf("the chain has %d payouts and authority version %d, expected 1 payout and no rotation", count, version)
			}
		})
	}
}

func TestSignersThatHeartbeatButDoNotSignAreNamedWithinThreeBlocks(t *testing.T) {
	n := newWarmNetwork(t, 10)
	n.nodes[0].mode = faulty.Silent
	n.nodes[1].mode = faulty.WrongSignatures
	n.nodes[2].lagBlocks = 3
	n.stopNodes(n.nodes[3])
	n.sealWithdrawals(1)
	n.requirePayouts(0, 0)
	listOwners := func(count int) (owners []ledger.Address) {
		for index := range count {
			owners = append(owners, n.OwnerKey(index).Address())
		}
		return slices.SortedFunc(slices.Values(owners), ledger.Address.Compare)
	}
	expected := api.Settlement{
		State: api.SettlementStalled, Detail: "60% of the weight signs, over 70% is needed", OldestBatchAgeBlocks: 2,
		SignedBasisPoints: 6_000, ThresholdBasisPoints: 7_000, MissingSigners: listOwners(4), WithholdingSigners: listOwners(2),
	}
	if actual := n.nodes[9].GetSettlement(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the settlement is %+v, expected %+v", actual, expected)
	}
	n.produceFork(1, ledgerapi.ForkReorder)
	n.requireSettlementState(api.SettlementStalled)

	n.restartNodes(n.nodes[3])
	n.nodes[0].mode = faulty.None
	n.produceBlocks(2)
	n.requireSettlementState(api.SettlementPaying)
}

func (n *testNetwork) requireSettlementState(expected api.SettlementState) {
	n.t.Helper()
	if actual := n.nodes[len(n.nodes)-1].GetSettlement(); actual.State != expected {
		n.t.Fatalf("the settlement is %+v, expected %s", actual, expected)
	}
}

func TestSettlementIsStalledWithoutWithdrawalsAndThenFrozen(t *testing.T) {
	n := newWarmNetwork(t, 2)
	n.sealWithdrawals(1)
	n.produceBlocks(1)
	n.produceFork(2, ledgerapi.ForkReorder)
	n.requireSettlementState(api.SettlementPaying)

	n.stopNodes(n.nodes[0])
	n.produceBlocks(30)
	n.requireSettlementState(api.SettlementStalled)
	n.produceBlocks(int(n.Exchange.Parameters[protocol.FreezeBlocks]))
	n.requireSettlementState(api.SettlementFrozen)
	if !n.nodes[1].GetSettlement().PriceStale {
		t.Error("the price is not reported as stale")
	}
	n.restartNodes(n.nodes[0])
	n.produceBlocks(1)
	n.requireSettlementState(api.SettlementPaying)
}

func TestPeersForwardSignaturesWhenNoNodeReachesAThreshold(t *testing.T) {
	n := newWarmNetwork(t, *networkSize)
	n.cutLinks(linkRefusing, func(a, b int) bool { return (a+b)%5 < 2 })
	n.requireLatency(8, 1, 1)
}
