package exchange_test

import (
	"math"
	"reflect"
	"runtime"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Each block replaces the previous one, so every kind is also undone. It is not parallel, because it sets GOMAXPROCS.
func TestMassClosuresOnFourCoresEqualSingleClosuresOnOne(t *testing.T) {
	const traderCount, ordersPerTrader, dueHeight = 1_200, 3, 2
	genesis := newFundedGenesis(traderCount, newNumberedAddress)
	network := newTestNetwork(t, genesis)
	sequential := require.Value(replay.New(genesis))
	sequential.State().SetConcurrentClosureCountMin(math.MaxInt)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	applyToBoth := func(transactions ...ledger.IncludedTransaction) *event.Block {
		encoded := network.Produce(transactions...)
		runtime.GOMAXPROCS(1)
		expected := require.Value(sequential.Apply(encoded))
		runtime.GOMAXPROCS(4)
		actual := require.Value(network.chain.Apply(encoded))
		if !reflect.DeepEqual(expected, actual) {
			t.Fatalf("the events or the state hashes of block %d differ", actual.Height)
		}
		require.Value(exchange.Restore(genesis, network.chain.State().EncodeSnapshot()))
		return actual
	}
	// newBook has bids in two markets, several at each price. The first trader has as many as a third of the others.
	newBook := func(expiryHeight uint64, operations ...protocol.Operation) (transactions []ledger.IncludedTransaction) {
		for trader := range traderCount {
			for index := range ordersPerTrader + 1 {
				id := uint64(trader*(ordersPerTrader+1) + index)
				bid := protocol.PlaceOrder{ID: id, Market: protocol.MarketID(id % 3 / 2), Price: unit + id*7%500, Quantity: 1 + id%5, ExpiryHeight: expiryHeight}
				owner := newNumberedAddress(trader * min(index, 1))
				transactions = append(transactions, network.NewOperations(owner, append([]protocol.Operation{bid}, operations...)...))
			}
		}
		return transactions
	}
	for _, test := range []struct {
		reason             protocol.Reason
		book, transactions []ledger.IncludedTransaction
	}{
		{protocol.ReasonExpired, newBook(dueHeight), nil},
		{protocol.ReasonScheduledCancel, newBook(0, protocol.ScheduleCancelAll{Height: dueHeight}), nil},
		{protocol.ReasonCancelled, newBook(0), []ledger.IncludedTransaction{
			network.NewOperations(newNumberedAddress(0), protocol.CancelAll{Market: protocol.AllMarkets}),
		}},
		{protocol.ReasonEvicted, newBook(0), network.newPriceFeeds(replaytest.KALCoin, 1)},
	} {
		require.Equal(t, 0, len(applyToBoth(test.book...).Rejections))
		closed := applyToBoth(test.transactions...).Orders
		if len(closed) < 1_024 || closed[0].Reason != test.reason {
			t.Fatalf("the block closed %d orders, expected at least 1,024 with reason %s", len(closed), test.reason)
		}
		network.Fork(1)
		applyToBoth(test.transactions...)
		network.Fork(2)
	}
}
