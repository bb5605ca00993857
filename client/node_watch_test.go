package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func respondNever(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func TestReadLeavesPausedNodesWithoutWaitingForItsTimeout(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, respondNever, respondNever, respondWith(new(atomic.Int64), 200, `{"state":"live","height":7}`))
	nodes.caller.Timeout = time.Hour
	require.Equal(t, 7, require.Value(nodes.GetLimit(t.Context())).Height)
}

func TestSlowReadStaysWithANodeThatAnswersItsProbes(t *testing.T) {
	t.Parallel()
	probes := make(chan struct{}, 100)
	slowNode := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == nodepool.StatusPath {
			probes <- struct{}{}
		} else {
			<-probes
			<-probes
		}
		fmt.Fprint(writer, `{"state":"live","height":1}`)
	}
	nodes := startNodes(t, slowNode, respondWith(new(atomic.Int64), 200, `{"state":"live","height":2}`))
	defer func() { probes <- struct{}{} }()
	require.Equal(t, 1, require.Value(nodes.GetLimit(t.Context())).Height)
}

func TestStreamLeavesAStaleNodeThatStillAdvances(t *testing.T) {
	newNode := func(isStale bool) http.HandlerFunc {
		var height atomic.Int64
		return func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == nodepool.StatusPath {
				fmt.Fprintf(writer, `{"state":"live","stale":%t,"height":%d}`, isStale, height.Add(1))
				return
			}
			connection := require.Value(websocket.Accept(writer, request, nil))
			defer connection.CloseNow()
			for wsjson.Read(request.Context(), connection, new(api.StreamRequest)) == nil {
				if !isStale && wsjson.Write(request.Context(), connection, api.StreamMessage{Height: 9}) != nil {
					return
				}
			}
		}
	}
	for message, err := range startNodes(t, newNode(true), newNode(false)).Subscribe(t.Context(), Subscription{}) {
		require.NoError(t, err)
		require.Equal(t, 9, message.Height)
		break
	}
}

func TestLookupLeavesAStaleNodeThatLacksTheRecord(t *testing.T) {
	for name, lookUp := range map[string]func(*Client) error{
		"order":    func(c *Client) error { _, err := c.LookupOrder(t.Context(), ledger.Address{1}, 7); return err },
		"payout":   func(c *Client) error { _, err := c.LookupPayout(t.Context(), protocol.PayoutID{1}); return err },
		"operator": func(c *Client) error { _, err := c.LookupOperator(t.Context(), ledger.Address{1}); return err },
		"block":    func(c *Client) error { _, err := c.GetBlock(t.Context(), 9); return err },
	} {
		for _, isStale := range []bool{false, true} {
			err := lookUp(startNodes(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == nodepool.StatusPath {
					fmt.Fprintf(writer, `{"state":"live","stale":%t}`, isStale)
				} else {
					http.Error(writer, `{"code":"not_found"}`, http.StatusNotFound)
				}
			}, respondWith(new(atomic.Int64), 200, `{"state":"live"}`)))
			if IsNotFound(err) == isStale || (isStale && err != nil) {
				t.Errorf("%s with isStale=%t: the error is %v", name, isStale, err)
			}
		}
	}
}

func TestLookupAcceptsAStaleAbsenceOnlyFromAllNodes(t *testing.T) {
	staleNode := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == nodepool.StatusPath {
			fmt.Fprint(writer, `{"state":"live","stale":true}`)
		} else {
			http.Error(writer, `{"code":"not_found"}`, http.StatusNotFound)
		}
	}
	lookUpOrder := func(nodes ...http.HandlerFunc) error {
		_, err := startNodes(t, nodes...).LookupOrder(t.Context(), ledger.Address{1}, 7)
		return err
	}
	holdingNode := respondWith(new(atomic.Int64), 200, `{"state":"live","stale":true,"height":9}`)
	require.NoError(t, lookUpOrder(holdingNode, staleNode))
	require.NoError(t, lookUpOrder(staleNode, holdingNode))
	require.Equal(t, true, errors.Is(lookUpOrder(respondWith(new(atomic.Int64), 503, `{"code":"overloaded"}`), staleNode), ErrUnavailable))
	require.Equal(t, true, IsNotFound(lookUpOrder(staleNode, staleNode)))
}

