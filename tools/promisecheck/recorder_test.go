package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// STALL-703: after a fork of the cursor's block, a node resumes at the cursor's final height. It has no block before the exchange's start.
func TestStartCursorHasAFinalHeightThatNoForkReplaces(t *testing.T) {
	genesis := replaytest.NewGenesis(4, 2)
	genesis.Start.Height = 100
	for headHeight, finalHeight := range map[uint64]uint64{100: 100, 101: 100, 102: 100, 103: 101, 150: 148} {
		head := ledger.BlockRef{Height: headHeight, Hash: ledger.Hash{1}}
		responses := map[string]any{"/v1/info": ledger.Info{BlockIntervalMs: 1000, Head: head}, "/v1/genesis": genesis}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = json.NewEncoder(writer).Encode(responses[request.URL.Path])
		}))
		t.Cleanup(server.Close)
		urls := []string{server.URL}
		r := &recorder{recordOptions: recordOptions{ledgerURLs: urls, nodeURLs: urls, gatewayURLs: urls, traderCount: 2}}
		require.NoError(t, r.connect(t.Context()))
		require.Equal(t, api.StreamCursor{BlockRef: head, FinalHeight: finalHeight}, require.Value(api.DecodeStreamCursor(r.startCursor)))
	}
}
