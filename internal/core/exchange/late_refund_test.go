package exchange_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// lateRefundIntervalBlocks is 30 s in the standard profile.
const lateRefundIntervalBlocks = 10

func startPayingNetwork(t *testing.T, genesis *protocol.Genesis) *testNetwork {
	network := newTestNetwork(t, genesis)
	network.passVotes(network.newClosingVote())
	network.settleUntil(registry.StagePaying)
	return network
}

// addPayments adds the payments of kind in block to paid.
func addPayments(paid map[holding]uint64, kind protocol.PayoutKind, block *event.Block) {
	for _, payment := range block.Payments {
		for _, payout := range payment.Payouts {
			if payout.Kind == kind {
				paid[holding{payout.To, payout.Asset}] += payout.Amount
			}
		}
	}
}

func TestLateDepositsAreRefundedWithoutDelayingTheBonds(t *testing.T) {
	genesis := newClosingGenesis()
	genesis.Parameters[protocol.PayoutQueueMax] = 2 // The sweep takes several blocks.
	control := startPayingNetwork(t, genesis)
	control.settleUntil(registry.StageClosed)

	network, sender := startPayingNetwork(t, genesis), replaytest.TraderAddress(9)
	paid, depositCount := map[holding]uint64{}, uint64(0)
	for ; network.Height() < control.Height()+lateRefundIntervalBlocks; depositCount++ {
		require.Equal(t, network.Height() >= control.Height(), network.getClosing().Stage == registry.StageClosed)
		batches := network.includeOutstandingBatches()
		network.applyBlock(network.NewDeposit(buyer, replaytest.USD, unit, ""))
		network.Fork(1)
		block := network.applyBlock(append(batches, network.NewDeposit(sender, replaytest.USD, unit, "buy 1 KAL @ 1"))...)
		require.Equal(t, protocol.ReasonVenueClosed, block.Deposits[0].RefundReason)
		if addPayments(paid, protocol.DepositRefund, block); network.Height() == control.Height() {
			require.Equal(t, true, paid[holding{sender, replaytest.USD}] > 0)
		}
	}
	for range lateRefundIntervalBlocks + 1 {
		addPayments(paid, protocol.DepositRefund, network.applyBlock(network.includeOutstandingBatches()...))
	}
	require.Equal(t, map[holding]uint64{{sender, replaytest.USD}: depositCount * unit}, paid)
	require.Equal(t, 0, network.observations[network.Height()].supplies[replaytest.USD])
	checkRestartsAgree(t, network)
}

// lateDustCountMax queued refunds exclude further dust, and twice as many begin the rising minimum.
const lateDustCountMax = 200_000

// startClosedNetwork returns a closed exchange in which an amount of USD below unit is dust.
func startClosedNetwork(t *testing.T, queueMax uint64) *testNetwork {
	genesis := newClosingGenesis()
	genesis.Parameters[protocol.PayoutQueueMax], genesis.Assets[replaytest.USD].WithdrawalMin = queueMax, unit
	network := startPayingNetwork(t, genesis)
	network.settleUntil(registry.StageClosed)
	return network
}

// queueLateRefunds applies one block with count deposits of amount, as only an EVM chain allows, and returns the number of refunds.
func (n *testNetwork) queueLateRefunds(count int, amount uint64) int {
	deposits := make([]ledger.IncludedTransaction, count)
	for index := range deposits {
		deposits[index] = n.NewDeposit(issuer, replaytest.USD, amount, "")
	}
	return len(n.applyUnchecked(deposits...).Queued)
}

// fillLateQueue queues count more refunds of amount.
func (n *testNetwork) fillLateQueue(count int, amount uint64) {
	const depositsPerBlock = 10_000
	for ; count > 0; count -= depositsPerBlock {
		expectedCount := min(count, depositsPerBlock)
		if queuedCount := n.queueLateRefunds(expectedCount, amount); queuedCount != expectedCount {
			n.t.Fatalf("%d deposits of %d base units got a refund, expected %d", queuedCount, amount, expectedCount)
		}
	}
}

// LAST-721
func TestBlockWithMoreLateDustThanPayoutQueueMaxIsRefunded(t *testing.T) {
	const depositCount = 1_200
	network, paid := startClosedNetwork(t, 1_000), map[holding]uint64{}
	network.applyBlock(network.newDustDeposits(depositCount)...)
	for range 2 * lateRefundIntervalBlocks {
		addPayments(paid, protocol.DepositRefund, network.applyBlock(network.includeOutstandingBatches()...))
	}
	require.Equal(t, map[holding]uint64{{issuer, replaytest.USD}: depositCount}, paid)
}

func TestDustNeitherExcludesNorDelaysALargeLateRefund(t *testing.T) {
	network := startClosedNetwork(t, 2*ledger.TransfersPerBlockMax)
	network.fillLateQueue(ledger.TransfersPerBlockMax+lateDustCountMax, 1) // The first refunds are sealed, and their batch stalls.
	block := network.applyUnchecked(network.NewDeposit(issuer, replaytest.USD, unit-1, ""), network.NewDeposit(buyer, replaytest.USD, 2*unit, ""))
	require.Equal(t, []protocol.Reason{protocol.ReasonDepositLost, protocol.ReasonVenueClosed}, listRejectionReasons(block))
	// LAST-721: the dust takes no entry from the deposits of the minimum amount.
	network.fillLateQueue(lateDustCountMax-1+8_192, unit)
	require.Equal(t, 0, network.queueLateRefunds(1, 2*unit-1))
	network.applyUnchecked(network.includeOutstandingBatches()...)
	paid := map[holding]uint64{}
	addPayments(paid, protocol.DepositRefund, network.applyUnchecked(network.includeOutstandingBatches()...))
	const halfBatch = ledger.TransfersPerBlockMax / 2
	require.Equal(t, map[holding]uint64{{buyer, replaytest.USD}: 2 * unit, {issuer, replaytest.USD}: halfBatch + (halfBatch-1)*unit}, paid)
}

