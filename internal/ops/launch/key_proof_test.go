package launch

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestKeyProofUsesTheNextLedgerURLIfTheFirstIsUnavailable(t *testing.T) {
	unavailable := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer unavailable.Close()
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer silent.Close()
	available := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(ledger.Info{ChainID: testChainID})
	}))
	defer available.Close()
	var settings config.Config
	settings.KeyFile, settings.Peer.Listen = filepath.Join(t.TempDir(), "signing.key"), "127.0.0.1:8900"
	settings.Ledger.URLs = []string{unavailable.URL, silent.URL, available.URL}
	require.NoError(t, keyfile.Save(settings.KeyFile, replaytest.SigningKey(0)))
	proof, err := ProveNodeKey(t.Context(), &settings, "", replaytest.OwnerKey(0).Address())
	require.NoError(t, err)
	require.Equal(t, testChainID, proof.ChainID)
}
