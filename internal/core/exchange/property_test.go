package exchange_test

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// allocatedTraderCount traders have tokens in genesis. One more starts without an account.
const allocatedTraderCount = 3

// operationGenerator draws operations from few traders, markets and ids, so that they interact.
type operationGenerator struct {
	*rapid.T
	prices, quantities, amounts *rapid.Generator[uint64]
}

func drawFrom[T any](t *rapid.T, label string, values ...T) T {
	return rapid.SampledFrom(values).Draw(t, label)
}

func (g operationGenerator) drawTrader() ledger.Address {
	return replaytest.TraderAddress(rapid.IntRange(0, allocatedTraderCount).Draw(g.T, "trader"))
}

func (g operationGenerator) drawCoin() protocol.AssetID {
	return drawFrom(g.T, "coin", replaytest.Coin, replaytest.USD)
}

func (g operationGenerator) drawOrder(height uint64) protocol.PlaceOrder {
	order := protocol.PlaceOrder{
		ID:     g.drawOrderID(),
		Market: drawFrom(g.T, "market", replaytest.KALCoin, replaytest.KALCoin, replaytest.ORECoin, replaytest.ASHUSD, replaytest.KALUSD),
		Side:   drawFrom(g.T, "side", protocol.Buy, protocol.Sell),
		TimeInForce: drawFrom(g.T, "time in force", 0, 0, 0, 0,
			protocol.ImmediateOrCancel, protocol.FillOrKill, protocol.PostOnly),
		Type:         drawFrom(g.T, "type", 0, 0, 0, 0, 0, protocol.MarketOrder),
		Quantity:     g.quantities.Draw(g.T, "quantity"),
		ExpiryHeight: drawFrom(g.T, "expiry height", 0, 0, 0, 0, height+2, height, height-1),
	}
	if order.Type == protocol.LimitOrder {
		order.Price = g.prices.Draw(g.T, "price")
	}
	if drawFrom(g.T, "has a stop", false, false, false, true) {
		return g.drawStop(order)
	}
	return order
}

// drawTimedOrder returns an order for the next block of network, whose sender's clock may be wrong.
func (g operationGenerator) drawTimedOrder(network *testNetwork) protocol.PlaceOrder {
	order := g.drawOrder(network.Height() + 1)
	clockErrorMs := drawFrom[int64](g.T, "clock error", 0, 0, 2_000, -4_000, protocol.ClockAheadMsMax, protocol.ClockAheadMsMax+1)
	durationMs := drawFrom[uint64](g.T, "duration", 60_000, 9_000, 6_001, 4_000, 1)
	order.Deadline = protocol.NewDeadline(uint64(int64(network.NextTimestampMs())+clockErrorMs), durationMs)
	return order
}

// drawAmendment returns the owner of one of orders and an amendment of it, which prefers one that has a fill.
func (g operationGenerator) drawAmendment(network *testNetwork, orders []exchange.Order) (ledger.Address, protocol.Operation) {
	filledOrders := slices.DeleteFunc(slices.Clone(orders), func(order exchange.Order) bool { return order.Remaining == order.Quantity })
	amended, order := drawFrom(g.T, "amended order", slices.Concat(filledOrders, filledOrders, orders)...), g.drawTimedOrder(network)
	keeps := drawFrom(g.T, "kept terms", protocol.KeepAllTerms, protocol.KeepReductionTerms, rapid.Map(rapid.Uint8Max(uint8(protocol.KeepAllTerms)),
		func(bits uint8) protocol.KeptTerms { return protocol.KeptTerms(bits) | protocol.KeepMarketAndSide }).Draw(g.T, "bits"))
	order.Market, order.Side = drawFrom(g.T, "market", amended.Market, amended.Market, order.Market), amended.Side
	order.Price = drawFrom(g.T, "new price", order.Price, protocol.CurrentPrice)
	order.Quantity = drawFrom(g.T, "new quantity", order.Quantity, protocol.RemainingQuantity, amended.Quantity, amended.Quantity-amended.Remaining)
	if keeps.Has(protocol.KeepFills) {
		order.ID = amended.ID
	}
	if keeps.Has(protocol.KeepExpiry) {
		order.ExpiryHeight, order.Deadline = 0, protocol.Deadline{}
	}
	return amended.Owner, protocol.ReplaceOrder{ID: amended.ID, Order: order, Keeps: keeps}
}

