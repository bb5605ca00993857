package replica_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const stormRefundCount = 40 * ledger.TransfersPerBlockMax

// newStormNetwork returns a network of 10 nodes in which each of stormRefundCount traders has a bid.
func newStormNetwork(t *testing.T) *testNetwork {
	t.Parallel()
	n := startTestNetwork(t, workload.NewGenesis(stormRefundCount, 1_000*workload.Unit, 10, 20_000*workload.Unit))
	for trader := range stormRefundCount {
		n.submitLine(workload.Line{Op: workload.OpRawDeposit, Trader: trader, Amount: 12 * workload.Unit, Memo: "buy 3 KAL @ 4"})
	}
	n.produceBlocks(stormRefundCount / ledger.TransfersPerBlockMax)
	return n
}

// requireStormLatency evicts nearly all bids in the next block, and checks the latency of the last refund.
func (n *testNetwork) requireStormLatency(latencyMax int) {
	n.t.Helper()
	// The owners report the price, as a slow node would only after the block that it is processing.
	for index := range n.nodes {
		n.nodes[index].SetPrices(map[protocol.MarketID]uint64{0: 1})
		n.submitOperations(n.OwnerKey(index), protocol.WrapOperations(protocol.PriceFeed{Prices: []uint64{1, 1_000, 0, 0, 0, 0}}))
	}
	n.produceBlocks(1)
	countUnpaid := func() int { return n.getLastState().Payouts().GetStats().UnpaidLimitRefunds }
	if count := countUnpaid(); count <= stormRefundCount-ledger.TransfersPerBlockMax {
		n.t.Fatalf("the price drop caused %d refunds, expected 40 blocks of them", count)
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

func TestStormWhileSignersBecomeSlow(t *testing.T) {
	for slowBlockCount, latencyMax := range map[int]int{0: 42, 1: 42, 2: 42, 3: 42, 4: 42, 5: 42, 10: 40} {
		t.Run(fmt.Sprint("after ", slowBlockCount, " slow blocks"), func(t *testing.T) {
			n := newStormNetwork(t)
			setBlockDelay(n.selectPercent(30), 150)
			for range slowBlockCount {
				n.sealWithdrawals(1)
			}
			n.requireStormLatency(latencyMax)
		})
	}
}

func TestStormWithoutPeerLinksCostsOneBlock(t *testing.T) {
	n := newStormNetwork(t)
	n.cutLinks(linkSilent, func(int, int) bool { return true })
	n.requireStormLatency(41)
}
