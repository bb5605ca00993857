package httpapi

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

func TestSmallerPublicUploadsDoNotEvictASigners(t *testing.T) {
	const publicBytes = 256 << 10
	synctest.Test(t, func(t *testing.T) {
		handler := RequestLimiter{
			Limits: Limits{RequestsPerSecond: DefaultRequestsPerSecond}, Requests: NewRequestTracker(),
			Egress: egress.NewScheduler(false), Credentials: NewCredentialChecker(listTestSigners),
		}.WrapRoutes(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if GetClient(request).Class == egress.ClassPublic {
				<-t.Context().Done()
			}
		}))
		for index := range uploadBytesMax / publicBytes {
			request := httptest.NewRequest(http.MethodPost, SubmissionPath, strings.NewReader(strings.Repeat("x", publicBytes)))
			request.RemoteAddr = fmt.Sprintf("192.0.2.%d:1", index)
			go handler.ServeHTTP(httptest.NewRecorder(), request)
		}
		synctest.Wait()
		request, recorder := httptest.NewRequest(http.MethodPost, SubmissionPath, strings.NewReader(strings.Repeat("x", publicBytes+1))), httptest.NewRecorder()
		line := ledgerapi.RequestLine{Method: http.MethodPost, URI: SubmissionPath, BodyBytes: request.ContentLength}
		request.Header.Set(ledgerapi.CredentialHeader, ledgerapi.SignCredential(time.Now(), line, []*ledger.PrivateKey{signerKey}).Encode())
		handler.ServeHTTP(recorder, request)
		require.Equal(t, http.StatusOK, recorder.Code)
	})
}
