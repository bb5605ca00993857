package connect

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// feedFixture is a feed with one subscriber, and a node's history of candles.
type feedFixture struct {
	*marketFeed
	subscriber
	t              *testing.T
	isDisconnected bool
	history        []api.Candle
}

func newFeedFixture(t *testing.T, kind string) *feedFixture {
	f := &feedFixture{t: t, marketFeed: &marketFeed{market: testMarket, symbol: "KALCOIN", streams: new(streams)}}
	f.resetState()
	f.disconnect, f.queued = func() { f.isDisconnected = true }, wait.NewSignal()
	f.streams.addSubscriberAfter(f.formatStreamName(kind), &f.subscriber, func() {})
	return f
}

func (f *feedFixture) ListCandles(_ context.Context, _, _ string, page client.PageRequest) (*api.Page[api.Candle], error) {
	if f.history == nil {
		return nil, client.ErrUnavailable
	}
	return &api.Page[api.Candle]{Items: slices.DeleteFunc(slices.Clone(f.history), func(candle api.Candle) bool {
		return candle.OpenTimeMs < page.FromMs || candle.OpenTimeMs > page.ToMs
	})}, nil
}

func (f *feedFixture) sendMessage(topic, messageType string, height uint64, message api.StreamMessage) {
	cursor := api.StreamCursor{BlockRef: ledger.BlockRef{Height: height, Hash: ledger.Hash{1}}, FinalHeight: ledger.ComputeFinalHeight(height)}
	message.Topic, message.Type, message.Height, message.FinalHeight, message.Cursor = topic, messageType, height, cursor.FinalHeight, cursor.String()
	f.handleMessage(f.t.Context(), f, &message)
}

func (f *feedFixture) sendCandle(height, minute uint64, volume string) {
	overview := &api.Overview{Candles: map[string]api.Candle{"1m": {OpenTimeMs: minute * minuteMs, Volume: volume}}}
	f.sendMessage(api.TopicOverviewPrefix+testMarket, api.MessageSnapshot, height, api.StreamMessage{Overview: overview})
}

func (f *feedFixture) takeVolumes() string {
	return fmt.Sprint(mapList(f.takeMessages(), func(event *message) any { return event.content.(object)["k"].(object)["v"] }))
}

func TestTradeThatANodeResendsIsPublishedOnce(t *testing.T) {
	f := newFeedFixture(t, "trade")
	const topic = api.TopicTradesPrefix + testMarket
	trade := api.StreamMessage{Trades: []api.Trade{{ID: 1}}}
	f.sendMessage(topic, api.MessageUpdate, 10, trade)
	for height := uint64(10); height <= 10+ledger.FinalityDepth; height++ {
		f.sendMessage(api.TopicBlocks, api.MessageUpdate, height, api.StreamMessage{})
	}
	require.Equal(t, 1, len(f.takeMessages()))
	f.sendMessage(topic, api.MessageRollback, 8, api.StreamMessage{})
	f.sendMessage(topic, api.MessageUpdate, 10, trade)
	require.Equal(t, 0, len(f.takeMessages()))
}

func TestFeedThatRestartsAtTheHeadDisconnectsItsSubscribers(t *testing.T) {
	f := newFeedFixture(t, "trade")
	f.resetState()
	require.Equal(t, true, f.isDisconnected)
}

func TestFeedWithoutACurrentNodeHasNoValue(t *testing.T) {
	f := newFeedFixture(t, "bookTicker")
	sendBook := func(isStale bool) {
		f.sendMessage(api.TopicBookPrefix+testMarket, api.MessageSnapshot, 1, api.StreamMessage{Book: new(api.Levels), Stale: isStale})
	}
	sendBook(true)
	require.Equal(t, 0, len(f.takeMessages())+len(f.formatValue("bookTicker")))
	sendBook(false)
	f.checkSilence(f.currentTime.Add(feedSilenceMax))
	require.Equal(t, "1 1 false", fmt.Sprint(len(f.takeMessages()), len(f.formatValue("bookTicker")), f.isDisconnected))
	f.checkSilence(f.currentTime.Add(feedSilenceMax + time.Second))
	require.Equal(t, "0 true", fmt.Sprint(len(f.formatValue("bookTicker")), f.isDisconnected))
}

func TestFinishedCandleGetsItsLastValues(t *testing.T) {
	f := newFeedFixture(t, "kline_1m")
	f.sendCandle(1, 1, "1")
	f.history = []api.Candle{{OpenTimeMs: minuteMs, Volume: "51"}, {OpenTimeMs: 2 * minuteMs, Volume: "7"}}
	f.sendCandle(5, 3, "2")
	require.Equal(t, "[1 51 7 2]", f.takeVolumes())

	f.history[1].Volume = "6"
	f.sendMessage(api.TopicBlocks, api.MessageRollback, 3, api.StreamMessage{})
	f.sendCandle(6, 3, "2")
	require.Equal(t, "[51 6 2] false", fmt.Sprint(f.takeVolumes(), " ", f.isDisconnected))
}

func TestUnknownOrRemovedCandleDisconnectsTheSubscribers(t *testing.T) {
	for _, nextMinute := range []uint64{1, 3} {
		f := newFeedFixture(t, "kline_1m")
		f.sendCandle(1, 2, "1")
		f.sendCandle(2, nextMinute, "1")
		require.Equal(t, true, f.isDisconnected)
	}
}

// CLIENT-822
func TestTickerOfAnIncompleteHistoryIsNotPublished(t *testing.T) {
	f := newFeedFixture(t, "ticker")
	sendTicker := func(coverage *api.Coverage) (eventCount int) {
		overview := &api.Overview{Tickers: []api.Ticker{{Market: testMarket}}, History: coverage}
		f.sendMessage(api.TopicOverviewPrefix+testMarket, api.MessageSnapshot, 10, api.StreamMessage{Overview: overview})
		return len(f.takeMessages())
	}
	require.Equal(t, 0, sendTicker(&api.Coverage{}))
	require.Equal(t, 1, sendTicker(nil))
	require.Equal(t, false, f.isDisconnected)
	require.Equal(t, 0, sendTicker(&api.Coverage{}))
	require.Equal(t, true, f.isDisconnected)
}
