package stream

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newBlockRef(height uint64) ledger.BlockRef {
	return ledger.BlockRef{Height: height, Hash: ledger.Hash{1, byte(height), byte(height >> 8)}}
}

func newTestHub() *Hub {
	genesis := replaytest.NewGenesis(1, 0)
	genesis.Start = newBlockRef(0)
	return NewHub(genesis, func(uint64, protocol.MarketID, int) (render.Depth, api.AsOf, error) {
		return render.Depth{}, api.AsOf{}, nil
	}, func(uint64, uint64, func(*history.Records)) {})
}

func publishEmptyBlocks(hub *Hub, firstHeight, lastHeight uint64) {
	for height := firstHeight; height <= lastHeight; height++ {
		checkpoint := protocol.Checkpoint{Height: height, BlockHash: newBlockRef(height).Hash}
		hub.PublishRecords(&history.Records{Block: history.Block{Checkpoint: checkpoint}, Parent: newBlockRef(height - 1).Hash}, nil, hub.indexed)
	}
}

// testClient is a subscriber without a connection. It needs a synctest bubble.
type testClient struct {
	*subscriber
	hub      *Hub
	ctx      context.Context
	received [][]byte
}

func newTestClient(t testing.TB, hub *Hub) *testClient {
	ctx, disconnect := context.WithCancelCause(t.Context())
	client := &testClient{hub: hub, ctx: ctx}
	client.subscriber = newSubscriber(disconnect, func(messages []outgoingMessage) error {
		for _, message := range messages {
			client.received = append(client.received, message.text)
		}
		return nil
	})
	return client
}

// newStalledClient returns a subscriber of the blocks whose first write never completes.
func newStalledClient(t testing.TB, hub *Hub) *testClient {
	client := newTestClient(t, hub)
	client.writeMessages = func([]outgoingMessage) error {
		<-client.ctx.Done()
		return client.ctx.Err()
	}
	defer synctest.Wait()
	return client.subscribeTo("blocks", "")
}

func (c *testClient) subscribeTo(topic, cursor string) *testClient {
	encoded, _ := json.Marshal(api.StreamRequest{Type: api.RequestSubscribe, Topic: topic, Cursor: cursor})
	c.hub.handleRequest(c.ctx, c.subscriber, encoded, func(bool) error { return nil })
	return c
}

// expectMessages takes the queued messages and compares their types and heights or error codes.
func (c *testClient) expectMessages(t *testing.T, expected ...string) {
	t.Helper()
	var actual []string
	synctest.Wait()
	for ; len(c.received) > 0; c.received = c.received[1:] {
		var message api.StreamMessage
		if err := json.Unmarshal(c.received[0], &message); err != nil {
			t.Fatal(err)
		}
		actual = append(actual, fmt.Sprint(message.Type, " ", message.Height))
		if message.Error != nil {
			actual[len(actual)-1] = message.Error.Code
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("messages are %q, expected %q", actual, expected)
	}
}

func TestSubscribersShareOneEncoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		live := newTestClient(t, hub).subscribeTo("blocks", "")
		publishEmptyBlocks(hub, 1, 1)
		resumed := newTestClient(t, hub).subscribeTo("blocks", api.FormatStreamCursor(newBlockRef(0)))
		synctest.Wait()
		if &live.received[1][0] != &resumed.received[1][0] {
			t.Error("the update was encoded twice")
		}
	})
}

func TestSlowSubscriberIsDisconnectedAndOthersContinue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		slow, reading := newStalledClient(t, hub), newTestClient(t, hub).subscribeTo("blocks", "")
		reading.expectMessages(t, "subscribed 0")
		for height := uint64(1); height <= queuedMessagesMax+1; height++ {
			publishEmptyBlocks(hub, height, height)
			reading.expectMessages(t, fmt.Sprint("update ", height))
		}
		if !errors.Is(context.Cause(slow.ctx), ErrSlowSubscriber) || reading.ctx.Err() != nil {
			t.Errorf("the slow subscriber ended with %v and the reading one with %v",
				context.Cause(slow.ctx), reading.ctx.Err())
		}
	})
}

func TestStalledWriteTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalled := newStalledClient(t, newTestHub())
		<-stalled.ctx.Done()
		if !errors.Is(context.Cause(stalled.ctx), ErrSlowSubscriber) {
			t.Errorf("the subscriber ended with %v, expected ErrSlowSubscriber", context.Cause(stalled.ctx))
		}
	})
}

