package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestListedMiddleTokenCannotHideTheShortfallOfASwap(t *testing.T) {
	for _, test := range []struct {
		askPrice, expectedShortfall uint64
		expectedReceived            string
	}{{1_000, 40, "24.901"}, {100_000, 9_901, "0.249"}} {
		genesis := replaytest.NewGenesis(historytest.OperatorCount, historytest.TraderCount)
		genesis.Assets[replaytest.ASH].Issuer, genesis.Assets[replaytest.ASH].SupplyMax = seller, protocol.AmountMax
		genesis.Markets[replaytest.ASHCoin].LimitBasisPoints, genesis.Markets[replaytest.ASHUSD].LimitBasisPoints = 1_000, 1_000
		genesis.Markets[replaytest.ASHCoin].InitialPrice = test.askPrice
		n := newTestNode(t, historytest.NewNetworkFromGenesis(t, genesis))
		n.startServer()
		block := n.publishBlock(n.NewDeposit(seller, replaytest.USD, 100_000, ""), n.NewOperations(seller,
			protocol.PlaceOrder{ID: 1, Market: replaytest.ASHCoin, Side: protocol.Sell, Price: test.askPrice, Quantity: 200_000},
			protocol.PlaceOrder{ID: 2, Market: replaytest.ASHUSD, Side: protocol.Buy, Price: 250, Quantity: 200_000}))
		require.Equal(t, 0, len(block.Rejections))

		quote := getJSON[api.SwapQuote](n, "/v1/swap-quote?from=COIN&to=USD&amount=100")
		require.Equal(t, test.expectedReceived, quote.Received)
		require.Equal(t, test.expectedShortfall, quote.ShortfallBasisPoints)
		require.Equal(t, test.expectedShortfall > 1_000, quote.IsFarPrice)
	}
}
