package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func startNodes(t *testing.T, handlers ...http.HandlerFunc) *Client {
	var urls []string
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL+"/")
	}
	nodes, err := New(urls...)
	if err != nil {
		t.Fatal(err)
	}
	return nodes
}

func respondWith(requestCount *atomic.Int64, statusCode int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		// On a loaded machine, a slow response causes probes.
		if request.URL.Path != nodepool.StatusPath {
			requestCount.Add(1)
		}
		if statusCode == 0 {
			panic(http.ErrAbortHandler)
		}
		writer.WriteHeader(statusCode)
		fmt.Fprint(writer, body)
	}
}

func TestReadFailsOverAndStaysWithTheNextNode(t *testing.T) {
	for name, failure := range map[string]struct {
		statusCode int
		body       string
	}{
		"connection closed": {0, ""},
		"syncing":           {503, `{"code":"syncing","detail":"catching up"}`},
		"rate limited":      {429, `{"code":"rate_limited"}`},
		"proxy error page":  {404, "<html>"},
		"truncated answer":  {200, `{"height":`},
	} {
		t.Run(name, func(t *testing.T) {
			var failedCount, servedCount atomic.Int64
			failing := respondWith(&failedCount, failure.statusCode, failure.body)
			nodes := startNodes(t, failing, respondWith(&servedCount, 200, `{"height":7}`))
			for range 3 {
				if limit, err := nodes.GetLimit(t.Context()); err != nil || limit.Height != 7 {
					t.Fatalf("GetLimit returned %v, %v", limit, err)
				}
			}
			if failedCount.Load() != 1 {
				t.Errorf("the failed node received %d requests, expected 1", failedCount.Load())
			}
			if _, err := startNodes(t, failing, failing).GetLimit(t.Context()); !errors.Is(err, ErrUnavailable) {
				t.Errorf("error with every node failing is %v, expected ErrUnavailable", err)
			}
		})
	}
}

func TestRefusalIsNotRepeatedOnAnotherNode(t *testing.T) {
	var requestCount atomic.Int64
	refusing := respondWith(&requestCount, 404, `{"code":"not_found","detail":"no such order"}`)
	if _, err := startNodes(t, refusing, refusing).LookupOrder(t.Context(), ledger.Address{}, 1); !IsNotFound(err) ||
		requestCount.Load() != 1 {
		t.Fatalf("error is %v after %d requests, expected not_found after 1", err, requestCount.Load())
	}
}

func TestUserTextStaysInItsURLComponent(t *testing.T) {
	nodes := startNodes(t, func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, `{"market":%q}`, request.RequestURI)
	})
	book, err := nodes.WithMinHeight(9).GetBook(t.Context(), "../a?b#c", 5)
	if expected := "/v1/markets/..-a%3Fb%23c/book?depth=5&min_height=9"; err != nil || book.Market != expected {
		t.Fatalf("GetBook returned %v, %v; expected the request %s", book, err, expected)
	}
}

func TestNewRefusesInvalidURLs(t *testing.T) {
	for _, urls := range [][]string{
		nil, {"127.0.0.1:8700"}, {"ftp://node"}, {DefaultNodeURL, ""}, {DefaultNodeURL + "/#/trade"},
	} {
		if _, err := New(urls...); err == nil {
			t.Errorf("New accepted %q", urls)
		}
	}
}

func TestCollectPagesFollowsShortPagesUpToTheLimit(t *testing.T) {
	pages := map[string]api.Page[int]{"": {Items: []int{1}, NextCursor: "a"}, "a": {NextCursor: "b"},
		"b": {Items: []int{2}, NextCursor: "c"}}
	collected, err := CollectPages(2, func(request PageRequest) (*api.Page[int], error) {
		return new(pages[request.Cursor]), nil
	})
	if err != nil || !slices.Equal(collected.Items, []int{1, 2}) || collected.NextCursor != "c" {
		t.Fatalf("CollectPages returned %v, %v", collected, err)
	}
}