func TestUnansweredPingEndsSilentConnectionSoonerThanBusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		silent, busy := newTestClient(t, hub), newTestClient(t, hub).subscribeTo("blocks", "")
		for _, client := range []*testClient{silent, busy} {
			client.schedulePing(client.ctx, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, 0)
		}
		for second := uint64(1); second <= 180; second++ {
			publishEmptyBlocks(hub, second, second)
			time.Sleep(time.Second)
			synctest.Wait()
			if second == 60 && (silent.ctx.Err() == nil || busy.ctx.Err() != nil) {
				t.Errorf("after a minute the silent connection has error %v and the busy one %v", silent.ctx.Err(), busy.ctx.Err())
			}
		}
		if busy.ctx.Err() == nil {
			t.Error("the busy connection is open after 3 minutes without a pong")
		}
	})
}

func TestQuietTopicAdvancesItsCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		client := newTestClient(t, hub).subscribeTo("trades:kal-usd", "")
		publishEmptyBlocks(hub, 1, 9)
		client.expectMessages(t, "subscribed 0", "progress 4", "progress 8")
	})
}

func TestCursorOfReplacedBlockRollsBackToFinality(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		publishEmptyBlocks(hub, 1, 6)
		newTestClient(t, hub).subscribeTo("blocks", cursor{BlockRef: ledger.BlockRef{Height: 5}, FinalHeight: 3}.String()).
			expectMessages(t, "rollback 3", "subscribed 3", "update 4", "update 5", "update 6")
	})
}

func TestResumingTwiceRevokesNoFinalUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		publishEmptyBlocks(hub, 1, 6)
		first := newTestClient(t, hub).subscribeTo("trades:KAL/COIN", api.FormatStreamCursor(newBlockRef(5)))
		// A fork can still replace block 5, and resuming from it then rolls back to block 3.
		newTestClient(t, hub).subscribeTo("trades:KAL/COIN", cursor{BlockRef: ledger.BlockRef{Height: 5}, FinalHeight: 3}.String()).
			expectMessages(t, "rollback 3", "subscribed 3")
		var subscribed api.StreamMessage
		if err := json.Unmarshal(first.received[0], &subscribed); err != nil || subscribed.FinalHeight != 3 {
			t.Errorf("the first reply is %s, expected final_height 3", first.received[0])
		}
	})
}

func TestCursorOutsideWindowIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		publishEmptyBlocks(hub, 1, windowBlocksMax+1)
		newTestClient(
			t,
			hub,
		).subscribeTo("blocks", api.FormatStreamCursor(newBlockRef(0))).
			expectMessages(t, api.CodeCursorExpired)
	})
}

func TestCursorFromFasterNodeWaitsForItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, cursor := newTestHub(), api.FormatStreamCursor(newBlockRef(2))
		client := newTestClient(t, hub).subscribeTo("blocks", cursor)
		client.expectMessages(t, api.CodeBehind)
		go client.subscribeTo("blocks", cursor)
		synctest.Wait()
		publishEmptyBlocks(hub, 1, 3)
		synctest.Wait()
		client.expectMessages(t, "subscribed 2", "update 3")
	})
}

func TestSkippedBlockEndsSubscriptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		client := newTestClient(t, hub).subscribeTo("blocks", "")
		publishEmptyBlocks(hub, 1, 1)
		publishEmptyBlocks(hub, 3, 4)
		client.expectMessages(t, "subscribed 0", "update 1", api.CodeBehind)
	})
}

func TestBookAheadOfTheWindowNeverGoesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, stateHeight := newTestHub(), uint64(20)
		hub.readDepth = func(uint64, protocol.MarketID, int) (render.Depth, api.AsOf, error) {
			return render.Depth{{{Price: 1, Quantity: stateHeight}}}, api.AsOf{Height: stateHeight, FinalHeight: 18}, nil
		}
		client := newTestClient(t, hub).subscribeTo("book:KAL/COIN", "")
		publishEmptyBlocks(hub, 1, 9)
		publishEmptyBlocks(hub, 9, 10) // A fork that the state has long passed.
		stateHeight = 19               // The state is in the middle of a fork.
		publishEmptyBlocks(hub, 11, 11)
		stateHeight = 21
		publishEmptyBlocks(hub, 12, 12)
		client.expectMessages(t, "subscribed 0", "snapshot 20", "update 21")
	})
}

func TestTopicsAreBoundedAndReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		client := newTestClient(t, hub)
		for index := range topicsPerSubscriberMax + 1 {
			client.subscribeTo("account:"+ledger.Address{byte(index)}.String(), "")
		}
		client.expectMessages(t, append(slices.Repeat([]string{"subscribed 0"}, topicsPerSubscriberMax), api.CodeTooLarge)...)
		hub.removeSubscriber(client.subscriber)
		if len(hub.channels) > 0 {
			t.Errorf("%d topics remain without subscribers", len(hub.channels))
		}
	})
}

