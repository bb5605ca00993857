package exchange_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newNumberedAddress returns an address without the cost of deriving a key.
func newNumberedAddress(index int) (address ledger.Address) {
	binary.LittleEndian.PutUint64(address[:], uint64(index)+1)
	return address
}

func TestFillOrKillReachesABoundedNumberOfOrders(t *testing.T) {
	const countMax, countMin = exchange.FillOrKillOrdersMax, exchange.FillOrKillOrdersMin
	network := newTestNetwork(t, replaytest.NewGenesis(3, 2))
	var asks []protocol.Operation
	for id := range uint64(2 * countMax) {
		asks = append(asks, protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: unit, Quantity: 1})
	}
	network.applyBlock(network.NewOperations(alice, asks...), network.NewDeposit(bob, replaytest.Coin, 9*unit, ""))
	// In each block only the last order is within the bound.
	for _, quantities := range [][]int{{countMax + 1, countMin + 1, countMin}, {countMax}} {
		var bids []protocol.Operation
		for _, quantity := range quantities {
			bids = append(bids, protocol.PlaceOrder{
				TimeInForce: protocol.FillOrKill, Price: unit, Quantity: uint64(quantity),
			})
		}
		events := network.applyBlock(network.NewOperations(bob, bids...))
		if len(events.Rejections) != len(quantities)-1 || len(events.Trades) != quantities[len(quantities)-1] {
			t.Errorf("quantities %v gave rejections %+v and %d trades", quantities, events.Rejections, len(events.Trades))
		}
	}
}

// In a large block another goroutine looks up senders while deposits create accounts and refunds
// delete them again.
func TestAccountsCreatedInALargeBlockCanTradeInIt(t *testing.T) {
	const senderCount = 3_000
	network := newTestNetwork(t, replaytest.NewGenesis(3, 2))
	var transactions []ledger.IncludedTransaction
	for index := range senderCount {
		sender := newNumberedAddress(index)
		transactions = append(transactions,
			network.NewDeposit(sender, replaytest.Coin, unit, []string{"", "cancel 1"}[index%2]),
			network.NewOperations(sender, protocol.PlaceOrder{Price: unit, Quantity: unit}))
	}
	network.applyBlock(transactions...)
	for index := range senderCount {
		if _, found := network.chain.State().GetOrder(newNumberedAddress(index), 0); found != (index%2 == 0) {
			t.Fatalf("sender %d has an order: %t", index, found)
		}
	}
}

// A book of this size is prefetched. The predictions name orders that are gone or never existed, and
// a market that does not exist.
func TestLargeBookToleratesWrongPredictions(t *testing.T) {
	const orderCount = 10_000
	network := newTestNetwork(t, replaytest.NewGenesis(3, 2))
	var placements, replacements []ledger.IncludedTransaction
	for id := range uint64(orderCount) {
		ask := protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: unit + id, Quantity: unit}
		placements = append(placements, network.NewOperations(alice, ask))
		if id%10 == 0 {
			replacements = append(replacements, network.NewOperations(alice, protocol.ReplaceOrder{ID: id, Order: ask},
				protocol.CancelOrder{ID: id}, protocol.CancelOrder{ID: id},
				protocol.PlaceOrder{Market: protocol.AllMarkets}))
		}
	}
	network.applyBlock(placements...)
	events := network.applyBlock(replacements...)
	if count := network.chain.State().CountOrders(); count != orderCount-len(replacements) ||
		len(events.Rejections) != 2*len(replacements) {
		t.Errorf("found %d open orders and %d rejections after %d cancellations",
			count, len(events.Rejections), len(replacements))
	}
}

