package exchange_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newDefaultSizeGenesis has the default minimums of 1 coin, and the given parameter.
func newDefaultSizeGenesis(parameter protocol.Parameter, value uint64) *protocol.Genesis {
	genesis := newFundedGenesis(2, replaytest.TraderAddress)
	genesis.Catalog = protocol.NewDefaultCatalog()
	genesis.Parameters[parameter] = value
	return genesis
}

func newDefaultSizeNetwork(t *testing.T, parameter protocol.Parameter, value uint64) *testNetwork {
	t.Parallel()
	return newTestNetwork(t, newDefaultSizeGenesis(parameter, value))
}

func newMinimumAsk(id uint64) protocol.Operation {
	return protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: 4 * unit, Quantity: 250}
}

func requireRejections(t *testing.T, block *event.Block, reason protocol.Reason, expectedCount int) {
	t.Helper()
	isOther := func(rejection event.Rejection) bool { return rejection.Reason != reason }
	if len(block.Rejections) != expectedCount || slices.ContainsFunc(block.Rejections, isOther) {
		t.Fatalf("block %d has %d rejections such as %+v, expected %d with %s",
			block.Height, len(block.Rejections), block.Rejections[:min(1, len(block.Rejections))], expectedCount, reason)
	}
}

func TestSplittingAnOrderAvoidsNoFee(t *testing.T) {
	for _, pieceCounts := range [][2]int{{1, 1}, {1, 2_000}, {4_000, 1}, {4_000, 2_000}} {
		network := newTestNetwork(t, newFundedGenesis(2, replaytest.TraderAddress))
		split := func(trader ledger.Address, side protocol.Side, count int) []ledger.IncludedTransaction {
			return network.repeatOperations(trader, count, func(id uint64) protocol.Operation {
				return protocol.PlaceOrder{ID: id, Side: side, Price: 4 * unit, Quantity: uint64(980 * unit / count)}
			})
		}
		network.applyAccepted(split(alice, protocol.Sell, pieceCounts[0])...)
		fees := network.applyAccepted(split(bob, protocol.Buy, pieceCounts[1])...).Exposure.Fees
		if fees[replaytest.KAL] != 1_960 || fees[replaytest.Coin] != 3_920 {
			t.Errorf("with %v asks and bids the fees are %v, expected 3,920 of COIN and 1,960 of KAL", pieceCounts, fees)
		}
	}
}

func TestOpeningAccountsCostsMoreAsTheTableFills(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.AccountsMax, 1_280)
	// The first fee is 0.001 ASH, and it doubles with every 10 accounts above 960.
	for round, step := range []struct{ amount, accountCount, fees uint64 }{{1, 960, 0}, {unit, 1_060, 10 * 1_023}} {
		block := network.applyBlock(network.repeatOperations(alice, 2_000, func(index uint64) protocol.Operation {
			return protocol.TransferToken{Asset: replaytest.ASH, Amount: step.amount, To: newNumberedAddress(round<<16 + int(index))}
		})...)
		count, fees := network.chain.State().CountAccounts(), block.Exposure.Fees[replaytest.ASH]
		if count != int(step.accountCount) || fees != step.fees {
			t.Errorf("there are %d accounts for fees of %d, expected %+v", count, fees, step)
		}
	}
	network.applyAccepted(network.NewDeposit(replaytest.TraderAddress(2), replaytest.USD, 2*unit, ""))
}

func TestFullPayoutQueueAdmitsOnlyLargerAmounts(t *testing.T) {
	genesis := newFundedGenesis(9_000, newNumberedAddress)
	genesis.Parameters[protocol.PayoutQueueMax] = 100
	network := newTestNetwork(t, genesis)
	var withdrawals []ledger.IncludedTransaction
	for trader := range 9_000 {
		withdrawals = append(withdrawals,
			network.NewOperations(newNumberedAddress(trader), protocol.Withdraw{Amount: uint64(1 + trader/8_999), To: alice}))
	}
	requireRejections(t, network.applyBlock(withdrawals...), protocol.ReasonPayoutQueueFull, 8_999-100-8_192)
}

func TestExpiredTradeKeysDoNotCountTowardTheMaximum(t *testing.T) {
	network := newTestNetwork(t, replaytest.NewGenesis(3, 1))
	for round := range 2 {
		block := network.applyBlock(network.repeatOperations(alice, protocol.TradeKeysMax+2, func(index uint64) protocol.Operation {
			key := newNumberedAddress(round<<8 + int(index)%(protocol.TradeKeysMax+1)) // The last grant renews the first key.
			return protocol.GrantTradeKey{Key: key, ExpiryHeight: network.Height() + 1}
		})...)
		requireRejections(t, block, protocol.ReasonTradeKeysFull, 1)
	}
}

func TestFailedFillOrKillOrdersOfAllTradersShareOneBudget(t *testing.T) {
	genesis := newFundedGenesis(3, replaytest.TraderAddress)
	genesis.Parameters[protocol.RulesVersion] = 3
	network := newTestNetwork(t, genesis)
	network.applyAccepted(network.repeatOperations(alice, 40, newMinimumAsk)...)
	network.chain.State().SetWorkLimits(10)
	newBid := func(orderCount uint64) protocol.Operation {
		return protocol.PlaceOrder{TimeInForce: protocol.FillOrKill, Price: 4 * unit, Quantity: 250 * orderCount}
	}
	// An order of the same block needs no budget to be closed, so only the visits limit this trader.
	selfTrade := append(network.repeatOperations(bob, 20, func(id uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: 1 + id, Side: protocol.Sell, Price: 3 * unit, Quantity: 250}
	}), network.NewOperations(bob, newBid(1)))
	network.applyAccepted(selfTrade...)
	other := replaytest.TraderAddress(2)
	failing := append(network.repeatOperations(other, 30, func(id uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: 1 + id, Side: protocol.Sell, Price: 3*unit + 1, Quantity: 250}
	}), network.NewOperations(other, newBid(1)))
	requireRejections(t, network.applyUnchecked(append(failing, selfTrade...)...), protocol.ReasonNotFilled, 2)
}
