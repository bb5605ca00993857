package server

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

type testStream struct {
	t          testing.TB
	connection *websocket.Conn
}

func (n *testNode) openStream() testStream {
	connection, _, err := websocket.Dial(n.t.Context(), n.url+api.StreamPath, nil) //nolint:bodyclose // Dial closes the body.
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { _ = connection.CloseNow() })
	return testStream{n.t, connection}
}

func (s testStream) sendRequest(request any) {
	if err := wsjson.Write(s.t.Context(), s.connection, request); err != nil {
		s.t.Fatal(err)
	}
}

func (s testStream) readMessage() (message api.StreamMessage) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	if err := wsjson.Read(ctx, s.connection, &message); err != nil {
		s.t.Fatal(err)
	}
	return message
}

// streamModel is what a client knows from the messages alone.
type streamModel struct {
	cursors       map[string]string
	updates       []api.StreamMessage
	levels        map[string]string
	rollbackCount int
}

func applyLevels(levels map[string]string, changes api.Levels) map[string]string {
	for side, changed := range map[string][]api.Level{"bid ": changes.Bids, "ask ": changes.Asks} {
		for _, level := range changed {
			levels[side+level.Price()] = level.Quantity()
		}
	}
	maps.DeleteFunc(levels, func(_, quantity string) bool { return quantity == "0.000" })
	return levels
}

// readQueuedMessages applies every message that the node has queued. It delimits them by the reply to a request.
func (m *streamModel) readQueuedMessages(stream testStream) {
	stream.sendRequest(api.StreamRequest{Type: api.RequestUnsubscribe, Topic: "trades:ASH/USD"})
	for message := stream.readMessage(); message.Type != api.MessageUnsubscribed; message = stream.readMessage() {
		m.cursors[message.Topic] = message.Cursor
		switch {
		case message.Type == api.MessageError:
			stream.t.Fatalf("topic %s failed: %v", message.Topic, message.Error)
		case message.Type == api.MessageRollback:
			m.rollbackCount++
			m.updates = slices.DeleteFunc(m.updates, func(update api.StreamMessage) bool {
				return update.Topic == message.Topic && update.Height > message.Height
			})
		case message.Type == api.MessageSnapshot:
			m.levels = applyLevels(make(map[string]string), *message.Book)
		case message.Book != nil:
			applyLevels(m.levels, *message.Book)
		case message.Type == api.MessageUpdate:
			m.updates = append(m.updates, message)
		}
	}
}

func TestStreamsStayExactAcrossForksAndNodes(t *testing.T) {
	first := startTestNode(t)
	second := newTestNode(t, first.Network)
	second.startServer()
	nodes, random := []*testNode{first, second}, rand.New(rand.NewPCG(4, 0))
	model := streamModel{
		cursors: map[string]string{"blocks": "", "book:KAL/COIN": "", "trades:KAL/COIN": "", "account:" + buyer.String(): ""},
	}
	extendChain := func(heightCount int) {
		for range heightCount {
			for _, block := range first.ApplyRandomBlocks(random) {
				first.server.PublishBlock(block)
				second.server.PublishBlock(block)
			}
		}
	}
	var book api.Book
	for round := range 24 {
		extendChain(min(round, random.IntN(3))) // The client misses these blocks and their forks.
		node := nodes[round%2]
		stream := node.openStream()
		for topic, cursor := range model.cursors {
			stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: topic, Cursor: cursor})
		}
		model.readQueuedMessages(stream)
		extendChain(3)
		node.waitForCompleteHistory()
		model.readQueuedMessages(stream)
		book = getJSON[api.Book](node, "/v1/markets/KAL-COIN/book?depth=%d", api.StreamBookDepth)
		require.Equal(t, applyLevels(make(map[string]string), book.Levels), model.levels)
		_ = stream.connection.CloseNow()
	}
	if model.rollbackCount == 0 || len(book.Asks) < api.StreamBookDepth {
		t.Fatalf("the run had %d rollbacks and %d ask levels, expected forks and a full book",
			model.rollbackCount, len(book.Asks))
	}

	var streamed, expected struct{ Blocks, Trades, Orders []any }
	for _, update := range model.updates {
		if update.Block != nil {
			streamed.Blocks = append(streamed.Blocks, update.Block.Checkpoint)
		}
		for _, trade := range update.Trades {
			streamed.Trades = append(streamed.Trades, [2]uint64{trade.Height, trade.ID})
		}
		if update.Account != nil {
			for _, order := range update.Account.Orders {
				if order.Status != api.OrderRejected {
					streamed.Orders = append(streamed.Orders, [2]uint64{update.Height, order.ID})
				}
			}
		}
	}
	for _, block := range first.Events {
		expected.Blocks = append(expected.Blocks, block.Checkpoint)
		for _, trade := range block.Trades {
			if trade.Market == 0 {
				expected.Trades = append(expected.Trades, [2]uint64{block.Height, trade.Sequence})
			}
		}
		for _, order := range block.Orders {
			if order.Owner == buyer {
				expected.Orders = append(expected.Orders, [2]uint64{block.Height, order.ID})
			}
		}
	}
	require.Equal(t, expected, streamed)
}

