package server

import (
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestPreflightAgreesWithTheSeparateReadsAfterEachBlock(t *testing.T) {
	n, random := startTestNode(t), rand.New(rand.NewPCG(3, 0))
	quotedCount := 0
	for range 20 {
		n.publishRandomBlocks(random, 1)
		preflight := getJSON[api.Preflight](n, "/v1/accounts/%s/preflight?market=kal-coin", buyer)
		for _, balance := range getJSON[api.Balances](n, "/v1/accounts/%s/balances", buyer).Balances {
			require.Equal(t, balance.Available, preflight.Available[balance.Asset])
		}
		expected := api.MarketQuote{Market: getJSON[api.Page[api.Market]](n, "/v1/markets").Items[0], PriceBandBasisPoints: 1000}
		book := getJSON[api.Book](n, "/v1/markets/KAL-COIN/book")
		if len(book.Bids) > 0 {
			expected.Bid = book.Bids[0].Price()
			quotedCount++
		}
		if len(book.Asks) > 0 {
			expected.Ask = book.Asks[0].Price()
			quotedCount++
		}
		require.Equal(t, &expected, preflight.Market)
	}
	require.Equal(t, true, quotedCount > 0)
}
