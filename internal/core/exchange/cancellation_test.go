package exchange_test

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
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

// checkTriggers follows the stops that block triggered after its operations.
func (m cancellationModel) checkTriggers(t *rapid.T, block *event.Block) {
	if first := slices.IndexFunc(block.Orders, func(order event.Order) bool { return order.Reason == protocol.ReasonTriggered }); first >= 0 {
		for _, order := range block.Orders[first:] {
			m.checkOrderEvent(t, order)
		}
	}
}

func (m cancellationModel) checkOrderEvent(t *rapid.T, order event.Order) {
	_, isTradable := m.tradable[order.Sequence]
	if (order.TimeInForce == protocol.FillOrKill && order.Status != event.OrderFilled) ||
		(order.TimeInForce == protocol.PostOnly && order.IsNew && order.Remaining != order.Quantity) ||
		((order.Reason == protocol.ReasonReplaced || order.Reason == protocol.ReasonTriggered) && !isTradable) {
		t.Fatalf("order %+v breaks its time in force, or was replaced or triggered after its cancellation", order)
	}
	delete(m.tradable, order.Sequence)
	if order.Status == event.OrderOpen {
		m.tradable[order.Sequence] = order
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

// cancellationNetwork applies random blocks whose cancels and switches exceed workLimit.
type cancellationNetwork struct {
	*testNetwork
	generator operationGenerator
	workLimit int
	// models holds, for each height, the model at the start of the next block.
	models []cancellationModel
}

func newCancellationNetwork(t *rapid.T, rulesVersion uint64) *cancellationNetwork {
	genesis := newFundedGenesis(allocatedTraderCount+1, replaytest.TraderAddress)
	genesis.Markets = genesis.Markets[:3]
	genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.NoticeBlocks] = rulesVersion, 1
	return &cancellationNetwork{
		testNetwork: newTestNetwork(t, genesis),
		generator:   operationGenerator{t, rapid.Uint64Range(995, 1_005), rapid.Uint64Range(2, 900), rapid.Just[uint64](1)},
		workLimit:   rapid.IntRange(1, 3).Draw(t, "work limit"),
		models:      []cancellationModel{{map[uint64]event.Order{}, map[ledger.Address]uint64{}}},
	}
}

// applyRandomBlock returns the number of orders that are neither cancelled nor expired after the block.
func (n *cancellationNetwork) applyRandomBlock() (openCount int) {
	n.chain.State().SetWorkLimits(n.workLimit)
	drawFork(n.generator.T, n.testNetwork)
	model := n.models[n.Height()].clone()
	var transactions []ledger.IncludedTransaction
	operations := make([]protocol.Operation, 40)
	for index := range operations {
		operations[index] = n.generator.drawCancellingOperation(n.Height() + 1)
		transactions = append(transactions, n.NewOperations(n.generator.drawTrader(), operations[index]))
	}
	block := n.applyBlock(transactions...)
	for index, operation := range operations {
		model.checkOperation(n.generator.T, block, index, operation)
	}
	model.checkTriggers(n.generator.T, block)
	maps.DeleteFunc(model.tradable, func(_ uint64, order event.Order) bool { return order.ExpiryHeight == block.Height })
	openCount = len(model.tradable)
	model.beginBlock(block.Height + 1)
	n.models = append(n.models[:block.Height], model)
	return openCount
}

func TestCancelsExpiriesAndSwitchesCompleteInTheirBlock(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		network := newCancellationNetwork(t, protocol.SupportedRulesVersion)
		for range 6 {
			if expected := network.applyRandomBlock(); network.chain.State().CountOrders() != expected {
				t.Fatalf("%d orders rest, expected %d", network.chain.State().CountOrders(), expected)
			}
		}
	})
}

func TestSwitchBeyondTheLimitCancelsOrdersOfItsHeightAndNoLaterOnes(t *testing.T) {
	network := newTestNetwork(t, newFundedGenesis(9, replaytest.TraderAddress))
	state, idleTrader, maker := network.chain.State(), replaytest.TraderAddress(7), replaytest.TraderAddress(8)
	state.SetWorkLimits(1)
	transactions := network.repeatOperations(maker, 3, newMinimumAsk)
	for trader := range 9 {
		transactions = append(transactions, network.NewOperations(replaytest.TraderAddress(trader), protocol.ScheduleCancelAll{Height: 2}))
	}
	network.applyBlock(transactions...)
	require.Equal(t, 3, countClosed(network.applyBlock(), protocol.ReasonScheduledCancel))
	require.Equal(t, 0, state.GetControls(idleTrader).CancelAllHeight)
	network.applyBlock(network.NewOperations(idleTrader, newMinimumAsk(1)))
	for range 9 {
		network.applyBlock()
	}
	require.Equal(t, 1, state.CountOrders())
}

func TestOneBlockRemovesTheWholeBook(t *testing.T) {
	const orderCount = 250_000
	network := newDefaultSizeNetwork(t, protocol.OrdersMax, orderCount)
	network.applyAccepted(network.repeatOperations(alice, orderCount, func(id uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: 4 * unit, Quantity: 250, ExpiryHeight: 2}
	})...)
	sweep := protocol.PlaceOrder{ID: orderCount, TimeInForce: protocol.ImmediateOrCancel, Price: 4 * unit, Quantity: 250 * orderCount}
	replaceBlock := func(sender ledger.Address, operation protocol.Operation) *event.Block {
		network.Fork(int(network.Height() - 1))
		block := network.applyAccepted(network.NewOperations(sender, operation))
		require.Equal(t, 0, network.chain.State().CountOrders())
		return block
	}
	require.Equal(t, orderCount, len(replaceBlock(bob, sweep).Trades))
	require.Equal(t, orderCount, countClosed(replaceBlock(alice, sweep), protocol.ReasonSelfTrade))
	require.Equal(t, orderCount, countClosed(replaceBlock(alice, protocol.CancelAll{}), protocol.ReasonCancelled))
	require.Equal(t, orderCount, countClosed(replaceBlock(alice, protocol.NoOp{}), protocol.ReasonExpired))
}
