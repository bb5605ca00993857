package client

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func respondNever(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func TestReadLeavesPausedNodesWithoutWaitingForItsTimeout(t *testing.T) {
	nodes := startNodes(t, respondNever, respondNever, respondWith(new(atomic.Int64), 200, `{"state":"live","height":7}`))
	nodes.timeout = time.Hour
	require.Equal(t, 7, require.Value(nodes.GetLimit(t.Context())).Height)
}

func TestSlowReadStaysWithANodeThatAnswersItsProbes(t *testing.T) {
	probes := make(chan struct{}, 100)
	slowNode := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == statusPath {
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
			if request.URL.Path == statusPath {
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
