package exchange_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// compareVersions requires that run returns expectedV3 under rules version 3 and expected under version 4 and the newest.
// The genesis has 8 traders and a collateral of 60,000 KAL.
func compareVersions[T any](t *testing.T, expectedV3, expected T, run func(t *testing.T, genesis *protocol.Genesis) T) {
	for version, result := range map[uint64]T{3: expectedV3, 4: expected, protocol.SupportedRulesVersion: expected} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			genesis := setCollateral(newFundedGenesis(8, newNumberedAddress), 60_000*unit)
			genesis.Parameters[protocol.RulesVersion] = version
			require.Equal(t, result, run(t, genesis))
		})
	}
}

func listRejectionReasons(block *event.Block) (reasons []protocol.Reason) {
	for _, rejection := range block.Rejections {
		reasons = append(reasons, rejection.Reason)
	}
	return reasons
}

// newFullNetwork has four bids of 15,000 KAL in value, which fill the limit. That of trader 0 is in KAL/COIN.
func newFullNetwork(t *testing.T, genesis *protocol.Genesis) *testNetwork {
	network := newTestNetwork(t, genesis)
	network.applyBlock(network.newBid(0, replaytest.KALCoin, 4*unit, 60_000*unit), network.newBid(1, replaytest.KALUSD, unit, 15_000*unit),
		network.newBid(2, replaytest.ORECoin, 2*unit, 60_000*unit), network.newBid(3, replaytest.OREUSD, 500, 15_000*unit))
	network.applyBlock()
	return network
}

func (n *testNetwork) getHeldCoins(trader int) uint64 {
	return n.chain.State().GetAccount(newNumberedAddress(trader)).Balances[replaytest.Coin].Held
}

func TestDisplacementTakesOnlyWhatItNeedsOfTheBidThatCrossesTheShare(t *testing.T) {
	compareVersions(t, 0, 59_996*unit, func(t *testing.T, genesis *protocol.Genesis) uint64 {
		network := newFullNetwork(t, genesis)
		require.Equal(t, 0, len(network.applyBlock(network.newBid(4, replaytest.ASHUSD, 250, unit)).Rejections))
		return network.getHeldCoins(0)
	})
}

func TestReducedBidKeepsItsPriorityAndAForkRestoresIt(t *testing.T) {
	genesis := setCollateral(newFundedGenesis(8, newNumberedAddress), 60_000*unit)
	genesis.Markets[replaytest.KALCoin].LotSize = 100 * unit
	network := newFullNetwork(t, genesis)
	const id = 4*unit<<8 | uint64(replaytest.KALCoin)
	original, _ := network.chain.State().GetOrder(newNumberedAddress(0), id)
	reduction := network.applyBlock(network.newBid(4, replaytest.ASHUSD, 250, unit)).Orders[0]
	require.Equal(t, []uint64{original.Sequence, 14_900 * unit, 14_900 * unit, 100 * unit, uint64(event.OrderOpen)},
		[]uint64{reduction.Sequence, reduction.Quantity, reduction.Remaining, reduction.ReducedQuantity, uint64(reduction.Status)})
	network.Fork(1)
	network.applyBlock()
	restored, _ := network.chain.State().GetOrder(newNumberedAddress(0), id)
	require.Equal(t, original, restored)
}

func TestFilledBidsLeaveRoomForTheBidsOfTheirBlock(t *testing.T) {
	compareVersions(t, true, false, func(t *testing.T, genesis *protocol.Genesis) bool {
		network := newFullNetwork(t, genesis)
		sale := protocol.PlaceOrder{ID: 1, Market: replaytest.KALUSD, Side: protocol.Sell, Price: unit, Quantity: 10_000 * unit}
		block := network.applyBlock(network.NewOperations(newNumberedAddress(4), sale),
			network.newBid(4, replaytest.KALUSD, unit, 10_000*unit), network.newBid(4, replaytest.ASHUSD, 250, 3_000*unit))
		require.Equal(t, 1, len(block.Trades))
		return network.getHeldCoins(0) < 60_000*unit
	})
}

