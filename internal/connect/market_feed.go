package connect

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/connect/account"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// feedCountMax leaves room within the 100 stream connections that a node allows a client.
	feedCountMax = 80
	// feedIdleTimeout keeps a feed for a bot that polls the book.
	feedIdleTimeout = time.Minute
	feedRetryDelay  = time.Second
	// feedSilenceMax is how long a feed without a current node keeps its subscribers. A node repeats its status twice in that time.
	feedSilenceMax    = 2 * api.StatusIntervalMax
	depthLimitDefault = 100
	klinePrefix       = "kline_"
)

var (
	depthStreams = []string{"depth", "depth@100ms"}
	// bookStreams and tickerStreams repeat a whole value. Each kline stream does too.
	bookStreams        = []string{"bookTicker", "depth5", "depth10", "depth20", "depth5@100ms", "depth10@100ms", "depth20@100ms"}
	tickerStreams      = []string{"ticker", "miniTicker"}
	tradeStreams       = []string{"trade", "aggTrade"}
	partialDepthLimits = map[string]int{"depth5": 5, "depth10": 10, "depth20": 20}
)

// marketFeed converts a market's topics to Binance's streams. Its book also answers the requests for the depth, whose update
// ids must continue in the stream.
type marketFeed struct {
	market  string
	symbol  string
	streams *streams
	// userCount and releaseTime are guarded by the Connector's mutex.
	userCount   int
	releaseTime time.Time
	// currentBook is nil while the feed has no current node.
	currentBook wait.Value[*book]

	mutex   sync.Mutex
	book    book
	hasBook bool
	// currentTime is when a current node last sent a message, or when the feed started. isCurrent is cleared by a stale one, and by silence.
	currentTime time.Time
	isCurrent   bool
	ticker      *api.Ticker
	candles     map[string]api.Candle
	// lacksHistory is set while the node's overview may lack trades. The feed then has no ticker and no candles.
	lacksHistory bool

	// Only the goroutine of followMarket uses the other fields.
	chain  account.Chain
	trades account.Buffer
	// tradesHeight is the last block whose trades are published.
	tradesHeight uint64
	// boundaries has the last change of each interval's open time.
	boundaries map[string]candleBoundary
}

// acquireFeed returns the running feed of market. The caller must call release.
func (c *Connector) acquireFeed(market *api.Market) (feed *marketFeed, release func(), err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if feed = c.feeds[market.Symbol]; feed == nil {
		if len(c.feeds) == feedCountMax {
			return nil, nil, newError(codeServerBusy, "The connector already follows %d markets.", feedCountMax).withStatus(http.StatusTooManyRequests)
		}
		// The time keeps the update ids rising across a restart.
		feed = &marketFeed{market: market.Symbol, symbol: formatSymbol(market.Symbol), streams: &c.streams, book: book{updateID: getTimeMs()}}
		feed.currentTime = time.Now()
		feed.resetState()
		c.feeds[market.Symbol] = feed
		ctx, cancel := context.WithCancel(c.lifetime)
		c.workers.Go(func() { c.followMarket(ctx, feed) })
		c.workers.Go(func() {
			defer cancel()
			for wait.Sleep(ctx, feedRetryDelay) && !c.removeIdleFeed(feed, cancel) {
				feed.checkSilence(time.Now())
			}
		})
	}
	feed.userCount++
	return feed, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		feed.userCount, feed.releaseTime = feed.userCount-1, time.Now()
	}, nil
}

func (c *Connector) removeIdleFeed(feed *marketFeed, stop context.CancelFunc) (isRemoved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isRemoved = feed.userCount == 0 && time.Since(feed.releaseTime) >= feedIdleTimeout; isRemoved {
		stop()
		delete(c.feeds, feed.market)
	}
	return isRemoved
}

func (c *Connector) followMarket(ctx context.Context, feed *marketFeed) {
	for nodes := c.nodes; ctx.Err() == nil; wait.Sleep(ctx, feedRetryDelay) {
		subscriptionCtx, endSubscription := context.WithCancel(ctx)
		nextNodes := make(chan *client.Client, 1)
		go func(nodes *client.Client) {
			defer endSubscription()
			nextNodes <- c.waitForFeedNodes(subscriptionCtx, feed, nodes)
		}(nodes)
		c.subscribeFeed(subscriptionCtx, feed, nodes)
		endSubscription()
		nodes = <-nextNodes
		feed.resetState()
	}
}

// subscribeFeed returns once ctx has ended or the subscription has failed.
func (c *Connector) subscribeFeed(ctx context.Context, feed *marketFeed, nodes *client.Client) {
	topics := []string{api.TopicStatus, api.TopicBlocks, api.TopicBookPrefix + feed.market, api.TopicTradesPrefix + feed.market, api.TopicOverviewPrefix + feed.market}
	for message, err := range nodes.Subscribe(ctx, mapList(topics, func(topic *string) client.Subscription { return client.Subscription{Topic: *topic} })...) {
		if ctx.Err() != nil {
			return
		} else if err != nil {
			c.options.Logger.Warn("following a market failed", "market", feed.market, "error", err)
			return
		}
		feed.handleMessage(ctx, nodes.WithMinHeight(message.Height), message)
	}
}