func TestInvalidStreamRequestKeepsConnection(t *testing.T) {
	stream := startTestNode(t).openStream()
	for request, detail := range map[any]string{
		"text":                 "unmarshal JSON string",
		struct{ Depth int }{5}: "Depth",
		api.StreamRequest{Type: "follow", Topic: "blocks"}:                            "expected subscribe, unsubscribe or differences",
		api.StreamRequest{Type: api.RequestSubscribe, Topic: "candles"}:               "expected blocks, book:MARKET",
		api.StreamRequest{Type: api.RequestSubscribe, Topic: "book:KAL/EUR"}:          "expected one of KAL/COIN",
		api.StreamRequest{Type: api.RequestSubscribe, Topic: "account:kal1"}:          "expected 42",
		api.StreamRequest{Type: api.RequestSubscribe, Topic: "blocks", Cursor: "7:a"}: "HEIGHT:BLOCK_HASH",
	} {
		stream.sendRequest(request)
		if message := stream.readMessage(); message.Error == nil || !strings.Contains(message.Error.Detail, detail) {
			t.Errorf("reply to %+v is %+v, expected an error with %q", request, message, detail)
		}
	}
	// The request fits the client's write buffer of 4 KiB. A second write could meet the closed connection.
	stream.sendRequest(strings.Repeat("a", 1024))
	if _, _, err := stream.connection.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusMessageTooBig {
		t.Errorf("an oversized request gives %v, expected close status 1009", err)
	}
}

func TestSubscribersBeyondLimitAreRefused(t *testing.T) {
	n := startTestNode(t, func(options *Options) { options.SubscribersMax = 1 })
	n.openStream()
	response := n.sendRequest(http.MethodGet, api.StreamPath, "", "Upgrade", "websocket", "Connection", "Upgrade")
	n.expectRefusal(response, http.StatusServiceUnavailable, api.CodeOverloaded, "use another node")
}

func TestStreamsLeaveConnectionsForOrders(t *testing.T) {
	limits := newClientLimits(Options{}, ledger.ProfileStandard)
	limits.setConnectionCapacity(1000)
	for range 850 {
		require.Value(limits.admitSubscriber(client{isShared: true}))
		limits.holdConnection()
	}
	_, err := limits.admitSubscriber(client{isShared: true})
	require.Equal(t, true, hasCode(err, api.CodeOverloaded))
	require.Equal(t, false, limits.lacksConnections())
}

func TestStreamOutlivesContextOfItsRequest(t *testing.T) {
	n := startTestNode(t)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	front := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		n.server.serveRequest(writer, request.WithContext(ended))
	}))
	defer front.Close()
	n.url = front.URL
	stream := n.openStream()
	stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicBlocks})
	require.Equal(t, api.MessageSubscribed, stream.readMessage().Type)
}

func TestStreamChargesItsClientForTheBytesOfLargeUpdates(t *testing.T) {
	n := startTestNode(t)
	n.status.Store(&NodeStatus{State: api.StateLive, LedgerHeight: 5})
	chargedBytes, updateBytes := n.measureLadderCharge(1)
	require.Equal(t, 100, roundPercent(chargedBytes, updateBytes))
	n.status.Store(&NodeStatus{State: api.StateLive})
	require.Equal(t, false, n.server.isFeedCurrent())
	for range 8 {
		n.publishBlock()
	}
	n.waitForCompleteHistory()
	require.Equal(t, true, n.server.isFeedCurrent())
}

func TestDefaultStreamRateCoversTheAccountTopicOfAFullGateway(t *testing.T) {
	const quotesPerSecond = 200_000
	chargedBytes, _ := startTestNode(t).measureLadderCharge(1)
	if rate, rateMax := quotesPerSecond*chargedBytes/protocol.LadderQuotesMax, DefaultRequestsPerSecondMax*streamBytesPerRequest; rate > rateMax {
		t.Errorf("%d quotes a second are charged as %d bytes, expected at most %d", quotesPerSecond, rate, rateMax)
	}
}

func TestFurtherCopiesOfAnAccountUpdateCountInFull(t *testing.T) {
	chargedBytes, updateBytes := startTestNode(t).measureLadderCharge(3)
	require.Equal(t, 200+100/firstCopyDivisor, roundPercent(chargedBytes, updateBytes))
}

func roundPercent(part, whole int) int { return (200*part + whole) / (2 * whole) }

// measureLadderCharge replaces every quote of a ladder while one client follows its account on connectionCount connections.
// It returns what that client was charged, and the size of the update.
func (n *testNode) measureLadderCharge(connectionCount int) (chargedBytes, updateBytes int) {
	n.server.limits.streamRate = newClientRateWithBurst(0, streamBurstBytes, streamBurstBytes)
	ladders := newLadders(2)
	n.publishBlock(n.NewOperations(seller, ladders[0]))
	n.waitForCompleteHistory()
	var readers []func() api.StreamMessage
	for range connectionCount {
		stream := n.openStream()
		stream.connection.SetReadLimit(api.StreamUpdateBytesMax)
		stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicAccountPrefix + seller.String()})
		require.Equal(n.t, api.MessageSubscribed, stream.readMessage().Type)
		readers = append(readers, stream.readMessage)
	}
	n.publishBlock(n.NewOperations(seller, ladders[1]))
	for _, readMessage := range readers {
		update := readMessage()
		require.Equal(n.t, 2*protocol.LadderQuotesMax, len(update.Account.Orders))
		updateBytes = len(require.Value(json.Marshal(update)))
	}
	const stepBytes = 16
	for chargedBytes = streamBurstBytes; n.server.limits.streamRate.tryCharge(client{key: "127.0.0.1", isShared: true}, stepBytes); {
		chargedBytes -= stepBytes
	}
	return chargedBytes, updateBytes
}