func TestSubscribeMovesOnFromANodeThatIsBehindAndEndsOnARefusal(t *testing.T) {
	answerWith := func(messages ...api.StreamMessage) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == nodepool.StatusPath {
				_ = json.NewEncoder(writer).Encode(api.Status{State: api.StateLive})
				return
			}
			connection, err := websocket.Accept(writer, request, nil)
			if err != nil {
				t.Error(err)
				return
			}
			defer connection.CloseNow()
			var subscription api.StreamRequest
			err = wsjson.Read(request.Context(), connection, &subscription)
			for _, message := range messages {
				message.Topic, message.Cursor = "trades:KAL/COIN", subscription.Cursor+message.Cursor
				err = errors.Join(err, wsjson.Write(request.Context(), connection, message))
			}
			if err != nil {
				t.Error(err)
			}
		}
	}
	expired := api.StreamMessage{Error: &api.Error{Status: 410, Code: api.CodeCursorExpired}}
	for _, err := range startNodes(t, answerWith(expired), answerWith(expired)).Subscribe(t.Context(), Subscription{}) {
		if !nodepool.HasCode(err, api.CodeCursorExpired) {
			t.Fatalf("with the cursor expired on every node, the error is %v", err)
		}
	}
	nodes := startNodes(t,
		answerWith(api.StreamMessage{Cursor: "a"}),
		answerWith(api.StreamMessage{Error: &api.Error{Status: 503, Code: api.CodeBehind}}),
		answerWith(expired),
		answerWith(api.StreamMessage{Cursor: "b"}, api.StreamMessage{Error: &api.Error{Status: 410, Detail: "expired"}}))
	var received []string
	for message, err := range nodes.Subscribe(t.Context(), Subscription{Topic: "trades:kal-coin", Cursor: "0"}) {
		if err != nil {
			received = append(received, err.Error())
		} else {
			received = append(received, message.Cursor)
		}
	}
	if actual, expected := strings.Join(received, ", "), "0a, 0ab, topic trades:KAL/COIN: expired"; actual != expected {
		t.Fatalf("received %q, expected %q", actual, expected)
	}
}

func FuzzDecodeResponse(f *testing.F) {
	f.Add(200, []byte(`{"id":"00","operations":[{"status":"rejected","payout":{}}]}`))
	f.Add(404, []byte(`{"code":"not_found"}`))
	f.Fuzz(func(t *testing.T, statusCode int, encoded []byte) {
		var outcome api.TransactionLookup
		if err := nodepool.DecodeResponse(statusCode, encoded, &outcome); err == nil && statusCode >= http.StatusBadRequest {
			t.Fatalf("status %d yields no error", statusCode)
		}
		if outcome.Inclusion != nil {
			verify.MaskFinality(&outcome)
		}
		if interpreted, err := interpretOutcome(UnconfirmedError{}, &outcome, sendOptions{ignoresUnknownOrder: true}); interpreted == nil && err == nil {
			t.Fatalf("outcome %+v has neither a result nor an error", outcome)
		}
	})
}

func TestSelectLiveNodeLeavesAHaltedNodeUnlessItProvesATheft(t *testing.T) {
	const live, syncing, diverged = `{"state":"live"}`, `{"state":"syncing"}`, `{"state":"halted","halt":{}}`
	theft := fmt.Sprintf(`{"state":"halted","halt":{"transaction_id":"%s"}}`, ledger.Hash{1})
	for answers, expected := range map[[2]string]api.NodeState{
		{diverged, live}: api.StateLive, {syncing, live}: api.StateLive, {theft, live}: api.StateHalted,
		{syncing, "garbage"}: api.StateSyncing,
	} {
		nodes := startNodes(t, respondWith(new(atomic.Int64), 200, answers[0]),
			respondWith(new(atomic.Int64), 200, answers[1]))
		selected, selectErr := nodes.SelectLiveNode(t.Context())
		serving, statusErr := nodes.GetStatus(t.Context())
		if err := errors.Join(selectErr, statusErr); err != nil || selected.State != expected || serving.State != expected {
			t.Errorf("nodes %v: selected %v, then served by %v, error %v; expected %s",
				answers, selected, serving, err, expected)
		}
	}
}

