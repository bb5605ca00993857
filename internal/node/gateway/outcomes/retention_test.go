package outcomes

import (
	"runtime"
	"testing"
	"weak"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestRetainedOutcomeFreesItsBlockAndEndsAtAGap(t *testing.T) {
	network, trader := historytest.NewNetwork(t), replaytest.TraderAddress(0)
	index := newTestIndex(network.Genesis)
	withdraw := protocol.Withdraw{Asset: replaytest.Coin, Amount: 2000, To: trader}
	withdrawals := network.NewOperations(trader, withdraw, withdraw)
	id := withdrawals.ComputeID(replaytest.ChainID)
	index.addEvents(network.ApplyBlock(network.NewDeposit(trader, replaytest.Coin, 9000, ""), withdrawals))
	firstPayout, blockPayouts := index.blocks[0].Queued[0], weak.Make(&index.blocks[0].Queued[0])
	for range blocksMax {
		index.addEvents(network.ApplyBlock())
	}
	runtime.GC()
	require.Equal(t, true, blockPayouts.Value() == nil)
	require.Equal(t, false, &index.retained[id].Operations[0].Payload[0] == &network.Events[0].Source.Transactions[1].Operations[0].Data[0])

	index.forgetPayouts([]history.Payout{firstPayout})
	require.Equal(t, 1, index.FindHeight(id))
	network.ApplyBlock()
	index.addEvents(network.ApplyBlock())
	require.Equal(t, 0, index.FindHeight(id))
}

func TestFinalHeightDoesNotFallDuringAFork(t *testing.T) {
	network := historytest.NewNetwork(t)
	index := newTestIndex(network.Genesis)
	for count := range 5 {
		if count == 4 {
			network.Fork(ledger.FinalityDepth)
		}
		index.addEvents(network.ApplyBlock())
	}
	require.Equal(t, 2, index.GetFinalHeight())
}

func TestOnlyTheEvictedOrderHasTheRefundAndEveryOperationCounts(t *testing.T) {
	network, trader := historytest.NewNetwork(t), replaytest.TraderAddress(0)
	newBid := func(id uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: id, Market: replaytest.KALCoin, Side: protocol.Buy, Price: 4_000, Quantity: 1_000_000}
	}
	orders := network.NewOperations(trader, newBid(1), protocol.CancelOrder{ID: 1}, newBid(2), newBid(3))
	transfers := network.NewTransaction(trader, ledgertest.NewTransfers(2, ledger.Address{1}, 1)...)
	transactions := []ledger.IncludedTransaction{network.NewDeposit(trader, replaytest.Coin, 4_000_000, ""), orders, transfers}
	for operator := range historytest.OperatorCount {
		transactions = append(transactions, network.NewOperations(replaytest.OwnerKey(operator).Address(), protocol.PriceFeed{Prices: []uint64{100, 0, 0, 0, 0, 0}}))
	}
	index, block := newTestIndex(network.Genesis), network.ApplyBlock(transactions...)
	index.addEvents(block)
	outcome, _ := index.Find(orders.ComputeID(replaytest.ChainID))
	require.Equal(t, true, !outcome.Effects[0].Order.IsRejected && outcome.Effects[0].Queued == nil && outcome.Effects[2].Queued != nil)
	require.Equal(t, 2, index.CountOperations(transfers.ComputeID(replaytest.ChainID)))
	require.Equal(t, true, index.blocks[0].recordCount > history.ExtractBlock(network.Genesis, block).Count())
}
