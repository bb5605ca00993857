package service

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func (m *Mirror) ListSignerKeys() []ledger.PublicKey { return *m.signerKeys.Load() }

func TestSmallerPublicUploadsDoNotEvictASigners(t *testing.T) {
	const publicBytes = 256 << 10
	synctest.Test(t, func(t *testing.T) {
		handler := guard{
			limits: Limits{RequestsPerSecond: DefaultRequestsPerSecond}, requests: newRequestTracker(),
			egress: egress.NewScheduler(false), credentials: newCredentialChecker(listTestSigners),
		}.wrapRoutes(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if getClient(request).class == egress.ClassPublic {
				<-t.Context().Done()
			}
		}))
		for index := range uploadBytesMax / publicBytes {
			request := httptest.NewRequest(http.MethodPost, submissionPath, strings.NewReader(strings.Repeat("x", publicBytes)))
			request.RemoteAddr = fmt.Sprintf("192.0.2.%d:1", index)
			go handler.ServeHTTP(httptest.NewRecorder(), request)
		}
		synctest.Wait()
		request, recorder := httptest.NewRequest(http.MethodPost, submissionPath, strings.NewReader(strings.Repeat("x", publicBytes+1))), httptest.NewRecorder()
		line := ledgerapi.RequestLine{Method: http.MethodPost, URI: submissionPath, BodyBytes: request.ContentLength}
		request.Header.Set(ledgerapi.CredentialHeader, ledgerapi.SignCredential(time.Now(), line, []*ledger.PrivateKey{signerKey}).Encode())
		handler.ServeHTTP(recorder, request)
		require.Equal(t, http.StatusOK, recorder.Code)
	})
}

func TestSmallerPublicDownloadsDoNotEvictThoseOfSignersOrListedClients(t *testing.T) {
	const publicBytes = 1 << 20
	routes := newBlockRoutes(nil, nil, egress.NewScheduler(false))
	for index := range downloadBytesMax / publicBytes {
		routes.downloads[egress.ClassPublic].Reserve(fmt.Sprint(index), publicBytes, func() {})
	}
	for _, class := range []egress.Class{egress.ClassSigner, egress.ClassListed} {
		routes.downloads[class].Reserve("privileged", 4*publicBytes, func() { t.Errorf("a download of class %d was evicted", class) })
	}
}