func TestReplaceWithoutAPriceKeepsThePriceThatAnotherKeySet(t *testing.T) {
	compareVersions(t, [2]uint64{5 * unit, unit}, [2]uint64{5 * unit, 2 * unit}, func(t *testing.T, genesis *protocol.Genesis) [2]uint64 {
		network, owner, key := newTestNetwork(t, genesis), newNumberedAddress(0), newNumberedAddress(1)
		newAsk := func(market protocol.MarketID, price, quantity uint64) protocol.PlaceOrder {
			return protocol.PlaceOrder{ID: 1, Market: market, Side: protocol.Sell, Price: price, Quantity: quantity}
		}
		network.applyAccepted(network.NewOperations(owner, newAsk(replaytest.KALCoin, 4*unit, unit), protocol.GrantTradeKey{Key: key, ExpiryHeight: 9}))
		block := network.applyUnchecked(
			network.NewOperations(owner, protocol.ReplaceOrder{ID: 1, Order: newAsk(replaytest.KALUSD, protocol.CurrentPrice, unit)}),
			network.NewOperations(key, protocol.Delegated{Account: owner, Operation: protocol.ReplaceOrder{ID: 1, Order: newAsk(replaytest.KALCoin, 5*unit, 0)}}),
			network.NewOperations(owner, protocol.ReplaceOrder{ID: 1, Order: newAsk(replaytest.KALCoin, protocol.CurrentPrice, 2*unit)}))
		require.Equal(t, []any{event.Cause{}, protocol.ReasonInvalidPrice}, []any{block.Rejections[0].Cause, block.Rejections[0].Reason})
		order, _ := network.chain.State().GetOrder(owner, 1)
		return [2]uint64{order.Price, order.Remaining}
	})
}

func TestReplaceKeepsOnlyARemainderThatIsAlreadyBelowTheMinimum(t *testing.T) {
	compareVersions(t, []int32{0, 1, 2, 3, 4}, []int32{2, 3, 4}, func(t *testing.T, genesis *protocol.Genesis) (rejectedIndexes []int32) {
		genesis.Markets[replaytest.KALCoin].OrderValueMin = 5 * unit
		network, owner := newTestNetwork(t, genesis), newNumberedAddress(0)
		newAsk := func(id, price, quantity uint64) protocol.PlaceOrder {
			return protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: price, Quantity: quantity}
		}
		replaceAsk := func(id, price, quantity uint64) protocol.Operation {
			return protocol.ReplaceOrder{ID: id, Order: newAsk(id, price, quantity)}
		}
		network.applyAccepted(network.NewOperations(owner, newAsk(1, 4*unit, 2_500), newAsk(2, 5*unit, unit)), network.newBid(1, replaytest.KALCoin, 4*unit, 8*unit))
		// Order 1 has 0.5 KAL left. The last three change that quantity, make it worthless, and take order 2 below the minimum.
		block := network.applyUnchecked(network.NewOperations(owner, replaceAsk(1, 4_200, 0), replaceAsk(1, 3_900, 500),
			replaceAsk(1, 4_200, 600), replaceAsk(1, 1, 0), replaceAsk(2, 4_999, 0)))
		for _, rejection := range block.Rejections {
			require.Equal(t, protocol.ReasonBelowMinimum, rejection.Reason)
			rejectedIndexes = append(rejectedIndexes, rejection.Cause.OperationIndex)
		}
		return rejectedIndexes
	})
}

func TestFullPayoutQueueCreditsADepositThatPaysTheOpeningFee(t *testing.T) {
	compareVersions(t, [2]uint64{100, 0}, [2]uint64{1, 99*5*unit - 1}, func(t *testing.T, genesis *protocol.Genesis) [2]uint64 {
		genesis.Parameters[protocol.AccountsMax], genesis.Parameters[protocol.PayoutQueueMax] = 10, 1
		network, sender := newTestNetwork(t, genesis), newNumberedAddress(8)
		block := network.applyUnchecked(slices.Repeat([]ledger.IncludedTransaction{network.NewDeposit(sender, replaytest.Coin, 5*unit, "unreadable")}, 100)...)
		return [2]uint64{uint64(len(block.Queued)), network.chain.State().GetAccount(sender).Balances[replaytest.Coin].Available}
	})
}

func (n *testNetwork) newHeartbeats() (transactions []ledger.IncludedTransaction) {
	final := n.chain.Final()
	for _, operator := range n.genesis.Operators {
		transactions = append(transactions, n.NewOperations(operator.SigningKey.Address(), protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}))
	}
	return transactions
}

