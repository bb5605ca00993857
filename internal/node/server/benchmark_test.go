package server

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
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

// BenchmarkBlockOfFills reports, for a block in which 125,000 quotes are placed and filled, the time of its replay, the
// time from then until the history has it, and the processor time of both and of saving it.
func BenchmarkBlockOfFills(b *testing.B) {
	const ladderCount = 625
	n := startFundedNode(b)
	ladder := protocol.ReplaceLadder{Market: replaytest.KALCoin, FirstID: 1}
	for level := range uint64(protocol.LadderQuotesMax) {
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 4000 + level, Quantity: 250})
	}
	var replayTime, indexTime time.Duration
	startProcessorTime := getProcessorTime()
	for b.Loop() {
		maker, taker := replaytest.TraderAddress(int(n.Height()%2)), replaytest.TraderAddress(int(1-n.Height()%2))
		var transactions []ledger.IncludedTransaction
		for range ladderCount {
			transactions = append(transactions, n.NewOperations(maker, ladder), n.NewOperations(taker, newOrder(1000, protocol.Buy, 4200, 250*protocol.LadderQuotesMax)))
		}
		startTime := time.Now()
		block := n.produceBlock(transactions...)
		publishTime := time.Now()
		n.waitForIndex(block.Height)
		replayTime, indexTime = replayTime+publishTime.Sub(startTime), indexTime+time.Since(publishTime)
		require.Equal(b, ladderCount*protocol.LadderQuotesMax, len(block.Trades))
		n.Events[max(1, block.Height-ledger.FinalityDepth)-1] = nil // A node keeps no events either.
	}
	b.ReportMetric(replayTime.Seconds()*1e3/float64(b.N), "replay-ms/op")
	b.ReportMetric(indexTime.Seconds()*1e3/float64(b.N), "index-ms/op")
	b.ReportMetric((getProcessorTime()-startProcessorTime).Seconds()*1e3/float64(b.N), "cpu-ms/op")
}
