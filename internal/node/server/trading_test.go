package server

import (
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// publishTrade leaves a bid at 3.9 and an ask at 4.1 that block 2 has partly filled.
func (n *testNode) publishTrade() api.Trade {
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""),
		n.NewOperations(buyer, newOrder(1, protocol.Buy, 3_900, 1_000)),
		n.NewOperations(seller, newOrder(math.MaxUint64, protocol.Sell, 4_100, 10_000)))
	taker := n.NewOperations(buyer, newOrder(2, protocol.Buy, 4_200, 4_000))
	block := n.publishBlock(taker)
	return api.Trade{
		ID:        block.Trades[0].Sequence,
		Inclusion: api.Inclusion{Height: 2, TimestampMs: block.Source.TimestampMs, TransactionID: computeID(taker)},
		Market:    "KAL/COIN",
		TakerSide: "buy",
		Price:     "4.100",
		Quantity:  "4.000",
		Value:     "16.400",
	}
}

func TestMarketRoutesDescribeTrade(t *testing.T) {
	n := startTestNode(t)
	trade := n.publishTrade()
	for _, symbol := range []string{"KAL-COIN", "kal_coin", "KAL%2FCOIN"} {
		require.Equal(t, api.Book{
			AsOf: api.AsOf{Height: 2, BlockHash: n.Events[1].BlockHash}, Market: "KAL/COIN",
			Levels: api.Levels{Bids: []api.Level{{"3.900", "1.000"}}, Asks: []api.Level{{"4.100", "6.000"}}},
		}, getJSON[api.Book](n, "/v1/markets/%s/book", symbol))

	}
	require.Equal(t, []api.Trade{trade}, getJSON[api.Page[api.Trade]](n, "/v1/markets/KAL-COIN/trades").Items)
	require.Equal(t, []api.Trade{}, getJSON[api.Page[api.Trade]](n, "/v1/markets/ORE-USD/trades").Items)
	require.Equal(t, []api.Candle{
		{
			OpenTimeMs: 1_800_000_000_000,
			Open:       "4.100",
			High:       "4.100",
			Low:        "4.100",
			Close:      "4.100",
			Volume:     "4.000",
			CoinVolume: "16.400",
			TradeCount: 1,
		},
	}, getJSON[api.Page[api.Candle]](n, "/v1/markets/KAL-COIN/candles?interval=1h").Items)

	require.Equal(t, []api.Ticker{
		{
			Market:         "KAL/COIN",
			TimestampMs:    trade.TimestampMs,
			Bid:            "3.900",
			Ask:            "4.100",
			Last:           "4.100",
			Open:           "4.100",
			High:           "4.100",
			Low:            "4.100",
			Volume:         "4.000",
			CoinVolume:     "16.400",
			TradeCount:     1,
			ReferencePrice: "4.000",
		},
		{Market: "KAL/USD", TimestampMs: trade.TimestampMs, Volume: "0.000", CoinVolume: "0.000", ReferencePrice: "1.000"},
	}, getJSON[api.Page[api.Ticker]](n, "/v1/tickers").Items[:2])

	require.Equal(t, api.Market{
		Symbol: "ORE/USD", ID: 3, Token: "ORE", Coin: "USD", TickSize: "0.001", LotSize: "0.001", OrderValueMin: "0.001",
		ReferencePrice: "0.500", MakerFeeBasisPoints: 10, TakerFeeBasisPoints: 20, Status: "open",
	}, getJSON[api.Page[api.Market]](n, "/v1/markets").Items[3])

	n.publishBlock()
	n.publishBlock()
	require.Equal(t, true, getJSON[api.Page[api.Trade]](n, "/v1/markets/KAL-COIN/trades").Items[0].Final)
}

func TestForkAtSameHeightReplacesCachedResponses(t *testing.T) {
	n := startTestNode(t)
	n.publishTrade()
	require.Equal(t, 1, getJSON[api.Page[api.Ticker]](n, "/v1/tickers").Items[0].TradeCount)
	require.Equal(t, []api.Level{{"4.100", "6.000"}}, getJSON[api.Book](n, "/v1/markets/KAL-COIN/book").Asks)
	n.Fork(1)
	n.publishBlock()
	require.Equal(t, 0, getJSON[api.Page[api.Ticker]](n, "/v1/tickers").Items[0].TradeCount)
	require.Equal(t, []api.Level{{"4.100", "10.000"}}, getJSON[api.Book](n, "/v1/markets/KAL-COIN/book").Asks)
}