// Four bonds give a limit of 120,000 KAL. One bid holds 100,000, and a departure that halves the limit evicts it.
func TestUnpaidRefundsOfADepartureCountAgainstNewBids(t *testing.T) {
	compareVersions(t, nil, []protocol.Reason{protocol.ReasonCustodyLimit}, func(t *testing.T, genesis *protocol.Genesis) []protocol.Reason {
		genesis.Operators = setCollateral(replaytest.NewGenesis(4, 0), 60_000*unit).Operators
		genesis.Parameters[protocol.AccountShareBasisPoints], genesis.Parameters[protocol.SignersMin] = 10_000, 3
		network := newTestNetwork(t, genesis)
		network.applyAccepted(network.newBid(0, replaytest.KALUSD, unit, 100_000*unit), network.NewOperations(genesis.Operators[3].Owner, protocol.Unbond{}))
		require.Equal(t, 1, countClosed(network.applyAccepted(network.newHeartbeats()...), protocol.ReasonEvicted))
		network.applyAccepted(network.newBid(1, replaytest.KALUSD, unit, 20_000*unit))
		reasons := listRejectionReasons(network.applyUnchecked(network.newBid(2, replaytest.KALUSD, unit, unit)))
		refund := network.includeOutstandingBatches()[0]
		network.applyAccepted(refund, network.newBid(3, replaytest.KALUSD, unit, 39_999*unit))
		return reasons
	})
}

// Trader 0 bids at the reference price in ORE/USD, below a stray bid at twice that price. Trader 1 bids 20% below the price in ASH/USD.
func TestQuotesOfAHaltedMarketDoNotRankItsBidsForEviction(t *testing.T) {
	compareVersions(t, newNumberedAddress(0), newNumberedAddress(1), func(t *testing.T, genesis *protocol.Genesis) ledger.Address {
		network := newTestNetwork(t, genesis)
		network.applyAccepted(append(network.newVotes(protocol.NewHaltVote(replaytest.OREUSD, true, 5)),
			network.newBid(0, replaytest.OREUSD, 500, 15_000*unit), network.newBid(2, replaytest.OREUSD, unit, unit),
			network.newBid(1, replaytest.ASHUSD, 200, 15_000*unit))...)
		for !network.chain.State().Signers().GetMarketRules(replaytest.OREUSD).IsHalted {
			require.Equal(t, true, network.applyAccepted().Height <= 5)
		}
		block := network.applyUnchecked(network.newPriceFeeds(replaytest.KALUSD, 400)...)
		require.Equal(t, 1, len(block.Queued))
		return block.Queued[0].Owner
	})
}

// The bids are those of TestQuotesOfAHaltedMarketDoNotRankItsBidsForEviction.
func TestQuotesDoNotRankBidsForEvictionWhileCustodyIsFrozen(t *testing.T) {
	compareVersions(t, newNumberedAddress(0), newNumberedAddress(1), func(t *testing.T, genesis *protocol.Genesis) ledger.Address {
		const freezeBlocks = 100
		genesis.Parameters[protocol.FreezeBlocks] = freezeBlocks
		network, withdrawer := newTestNetwork(t, genesis), newNumberedAddress(3)
		network.applyAccepted(network.NewOperations(withdrawer, protocol.Withdraw{Amount: unit, To: withdrawer}),
			network.newBid(0, replaytest.OREUSD, 500, 15_000*unit), network.newBid(2, replaytest.OREUSD, unit, unit),
			network.newBid(1, replaytest.ASHUSD, 200, 15_000*unit))
		for range freezeBlocks {
			network.applyAccepted()
		}
		block := network.applyUnchecked(network.newPriceFeeds(replaytest.KALUSD, 400)...)
		require.Equal(t, 1, len(block.Queued))
		return block.Queued[0].Owner
	})
}

// Trader 0 bids at the reference price in ORE/USD, and trader 1 20% below it in ASH/USD. Trader 2 bids twice the price of ORE.
func TestOnlyQuotesThatStoodThroughoutTheBlockRankBidsForEviction(t *testing.T) {
	bid := protocol.PlaceOrder{ID: 1, Market: replaytest.OREUSD, Price: unit, Quantity: unit}
	cancel := protocol.CancelOrder{ID: 1}
	for name, test := range map[string]struct {
		earlier      protocol.Operation
		transactions [][]protocol.Operation
		evicted      int
	}{
		"new bid":                      {protocol.NoOp{}, [][]protocol.Operation{{bid}}, 1},
		"bid that is absent meanwhile": {bid, [][]protocol.Operation{{cancel}, {bid}}, 1},
		"bid that is requoted at once": {bid, [][]protocol.Operation{{cancel, bid}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			compareVersions(t, newNumberedAddress(0), newNumberedAddress(test.evicted), func(t *testing.T, genesis *protocol.Genesis) ledger.Address {
				network := newTestNetwork(t, genesis)
				network.applyAccepted(network.newBid(0, replaytest.OREUSD, 500, 15_000*unit), network.newBid(1, replaytest.ASHUSD, 200, 15_000*unit),
					network.NewOperations(newNumberedAddress(2), test.earlier))
				transactions := network.newPriceFeeds(replaytest.KALUSD, 400)
				for _, operations := range test.transactions {
					transactions = append(transactions, network.NewOperations(newNumberedAddress(2), operations...))
				}
				block := network.applyAccepted(transactions...)
				require.Equal(t, 1, len(block.Queued))
				return block.Queued[0].Owner
			})
		})
	}
}

