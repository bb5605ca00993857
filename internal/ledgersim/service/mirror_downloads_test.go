package service_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// slowRecorder is a client's link that carries one byte in a microsecond.
type slowRecorder struct{ *httptest.ResponseRecorder }

func (r slowRecorder) Write(content []byte) (int, error) {
	time.Sleep(time.Duration(len(content)) * time.Microsecond)
	return r.ResponseRecorder.Write(content)
}

func TestMirrorThatServesASignerSendsToAllUnlistedClientsConcurrently(t *testing.T) {
	const clientCount, path = 12, "/v1/blocks/1"
	f, directory := newFixture(t, 3, service.Config{}), t.TempDir()
	f.submitLargeTransaction(0)
	running := f.startMirror(directory, f.URL)
	running.waitForBlock(f.produceBlocks(1).Height)
	running.stop()
	synctest.Test(t, func(t *testing.T) {
		mirror := require.Value(service.OpenMirror(t.Context(), directory, service.MirrorConfig{UpstreamURLs: []string{f.URL}}))
		defer func() { require.NoError(t, mirror.Close()) }()
		mirror.SetSignerKeys(f.keys[0].PublicKey())
		handler, request := mirror.Handler(), newLocalRequest("GET "+path, "")
		line := ledgerapi.RequestLine{ChainID: ledgertest.ChainID, Method: http.MethodGet, URI: path}
		request.Header.Set(ledgerapi.CredentialHeader, ledgerapi.SignCredential(time.Now(), line, f.keys[:1]).Encode())
		blockBytes, startTime := recordResponse(handler, request).Body.Len(), time.Now()
		var downloads sync.WaitGroup
		for range clientCount {
			downloads.Go(func() { handler.ServeHTTP(slowRecorder{httptest.NewRecorder()}, newLocalRequest("GET "+path, "")) })
		}
		downloads.Wait()
		require.Equal(t, true, blockBytes > 96<<10)
		require.Equal(t, time.Duration(blockBytes)*time.Microsecond, time.Since(startTime))
	})
}
