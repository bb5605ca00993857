package client

import (
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// CLIENT-150: the 429 counted as a current status.
func TestStreamIsMarkedStaleUntilARateLimitedNodeReportsItsStatus(t *testing.T) {
	book := api.StreamMessage{Type: api.MessageSnapshot}
	streamNode := newStreamNode(nil, book, api.StreamMessage{Topic: api.TopicStatus, Status: &api.Status{State: api.StateLive}}, book)
	nodes := startNodes(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == nodepool.StatusPath {
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		streamNode(writer, request)
	})
	var marks []bool
	for message, err := range nodes.Subscribe(t.Context(), Subscription{}) {
		require.NoError(t, err)
		if marks = append(marks, message.Stale); len(marks) == 2 {
			break
		}
	}
	require.Equal(t, []bool{true, false}, marks)
}
