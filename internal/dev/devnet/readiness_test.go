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
	"github.com/kaldera-market/kaldera/protocol"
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
	nodes := []*Node{{Client: require.Value(client.New(server.URL)), process: new(process)}}
	require.Equal(t, "", waitForSettlement(t.Context(), nodes, time.Minute))
	require.Equal(t, 3, requestCount.Load())
}

func TestReadinessReportsRulesThatOnlyReplay(t *testing.T) {
	detail := protocol.CheckSignedRules(3).Error()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httpserve.WriteJSON(writer, http.StatusOK, api.Status{State: api.StateLive, Detail: detail})
	}))
	defer server.Close()
	nodes := []*Node{{Client: require.Value(client.New(server.URL)), process: new(process)}}
	require.Equal(t, detail, waitForSettlement(t.Context(), nodes, time.Minute))
}
