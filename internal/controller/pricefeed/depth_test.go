package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// BenchmarkDustLevels searches a side on which only the last of a million price levels completes the quantity.
func BenchmarkDustLevels(b *testing.B) {
	const levelCount, ordersPerBlock = 1 << 20, 1 << 10
	genesis := replaytest.NewGenesis(3, 1)
	genesis.Parameters[protocol.OrdersMax] = levelCount
	chain, producer := require.Value(replay.New(genesis)), replaytest.NewProducer(genesis)
	for first := uint64(0); first < levelCount; first += ordersPerBlock {
		var asks []protocol.Operation
		for id := first; id < first+ordersPerBlock; id++ {
			asks = append(asks, protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: levelCount + id*0x9E3779B1%levelCount, Quantity: 1})
		}
		require.Value(chain.Apply(producer.Produce(producer.NewOperations(replaytest.TraderAddress(0), asks...))))
	}
	var changes blockChanges
	changes.loadBlock(new(event.Block))
	b.ReportAllocs()
	for b.Loop() {
		price, _ := changes.findStandingPrice(chain.State(), 0, protocol.Sell, levelCount)
		require.Equal[uint64](b, 2*levelCount-1, price)
	}
}