func (g operationGenerator) drawOrderID() uint64 { return rapid.Uint64Max(30).Draw(g.T, "id") }

// drawTransaction returns a sender and its operation for the next block of network.
func (g operationGenerator) drawTransaction(network *testNetwork) (ledger.Address, protocol.Operation) {
	switch kind, orders := rapid.IntRange(0, 10).Draw(g.T, "kind"), listOrdersBySequence(network.chain.State()); {
	case kind == 3 && len(orders) > 0:
		return g.drawAmendment(network, orders)
	case kind == 10:
		return g.drawGrantTransaction(network.Height() + 1)
	case kind == 5:
		return g.drawLadder(orders)
	case kind == 8:
		return g.drawTrader(), g.drawSwap()
	case kind == 4:
		return g.drawTrader(), g.drawTimedOrder(network)
	default:
		return g.drawTrader(), g.drawOperation(network.Height() + 1)
	}
}

func listOrdersBySequence(state *exchange.State) []exchange.Order {
	return slices.SortedFunc(state.Orders(), func(a, b exchange.Order) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

func (g operationGenerator) drawOperation(height uint64) protocol.Operation {
	switch rapid.IntRange(0, 15).Draw(g.T, "operation") {
	case 9, 10:
		order := g.drawOrder(height)
		order.Quantity = drawFrom(g.T, "new quantity", order.Quantity, order.Quantity, protocol.RemainingQuantity)
		order.Price = drawFrom(g.T, "new price", order.Price, order.Price, protocol.CurrentPrice)
		return protocol.ReplaceOrder{ID: g.drawOrderID(), Order: order}
	case 11:
		return protocol.CancelOrder{ID: g.drawOrderID()}
	case 12:
		return protocol.CancelAll{Market: drawFrom(g.T, "market", replaytest.ORECoin, protocol.AllMarkets)}
	case 13:
		return protocol.Withdraw{Asset: g.drawCoin(), Amount: g.amounts.Draw(g.T, "amount"), To: g.drawTrader()}
	case 15:
		return drawFrom[protocol.Operation](g.T, "issuance or order", g.drawOrder(height), protocol.IssueToken{Asset: replaytest.ASH, Amount: g.amounts.Draw(g.T, "amount")})
	case 14:
		return protocol.TransferToken{Asset: replaytest.KAL, Amount: g.amounts.Draw(g.T, "amount"), To: g.drawTrader()}
	default:
		return g.drawOrder(height)
	}
}

// drawFork sometimes makes the next block replace non-final ones, and reports whether it did.
func drawFork(t *rapid.T, network *testNetwork) bool {
	depth := min(drawFrom(t, "fork depth", 0, 0, 0, 0, 1, 2), int(network.Height()-network.chain.Final().Height))
	if depth > 0 {
		network.Fork(depth)
	}
	return depth > 0
}

func TestStateMachineAgreesWithTheReference(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		genesis := replaytest.NewGenesis(3, allocatedTraderCount)
		genesis.Parameters[protocol.BondMin], genesis.Parameters[protocol.AccountShareBasisPoints] = 1, 7_000
		genesis.Parameters[protocol.OrdersMax] = drawFrom[uint64](t, "orders_max", 250_000, 250_000, 24, 8, 3)
		genesis.Parameters[protocol.ClosingNoticeBlocks] = 1
		genesis.Parameters[protocol.CustodyCapBasisPoints] = drawFrom[uint64](t, "custody_cap_basis_points", 0, 0, 0, 150_000)
		for index := range genesis.Operators {
			genesis.Operators[index].Bond = 2 * unit
		}
		for index := range genesis.Allocations {
			genesis.Allocations[index].Balances = slices.Repeat([]uint64{12 * unit}, len(genesis.Assets))
		}
		if basisPoints := drawFrom[uint64](t, "listed basis points", 0, 0, 2_500, 700); basisPoints > 0 {
			convertASHToListed(genesis, 60*unit, basisPoints)
			genesis.Parameters[protocol.NoticeBlocks] = 1
		}
		genesis.Predecessors = drawFrom(t, "predecessors", nil, []ledger.Address{replaytest.TraderAddress(1)})
		if drawFrom(t, "is on an EVM chain", false, false, false, true) {
			replaytest.ConvertToEVM(genesis)
		}
		generator := operationGenerator{
			T:      t,
			prices: rapid.SampledFrom([]uint64{250, 333, 251, 270, 999, 1_005, 7}),
			quantities: rapid.OneOf(rapid.Uint64Range(3, 20),
				rapid.Uint64Range(995, 1_005), rapid.Uint64Range(3_000, 6_000)),
			amounts: rapid.Uint64Range(1, 20*unit),
		}
		network, models := newTestNetwork(t, genesis), []reference{newReference(genesis)}
		models[0].triggerCount = drawFrom(t, "trigger count", 1, 2, models[0].triggerCount)
		network.chain.State().SetTriggerCount(models[0].triggerCount)
		for range 10 {
			var transactions []ledger.IncludedTransaction
			if !drawFork(t, network) && rapid.Bool().Draw(t, "executes batches") {
				transactions = network.includeOutstandingBatches()
			}
			model := models[network.Height()].clone()
			events := applyRandomBlock(generator, network, &model, transactions)
			compareWithReference(t, network.chain.State(), events, &model)
			models = append(models[:network.Height()], model)
		}
		checkOtherNodesAgree(t, network, models[0].triggerCount)
		if genesis.EVM == nil && drawFrom(t, "closes", false, false, true) { // A closing on an EVM chain needs payment reports.
			compareClosing(t, network, &models[network.Height()])
		}
	})
}

