package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureCancelledBidDisplacesNoDistantBidOfAListedMarket(t *testing.T) {
	network := startListedNetwork(t, newListingGenesis())
	// These bids fill the market's part of the limit, at a tenth of its price.
	network.applyBlock(network.repeatOperations(issuer, 10, func(index uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: index, Market: gemUSD, Price: unit / 10, Quantity: 100 * unit}
	})...)
	require.Equal(t, 10, network.countMarketOrders(gemUSD))
	network.listRejectionReasons(buyer, protocol.PlaceOrder{ID: 1, Market: gemUSD, Price: unit, Quantity: 100 * unit}, protocol.CancelOrder{ID: 1})
	require.ExpectedFailure(t, "CORE-165", network.countMarketOrders(gemUSD) == 0)
}

func TestExpectedFailureEveryLateDepositIsRefunded(t *testing.T) {
	network := startPayingNetwork(t, newClosingGenesis())
	memo := string(protocol.PayoutMemo{Kind: protocol.DepositRefund}.AppendTo(nil))
	block := network.applyUnchecked(network.NewDeposit(buyer, replaytest.USD, unit, memo))
	require.ExpectedFailure(t, "CORE-400", block.Rejections[0].Reason == protocol.ReasonDepositLost)
}

func TestExpectedFailureLateDustIsRefundedBehindAFullQueue(t *testing.T) {
	network := startClosedNetwork(t, 1_000)
	network.fillLateQueue(ledger.TransfersPerBlockMax+lateDustCountMax, 1)
	require.ExpectedFailure(t, "CORE-400", network.queueLateRefunds(1, 1) == 0)
}

func TestExpectedFailureRulesVersion5RefundsALateDeposit(t *testing.T) {
	genesis := newClosingGenesis()
	genesis.Parameters[protocol.RulesVersion] = 5
	network := startPayingNetwork(t, genesis)
	block := network.applyUnchecked(network.NewDeposit(buyer, replaytest.USD, unit, ""))
	require.ExpectedFailure(t, "RULES-400", block.Rejections[0].Reason == protocol.ReasonDepositLost)
}

func TestExpectedFailureSmallAskTriggersNoLargeStop(t *testing.T) {
	network := newProfileNetwork(t, ledger.ProfileStandard)
	network.applyValid(network.NewOperations(holder, newStop(1, protocol.Sell, 3_800, 3_700, 1_000*unit)))
	network.applyValid(network.NewOperations(adversary, newLimitOrder(1, protocol.Sell, 3_800, unit)))
	require.ExpectedFailure(t, "CORE-401", network.countBlocksUntilTrigger(getNoTransactions) == 1)
}

// On an EVM chain, a closed predecessor's refund arrives as a token transfer, which has no memo.
func TestExpectedFailureClosedExchangeReturnsNoRefundWithoutAMemo(t *testing.T) {
	genesis, predecessor := newClosingGenesis(), replaytest.TraderAddress(9)
	genesis.Predecessors = []ledger.Address{predecessor}
	network := startPayingNetwork(t, genesis)
	block := network.applyUnchecked(network.NewDeposit(predecessor, replaytest.USD, unit, ""))
	require.ExpectedFailure(t, "CORE-403", block.Rejections[0].Reason == protocol.ReasonVenueClosed)
}
