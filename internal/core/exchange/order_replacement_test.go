package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestAmendmentChangesOnlyWhatItNamesAfterAFillInItsBlock(t *testing.T) {
	for name, test := range map[string]struct {
		change                     protocol.PlaceOrder
		price, quantity, remaining uint64
		reason                     protocol.Reason
	}{
		"price":              {protocol.PlaceOrder{Price: 5 * unit}, 5 * unit, 5 * unit, 3 * unit, protocol.ReasonNone},
		"same quantity":      {protocol.PlaceOrder{Price: 5 * unit, Quantity: 5 * unit}, 5 * unit, 5 * unit, 3 * unit, protocol.ReasonNone},
		"smaller quantity":   {protocol.PlaceOrder{Quantity: 4 * unit}, 4 * unit, 4 * unit, 2 * unit, protocol.ReasonNone},
		"filled quantity":    {protocol.PlaceOrder{Quantity: 2 * unit}, 4 * unit, 5 * unit, 3 * unit, protocol.ReasonInvalidQuantity},
		"excessive quantity": {protocol.PlaceOrder{Quantity: protocol.AmountMax + 1}, 4 * unit, 5 * unit, 3 * unit, protocol.ReasonInvalidQuantity},
		"crossing price":     {protocol.PlaceOrder{Price: 3 * unit}, 4 * unit, 5 * unit, 3 * unit, protocol.ReasonWouldTrade},
		"other market":       {protocol.PlaceOrder{Market: replaytest.KALUSD, Price: unit, Quantity: 4 * unit}, 4 * unit, 5 * unit, 3 * unit, protocol.ReasonUnknownOrder},
	} {
		t.Run(name, func(t *testing.T) {
			network, owner := newTestNetwork(t, newAmendmentGenesis(protocol.AmendmentRulesVersion)), newNumberedAddress(0)
			ask := protocol.PlaceOrder{ID: 1, Side: protocol.Sell, TimeInForce: protocol.PostOnly, Price: 4 * unit, Quantity: 5 * unit,
				Deadline: protocol.NewDeadline(network.NextTimestampMs(), 60_000)}
			network.applyAccepted(network.NewOperations(owner, ask), network.newBid(2, replaytest.KALCoin, 3*unit, 3*unit))
			expected, _ := network.chain.State().GetOrder(owner, 1)

			test.change.ID, test.change.Side = 1, protocol.Sell
			block := network.applyUnchecked(network.newBid(1, replaytest.KALCoin, 4*unit, 8*unit),
				network.NewOperations(owner, protocol.ReplaceOrder{ID: 1, Order: test.change, Keeps: protocol.KeepAllTerms}))
			reason := protocol.ReasonNone
			for _, rejection := range block.Rejections {
				reason = rejection.Reason
			}
			require.Equal(t, test.reason, reason)
			actual, _ := network.chain.State().GetOrder(owner, 1)
			expected.Sequence, expected.Price, expected.Quantity, expected.Remaining = actual.Sequence, test.price, test.quantity, test.remaining
			expected.Held = test.remaining
			require.Equal(t, expected, actual)
		})
	}
}

func TestAmendmentIsMalformedUnderVersion4(t *testing.T) {
	network, owner := newTestNetwork(t, newAmendmentGenesis(4)), newNumberedAddress(0)
	ask := protocol.PlaceOrder{ID: 1, Side: protocol.Sell, Price: 4 * unit, Quantity: unit}
	amendment := protocol.ReplaceOrder{ID: 1, Order: ask, Keeps: protocol.KeepAllTerms}
	block := network.applyUnchecked(network.NewOperations(owner, ask, amendment, protocol.Delegated{Account: owner, Operation: amendment}))
	require.Equal(t, 2, len(block.Rejections))
	for _, rejection := range block.Rejections {
		require.Equal(t, protocol.ReasonMalformedOperation, rejection.Reason)
	}
}

func newAmendmentGenesis(rulesVersion uint64) *protocol.Genesis {
	genesis := setCollateral(newFundedGenesis(4, newNumberedAddress), 60_000*unit)
	genesis.Parameters[protocol.RulesVersion] = rulesVersion
	return genesis
}