// applyRandomBlock applies the same random operations to network and model, and compares their rejections.
func applyRandomBlock(
	g operationGenerator, network *testNetwork, model *reference, transactions []ledger.IncludedTransaction,
) *event.Block {
	network.ClockOffsetMs += drawFrom[int64](g.T, "clock jump", 0, 0, 0, 0, 5_000, -2_999)
	if network.Height() == 7 {
		network.ClockOffsetMs += drawFrom[int64](g.T, "halt", 0, 0, 12_000)
	}
	model.beginBlock(network.NextTimestampMs())
	var rejected, expectedRejected []int
	for range rapid.IntRange(10, 25).Draw(g.T, "operation count") {
		sender, operation := g.drawConditionalTransaction(network)
		if !model.applyOperation(sender, operation) {
			expectedRejected = append(expectedRejected, len(transactions))
		}
		transactions = append(transactions, network.newModelTransaction(sender, operation))
	}
	transactions = append(transactions, g.drawListingVotes(network, model)...)
	deposited, amount := holding{g.drawTrader(), g.drawCoin()}, g.amounts.Draw(g.T, "deposit")
	if !model.applyDeposit(deposited, amount, network.observations[network.Height()].supplies, transactions) {
		expectedRejected = append(expectedRejected, len(transactions))
	}
	transactions = append(transactions, network.NewDeposit(deposited.Owner, deposited.Asset, amount, ""))
	market := drawFrom(g.T, "feed market", replaytest.KALCoin, replaytest.KALUSD)
	transactions = append(transactions,
		network.newPriceFeeds(market, drawFrom[uint64](g.T, "feed price", 4_000, 1_500, 700, 90))...)

	events := network.applyBlock(transactions...)
	model.endBlock(events.Exposure.Prices)
	for _, rejection := range events.Rejections {
		rejected = append(rejected, int(rejection.Cause.TransactionIndex))
	}
	if !slices.Equal(rejected, expectedRejected) {
		g.Fatalf("rejections are %v, expected those of transactions %v", events.Rejections, expectedRejected)
	}
	return events
}

