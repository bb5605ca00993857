package server

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/protocol"
)

// BenchmarkRoutes times a request from routing to the encoded response, without the socket.
func BenchmarkRoutes(b *testing.B) {
	n := startTestNode(b, func(options *Options) { options.RequestsPerSecondMax = 1 << 20 })
	n.publishRandomBlocks(rand.New(rand.NewPCG(1, 0)), 300)
	placement := n.NewOperations(buyer, newOrder(1000, protocol.Sell, 9_000, 1_000))
	n.publishBlock(placement)
	n.waitForCompleteHistory()
	fillParameters := strings.NewReplacer("ADDRESS", buyer.String(), "ID", computeID(placement).String())
	for _, route := range []string{
		"status", "markets", "tickers", "limit", "limit/history", "queue", "signers", "blocks", "blocks/7", "attestations",
		"transactions/ID", "markets/KAL-COIN/book", "markets/KAL-COIN/trades", "markets/KAL-COIN/candles",
		"accounts/ADDRESS/balances", "accounts/ADDRESS/orders", "accounts/ADDRESS/orders/1000", "accounts/ADDRESS/orders?status=closed",
		"accounts/ADDRESS/fills", "accounts/ADDRESS/deposits", "accounts/ADDRESS/payouts",
		"accounts/ADDRESS/transfers", "accounts/ADDRESS/rejections",
	} {
		b.Run(strings.ReplaceAll(route, "/", "."), func(b *testing.B) {
			request := httptest.NewRequest(http.MethodGet, "/v1/"+fillParameters.Replace(route), nil)
			for b.Loop() {
				recorder := httptest.NewRecorder()
				n.server.serveRequest(recorder, request)
				if recorder.Code != http.StatusOK {
					b.Fatal(recorder.Body)
				}
			}
		})
	}
}