func TestReadPrefersACurrentNodeAndThenTheHighestStaleOne(t *testing.T) {
	const current, older, newer = `{"height":7}`, `{"height":3,"stale":true}`, `{"height":5,"stale":true}`
	for answers, expected := range map[[2]string]uint64{{older, current}: 7, {older, newer}: 5, {newer, older}: 5} {
		nodes := startNodes(t, respondWith(new(atomic.Int64), 200, answers[0]),
			respondWith(new(atomic.Int64), 200, answers[1]))
		if status, err := nodes.GetStatus(t.Context()); err != nil || status.Height != expected {
			t.Errorf("nodes %v: status is %v, error %v; expected height %d", answers, status, err, expected)
		}
	}
}

func TestCollectPagesTakesOpenOrdersFromOneBlock(t *testing.T) {
	// Block 2 moves order 1 to the first page.
	first, second := api.AsOf{BlockHash: ledger.Hash{1}}, api.AsOf{BlockHash: ledger.Hash{2}}
	pages := []api.Page[int]{
		{AsOf: first, Items: []int{2}, NextCursor: "a"}, {AsOf: second}, {AsOf: second, Items: []int{1}, NextCursor: "b"}, {AsOf: second, Items: []int{2}},
	}
	collected := require.Value(CollectPages(10, func(PageRequest) (*api.Page[int], error) {
		page := pages[0]
		page.TotalCount, pages = new(2), pages[1:]
		return &page, nil
	}))
	require.Equal(t, []int{1, 2}, collected.Items)
}

func TestSubscribeRepeatsARateLimitedTopicOnItsConnection(t *testing.T) {
	var connectionCount atomic.Int64
	nodes := startNodes(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == nodepool.StatusPath {
			return
		}
		connection := require.Value(websocket.Accept(writer, request, nil))
		defer connection.CloseNow()
		var subscription api.StreamRequest
		for isLimited := connectionCount.Add(1) == 1; wsjson.Read(request.Context(), connection, &subscription) == nil; isLimited = false {
			message := api.StreamMessage{Type: api.MessageSubscribed, Topic: subscription.Topic, Cursor: subscription.Cursor}
			if isLimited {
				message.Type, message.Error = api.MessageError, &api.Error{Status: http.StatusTooManyRequests, Code: api.CodeRateLimited}
			}
			_ = wsjson.Write(request.Context(), connection, message)
		}
	})
	receive, stop := iter.Pull2(nodes.Subscribe(t.Context(), Subscription{Topic: api.TopicBlocks, Cursor: "a"}))
	defer stop()
	message, err, _ := receive()
	require.NoError(t, err)
	require.Equal(t, []any{"a", int64(1)}, []any{message.Cursor, connectionCount.Load()})
}

func TestTraderWaitsForANodeThatRestartsBeforeItsFirstAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newMemoryNodes(newMemoryLedger(t), refusesConnections)
		time.AfterFunc(2*time.Second, func() { nodes.setBehaviors(honest) })
		trader, err := nodes.newClient().NewTrader(t.Context(), newTestKey(0), TraderOptions{})
		require.NoError(t, err)
		trader.Close()
	})
}