// waitForFeedNodes returns the client that feed must use instead of nodes. That is one of a node with a complete history if the
// current node lacks it, and that of all nodes if such a node fails or ctx ends.
func (c *Connector) waitForFeedNodes(ctx context.Context, feed *marketFeed, nodes *client.Client) *client.Client {
	for delay := feedRetryDelay; wait.Sleep(ctx, delay); {
		feed.mutex.Lock()
		lacksHistory, isCurrent := feed.lacksHistory, time.Since(feed.currentTime) <= feedSilenceMax
		feed.mutex.Unlock()
		if nodes != c.nodes && (lacksHistory || !isCurrent) {
			break
		}
		if delay = feedRetryDelay; lacksHistory {
			if selected := c.account.SelectCompleteHistory(ctx); selected != c.nodes {
				return selected.WithNetworkID(c.account.GetNetworkID())
			}
			delay = feedSilenceMax // A selection costs each node a read.
		}
	}
	return c.nodes
}

// listStreamKinds returns what follows the @ in the name of each stream of a market.
func listStreamKinds() []string {
	kinds := slices.Concat(depthStreams, bookStreams, tickerStreams, tradeStreams)
	for interval := range intervalsMs {
		kinds = append(kinds, klinePrefix+interval)
	}
	return kinds
}

func (f *marketFeed) disconnectSubscribers(kinds ...string) {
	for _, kind := range kinds {
		f.streams.disconnectSubscribers(f.formatStreamName(kind))
	}
}

// resetState prepares a subscription that starts at the node's head. The subscribers would miss the blocks before that.
func (f *marketFeed) resetState() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasBook, f.isCurrent, f.lacksHistory, f.ticker, f.candles = false, false, false, nil, nil
	f.chain, f.trades, f.boundaries = account.Chain{}, account.Buffer{}, map[string]candleBoundary{}
	f.currentBook.Store(nil)
	f.disconnectSubscribers(listStreamKinds()...)
}

// checkSilence ends the sockets of a feed that has had no current node for feedSilenceMax, so that no bot keeps an outdated value.
func (f *marketFeed) checkSilence(now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now.Sub(f.currentTime) > feedSilenceMax {
		f.isCurrent = false
		f.currentBook.Store(nil)
		f.disconnectSubscribers(listStreamKinds()...)
	}
}

func (f *marketFeed) handleMessage(ctx context.Context, candles candleLister, message *api.StreamMessage) {
	if message.Topic == api.TopicBlocks {
		f.chain.Observe(message)
	} else if strings.HasPrefix(message.Topic, api.TopicTradesPrefix) {
		f.trades.Observe(message)
	}
	f.completeCandles(ctx, candles, message)
	f.applyMessage(message)
	for _, final := range f.trades.TakeFinal(&f.chain) {
		// After a reconnection, a node can roll the topic back to its own final height, which is below that of the chain.
		if final.Height > f.tradesHeight {
			f.tradesHeight = final.Height
			f.publishTrades(final.Trades)
		}
	}
}

func (f *marketFeed) formatStreamName(kind string) string {
	return strings.ToLower(f.symbol) + "@" + kind
}

func (f *marketFeed) publishEvents(kind string, events ...any) {
	f.streams.publishEvents(f.formatStreamName(kind), events...)
}

func (f *marketFeed) applyMessage(message *api.StreamMessage) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A node that has just become current changes every value from unknown, so they are published together below.
	wasCurrent := f.isCurrent
	f.isCurrent = wasCurrent && !message.Stale
	if message.Book != nil {
		f.applyBook(message)
	}
	if message.Overview != nil {
		f.applyOverview(message.Overview)
	}
	if f.isCurrent = !message.Stale; f.isCurrent {
		f.currentTime = time.Now()
	}
	if f.isCurrent && !wasCurrent {
		f.publishValues(listStreamKinds()...)
	}
	if f.hasBook && f.isCurrent {
		f.currentBook.Store(new(f.book))
	} else {
		f.currentBook.Store(nil)
	}
}

func (f *marketFeed) applyBook(message *api.StreamMessage) {
	next, changes := f.book.applyMessage(message)
	isChanged, hadBook := next.updateID != f.book.updateID, f.hasBook
	if f.book, f.hasBook = next, true; isChanged {
		event := object{"e": "depthUpdate", "E": getTimeMs(), "s": f.symbol, "U": next.updateID, "u": next.updateID, "b": changes.Bids, "a": changes.Asks}
		for _, kind := range depthStreams {
			f.publishEvents(kind, event)
		}
	}
	if isChanged || !hadBook {
		f.publishValues(bookStreams...)
	}
}