func TestDustPayoutsDelayNeitherAWithdrawalNorARotation(t *testing.T) {
	network := newTestNetwork(t, replaytest.NewGenesis(4, 2))
	transactions := []ledger.IncludedTransaction{
		network.NewOperations(replaytest.OwnerKey(0).Address(), protocol.Unbond{}),
		network.NewDeposit(alice, replaytest.Coin, 2*unit, ""),
		network.NewOperations(alice, slices.Repeat([]protocol.Operation{protocol.Withdraw{Amount: 1, To: alice}}, 2_000)...),
	}
	for index := range 2_000 {
		transactions = append(transactions, network.NewDeposit(newNumberedAddress(index), replaytest.Coin, 1, "unreadable"))
	}
	network.applyBlock(transactions...)

	transactions = slices.Concat(network.includeOutstandingBatches(), network.NewHeartbeats(network.chain.Final()))
	withdrawal := network.NewDeposit(bob, replaytest.Coin, 50*unit, "withdraw 50 COIN")
	sealed := network.applyBlock(append(transactions, withdrawal)...).Sealed
	isToBob := func(p payout.Payout) bool { return p.To == bob }
	if len(sealed) != 2 || !sealed[0].IsRotation() || !slices.ContainsFunc(sealed[1].Payouts, isToBob) {
		t.Fatalf("block sealed %d batches, expected a rotation and a batch that pays bob", len(sealed))
	}
	if version := sealed[1].Transaction.AuthorityVersion; version != 1 {
		t.Errorf("batch after the rotation names authority version %d, expected 1", version)
	}
	for range 4_000 / ledger.TransfersPerBlockMax {
		network.applyBlock(network.includeOutstandingBatches()...)
	}
	if state := network.chain.State(); state.GetExposure().Unpaid[replaytest.Coin] != 0 ||
		len(state.Signers().Active().Members) != 3 {
		t.Errorf("payouts or the rotation did not complete: %+v", state.Payouts().GetStats())
	}
}

func TestWashTradesDoNotMoveTheLimit(t *testing.T) {
	network := newTestNetwork(t, replaytest.NewGenesis(3, 2))
	expected := network.applyBlock(network.NewDeposit(alice, replaytest.Coin, 1_000_000*unit, ""),
		network.NewOperations(alice, protocol.PlaceOrder{ID: 1, Market: replaytest.ORECoin, Price: unit, Quantity: 4_000 * unit})).Exposure
	for _, price := range []uint64{1, 1, 400_000 * unit, 400_000 * unit} {
		events := network.applyBlock(
			network.NewOperations(bob, protocol.PlaceOrder{Side: protocol.Sell, Price: price, Quantity: unit}),
			network.NewOperations(alice, protocol.PlaceOrder{Price: price, Quantity: unit}))
		if actual := events.Exposure; len(events.Trades) != 1 || actual.HeldValue != expected.HeldValue ||
			actual.Prices != expected.Prices {
			t.Fatalf("after %d trades at %d the exposure is %+v, expected %+v", len(events.Trades), price, actual, expected)
		}
	}
}

func TestSpamFromManyAccountsAddsNoState(t *testing.T) {
	const senderCount = 5_000
	network := newTestNetwork(t, replaytest.NewGenesis(3, 2))
	var transactions []ledger.IncludedTransaction
	for index := range senderCount {
		transactions = append(transactions, network.NewOperations(newNumberedAddress(index),
			protocol.PlaceOrder{Price: unit, Quantity: unit}, protocol.Bond{Amount: replaytest.Bond},
			protocol.Withdraw{Amount: 1, To: alice},
			protocol.TransferToken{Asset: replaytest.KAL, Amount: 1, To: newNumberedAddress(index + 1)}))
	}
	events, state := network.applyBlock(transactions...), network.chain.State()
	if len(events.Rejections) != 4*senderCount || state.CountAccounts() != 2 ||
		len(state.Signers().Operators()) != 3 || len(events.Sealed) > 0 {
		t.Errorf("found %d rejections, %d accounts and %d batches",
			len(events.Rejections), state.CountAccounts(), len(events.Sealed))
	}
}

func TestLowerCollateralOfAPendingRotationEvictsAtOnce(t *testing.T) {
	genesis := replaytest.NewGenesis(4, 2)
	genesis.Parameters[protocol.AccountShareBasisPoints] = protocol.BasisPointsPerUnit
	network := newTestNetwork(t, genesis)
	network.applyBlock(network.NewDeposit(alice, replaytest.USD, 9_000*unit, "buy 9000 KAL @ 1"))
	network.applyBlock(network.NewOperations(replaytest.OwnerKey(0).Address(), protocol.Unbond{}))
	events := network.applyBlock(network.NewHeartbeats(network.chain.Final())...)
	if len(events.Queued) != 1 || events.Queued[0].Amount != 9_000*unit || events.Exposure.Collateral != replaytest.Bond {
		t.Errorf("queued %+v at collateral %d, expected a refund of the whole bid",
			events.Queued, events.Exposure.Collateral)
	}
}