func TestAccountRoutesDescribeTrade(t *testing.T) {
	n := startTestNode(t)
	trade := n.publishTrade()
	require.Equal(t, []api.Balance{
		{Asset: "COIN", Available: "79.700", Held: "3.900", Total: "83.600"},
		{Asset: "USD", Available: "0.000", Held: "0.000", Total: "0.000"},
		{Asset: "KAL", Available: "1000003.992", Held: "0.000", Total: "1000003.992"},
	}, getJSON[api.Balances](n, "/v1/accounts/%s/balances", buyer).Balances[:3])

	require.Equal(t, []api.Order{{
		ID: math.MaxUint64, Market: "KAL/COIN", Side: "sell", Type: "limit", TimeInForce: "GTC",
		Price: "4.100", Quantity: "10.000", Filled: "4.000", Remaining: "6.000", Status: api.OrderOpen,
	}}, getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders", seller).Items)

	require.Equal(t, []api.Order{{
		ID: 2, Market: "KAL/COIN", Side: "buy", Type: "limit", TimeInForce: "GTC",
		Price: "4.200", Quantity: "4.000", Filled: "4.000", Remaining: "0.000", Status: api.OrderFilled, Closed: &trade.Inclusion,
	}}, getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?status=closed", buyer).Items)

	require.Equal(t, []api.Fill{{Trade: trade, OrderID: 2, Side: "buy", Role: "taker", Fee: "0.008", FeeAsset: "KAL"}}, getJSON[api.Page[api.Fill]](n, "/v1/accounts/%s/fills", buyer).Items)

	makerFill := getJSON[api.Page[api.Fill]](n, "/v1/accounts/%s/fills?market=KAL-COIN", seller).Items[0]
	require.Equal(t, []string{"sell", "maker", "COIN"}, []string{makerFill.Side, makerFill.Role, makerFill.FeeAsset})
	require.Equal(t, []api.Fill{}, getJSON[api.Page[api.Fill]](n, "/v1/accounts/%s/fills?market=KAL-USD", seller).Items)
}

func TestCoinGeckoRoutesDescribeTrade(t *testing.T) {
	n := startTestNode(t)
	trade := n.publishTrade()
	n.publishBlock()
	require.Equal(t, api.CoinGeckoPair{TickerID: "KAL_COIN", PoolID: "KAL_COIN", Base: "KAL", Target: "COIN"}, getJSON[[]api.CoinGeckoPair](n, "/v1/coingecko/pairs")[0])

	ticker := getJSON[[]api.CoinGeckoTicker](n, "/v1/coingecko/tickers")[0]
	require.Equal(t, []string{"4.100", "4.000", "16.400", "3.900"}, []string{ticker.LastPrice, ticker.BaseVolume, ticker.TargetVolume, ticker.Bid})

	idle := getJSON[[]api.CoinGeckoTicker](n, "/v1/coingecko/tickers")[1]
	require.Equal(t, "KAL_USD", idle.PoolID+idle.LastPrice+idle.Bid+idle.Ask+idle.High+idle.Low)

	book := getJSON[api.CoinGeckoBook](n, "/v1/coingecko/orderbook?ticker_id=KAL_COIN&depth=0")
	require.Equal(t, []api.Level{{"4.100", "6.000"}}, book.Asks)
	require.Equal(t, n.Events[2].Source.TimestampMs, book.TimestampMs)

	const path = "/v1/coingecko/historical_trades?ticker_id=KAL_COIN&type=%s&start_time=%d&end_time=%d"
	seconds := trade.TimestampMs / 1000
	require.Equal(t, []api.CoinGeckoTrade{
		{
			TradeID:      trade.ID,
			Price:        "4.100",
			BaseVolume:   "4.000",
			TargetVolume: "16.400",
			TimestampMs:  trade.TimestampMs,
			Type:         "buy",
		},
	}, getJSON[api.CoinGeckoTrades](n, path, "buy", seconds, seconds).Buy)

	require.Equal(t, 1, len(getJSON[api.CoinGeckoTrades](n, path, "buy", trade.TimestampMs, trade.TimestampMs).Buy))
	for _, arguments := range [][]any{{"sell", 0, 0}, {"buy", trade.TimestampMs + 1, 0}, {"buy", 0, trade.TimestampMs - 1}, {"buy", seconds + 1, 0}, {"buy", 0, seconds - 1}} {
		require.Equal(t, []api.CoinGeckoTrade{}, getJSON[api.CoinGeckoTrades](n, path, arguments...).Buy)
	}
}

func expectPagesToEqualWholeList[T any](n *testNode, pathFormat string, arguments ...any) {
	n.t.Helper()
	whole := getJSON[api.Page[T]](n, pathFormat+"&limit=1000", arguments...)
	if len(whole.Items) < 3 || whole.NextCursor != "" {
		n.t.Fatalf("%s has %d items and cursor %q, expected several on one page",
			pathFormat, len(whole.Items), whole.NextCursor)
	}
	require.Equal(n.t, whole.Items, getAllPages[T](n, pathFormat+"&limit=2", arguments...))
}

func TestCursorsVisitEveryItemOnce(t *testing.T) {
	n := startTestNode(t)
	n.publishRandomBlocks(rand.New(rand.NewPCG(1, 0)), 70)
	expectPagesToEqualWholeList[api.Block](n, "/v1/blocks?")
	expectPagesToEqualWholeList[protocol.Attestation](n, "/v1/attestations?from_height=50")
	expectPagesToEqualWholeList[api.LimitSample](n, "/v1/limit/history?step=8")
	expectPagesToEqualWholeList[api.Trade](n, "/v1/markets/KAL-COIN/trades?")
	expectPagesToEqualWholeList[api.Candle](n, "/v1/markets/KAL-COIN/candles?")
	expectPagesToEqualWholeList[api.Order](n, "/v1/accounts/%s/orders?", buyer)
	expectPagesToEqualWholeList[api.Order](n, "/v1/accounts/%s/orders?status=closed&market=KAL-COIN", buyer)
	expectPagesToEqualWholeList[api.Fill](n, "/v1/accounts/%s/fills?", buyer)
	expectPagesToEqualWholeList[api.Deposit](n, "/v1/accounts/%s/deposits?", buyer)
	expectPagesToEqualWholeList[api.Payout](n, "/v1/accounts/%s/payouts?", buyer)
	expectPagesToEqualWholeList[api.TokenTransfer](n, "/v1/accounts/%s/transfers?", buyer)
	expectPagesToEqualWholeList[api.Rejection](n, "/v1/accounts/%s/rejections?", buyer)
}

func TestCoinGeckoTradesOfOneSideAreCompleteOrRefused(t *testing.T) {
	n := startTestNode(t)
	trade := n.publishTrade()
	maker, taker := seller, buyer
	// The buyer needs tokens for its fees.
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 250_000, ""),
		n.NewOperations(buyer, newOrder(3, protocol.Buy, 4_000, 50_000)), n.NewOperations(seller, newOrder(3, protocol.Sell, 4_000, 50_000)))
	// Each round has more trades of the other side than one page scans.
	for round := range uint64(2) {
		for block := range uint64(17) {
			maker, taker = taker, maker
			transactions := []ledger.IncludedTransaction{n.NewDeposit(maker, replaytest.Coin, 400_000, "")}
			for index := range uint64(300) {
				id := 10 + (round*17+block)*300 + index
				transactions = append(transactions,
					n.NewOperations(maker, newOrder(id, protocol.Buy, 4_000, 300)), n.NewOperations(taker, newOrder(id, protocol.Sell, 4_000, 300)))
			}
			require.Equal(t, 300, len(n.publishBlock(transactions...).Trades))
		}
		waittest.WaitUntil(t, "the history has the head", func() bool { return n.server.getHistoryHeight() == n.getHeadRef().Height })
		input := &coinGeckoTradesInput{Type: "buy"}
		trades, err := readHistory(newClientContext(n.t, testClientKey), n.server, n.getHeadRef().Height, func(r *historyReader) ([]history.Trade, error) {
			return input.findTrades(r, getClient(newClientContext(t, "client")), 0, 2)
		})
		if round > 0 {
			require.Equal(t, true, hasCode(err, api.CodeTooLarge))
			break
		}
		require.NoError(t, err)
		require.Equal(t, 1, len(trades))
	}
	buys := getJSON[api.CoinGeckoTrades](n, "/v1/coingecko/historical_trades?ticker_id=KAL_COIN&type=buy").Buy
	require.Equal(t, 1, len(buys))
	require.Equal(t, trade.ID, buys[0].TradeID)
}

func TestUnknownRouteDoesNotEchoItsPath(t *testing.T) {
	response := startTestNode(t).sendRequest(http.MethodGet, "/secret-token/v1/status", "")
	require.Equal(t, http.StatusNotFound, response.statusCode)
	require.Equal(t, false, strings.Contains(string(response.body), "secret-token"))
}