func (f *marketFeed) applyOverview(overview *api.Overview) {
	if f.lacksHistory = !isComplete(overview.History); f.lacksHistory {
		if f.ticker != nil { // No bot may keep its last value.
			f.disconnectSubscribers(tickerStreams...)
		}
		for interval := range f.candles {
			f.disconnectSubscribers(klinePrefix + interval)
		}
		f.ticker, f.candles = nil, nil
		return
	}
	if index := slices.IndexFunc(overview.Tickers, func(ticker api.Ticker) bool { return ticker.Market == f.market }); index >= 0 {
		f.ticker = &overview.Tickers[index]
		f.publishValues(tickerStreams...)
	}
	previousCandles := f.candles
	f.candles = overview.Candles
	for interval, candle := range overview.Candles {
		if candle != previousCandles[interval] {
			f.publishValues(klinePrefix + interval)
		}
	}
}

func (f *marketFeed) publishValues(kinds ...string) {
	for _, kind := range kinds {
		f.publishEvents(kind, f.formatValue(kind)...)
	}
}

// formatValue returns the current event of a stream that repeats a whole value. It returns none for any other, or without a current node.
func (f *marketFeed) formatValue(kind string) []any {
	interval, isKline := strings.CutPrefix(kind, klinePrefix)
	candle, hasCandle := f.candles[interval]
	switch ticker := f.ticker; {
	case !f.isCurrent:
		return nil
	case isKline && hasCandle:
		return []any{f.formatKline(interval, &candle)}
	case slices.Contains(tickerStreams, kind) && ticker != nil:
		event := object{
			"e": "24hrMiniTicker", "E": getTimeMs(), "s": f.symbol, "c": formatPrice(ticker.Last), "o": formatPrice(ticker.Open),
			"h": formatPrice(ticker.High), "l": formatPrice(ticker.Low), "v": ticker.Volume, "q": ticker.CoinVolume,
		}
		if kind == "ticker" {
			event["e"], event["b"], event["a"] = "24hrTicker", formatPrice(ticker.Bid), formatPrice(ticker.Ask)
			event["n"], event["O"], event["C"] = ticker.TradeCount, getDayStartMs(ticker), ticker.TimestampMs
		}
		return []any{event}
	case !slices.Contains(bookStreams, kind) || !f.hasBook:
		return nil
	case kind == "bookTicker":
		bid, ask := getBestLevel(f.book.Bids), getBestLevel(f.book.Asks)
		return []any{object{"u": f.book.updateID, "s": f.symbol, "b": bid.Price(), "B": bid.Quantity(), "a": ask.Price(), "A": ask.Quantity()}}
	default:
		return []any{f.book.formatDepth(partialDepthLimits[strings.TrimSuffix(kind, "@100ms")])}
	}
}

func (f *marketFeed) publishTrades(trades []api.Trade) {
	if len(trades) == 0 {
		return
	}
	eventMs := getTimeMs()
	f.publishEvents("trade", mapList(trades, func(trade *api.Trade) any {
		return object{
			"e": "trade", "E": eventMs, "s": f.symbol, "t": trade.ID, "p": trade.Price, "q": trade.Quantity, "T": trade.TimestampMs,
			"m": isBuyerMaker(trade), "M": true,
		}
	})...)
	f.publishEvents("aggTrade", mapList(trades, func(trade *api.Trade) any {
		event := formatAggregateTrade(trade)
		event["e"], event["E"], event["s"] = "aggTrade", eventMs, f.symbol
		return event
	})...)
}

// subscribeToMarket adds target to a stream such as "kalcoin@trade". The caller must call release after it has removed target.
func (c *Connector) subscribeToMarket(name string, target *subscriber) (release func(), err error) {
	symbol, kind, _ := strings.Cut(name, "@")
	if !slices.Contains(listStreamKinds(), kind) || symbol != strings.ToLower(symbol) {
		return nil, newError(codeUnsupported, "The stream %.80q is not served.", name)
	}
	market, err := c.findMarket(strings.ToUpper(symbol))
	if err != nil {
		return nil, err
	}
	feed, release, err := c.acquireFeed(market)
	if err != nil {
		return nil, err
	}
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	c.streams.addSubscriberAfter(name, target, func() { target.queueMessages(name, feed.formatValue(kind)...) })
	return release, nil
}

func (c *Connector) getDepth(ctx context.Context, values parameters) (any, error) {
	market, err := c.findMarket(values["symbol"])
	if err != nil {
		return nil, err
	}
	limit, err := values.parseLimit(depthLimitDefault)
	if err != nil {
		return nil, err
	}
	feed, release, err := c.acquireFeed(market)
	if err != nil {
		return nil, err
	}
	defer release()
	for c.account.WaitUntilNodeCurrent(ctx) == nil && ctx.Err() == nil {
		current, changed := feed.currentBook.Load()
		if current != nil {
			return current.formatDepth(limit), nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil, account.ErrNotCurrent
}
