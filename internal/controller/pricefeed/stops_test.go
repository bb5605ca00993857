package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// Each stop triggers after the operations of one block, and its ask expires before those of the next.
func TestTriggeredAsksThatNobodyCanTakeDoNotMoveThePrice(t *testing.T) {
	t.Parallel()
	const intervalMs, durationMs = 3_000, 60_000
	n := startFundedNetwork(t)
	n.sendTransaction(0, n.newOrder(kalCoin, protocol.Sell, 5_000, unit))
	for range 2 * WindowSamples {
		stop := n.newOrder(kalCoin, protocol.Sell, 1_000, askDepth)
		stop.Type, stop.TriggerPrice = protocol.StopOrder, 5_000
		stop.Deadline = protocol.NewDeadline(n.NextTimestampMs()+2*intervalMs-durationMs, durationMs)
		n.sendTransaction(adversary, stop)
		bid := n.newOrder(kalCoin, protocol.Buy, 1_000, unit)
		bid.TimeInForce = protocol.ImmediateOrCancel
		n.sendTransaction(taker, bid)
		n.produceBlocks(1)
		require.Equal(t, 0, len(n.head.Trades))
	}
	require.Equal(t, 1_000, n.chain.State().GetDepth(kalCoin, protocol.Sell, 1)[0].Price)
	n.expectPrices(4_000, 1_000)
}
