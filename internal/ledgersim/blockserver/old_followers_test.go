package blockserver

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestOldFollowerCountsDuringItsStreamAndUntilItCouldHaveReconnected(t *testing.T) {
	var followers OldFollowers
	var duringStream string
	serveStream := func(http.ResponseWriter, *http.Request) {
		duringStream = followers.FindClient(time.Now().Add(time.Hour))
	}
	handler := httpapi.WithClient(followers.TrackStreams(serveStream), httpapi.Limits{}, nil)

	handler(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/blocks?"+ledgerapi.HeaderV2Parameter, nil))
	require.Equal(t, "", duringStream+followers.FindClient(time.Now()))

	startTime := time.Now()
	handler(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/blocks", nil))
	require.Equal(t, "192.0.2.1", duringStream)
	require.Equal(t, "192.0.2.1", followers.FindClient(startTime.Add(OldFollowerMemory-time.Millisecond)))
	require.Equal(t, "", followers.FindClient(time.Now().Add(OldFollowerMemory)))
}
