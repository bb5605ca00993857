package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var pausedAsk = protocol.PlaceOrder{ID: 1, Side: protocol.Sell, Price: 4 * unit, Quantity: 5 * unit}

// countBlocksWithoutTrade sends a bid for the best ask in each block, and returns the number of blocks that reject it.
func (n *testNetwork) countBlocksWithoutTrade(t *testing.T, afterBlock func()) (count int) {
	for ; count < 100; count++ {
		block := n.applyUnchecked(append(n.newHeartbeats(), n.newBid(1, replaytest.KALCoin, 4*unit, 4*unit))...)
		if len(block.Trades) > 0 {
			break
		}
		require.Equal(t, protocol.ReasonMatchingPaused, block.Rejections[len(block.Rejections)-1].Reason)
		afterBlock()
	}
	return count
}

func TestNoOrderTradesAfterAHalt(t *testing.T) {
	for name, test := range map[string]struct {
		rulesVersion, intervalMs uint64
		profile                  ledger.Profile
		gapMs                    int64
		expectedBlocks           int
	}{
		"short gap":   {5, 3_000, ledger.ProfileStandard, 14_999, 0},
		"standard":    {5, 3_000, ledger.ProfileStandard, 15_000, 1 + 6},
		"fast":        {5, 250, ledger.ProfileFast, 15_000, 1 + 36},
		"slow ledger": {5, 12_000, ledger.ProfileStandard, 24_000, 0},
		"version 4":   {4, 3_000, ledger.ProfileStandard, 60_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			genesis := newAmendmentGenesis(test.rulesVersion)
			genesis.SetProfile(test.profile)
			network := newTestNetwork(t, genesis)
			network.IntervalMs = test.intervalMs
			network.ClockOffsetMs = ledger.DayMs // The first block ends no halt.
			last := network.applyAccepted(network.NewOperations(newNumberedAddress(0), pausedAsk))
			network.ClockOffsetMs += int64(last.Source.TimestampMs) + test.gapMs - int64(network.NextTimestampMs())
			require.Equal(t, test.expectedBlocks, network.countBlocksWithoutTrade(t, func() {}))
		})
	}
}

func TestPauseEndsWhileLedgerTimeStandsStill(t *testing.T) {
	network := newTestNetwork(t, newAmendmentGenesis(5))
	network.applyAccepted(network.NewOperations(newNumberedAddress(0), pausedAsk))
	network.ClockOffsetMs = ledger.DayMs
	require.Equal(t, 1+6, network.countBlocksWithoutTrade(t, func() { network.ClockOffsetMs -= ledger.DefaultIntervalMs }))
}

func TestCancelSentDuringAHaltWinsOverAnEarlierTaker(t *testing.T) {
	network, maker := newTestNetwork(t, newAmendmentGenesis(5)), newNumberedAddress(0)
	network.applyAccepted(network.NewOperations(maker, pausedAsk))
	network.ClockOffsetMs = ledger.MinuteMs
	block := network.applyUnchecked(network.newBid(1, replaytest.KALCoin, 4*unit, 4*unit), network.NewOperations(maker,
		protocol.CancelOrder{ID: 1}, protocol.Withdraw{Asset: replaytest.Coin, Amount: unit, To: maker},
		protocol.PlaceOrder{ID: 2, Side: protocol.Sell, Price: 5 * unit, Quantity: unit}))
	require.Equal(t, []int{0, 1, 1}, []int{len(block.Trades), len(block.Rejections), len(block.Queued)})
	require.Equal(t, 6, network.chain.State().CountPausedBlocks())
}
