package controller_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	dustTrader     = 1
	firstDepositor = 2
	// A measured request has this amount plus its index.
	requestAmountMin = 10 * workload.Unit
)

// queueDust produces a block that queues count withdrawals of one base unit.
func (n *testNetwork) queueDust(count int) {
	n.submitLine(workload.Line{Op: workload.OpDeposit, Trader: dustTrader, Amount: uint64(count)})
	dust := protocol.WrapOperations(protocol.Withdraw{Amount: 1, To: n.Traders[dustTrader]})
	for range count / ledger.TransfersPerBlockMax {
		n.submitOperations(n.TraderKey(dustTrader), slices.Repeat(dust, ledger.TransfersPerBlockMax))
	}
	n.produceBlocks(1)
}

func newDustNetwork(t *testing.T, nodeCount int) *testNetwork {
	t.Parallel()
	n := startTestNetwork(t, workload.NewGenesis(20, 1_000*workload.Unit, nodeCount, 5_000*workload.Unit))
	n.submitLine(workload.Line{Op: workload.OpDeposit, Amount: 500 * workload.Unit})
	n.produceBlocks(4)
	return n
}

// measureRequests submits a withdrawal and a deposit before each of 16 blocks. It returns how many blocks after
// that one each transfer executed.
func (n *testNetwork) measureRequests(beforeBlock func(index int)) (withdrawalBlocks, depositBlocks []uint64) {
	const requestCount, extraBlocks, unpaid = 16, 6, 99
	var requestHeights []uint64
	for index := range requestCount {
		beforeBlock(index)
		requestHeights = append(requestHeights, n.ledger.Head().Height+1)
		n.submitLine(workload.Line{Op: workload.OpWithdraw, Amount: requestAmountMin + uint64(index)})
		n.submitLine(workload.Line{Op: workload.OpDeposit, Trader: firstDepositor + index, Amount: requestAmountMin + uint64(index)})
		n.produceBlocks(1)
	}
	n.produceBlocks(extraBlocks)
	withdrawalBlocks, depositBlocks = slices.Repeat([]uint64{unpaid}, requestCount), slices.Repeat([]uint64{unpaid}, requestCount)
	for _, block := range n.blocks[requestHeights[0]:] {
		for _, included := range require.Value(ledger.DecodeBlock(block.Encoded)).Transactions {
			latencies := depositBlocks
			if included.Sender == n.Custody {
				latencies = withdrawalBlocks
			}
			for _, operation := range included.Operations {
				if transfer := operation.Transfer; transfer != nil && transfer.Amount-requestAmountMin < requestCount {
					latencies[transfer.Amount-requestAmountMin] = block.Height - requestHeights[transfer.Amount-requestAmountMin]
				}
			}
		}
	}
	n.t.Logf("withdrawals took %v blocks, and deposits waited %v", withdrawalBlocks, depositBlocks)
	if n.getLastState().Payouts().CountQueuedOthers() == 0 {
		n.t.Fatal("the dust ended before the measurement")
	}
	return withdrawalBlocks, depositBlocks
}

