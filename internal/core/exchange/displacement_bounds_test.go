package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// newDisplacementGenesis has a limit of 60,000 KAL, of which each market's share is 5,000.
func newDisplacementGenesis() *protocol.Genesis {
	return setCollateral(newFundedGenesis(8, newNumberedAddress), 60_000*unit)
}

func TestDisplacementTakesNoLotThatItsMarketNeedsForItsShare(t *testing.T) {
	for lotSize, expectedHeld := range map[uint64]uint64{7_500 * unit: 30_000 * unit, 15_000 * unit: 60_000 * unit} {
		genesis := newDisplacementGenesis()
		genesis.Markets[replaytest.KALCoin].LotSize = lotSize
		network := newFullNetwork(t, genesis)
		network.applyBlock(network.newBid(4, replaytest.ASHUSD, 250, unit))
		require.Equal(t, expectedHeld, network.getHeldCoins(0))
	}
}

// The first bid reduces a standing one and is cancelled. A bid of the same block takes its room, which entitles the third to nothing.
func TestReducedPartOfABidNoLongerCountsAsStanding(t *testing.T) {
	network := newFullNetwork(t, newDisplacementGenesis())
	block := network.applyBlock(network.newBid(4, replaytest.ASHUSD, 250, 1_000*unit),
		network.NewOperations(newNumberedAddress(4), protocol.CancelAll{Market: replaytest.ASHUSD}),
		network.newBid(5, replaytest.KALUSD, unit, 1_000*unit), network.newBid(6, replaytest.ASHUSD, 250, 500*unit))
	require.Equal(t, []protocol.Reason{protocol.ReasonCustodyLimit}, listRejectionReasons(block))
	require.Equal(t, 56_000*unit, network.getHeldCoins(0))
}

// The standing bids leave room for 500 KAL, which a bid of the same block takes.
func TestStandingBidsOfItsOwnMarketCountOnceAgainstANewBid(t *testing.T) {
	network := newTestNetwork(t, newDisplacementGenesis())
	network.applyBlock(network.newBid(0, replaytest.KALCoin, 4*unit, 60_000*unit), network.newBid(1, replaytest.KALUSD, unit, 13_500*unit),
		network.newBid(2, replaytest.ORECoin, 2*unit, 60_000*unit), network.newBid(3, replaytest.OREUSD, 500, 15_000*unit),
		network.newBid(4, replaytest.ASHUSD, 250, 1_000*unit))
	network.applyBlock()
	block := network.applyBlock(network.newBid(5, replaytest.KALUSD, unit, 500*unit), network.newBid(6, replaytest.ASHUSD, 250, 500*unit))
	require.Equal(t, []protocol.Reason{protocol.ReasonCustodyLimit}, listRejectionReasons(block))
	require.Equal(t, 60_000*unit, network.getHeldCoins(0))
}
