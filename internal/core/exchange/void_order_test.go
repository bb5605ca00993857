package exchange_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// cancellationModel knows from operations and events alone which orders may trade.
type cancellationModel struct {
	// tradable is keyed by order sequence.
	tradable      map[uint64]event.Order
	switchHeights map[ledger.Address]uint64
}

func (m cancellationModel) clone() cancellationModel {
	return cancellationModel{maps.Clone(m.tradable), maps.Clone(m.switchHeights)}
}

func (m cancellationModel) beginBlock(height uint64) {
	maps.DeleteFunc(m.tradable, func(_ uint64, order event.Order) bool {
		return m.switchHeights[order.Owner] == height || (order.ExpiryHeight != 0 && order.ExpiryHeight < height)
	})
}

// checkOperation follows the operation in transaction index of block.
func (m cancellationModel) checkOperation(t *rapid.T, block *event.Block, index int, operation protocol.Operation) {
	cause, sender := event.Cause{TransactionIndex: int32(index)}, block.Source.Transactions[index].Sender
	for _, trade := range block.Trades {
		if _, isTradable := m.tradable[trade.Maker.OrderSequence]; trade.Cause == cause && !isTradable {
			t.Fatalf("trade %+v fills a cancelled or expired order", trade)
		}
	}
	for _, order := range block.Orders {
		if order.Cause == cause {
			m.checkOrderEvent(t, order)
		}
	}
	switch operation := operation.(type) {
	case protocol.ScheduleCancelAll:
		m.switchHeights[sender] = operation.Height
	case protocol.CancelAll:
		maps.DeleteFunc(m.tradable, func(_ uint64, order event.Order) bool {
			return order.Owner == sender && (operation.Market == protocol.AllMarkets || operation.Market == order.Market)
		})
	}
}

func (m cancellationModel) checkOrderEvent(t *rapid.T, order event.Order) {
	_, isTradable := m.tradable[order.Sequence]
	if (order.TimeInForce == protocol.FillOrKill && order.Status != event.OrderFilled) ||
		(order.TimeInForce == protocol.PostOnly && order.IsNew && order.Remaining != order.Quantity) ||
		(order.Reason == protocol.ReasonReplaced && !isTradable) {
		t.Fatalf("order %+v breaks its time in force, or was replaced after its cancellation", order)
	}
	delete(m.tradable, order.Sequence)
	if order.Status == event.OrderOpen {
		m.tradable[order.Sequence] = order
	}
}

// checkDepth compares the tradable depth with the orders that can trade in the next block.
func (m cancellationModel) checkDepth(t *rapid.T, state *exchange.State) {
	state.SetWorkLimits(math.MaxInt32)
	expected, actual := map[event.Level]uint64{}, map[event.Level]uint64{}
	for _, order := range m.tradable {
		expected[event.Level{Market: order.Market, Side: order.Side, Price: order.Price}] += order.Remaining
	}
	for market := range protocol.MarketID(len(state.Catalog().Markets)) {
		for _, side := range []protocol.Side{protocol.Buy, protocol.Sell} {
			for _, level := range state.GetTradableDepth(market, side, math.MaxInt, math.MaxUint64) {
				actual[event.Level{Market: market, Side: side, Price: level.Price}] = level.Quantity
			}
		}
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("tradable depth is %v, expected %v", actual, expected)
	}
}

func (g operationGenerator) drawCancellingOperation(height uint64) protocol.Operation {
	switch rapid.IntRange(0, 11).Draw(g.T, "kind") {
	case 10:
		return protocol.CancelAll{Market: drawFrom(g.T, "market", replaytest.KALCoin, protocol.AllMarkets)}
	case 11:
		return protocol.ScheduleCancelAll{Height: drawFrom(g.T, "switch height", height+1, height+2, 0)}
	default:
		return g.drawOperation(height)
	}
}

func TestCancelsTakeEffectAtOnceWhenBudgetsAreExhausted(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		genesis := newFundedGenesis(allocatedTraderCount+1, replaytest.TraderAddress)
		genesis.Markets = genesis.Markets[:3] // Each market adds to the cleanup budget.
		network := newTestNetwork(t, genesis)
		state := network.chain.State()
		workLimit := rapid.IntRange(1, 3).Draw(t, "work limit")
		generator := operationGenerator{t, rapid.Uint64Range(995, 1_005), rapid.Uint64Range(2, 900), rapid.Just[uint64](1)}
		models := []cancellationModel{{map[uint64]event.Order{}, map[ledger.Address]uint64{}}}
		for range 6 {
			state.SetWorkLimits(workLimit)
			drawFork(t, network)
			model := models[network.Height()].clone()
			var transactions []ledger.IncludedTransaction
			operations := make([]protocol.Operation, 40)
			for index := range operations {
				operations[index] = generator.drawCancellingOperation(network.Height() + 1)
				transactions = append(transactions, network.NewOperations(generator.drawTrader(), operations[index]))
			}
			block := network.applyBlock(transactions...)
			for index, operation := range operations {
				model.checkOperation(t, block, index, operation)
			}
			model.beginBlock(block.Height + 1)
			model.checkDepth(t, state)
			models = append(models[:block.Height], model)
		}
		model := models[network.Height()]
		state.SetWorkLimits(workLimit)
		for range state.CountOrders() + 2*allocatedTraderCount {
			model.beginBlock(network.applyUnchecked().Height + 1)
		}
		if state.CountOrders() != len(model.tradable) {
			t.Fatalf("%d orders remain after the backlog, expected %d", state.CountOrders(), len(model.tradable))
		}
	})
}

func TestVoidOrdersObstructOnlyTheirOwnSideAndHideTheQuotesBehindThem(t *testing.T) {
	network := newTestNetwork(t, newFundedGenesis(2, replaytest.TraderAddress))
	state := network.chain.State()
	state.SetWorkLimits(48) // Two for each side.
	newAsks := func(market protocol.MarketID, expiringCount int) []ledger.IncludedTransaction {
		return network.repeatOperations(alice, expiringCount+1, func(index uint64) protocol.Operation {
			return protocol.PlaceOrder{
				ID: index<<8 | uint64(market), Market: market, Side: protocol.Sell, Price: unit, Quantity: unit,
				ExpiryHeight: 2 + 9*(index/uint64(expiringCount)),
			}
		})
	}
	network.applyBlock(slices.Concat(newAsks(replaytest.ASHUSD, 100), newAsks(replaytest.KALUSD, 2))...)
	network.applyBlock()
	if len(state.GetTradableDepth(replaytest.ASHUSD, protocol.Sell, 1, 1)) != 0 ||
		len(state.GetTradableDepth(replaytest.KALUSD, protocol.Sell, 1, 1)) != 1 {
		t.Error("the tradable depth does not consist of the one ask that a taker can reach")
	}
	block := network.applyBlock(network.NewOperations(bob,
		protocol.PlaceOrder{Market: replaytest.ASHUSD, Price: unit, Quantity: unit},
		protocol.PlaceOrder{Market: replaytest.KALUSD, Price: unit, Quantity: unit}))
	if len(block.Trades) != 1 || block.Trades[0].Market != replaytest.KALUSD {
		t.Errorf("trades are %+v, expected one in KAL/USD", block.Trades)
	}
}
