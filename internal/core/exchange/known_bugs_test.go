package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureCancelledBidDisplacesNoDistantBidOfAListedMarket(t *testing.T) {
	network := startListedNetwork(t, newListingGenesis())
	// These bids fill the market's part of the limit, at a tenth of its price.
	network.applyBlock(network.repeatOperations(issuer, 10, func(index uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: index, Market: gemUSD, Price: unit / 10, Quantity: 100 * unit}
	})...)
	require.Equal(t, 10, network.countMarketOrders(gemUSD))
	network.listRejectionReasons(buyer, protocol.PlaceOrder{ID: 1, Market: gemUSD, Price: unit, Quantity: 100 * unit}, protocol.CancelOrder{ID: 1})
	require.ExpectedFailure(t, "CORE-165", network.countMarketOrders(gemUSD) == 0)
}
