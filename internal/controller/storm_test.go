package controller_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var stormBatchCount = flag.Int("storm-batches", 3, "number of full batches in the storm with slow signers")

// newMassRefundNetwork returns a network in which the refunds of all bids would fill batchCount batches.
func newMassRefundNetwork(t *testing.T, nodeCount, batchCount int, rulesVersion uint64) *testNetwork {
	t.Parallel()
	traderCount := batchCount * ledger.TransfersPerBlockMax
	genesis := workload.NewGenesis(traderCount, 1_000*workload.Unit, nodeCount, 100_000*workload.Unit)
	genesis.Parameters = map[string]uint64{"rules_version": rulesVersion}
	n := startTestNetwork(t, genesis)
	for trader := range traderCount {
		n.submitLine(workload.Line{Op: workload.OpRawDeposit, Trader: trader, Amount: 12 * workload.Unit, Memo: "buy 3 KAL @ 4"})
	}
	n.produceBlocks(batchCount)
	return n
}

// requireStormLatency evicts nearly all bids in the next block, and checks the latency of the last refund.
func (n *testNetwork) requireStormLatency(batchCount, latencyMax int) {
	n.t.Helper()
	// The owners report the price, as a slow node would only after the block that it is processing.
	for index := range n.nodes {
		n.nodes[index].SetPrices(map[protocol.MarketID]uint64{0: 1})
		n.submitOperations(n.OwnerKey(index), protocol.WrapOperations(protocol.PriceFeed{Prices: []uint64{1, 1_000, 0, 0, 0, 0}}))
	}
	n.produceBlocks(1)
	countUnpaid := func() int { return n.getLastState().Payouts().GetStats().UnpaidLimitRefunds }
	if count := countUnpaid(); count <= (batchCount-1)*ledger.TransfersPerBlockMax {
		n.t.Fatalf("the price drop caused %d refunds, expected %d batches", count, batchCount)
	}
	latency := 0
	for ; countUnpaid() > 0 && latency <= latencyMax; latency++ {
		n.produceBlocks(1)
	}
	n.t.Logf("the last refund took %d blocks", latency)
	if latency > latencyMax {
		n.t.Errorf("the last refund took more than %d blocks", latencyMax)
	}
}

// The delay does not depend on the size of the storm, so a small one covers every phase of the suspension.
// The newest rules pace a small storm, so it runs under version 4. CI runs a full one under the newest rules.
func TestStormWhileSignersBecomeSlowCostsTwoBlocks(t *testing.T) {
	const pacedBatchesMax = 26
	rulesVersion := uint64(protocol.SupportedRulesVersion)
	if *stormBatchCount <= pacedBatchesMax {
		rulesVersion = 4
	}
	for slowBlockCount, delayMax := range []int{2, 2, 2, 2, 2, 0} {
		t.Run(fmt.Sprint("after ", slowBlockCount, " slow blocks"), func(t *testing.T) {
			n := newMassRefundNetwork(t, 10, *stormBatchCount, rulesVersion)
			setBlockDelay(n.selectPercent(30), 150)
			for range slowBlockCount {
				n.sealWithdrawals(1)
			}
			n.requireStormLatency(*stormBatchCount, *stormBatchCount+delayMax)
		})
	}
}

// 10,000 refunds are paced to 25 blocks. Slow signers use up the one block of slack, so full batches must take over.
func TestPacedStormWhileSignersBecomeSlowEndsInTwoThirdsOfTheDeadline(t *testing.T) {
	n := newMassRefundNetwork(t, 10, 20, protocol.SupportedRulesVersion)
	setBlockDelay(n.selectPercent(30), 150)
	n.requireStormLatency(20, 26)
}

func TestStormWithoutPeerLinksCostsOneBlock(t *testing.T) {
	n := newMassRefundNetwork(t, 3, 40, protocol.SupportedRulesVersion)
	n.cutLinks(linkSilent, func(int, int) bool { return true })
	n.requireStormLatency(40, 41)
}

func TestStormThatOnlySubstitutesCanSignLosesNoBlock(t *testing.T) {
	n := newMassRefundNetwork(t, 3, 40, protocol.SupportedRulesVersion)
	key := n.deriveNewKey(0)
	n.nameSubstitute(0, key)
	n.restartWithKey(0, key)
	for n.produceBlocks(4); len(n.getLastState().Payouts().Outstanding()) > 0; {
		n.produceBlocks(1)
	}
	n.requireStormLatency(40, 40)
}
