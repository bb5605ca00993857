package connect

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
)

// candleReadTimeout bounds how long the read of finished candles delays a feed's other events.
const candleReadTimeout = 2 * time.Second

// candleLister is a *client.Client.
type candleLister interface {
	ListCandles(ctx context.Context, market, interval string, page client.PageRequest) (*api.Page[api.Candle], error)
}

// candleBoundary is the end of a candle, which a fork can still change.
type candleBoundary struct {
	// finishedOpenMs is the open time of that candle, and height the first block that was seen with a later one.
	finishedOpenMs, height uint64
	// isForked is set if a fork has replaced that block since.
	isForked bool
}

// completeCandles publishes the last values of the candles that message finishes. The overview has only the newest candle, and
// skips versions. If those values are unknown, or a fork has removed a candle, it disconnects the interval's subscribers.
func (f *marketFeed) completeCandles(ctx context.Context, candles candleLister, message *api.StreamMessage) {
	if message.Topic == api.TopicBlocks && message.Type == api.MessageRollback {
		for interval, boundary := range f.boundaries {
			boundary.isForked = boundary.isForked || message.Height < boundary.height
			f.boundaries[interval] = boundary
		}
	}
	if message.Overview == nil || !isComplete(message.Overview.History) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, candleReadTimeout)
	defer cancel()
	for interval, previous := range f.candles {
		kind, openMs, fromMs := klinePrefix+interval, message.Overview.Candles[interval].OpenTimeMs, previous.OpenTimeMs
		if boundary := f.boundaries[interval]; boundary.isForked {
			fromMs = boundary.finishedOpenMs
		}
		if openMs < previous.OpenTimeMs {
			delete(f.boundaries, interval)
			f.disconnectSubscribers(kind)
			continue
		} else if openMs == fromMs {
			continue
		}
		f.boundaries[interval] = candleBoundary{finishedOpenMs: fromMs, height: message.Height}
		if !f.streams.hasSubscribers(f.formatStreamName(kind)) {
			continue
		}
		page, err := candles.ListCandles(ctx, f.market, interval, client.PageRequest{Limit: listSizeMax, FromMs: fromMs, ToMs: openMs - 1, IsOldestFirst: true})
		if err != nil || page.NextCursor != "" || !isComplete(page.History) {
			f.disconnectSubscribers(kind)
			continue
		}
		f.publishEvents(kind, mapList(page.Items, func(candle *api.Candle) any { return f.formatKline(interval, candle) })...)
		if openMs == previous.OpenTimeMs { // The newest candle must be the last event, also if it has not changed.
			f.publishEvents(kind, f.formatKline(interval, new(message.Overview.Candles[interval])))
		}
	}
}

func (f *marketFeed) formatKline(interval string, candle *api.Candle) object {
	return object{"e": "kline", "E": getTimeMs(), "s": f.symbol, "k": object{
		"t": candle.OpenTimeMs, "T": candle.OpenTimeMs + intervalsMs[interval] - 1, "s": f.symbol, "i": interval,
		"o": candle.Open, "h": candle.High, "l": candle.Low, "c": candle.Close, "v": candle.Volume, "q": candle.CoinVolume, "n": candle.TradeCount, "x": false,
	}}
}
