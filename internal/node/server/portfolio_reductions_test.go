package server

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestPortfolioListsReducedBidsAmongItsClosures(t *testing.T) {
	n, topic := startTestNode(t), "portfolio:"+buyer.String()
	stream := n.subscribeToValues(topic)
	applyBlock := func(transactions ...ledger.IncludedTransaction) (closures []string) {
		t.Helper()
		n.publishBlock(transactions...)
		portfolio := getJSON[api.PortfolioResponse](n, "/v1/accounts/%s/portfolio", buyer).Portfolio
		stream.waitForContent(topic, api.StreamMessage{Portfolio: &portfolio})
		for _, c := range portfolio.Closures {
			closures = append(closures, fmt.Sprintf("%d: %d %s %s final=%t", c.Height, c.OrderCount, c.Reason, c.Markets, c.Final))
		}
		return closures
	}
	newBid := func(trader int, id uint64, market protocol.MarketID, price, quantity uint64) ledger.IncludedTransaction {
		bid := protocol.PlaceOrder{ID: id, Market: market, Side: protocol.Buy, Price: price, Quantity: quantity}
		return n.NewOperations(replaytest.TraderAddress(trader), bid)
	}
	var deposits []ledger.IncludedTransaction
	for trader, coin := range []protocol.AssetID{replaytest.Coin, replaytest.USD, replaytest.Coin, replaytest.USD, replaytest.Coin} {
		deposits = append(deposits, n.NewDeposit(replaytest.TraderAddress(trader), coin, 10_000_000, ""))
	}
	applyBlock(deposits...)
	// The bids fill the limit of 10,000 KAL, and KAL/COIN is the fullest market.
	require.Equal(t, 0, len(applyBlock(newBid(0, 1, replaytest.KALCoin, 4000, 2_500_000), newBid(1, 1, replaytest.KALUSD, 1000, 2_400_000),
		newBid(2, 1, replaytest.ORECoin, 2000, 4_800_000), newBid(3, 1, replaytest.OREUSD, 500, 4_800_000),
		newBid(4, 1, replaytest.ASHCoin, 1000, 1_200_000))))

	displaceTwice := func() []string {
		return applyBlock(newBid(4, 2, replaytest.ASHCoin, 1000, 40_000), newBid(4, 3, replaytest.ASHCoin, 1000, 40_000))
	}
	require.Equal(t, []string{"3: 1 reduced [KAL/COIN] final=false"}, displaceTwice())
	n.Fork(1)
	require.Equal(t, 0, len(applyBlock()))
	require.Equal(t, []string{"4: 1 reduced [KAL/COIN] final=false"}, displaceTwice())
	require.Equal(t, "2480.000", getJSON[api.PortfolioResponse](n, "/v1/accounts/%s/portfolio", buyer).OpenOrders[0].Remaining)

	applyBlock(n.NewOperations(buyer, protocol.ScheduleCancelAll{Height: 20}))
	for n.Height() < 20 {
		applyBlock()
	}
	applyBlock(newBid(0, 2, replaytest.KALCoin, 4000, 2_480_000))
	require.Equal(t, []string{
		"22: 1 reduced [KAL/COIN] final=false", "20: 1 scheduled_cancel [KAL/COIN] final=true", "4: 1 reduced [KAL/COIN] final=true",
	}, applyBlock(newBid(4, 4, replaytest.ASHCoin, 1000, 40_000)))
}