func TestStreamYieldsNoOutdatedSnapshotOfAStaleNode(t *testing.T) {
	// Each request after a connection, or after a stale status, gets the next of heads. The last one remains.
	newNode := func(heads ...api.AsOf) http.HandlerFunc {
		var headIndex atomic.Int64
		return func(writer http.ResponseWriter, request *http.Request) {
			head := heads[min(int(headIndex.Load()), len(heads)-1)]
			if head.Stale || request.URL.Path != nodepool.StatusPath {
				headIndex.Add(1)
			}
			if request.URL.Path == nodepool.StatusPath {
				fmt.Fprintf(writer, `{"state":"live","stale":%t,"height":%d}`, head.Stale, head.Height)
			} else if connection, err := websocket.Accept(writer, request, nil); err == nil {
				_ = wsjson.Write(request.Context(), connection, api.StreamMessage{Type: api.MessageSnapshot, Height: head.Height})
				_ = connection.Close(websocket.StatusGoingAway, "")
			}
		}
	}
	outdated := api.AsOf{Height: 5, Stale: true}
	for name, test := range map[string]struct {
		nodes           []http.HandlerFunc
		expectedHeights []uint64
	}{
		"first connection": {[]http.HandlerFunc{newNode(outdated), newNode(api.AsOf{Height: 9})}, []uint64{9}},
		"failover":         {[]http.HandlerFunc{newNode(api.AsOf{Height: 8}), newNode(outdated), newNode(api.AsOf{Height: 9})}, []uint64{8, 9}},
		"restart":          {[]http.HandlerFunc{newNode(api.AsOf{Height: 8}, outdated, api.AsOf{Height: 9})}, []uint64{8, 9}},
		"all stale":        {[]http.HandlerFunc{newNode(outdated), newNode(outdated)}, []uint64{5, 5}},
		"false height":     {[]http.HandlerFunc{newNode(api.AsOf{Height: 1000}), newNode(api.AsOf{Height: 9})}, []uint64{1000, 9}},
	} {
		var heights []uint64
		for message, err := range startNodes(t, test.nodes...).Subscribe(t.Context(), Subscription{}) {
			require.NoError(t, err)
			if heights = append(heights, message.Height); len(heights) == len(test.expectedHeights) {
				break
			}
		}
		if !slices.Equal(heights, test.expectedHeights) {
			t.Errorf("%s: the snapshots have the heights %v, expected %v", name, heights, test.expectedHeights)
		}
	}
}

// newStreamNode answers each connection with messages, and each status request with the result of isStale.
func newStreamNode(isStale func() bool, messages ...api.StreamMessage) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == nodepool.StatusPath {
			fmt.Fprintf(writer, `{"state":"live","stale":%t}`, isStale())
		} else if connection, err := websocket.Accept(writer, request, nil); err == nil {
			for _, message := range messages {
				_ = wsjson.Write(request.Context(), connection, message)
			}
			_ = connection.Close(websocket.StatusGoingAway, "")
		}
	}
}

func TestStreamMarksMessagesWhileItsOnlyNodeIsStale(t *testing.T) {
	newStatus := func(isStale bool) api.StreamMessage {
		return api.StreamMessage{Topic: api.TopicStatus, Status: &api.Status{State: api.StateLive, AsOf: api.AsOf{Stale: isStale}}}
	}
	book := api.StreamMessage{Type: api.MessageSnapshot}
	node := newStreamNode(func() bool { return true }, book, newStatus(false), book, newStatus(true), book)
	var marks []bool
	for message, err := range startNodes(t, node).Subscribe(t.Context(), Subscription{}) {
		require.NoError(t, err)
		if marks = append(marks, message.Stale); len(marks) == 3 {
			break
		}
	}
	require.Equal(t, [3]bool{true, false, true}, [3]bool(marks))
}

func TestStreamTriesEveryNodeBeforeItRepeatsOne(t *testing.T) {
	for _, refusal := range []*api.Error{
		{Status: http.StatusGone, Code: api.CodeCursorExpired}, {Status: http.StatusServiceUnavailable, Code: api.CodeOverloaded},
	} {
		snapshot := api.StreamMessage{Type: api.MessageSnapshot, Height: 9}
		var probeCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		nodes := startNodes(t,
			newStreamNode(func() bool { return false }, api.StreamMessage{Error: refusal}),
			newStreamNode(func() bool {
				if probeCount.Add(1) > 4 {
					cancel()
				}
				return true
			}),
			func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != nodepool.StatusPath { // No probe selects this node.
					newStreamNode(nil, snapshot)(writer, request)
				}
			})
		for message, err := range nodes.Subscribe(ctx, Subscription{}) {
			require.NoError(t, err)
			require.Equal(t, snapshot.Height, message.Height)
			break
		}
	}
}
