package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCustodyCapIsTheLowerOfTheAmountAndTheMultipleOfTheBonds(t *testing.T) {
	// A theft needs all three bonds of 100 KAL, and KAL costs 1 USD.
	for _, test := range []struct{ amount, basisPoints, expectedCap uint64 }{
		{0, 10_000, 300 * unit}, {0, 25_000, 750 * unit}, {200 * unit, 10_000, 200 * unit}, {400 * unit, 5_000, 150 * unit},
	} {
		genesis := setCollateral(replaytest.NewGenesis(3, 1), 100*unit)
		genesis.Parameters[protocol.BondMin] = 1
		genesis.Parameters[protocol.CustodyCap], genesis.Parameters[protocol.CustodyCapBasisPoints] = test.amount, test.basisPoints
		network := newTestNetwork(t, genesis)
		events := network.applyBlock(network.NewDeposit(buyer, replaytest.USD, test.expectedCap, ""), network.NewDeposit(buyer, replaytest.USD, 1, ""))
		require.Equal(t, protocol.ReasonNone, events.Deposits[0].RefundReason)
		require.Equal(t, protocol.ReasonCustodyCap, events.Deposits[1].RefundReason)
	}
}

func TestRulesVersion4RejectsAVoteOnALaterParameter(t *testing.T) {
	genesis := newListingGenesis()
	genesis.Parameters[protocol.RulesVersion] = 4
	network := newTestNetwork(t, genesis)
	for parameter := genesis.Parameters.CountDefined(); parameter < protocol.ParameterCount; parameter++ {
		vote := protocol.Vote{Parameter: parameter, Value: genesis.Parameters[parameter], ActivationHeight: 1 << 30}
		require.Equal(t, []protocol.Reason{protocol.ReasonInvalidVote}, network.listRejectionReasons(genesis.Operators[0].Owner, vote))
	}
}