func compareWithReference(t *rapid.T, state *exchange.State, events *event.Block, model *reference) {
	var trades []referenceTrade
	for _, trade := range events.Trades {
		trades = append(trades, referenceTrade{
			trade.Maker.OrderSequence, trade.Taker.OrderSequence, trade.Price, trade.Quantity, trade.Value,
		})
	}
	if !slices.Equal(trades, model.trades) {
		t.Fatalf("trades are %+v, expected %+v", trades, model.trades)
	}
	orders := listOrdersBySequence(state)
	if !slices.Equal(orders, model.orders) {
		t.Fatalf("open orders are %+v, expected %+v", orders, model.orders)
	}
	for key, expected := range model.available {
		if actual := state.GetAccount(key.Owner).Balances[key.Asset].Available; actual != expected {
			t.Fatalf("available balance of %+v is %d, expected %d", key, actual, expected)
		}
	}
	limitRefunds := map[holding]uint64{}
	for _, queued := range events.Queued {
		if queued.Kind == protocol.LimitRefund {
			limitRefunds[holding{queued.To, queued.Asset}] = queued.Amount
		}
	}
	if !maps.Equal(limitRefunds, model.limitRefunds) {
		t.Fatalf("limit refunds are %v, expected %v", limitRefunds, model.limitRefunds)
	}
}

// checkOtherNodesAgree replays the final branch on a node that saw no fork and that restarts from a
// snapshot at a random height.
func checkOtherNodesAgree(t *rapid.T, network *testNetwork, triggerCount int) {
	restartHeight := rapid.Uint64Range(1, network.Height()).Draw(t, "restart height")
	chain, err := replay.New(network.genesis)
	for height := uint64(1); height <= network.Height() && err == nil; height++ {
		chain.State().SetTriggerCount(triggerCount)
		_, err = chain.Apply(network.observations[height].encodedBlock)
		if expected, _ := network.chain.GetCheckpoint(height); err != nil || chain.Head() != expected {
			t.Fatalf("second node is at %+v with error %v, expected %+v", chain.Head(), err, expected)
		}
		if height == restartHeight {
			chain, err = replay.Restore(network.genesis, chain.State().EncodeSnapshot())
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestInvariantsHoldForExtremeAmountsAndMemos(t *testing.T) {
	t.Parallel()
	const amountMax = protocol.AmountMax
	rapid.Check(t, func(t *rapid.T) {
		genesis := replaytest.NewGenesis(3, allocatedTraderCount)
		genesis.Parameters[protocol.AccountShareBasisPoints] = protocol.BasisPointsPerUnit
		genesis.Parameters[protocol.PriceBandBasisPoints] = drawFrom[uint64](t, "band", protocol.BasisPointsPerUnit, 1)
		genesis.Parameters[protocol.CustodyCap] = drawFrom(t, "custody cap", 0, amountMax)
		genesis.Parameters[protocol.PayoutQueueMax] = 2
		for index := range genesis.Assets {
			genesis.Assets[index].Decimals = drawFrom[uint8](t, "decimals", protocol.DecimalsMax, 0, 3)
		}
		for index := range allocatedTraderCount {
			genesis.Operators[index].Bond = amountMax / 8
			genesis.Allocations[index].Balances = slices.Repeat([]uint64{amountMax / 5}, len(genesis.Assets))
		}
		values := rapid.SampledFrom([]uint64{
			1, amountMax / 7, 1e9, 1 << 30, 3, amountMax, 1<<32 + 1, amountMax + 1, 0, math.MaxUint64,
		})
		generator, network := operationGenerator{t, values, values, values}, newTestNetwork(t, genesis)
		for range 8 {
			drawFork(t, network)
			var transactions []ledger.IncludedTransaction
			for range 20 {
				sender, operation := generator.drawTransaction(network)
				transactions = append(transactions, network.NewOperations(sender, operation))
			}
			for range 3 {
				memo := drawFrom(t, "memo", "", "buy 1 KAL @ 1", "sell 1 KAL @ 1", "cancel all", "withdraw 1 COIN", "?")
				amount := drawFrom(t, "deposit", 1, 1e9, amountMax/2)
				transactions = append(transactions,
					network.NewDeposit(generator.drawTrader(), generator.drawCoin(), amount, memo))
			}
			network.applyBlock(
				append(transactions, network.newPriceFeeds(replaytest.KALCoin, values.Draw(t, "feed price"))...)...)
		}
		checkOtherNodesAgree(t, network, exchange.TriggersPerBlockMax)
	})
}
