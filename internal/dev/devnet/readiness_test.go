package devnet

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestReadinessWaitsWhileSettlementIsStalled(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		status := api.Status{State: api.StateLive, Settlement: api.Settlement{State: api.SettlementStalled}}
		if requestCount.Add(1) >= 3 {
			status.Settlement.State = api.SettlementPaying
		}
		httpserve.WriteJSON(writer, http.StatusOK, status)
	}))
	defer server.Close()
	waitForSettlement(t.Context(), []*Node{{Client: require.Value(client.New(server.URL)), process: new(process)}}, time.Minute)
	require.Equal(t, 3, requestCount.Load())
}
