package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// BenchmarkDustLevels measures the time.
func TestExpectedFailureSearchOfAPriceDoesNotCopyEveryLevel(t *testing.T) {
	const levelCount, ordersPerBlock = 1 << 14, 1 << 10
	genesis := replaytest.NewGenesis(3, 1)
	chain, producer := require.Value(replay.New(genesis)), replaytest.NewProducer(genesis)
	for first := uint64(0); first < levelCount; first += ordersPerBlock {
		asks := make([]protocol.Operation, ordersPerBlock)
		for index := range asks {
			asks[index] = protocol.PlaceOrder{ID: first + uint64(index), Side: protocol.Sell, Price: levelCount + first + uint64(index), Quantity: 1}
		}
		require.Value(chain.Apply(producer.Produce(producer.NewOperations(replaytest.TraderAddress(0), asks...))))
	}
	var changes blockChanges
	changes.loadBlock(new(event.Block))
	_, found := changes.findStandingPrice(chain.State(), 0, protocol.Sell, levelCount)
	require.Equal(t, true, found)
	require.ExpectedFailure(t, "CORE-90", len(changes.levelBuffer) == levelCount)
}