func FuzzHandleRequest(f *testing.F) {
	f.Add([]byte(`{"type":"subscribe","topic":"blocks","cursor":"` + api.FormatStreamCursor(newBlockRef(2)) + `"}`))
	f.Add([]byte(`{"type":"subscribe","topic":"book:KAL/COIN"}`))
	f.Add([]byte(`{"type":"subscribe","topic":"overview:KAL/COIN"}`))
	f.Add([]byte(`{"type":"subscribe","topic":"candles:KAL/COIN:5m"}`))
	f.Add([]byte(`{"type":"subscribe","topic":"history:` + owner.String() + `:fills"}`))
	f.Add([]byte(`{"type":"subscribe","topic":"transaction:` + newBlockRef(2).Hash.String() + `"}`))
	f.Add([]byte(`{"type":"unsubscribe","topic":"account:` + replaytest.TraderAddress(0).String() + `"}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		synctest.Test(t, func(t *testing.T) {
			hub := newTestHub()
			publishEmptyBlocks(hub, 1, 4)
			client := newTestClient(t, hub)
			client.watchTransaction = func(context.Context, ledger.Hash, func(api.TransactionProgress, api.AsOf)) error {
				return context.Canceled
			}
			hub.handleRequest(client.ctx, client.subscriber, encoded, func(bool) error { return nil })
			synctest.Wait()
			if len(client.received) == 0 || !json.Valid(client.received[0]) {
				t.Errorf("replies are %q, expected at least one in JSON", client.received)
			}
		})
	})
}

func TestRequestsAboveTheRateLimitAreReadSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*rateLimitDelay-1)
		defer cancel()
		hub, s := NewHub(replaytest.NewGenesis(1, 0), nil, nil), newSubscriber(func(error) {}, func([]outgoingMessage) error { return nil })
		requestCount := 0
		for ; ctx.Err() == nil && requestCount < 100; requestCount++ {
			hub.handleRequest(ctx, s, nil, func(bool) error { return render.NewError(api.CodeRateLimited, "rate exceeded") })
		}
		if requestCount != 3 {
			t.Errorf("%d requests were read, expected 3", requestCount)
		}
	})
}

func TestOlderCursorStartsAnotherRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		hub.replay = func(parentHeight, lastHeight uint64, handle func(*history.Records)) {
			for height := parentHeight + 1; height <= lastHeight; height++ {
				checkpoint := protocol.Checkpoint{Height: height, BlockHash: newBlockRef(height).Hash}
				handle(&history.Records{Block: history.Block{Checkpoint: checkpoint}, Parent: newBlockRef(height - 1).Hash})
			}
		}
		publishEmptyBlocks(hub, 100, 100)
		for _, height := range []uint64{90, 50} {
			client := newTestClient(t, hub).subscribeTo("trades:KAL/COIN", api.FormatStreamCursor(newBlockRef(height)))
			client.expectMessages(t, fmt.Sprint("subscribed ", height))
		}
	})
}

func TestFailedRestoreIsRepeatedAfterADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, replayCount := newTestHub(), 0
		hub.replay = func(uint64, uint64, func(*history.Records)) { replayCount++ }
		publishEmptyBlocks(hub, 100, 100)
		for _, expectedCount := range []int{1, 1, 2} {
			newTestClient(t, hub).subscribeTo("blocks", api.FormatStreamCursor(newBlockRef(90))).expectMessages(t, api.CodeCursorExpired)
			if replayCount != expectedCount {
				t.Errorf("the hub has replayed %d times, expected %d", replayCount, expectedCount)
			}
			time.Sleep(restoreRetryDelay / 2)
		}
	})
}

func TestHubWithoutTradingRefusesTheTopicsThatWouldBeIncomplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, owner := newTestHub(), replaytest.TraderAddress(0).String()
		hub.LacksTrading = true
		client := newTestClient(t, hub)
		for _, topic := range []string{"trades:KAL/COIN", "account:" + owner, "portfolio:" + owner, "history:" + owner + ":fills", "blocks"} {
			client.subscribeTo(topic, "")
		}
		synctest.Wait()
		require.Equal(t, []string{"blocks"}, slices.Collect(maps.Keys(client.channels)))
		require.Equal(t, 4, bytes.Count(bytes.Join(client.received, nil), []byte(api.CodeHistoryUnavailable)))
	})
}
