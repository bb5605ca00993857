package mirror_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/mirror"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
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
	f, directory := servicetest.NewFixture(t, 3, service.Config{}), t.TempDir()
	f.SubmitLargeTransaction(0)
	running := f.StartMirror(directory, f.URL)
	running.WaitForBlock(f.ProduceBlocks(1).Height)
	running.Stop()
	synctest.Test(t, func(t *testing.T) {
		running := require.Value(mirror.Open(t.Context(), directory, mirror.Config{UpstreamURLs: []string{f.URL}}))
		defer func() { require.NoError(t, running.Close()) }()
		running.SetSignerKeys(f.Keys[0].PublicKey())
		handler, request := running.Handler(), servicetest.NewLocalRequest("GET "+path, "")
		line := ledgerapi.RequestLine{ChainID: ledgertest.ChainID, Method: http.MethodGet, URI: path}
		request.Header.Set(ledgerapi.CredentialHeader, ledgerapi.SignCredential(time.Now(), line, f.Keys[:1]).Encode())
		blockBytes, startTime := servicetest.RecordResponse(handler, request).Body.Len(), time.Now()
		var downloads sync.WaitGroup
		for range clientCount {
			downloads.Go(func() {
				handler.ServeHTTP(slowRecorder{httptest.NewRecorder()}, servicetest.NewLocalRequest("GET "+path, ""))
			})
		}
		downloads.Wait()
		require.Equal(t, true, blockBytes > 96<<10)
		require.Equal(t, time.Duration(blockBytes)*time.Microsecond, time.Since(startTime))
	})
}
