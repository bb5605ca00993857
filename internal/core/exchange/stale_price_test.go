package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// newStaleNetwork returns a network of ten equal signers, with a limit of 4,000 COIN at a stale price of 4. The
// first signers have just reported one of prices each.
func newStaleNetwork(t *testing.T, rulesVersion uint64, prices ...uint64) *testNetwork {
	genesis := newFundedGenesis(4, newNumberedAddress)
	genesis.Operators = replaytest.NewGenesis(10, 0).Operators
	genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.AccountShareBasisPoints] = rulesVersion, protocol.BasisPointsPerUnit
	network := newTestNetwork(t, setCollateral(genesis, 200*unit))
	for !network.chain.State().Signers().IsPriceStale() {
		network.applyUnchecked()
	}
	for index, price := range prices {
		network.applyAccepted(network.newPriceFeeds(replaytest.KALCoin, price)[index])
	}
	return network
}

// tryBid reports whether a bid that holds amount of COIN rests.
func (n *testNetwork) tryBid(trader int, amount uint64) bool {
	return len(n.applyUnchecked(n.newBid(trader, replaytest.KALCoin, unit, amount)).Rejections) == 0
}

func TestMajorityWithoutAQuorumAdmitsBidsUpToHalfOfTheLimit(t *testing.T) {
	const price, half = 4 * unit, 2 * unit
	for name, test := range map[string]struct {
		rulesVersion uint64
		prices       []uint64
		isAdmitted   bool
	}{
		"majority":               {5, []uint64{price, price, price, half, half, half}, true},
		"half of the weight":     {5, []uint64{price, price, price, price, price}, false},
		"one reports below half": {5, []uint64{price, price, price, price, price, half - 1}, false},
		// Three of these six would set a median.
		"minority reports 0.001": {5, []uint64{1, 1, 1, price, price, price}, false},
		"version 4":              {4, []uint64{price, price, price, price, price, price}, false},
	} {
		t.Run(name, func(t *testing.T) {
			network := newStaleNetwork(t, test.rulesVersion, test.prices...)
			require.Equal(t, []bool{false, test.isAdmitted}, []bool{network.tryBid(0, 2_004*unit), network.tryBid(0, 2_000*unit)})
			require.Equal(t, price, network.chain.State().Signers().Prices()[replaytest.KALCoin])
		})
	}
}

func TestBidsKeepWhatTheyGainedOnceTheMajorityIsSilent(t *testing.T) {
	const price = 4 * unit
	network := newStaleNetwork(t, 5, price, price, price, price, price, price)
	network.applyAccepted(network.newBid(0, replaytest.KALCoin, unit, 1_000*unit))
	for network.chain.State().Signers().IsHalfPriceConfirmed() {
		network.applyUnchecked()
	}
	network.applyAccepted(network.NewOperations(newNumberedAddress(0), protocol.CancelAll{Market: protocol.AllMarkets}))
	require.Equal(t, []bool{false, true}, []bool{network.tryBid(1, 1_004*unit), network.tryBid(1, 1_000*unit)})
}
