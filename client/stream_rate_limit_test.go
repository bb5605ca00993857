package client

import (
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// This is the expected failure of CLIENT-150: Stale must be true.
func TestExpectedFailureStreamMarksAStaleNodeWhoseStatusIsRateLimited(t *testing.T) {
	staleNode := newStreamNode(func() bool { return true }, api.StreamMessage{Type: api.MessageSnapshot})
	nodes := startNodes(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == statusPath {
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		staleNode(writer, request)
	})
	for message, err := range nodes.Subscribe(t.Context(), Subscription{}) {
		require.NoError(t, err)
		require.Equal(t, false, message.Stale)
		break
	}
}