// The first three signers report a wrong state hash, and one of them is suspended. Each branch pays the outstanding batches.
func TestActivationDuringASuspensionSurvivesForks(t *testing.T) {
	const activationHeight = 20
	genesis := newFundedGenesis(1, newNumberedAddress)
	genesis.Operators = replaytest.NewGenesis(10, 0).Operators
	genesis.Parameters[protocol.RulesVersion] = 3
	network := newTestNetwork(t, genesis)
	applyNodeBlock := func() *event.Block {
		transactions := network.newHeartbeats()
		for index := range 3 {
			transactions[index] = network.NewOperations(transactions[index].Sender, protocol.Heartbeat{FinalHeight: network.chain.Final().Height, StateHash: ledger.Hash{1}})
		}
		withdrawal := network.NewOperations(newNumberedAddress(0), protocol.Withdraw{Amount: unit, To: newNumberedAddress(0)})
		return network.applyBlock(slices.Concat(network.includeOutstandingBatches(), transactions, []ledger.IncludedTransaction{withdrawal})...)
	}
	describeCustody := func() []int {
		signers := network.chain.State().Signers()
		return []int{int(signers.Parameters()[protocol.RulesVersion]), len(signers.Active().Suspended), len(signers.Active().Authority.Keys), len(signers.Sealing().Authority.Keys)}
	}
	network.applyBlock(network.newUpgradeVotes(activationHeight)...)
	for network.Height() < activationHeight-1 {
		applyNodeBlock()
	}
	require.Equal(t, []int{3, 1, 9, 9}, describeCustody())
	require.Equal(t, true, applyNodeBlock().Sealed[0].IsRotation())
	require.Equal(t, []int{protocol.SupportedRulesVersion, 1, 9, 10}, describeCustody())

	t.Log("a fork returns to the last block of version 3")
	network.Fork(2)
	network.applyBlock()
	require.Equal(t, []int{3, 1, 9, 9}, describeCustody())
	network.applyBlock()
	applyNodeBlock()
	require.Equal(t, []int{protocol.SupportedRulesVersion, 1, 10, 10}, describeCustody())

	t.Log("a fork removes the execution of the rotation that returned the suspended key")
	network.Fork(1)
	network.applyBlock()
	require.Equal(t, []int{protocol.SupportedRulesVersion, 1, 9, 10}, describeCustody())
	applyNodeBlock()
	require.Equal(t, []int{protocol.SupportedRulesVersion, 1, 10, 10}, describeCustody())

	unforked := require.Value(replay.New(genesis))
	for _, observed := range network.observations[1:] {
		require.Value(unforked.Apply(observed.encodedBlock))
	}
	require.Equal(t, network.chain.Head(), unforked.Head())
	require.Equal(t, true, unforked.State().Theft() == nil)
}

func TestOnlyItsOwnAccountsFailuresLimitAFillOrKillOrder(t *testing.T) {
	const askCount, flooderCount = 1_100, 3
	compareVersions(t, askCount-16, askCount-16-1_000, func(t *testing.T, genesis *protocol.Genesis) int {
		network := newTestNetwork(t, genesis)
		network.applyAccepted(network.repeatOperations(newNumberedAddress(7), askCount, newMinimumAsk)...)
		network.chain.State().SetWorkLimits(1_500)
		var transactions []ledger.IncludedTransaction
		for trader := range flooderCount {
			transactions = append(transactions, network.NewOperations(newNumberedAddress(trader), newFillOrKillBid(1_001)))
		}
		network.applyUnchecked(append(transactions,
			network.NewOperations(newNumberedAddress(flooderCount-1), newFillOrKillBid(17), newFillOrKillBid(16)),
			network.NewOperations(newNumberedAddress(flooderCount), newFillOrKillBid(1_000)))...)
		return network.chain.State().CountOrders()
	})
}
