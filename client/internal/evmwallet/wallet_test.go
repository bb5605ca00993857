package evmwallet

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

// Each block's timestamp is its number, and the first request fails.
func TestHeightHasTheTimeOfItsLastBlock(t *testing.T) {
	var hasFailed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct{ Params []any }
		if !hasFailed.Swap(true) || json.NewDecoder(request.Body).Decode(&call) != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"result": map[string]any{"timestamp": call.Params[0]}}) // It fails only if the client has disconnected.
	}))
	t.Cleanup(server.Close)
	network := &protocol.Network{EVM: &ledger.EVMParameters{BlocksPerHeight: 4}}
	wallet := &Wallet{Contract: Contract{Network: network, Endpoint: require.Value(evmrpc.New(server.URL, nil))}}
	require.Equal(t, 40*ledger.SecondMs, require.Value(wallet.FetchHeightTimeMs(t.Context(), 10)))
}
