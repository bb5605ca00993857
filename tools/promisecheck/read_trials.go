package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	readIntervalMax = 400 * time.Millisecond
	pageCountMax    = 8
	// One read in statementReadRatio is a statement.
	statementReadRatio = 30
	// Order lookups name ids up to lookupOrderIDMax, so some find nothing.
	lookupOrderIDMax = 300
)

// runReadTrials sends random reads to one node. It reads the later pages of a list from any node, and records all pages as one entry.
func (r *recorder) runReadTrials(ctx context.Context, nodeIndex int) {
	random := rand.New(rand.NewPCG(r.seed, 1<<32|uint64(nodeIndex)))
	for wait.Sleep(ctx, rand.N(readIntervalMax)) {
		if random.IntN(statementReadRatio) == 0 {
			statementCtx, cancel := context.WithTimeout(ctx, responseTimeout)
			r.recordStatement(statementCtx, random, r.nodeClients[nodeIndex])
			cancel()
			continue
		}
		path, query := selectOne(random, r.selectAccountRead, r.selectMarketRead, r.selectListRead)(random)
		if random.IntN(10) == 0 {
			query.Set("min_height", fmt.Sprint(r.ledgerHeight.Load()))
		}
		if pages := r.fetchPages(ctx, random, nodeIndex, path, query); len(pages) > 0 {
			r.writeEntry(entry{Pages: pages})
		}
	}
}

// fetchPages ends at the first response that is no page, and omits it after a connection error.
func (r *recorder) fetchPages(ctx context.Context, random *rand.Rand, nodeIndex int, path string, query url.Values) (pages []*response) {
	for len(pages) < pageCountMax {
		received := r.fetchResponse(ctx, nodeIndex, r.nodeURLs[nodeIndex], path+"?"+query.Encode())
		if received.StatusCode == 0 {
			break
		}
		pages = append(pages, received)
		var page api.Page[struct{}]
		if received.StatusCode != http.StatusOK || !query.Has("sort") || json.Unmarshal(received.Body, &page) != nil || page.NextCursor == "" {
			break
		}
		query.Set("cursor", page.NextCursor)
		nodeIndex = random.IntN(len(r.nodeURLs))
		wait.Sleep(ctx, rand.N(selectOne(random, r.blockInterval/10, r.blockInterval/10, r.blockInterval)))
	}
	return pages
}

func (r *recorder) selectAccountName(random *rand.Rand) string {
	return r.genesis.ChainID.FormatAddress(r.selectAccount(random))
}

func (r *recorder) selectMarketName(random *rand.Rand) string {
	return r.genesis.FormatMarket(protocol.MarketID(random.IntN(1 + random.IntN(len(r.genesis.Markets)))))
}

func formatMarketPath(market string) string {
	return "/v1/markets/" + strings.ReplaceAll(market, "/", "-")
}

func (r *recorder) selectAccountRead(random *rand.Rand) (path string, query url.Values) {
	path, query = "/v1/accounts/"+r.selectAccountName(random), url.Values{"details": {selectOne(random, "true", "false")}}
	switch random.IntN(6) {
	case 0:
		return path + "/orders", query
	case 1:
		return fmt.Sprint(path, "/orders/", 1+random.IntN(1+random.IntN(lookupOrderIDMax))), query
	case 2:
		return path + "/payouts", url.Values{"role": {"recipient"}}
	case 3:
		height := r.ledgerHeight.Load()
		if id, found := r.finalPayouts.Load(height - random.Uint64N(1+height-r.genesis.Start.Height)); found {
			return fmt.Sprint("/v1/payouts/", id), url.Values{}
		}
	}
	return path + "/portfolio", url.Values{}
}

func (r *recorder) selectMarketRead(random *rand.Rand) (path string, query url.Values) {
	market := r.selectMarketName(random)
	token, coin := splitMarket(market)
	switch random.IntN(6) {
	case 0:
		return formatMarketPath(market) + "/book", url.Values{"depth": {selectOne(random, "5", "200")}}
	case 1:
		query = r.selectPeriod(random)
		query.Set("interval", selectOne(random, "1m", "1m", "5m", "15m", "1h", "4h", "1d"))
		return formatMarketPath(market) + "/candles", query
	case 2:
		return "/v1/coingecko/historical_trades", url.Values{"ticker_id": {token + "_" + coin}, "limit": {"20"}, "type": {selectOne(random, "buy", "sell")}}
	case 3:
		query = selectOne(random, url.Values{"from": {token}, "to": {coin}}, url.Values{"from": {coin}, "to": {token}})
		query.Set("amount", fmt.Sprint(1+random.IntN(60)))
		return "/v1/swap-quote", query
	case 4:
		return "/v1/blocks", url.Values{"limit": {"6"}}
	default:
		return selectOne(random, "/v1/tickers", "/v1/reserves"), url.Values{}
	}
}

func (r *recorder) selectListRead(random *rand.Rand) (path string, query url.Values) {
	list, query := selectOne(random, "trades", "orders", "orders", "fills", "fills", "deposits", "payouts", "transfers", "rejections"), r.selectPeriod(random)
	query.Set("limit", selectOne(random, "1", "3", "10", "40"))
	if list == "trades" {
		return formatMarketPath(r.selectMarketName(random)) + "/trades", query
	}
	if list == "orders" {
		query.Set("status", "closed")
		query.Set("details", selectOne(random, "true", "false"))
	}
	if (list == "orders" || list == "fills") && random.IntN(3) == 0 {
		query.Set("market", r.selectMarketName(random))
	}
	return "/v1/accounts/" + r.selectAccountName(random) + "/" + list, query
}

// selectPeriod returns the parameter sort, and sometimes from_ms and to_ms.
func (r *recorder) selectPeriod(random *rand.Rand) url.Values {
	query, ageMs := url.Values{"sort": {selectOne(random, "newest", "oldest")}}, random.Int64N(selectOne(random, 3000, 20_000, 1+r.getElapsedMs()))
	fromMs := time.Now().UnixMilli() - ageMs
	if random.IntN(3) > 0 {
		query.Set("from_ms", fmt.Sprint(fromMs))
	}
	if random.IntN(2) == 0 {
		query.Set("to_ms", fmt.Sprint(fromMs+random.Int64N(ageMs+1000)))
	}
	return query
}