func TestCollectPagesOmitsNoOrderIfEveryPageHasAnotherBlock(t *testing.T) {
	const orderCount = pageSizeMax + 200
	for _, replacedCount := range []int{1, 150, orderCount} {
		// sequences holds the sequence number of each order, by id. A replacement changes nothing else.
		sequences, lastSequence, height := make([]int, orderCount), 0, 0
		replaceOldest := func(count int) (ids []uint64) {
			for id := range uint64(orderCount) {
				ids = append(ids, id)
			}
			slices.SortStableFunc(ids, func(a, b uint64) int { return sequences[a] - sequences[b] })
			for _, id := range ids[:count] {
				lastSequence++
				sequences[id] = lastSequence
			}
			return slices.Concat(ids[count:], ids[:count])
		}
		replaceOldest(orderCount)
		collected, err := CollectPages(2*orderCount, func(request PageRequest) (*api.Page[api.Order], error) {
			height++
			page := &api.Page[api.Order]{AsOf: api.AsOf{BlockHash: ledger.Hash{byte(height)}}, TotalCount: new(orderCount)}
			cursor, _ := strconv.Atoi(request.Cursor) // The first page has none.
			for _, id := range slices.Backward(replaceOldest(replacedCount)) {
				if len(page.Items) == request.Limit {
					page.NextCursor = strconv.Itoa(sequences[page.Items[request.Limit-1].ID])
				} else if cursor == 0 || sequences[id] < cursor {
					page.Items = append(page.Items, api.Order{ID: id})
				}
			}
			return page, nil
		})
		if replacedCount == orderCount {
			require.Equal(t, true, errors.Is(err, ErrUnavailable))
			continue
		}
		require.NoError(t, err)
		ids := map[uint64]bool{}
		for _, order := range collected.Items {
			ids[order.ID] = true
		}
		require.Equal(t, []any{orderCount, orderCount, true}, []any{len(collected.Items), len(ids), collected.Stale})
	}
}

func TestCollectPagesFailsIfAForkMovesAnOrderBehindItsCursor(t *testing.T) {
	height := byte(0)
	_, err := CollectPages(10, func(request PageRequest) (*api.Page[api.Order], error) {
		height++
		// Order 1 is on the first page whenever the last page is read, and a fork undoes that before the next request.
		page := &api.Page[api.Order]{AsOf: api.AsOf{BlockHash: ledger.Hash{height}}, TotalCount: new(3)}
		switch {
		case request.Cursor == "" && request.Limit == 1:
			page.Items, page.NextCursor = []api.Order{{ID: 3}}, "3"
		case request.Cursor == "":
			page.Items, page.NextCursor = []api.Order{{ID: 3}, {ID: 2}}, "2"
		case request.Cursor == "3":
			page.Items = []api.Order{{ID: 2}}
		}
		return page, nil
	})
	require.Equal(t, true, errors.Is(err, ErrUnavailable))
}

func TestSubscribeEndsAtACursorThatCurrentNodesContradict(t *testing.T) {
	var refusalCount atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	serve := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == nodepool.StatusPath {
			_ = json.NewEncoder(writer).Encode(api.Status{State: api.StateLive, AsOf: api.AsOf{Height: 5}})
			return
		}
		if refusalCount.Add(1) > 4 {
			cancel()
		}
		if connection, err := websocket.Accept(writer, request, nil); err == nil {
			defer connection.CloseNow()
			_ = wsjson.Write(ctx, connection, api.StreamMessage{Topic: api.TopicBlocks, Error: &api.Error{Status: 503, Code: api.CodeBehind}})
			for err == nil {
				_, _, err = connection.Read(ctx)
			}
		}
	}
	cursor := api.FormatStreamCursor(ledger.BlockRef{Height: 1e9, Hash: ledger.Hash{1}})
	for _, err := range startNodes(t, serve, serve).Subscribe(ctx, Subscription{Topic: api.TopicBlocks, Cursor: cursor}) {
		require.Equal(t, true, nodepool.HasCode(err, api.CodeCursorExpired))
	}
}

func TestStatementIsRequestedAgainWhileTheNodeIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readyTime := time.Now().Add(30 * time.Second)
		nodes := require.Value(New("http://0")).WithHTTPClient(&http.Client{Transport: roundTripFunc(func(*http.Request) (*http.Response, error) {
			if time.Now().Before(readyTime) {
				return newJSONResponse(http.StatusServiceUnavailable, api.Error{Code: api.CodeOverloaded})
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("time,height,"))}, nil
		})})
		_, err := nodes.ExportStatement(t.Context(), ledger.Address{1}, time.UnixMilli(0), time.Now(), nil)
		require.NoError(t, err)
	})
}
