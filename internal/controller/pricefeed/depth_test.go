package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// newDustChain returns a chain with levelCount asks of one base unit, at the prices from levelCount on.
func newDustChain(levelCount uint64) (*replay.Chain, *replaytest.Producer) {
	const ordersPerBlock = 1 << 10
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
	return chain, producer
}

// CORE-90: each block copied every level of a side on which only the last level completes the quantity.
func TestSearchOfAPriceDoesNotReadEveryLevel(t *testing.T) {
	const levelCount, cancelCount = 1 << 16, 1 << 10
	chain, producer := newDustChain(levelCount)
	var changes blockChanges
	for round := range uint64(3) {
		var cancels []protocol.Operation
		for id := round * cancelCount; id < (round+1)*cancelCount; id++ {
			cancels = append(cancels, protocol.CancelOrder{ID: id})
		}
		changes.loadBlock(require.Value(chain.Apply(producer.Produce(producer.NewOperations(replaytest.TraderAddress(0), cancels...)))))
		levels := chain.State().GetDepth(0, protocol.Sell, levelCount)
		price, _ := changes.findStandingPrice(chain.State(), 0, protocol.Sell, uint64(len(levels)))
		require.Equal(t, levels[len(levels)-1].Price, price)
		if round > 0 && changes.depth.ReadLevelCount > levelCount/16 {
			t.Errorf("the search after %d cancels read %d of %d levels", cancelCount, changes.depth.ReadLevelCount, len(levels))
		}
	}
}

// BenchmarkDustLevels searches a side on which only the last of a million price levels completes the quantity.
func BenchmarkDustLevels(b *testing.B) {
	const levelCount = 1 << 20
	chain, _ := newDustChain(levelCount)
	var changes blockChanges
	changes.loadBlock(new(event.Block))
	b.ReportAllocs()
	for b.Loop() {
		price, _ := changes.findStandingPrice(chain.State(), 0, protocol.Sell, levelCount)
		require.Equal[uint64](b, 2*levelCount-1, price)
	}
}