func (n *testNetwork) newDustDeposits(count int) (deposits []ledger.IncludedTransaction) {
	for range count {
		deposits = append(deposits, n.NewDeposit(issuer, replaytest.USD, 1, ""))
	}
	return deposits
}

// CORE-400: dust takes every slot that custody leaves. LARGE-700: one block's transfers can exceed half of payout_queue_max.
func TestDustCannotFillTheQueueOfLateRefundsWhileItsBatchesExecute(t *testing.T) {
	for _, queueMax := range []uint64{1, 400, 900, 1_000, 2_000} {
		network := startClosedNetwork(t, queueMax)
		// With full blocks of dust, these bring the queue to its longest length at which no batch is due.
		network.applyUnchecked(network.newDustDeposits(int(queueMax-1) / 2 % ledger.TransfersPerBlockMax)...)
		for range 3 * lateRefundIntervalBlocks {
			batches, freeSlots := network.includeOutstandingBatches(), ledger.TransfersPerBlockMax
			for index := range batches {
				freeSlots -= batches[index].CountTransfers()
			}
			require.Equal(t, freeSlots, len(network.applyUnchecked(append(batches, network.newDustDeposits(freeSlots)...)...).Queued))
		}
	}
}

func TestLateRefundsAreDueBeforeDustIsLostWithALargePayoutQueueMax(t *testing.T) {
	network := startClosedNetwork(t, 10_000_000)
	network.fillLateQueue(lateDustCountMax/2+3*ledger.TransfersPerBlockMax, 1)
	for range 2 {
		require.Equal(t, ledger.TransfersPerBlockMax, len(network.applyUnchecked(network.includeOutstandingBatches()...).Sealed[0].Payouts))
	}
}

// CORE-400: the closed exchange would refund it to this one's custody, which cannot tell whose it was.
func TestSuccessorRejectsAWithdrawalToItsPredecessor(t *testing.T) {
	genesis, owner, predecessor := newFundedGenesis(1, replaytest.TraderAddress), replaytest.TraderAddress(0), ledger.Address{0xc1}
	firstHash := genesis.ComputeHash()
	genesis.Predecessors = []ledger.Address{{0xc0}, predecessor}
	require.Equal(t, true, genesis.ComputeHash() != firstHash)
	network := newTestNetwork(t, genesis)
	block := network.applyBlock(network.NewOperations(owner, protocol.Withdraw{Amount: unit, To: predecessor}, protocol.Withdraw{Amount: unit, To: owner}),
		network.NewDeposit(owner, replaytest.USD, unit, "withdraw 1 USD to "+predecessor.String()))
	require.Equal(t, []protocol.Reason{protocol.ReasonInvalidRecipient, protocol.ReasonInvalidRecipient}, listRejectionReasons(block))
	require.Equal(t, []ledger.Address{owner, owner}, []ledger.Address{block.Queued[0].To, block.Queued[1].To})
	checkRestartsAgree(t, network)
	genesis.Parameters[protocol.RulesVersion] = 5
	require.ErrorContains(t, genesis.Validate(), "predecessors")
}

func TestClosedExchangeDoesNotRefundAnotherExchangesRefund(t *testing.T) {
	network := startPayingNetwork(t, newClosingGenesis())
	for kind, expected := range map[protocol.PayoutKind]protocol.Reason{
		protocol.Withdrawal: protocol.ReasonVenueClosed, protocol.DepositRefund: protocol.ReasonDepositLost,
	} {
		memo := string(protocol.PayoutMemo{Kind: kind}.AppendTo(nil))
		require.Equal(t, expected, network.applyUnchecked(network.NewDeposit(buyer, replaytest.USD, unit, memo)).Rejections[0].Reason)
	}
}

func TestTheftEndsLateRefunds(t *testing.T) {
	network := startPayingNetwork(t, newClosingGenesis())
	network.settleUntil(registry.StageClosed)
	network.applyBlock(network.NewDeposit(buyer, replaytest.USD, unit, ""))
	theft := network.NewDeposit(network.genesis.Custody.Address, replaytest.USD, 1, "")
	theft.Operations[0].Transfer.To = issuer
	require.Equal(t, true, network.applyUnchecked(theft).Theft != nil)
	for range lateRefundIntervalBlocks {
		block := network.applyUnchecked(network.NewDeposit(buyer, replaytest.USD, unit, ""))
		require.Equal(t, 0, len(block.Queued)+len(block.Sealed))
	}
}

func TestQueuedWithdrawalsDoNotStopClosingPayouts(t *testing.T) {
	network := newTestNetwork(t, newClosingGenesis())
	network.passVotes(network.newClosingVote())
	withdrawals := network.repeatOperations(issuer, 10*ledger.TransfersPerBlockMax, func(uint64) protocol.Operation {
		return protocol.Withdraw{Asset: replaytest.USD, Amount: unit, To: issuer}
	})
	require.Equal(t, 0, len(network.applyBlock(slices.Concat(network.includeOutstandingBatches(), withdrawals)...).Rejections))
	require.Equal(t, registry.StagePaying, network.getClosing().Stage)
	paid := map[holding]uint64{}
	for range 2 {
		addPayments(paid, protocol.ClosingPayout, network.applyBlock(network.includeOutstandingBatches()...))
	}
	require.Equal(t, replaytest.TokenBalance, paid[holding{buyer, replaytest.USD}])
}