func TestDepositWaitsAtMostFiveBlocksUnderEndlessDust(t *testing.T) {
	for name, test := range map[string]struct {
		withdrawalBlocksMax uint64
		injectFault         func(n *testNetwork, index int)
	}{
		"no fault":  {1, func(*testNetwork, int) {}},
		"partition": {2, func(n *testNetwork, _ int) { n.cutLinks(linkSilent, func(int, int) bool { return true }) }},
		"forks": {4, func(n *testNetwork, index int) {
			if index%3 == 2 && index < 10 {
				n.produceFork(1, ledgerapi.ForkReorder)
			}
		}},
		"stall": {4, func(n *testNetwork, index int) { require.NoError(n.t, n.ledger.SetHold(n.Custody, index < 6)) }},
		"competing transfers": {1, func(n *testNetwork, _ int) {
			transfer := ledger.Transfer{To: n.Traders[dustTrader], Coin: "COIN", Amount: 1}
			for range ledger.TransfersPerBlockMax {
				n.submitOperations(n.TraderKey(dustTrader), []ledger.Operation{{Transfer: &transfer}})
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newDustNetwork(t, 3)
			n.queueDust(15_000)
			withdrawalBlocks, depositBlocks := n.measureRequests(func(index int) { test.injectFault(n, index) })
			// Every fault that stops payouts has ended by then.
			const recoveryIndex = 9
			if slices.Max(depositBlocks) > 5 || slices.Max(withdrawalBlocks[recoveryIndex:]) > test.withdrawalBlocksMax {
				t.Errorf("expected at most 5 blocks for a deposit, and %d for a later withdrawal", test.withdrawalBlocksMax)
			}
		})
	}
}

func TestTransactionOfManyDepositsWaitsAtMostFiveBlocksUnderEndlessDust(t *testing.T) {
	n := newDustNetwork(t, 3)
	n.queueDust(15_000)
	deposit := ledger.Operation{Transfer: &ledger.Transfer{To: n.Custody, Coin: "COIN", Amount: workload.Unit}}
	for _, depositCount := range []int{6, 100, 100} {
		n.submitOperations(n.TraderKey(firstDepositor), slices.Repeat([]ledger.Operation{deposit}, depositCount))
		for missedBlocks := 0; ; missedBlocks++ {
			if missedBlocks > 5 {
				t.Fatalf("a transaction of %d deposits missed %d blocks, expected at most 5", depositCount, missedBlocks)
			}
			n.produceBlocks(1)
			block := require.Value(ledger.DecodeBlock(n.blocks[n.ledger.Head().Height].Encoded))
			if slices.ContainsFunc(block.Transactions, func(included ledger.IncludedTransaction) bool {
				return included.Sender == n.Traders[firstDepositor]
			}) {
				break
			}
		}
	}
}

func TestSlowSignersAreSuspendedUnderEndlessDust(t *testing.T) {
	for _, dustBlocks := range []int{0, 3, 6} {
		t.Run(fmt.Sprint("after ", dustBlocks, " blocks of dust"), func(t *testing.T) {
			n := newDustNetwork(t, 10)
			n.queueDust(15_000)
			n.produceBlocks(dustBlocks)
			setBlockDelay(n.selectPercent(30), 150)
			withdrawalBlocks, depositBlocks := n.measureRequests(func(index int) {
				if index == 5 {
					require.Equal(t, 1, len(n.getLastState().Signers().Sealing().Suspended))
				}
			})
			if slices.Max(withdrawalBlocks) > 4 || slices.Max(depositBlocks) > 5 {
				t.Error("expected at most 4 blocks for a withdrawal, as without dust, and 5 for a deposit")
			}
		})
	}
}

func TestFortyThousandWithdrawalsUseNearlyEverySlot(t *testing.T) {
	const withdrawalCount = 40_000
	for isPartitioned, percentMin := range map[bool]int{false: 95, true: 93} {
		t.Run(fmt.Sprint("partitioned ", isPartitioned), func(t *testing.T) {
			n := newDustNetwork(t, 3)
			n.cutLinks(linkSilent, func(int, int) bool { return isPartitioned })
			n.queueDust(withdrawalCount)
			slotCount := 0
			for paidCount := 0; paidCount < withdrawalCount; paidCount += n.countPayouts(n.ledger.Head().Height) {
				n.produceBlocks(1)
				if slotCount += ledger.TransfersPerBlockMax; 100*withdrawalCount < percentMin*slotCount {
					t.Fatalf("the withdrawals use less than %d%% of the slots", percentMin)
				}
			}
			t.Logf("the withdrawals took %d blocks", slotCount/ledger.TransfersPerBlockMax)
		})
	}
}

func TestTwentyThousandRefundsTakeFortyBlocksUnderEndlessDust(t *testing.T) {
	n := newMassRefundNetwork(t, 3, 40, protocol.SupportedRulesVersion)
	n.queueDust(6_000)
	n.produceBlocks(8)
	n.requireStormLatency(40, 40)
}
