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

func TestDustNeitherExcludesNorDelaysALargeLateRefund(t *testing.T) {
	genesis := newClosingGenesis()
	genesis.Parameters[protocol.PayoutQueueMax], genesis.Assets[replaytest.USD].WithdrawalMin = 2*ledger.TransfersPerBlockMax, unit
	network := startPayingNetwork(t, genesis)
	network.settleUntil(registry.StageClosed)
	for range 3 { // The first block's refunds are sealed, and their batch stalls.
		require.Equal(t, ledger.TransfersPerBlockMax, len(network.applyUnchecked(network.newDustDeposits(ledger.TransfersPerBlockMax)...).Queued))
	}
	block := network.applyUnchecked(network.NewDeposit(issuer, replaytest.USD, 1, ""), network.NewDeposit(buyer, replaytest.USD, unit, ""))
	require.Equal(t, protocol.ReasonDepositLost, block.Rejections[0].Reason)
	require.Equal(t, protocol.ReasonVenueClosed, block.Rejections[1].Reason)
	network.applyUnchecked(network.includeOutstandingBatches()...)
	paid := map[holding]uint64{}
	addPayments(paid, protocol.DepositRefund, network.applyUnchecked(network.includeOutstandingBatches()...))
	require.Equal(t, map[holding]uint64{{buyer, replaytest.USD}: unit, {issuer, replaytest.USD}: ledger.TransfersPerBlockMax - 1}, paid)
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
		genesis := newClosingGenesis()
		genesis.Parameters[protocol.PayoutQueueMax], genesis.Assets[replaytest.USD].WithdrawalMin = queueMax, unit
		network := startPayingNetwork(t, genesis)
		network.settleUntil(registry.StageClosed)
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
