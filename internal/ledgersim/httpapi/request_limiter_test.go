package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ingress"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var signerKey, otherKey = ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})

func listTestSigners() []ledger.PublicKey { return []ledger.PublicKey{signerKey.PublicKey()} }

func encodeCredential(age time.Duration, keys ...*ledger.PrivateKey) string {
	return ledgerapi.SignCredential(time.Now().Add(-age), rootRequestLine, keys).Encode()
}

func TestOnlyACurrentSignatureOfASignerOrAListedAddressRaisesTheClass(t *testing.T) {
	forged := ledgerapi.SignCredential(time.Now(), rootRequestLine, []*ledger.PrivateKey{otherKey})
	forged.Signatures[0].Key = signerKey.PublicKey()
	limits := Limits{ListedClients: []netip.Prefix{netip.MustParsePrefix("192.0.2.128/25")}}
	for name, test := range map[string]struct {
		address, credential string
		expected            egress.Class
	}{
		"no credential": {"192.0.2.1:1", "", egress.ClassPublic},
		"listed":        {"192.0.2.129:1", "", egress.ClassListed},
		"signer":        {"192.0.2.1:1", encodeCredential(time.Minute, otherKey, signerKey), egress.ClassSigner},
		"other key":     {"192.0.2.1:1", encodeCredential(0, otherKey), egress.ClassPublic},
		"forged":        {"192.0.2.1:1", forged.Encode(), egress.ClassPublic},
		"expired":       {"192.0.2.1:1", encodeCredential(time.Hour, signerKey), egress.ClassPublic},
		"future":        {"192.0.2.1:1", encodeCredential(-time.Hour, signerKey), egress.ClassPublic},
	} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.RemoteAddr = test.address
		request.Header.Set("X-Forwarded-For", "192.0.2.129")
		request.Header.Set(ledgerapi.CredentialHeader, test.credential)
		if actual := require.Value(identifyClient(request, limits, NewCredentialChecker(listTestSigners))).Class; actual != test.expected {
			t.Errorf("%s: class is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestOldBlocksHaveALowerClass(t *testing.T) {
	for class, expected := range map[egress.Class][]egress.Class{
		egress.ClassSigner: {egress.ClassSigner, egress.ClassPublic, egress.ClassPublic},
		egress.ClassListed: {egress.ClassListed, egress.ClassListed, egress.ClassPublic},
		egress.ClassPublic: {egress.ClassPublic, egress.ClassHistory, egress.ClassHistory},
	} {
		selectClass := func(lagBlocks uint64) egress.Class {
			return ClientIdentity{Class: class}.SelectBlockClass(lagBlocks, ledger.ProfileFast)
		}
		require.Equal(t, expected,
			[]egress.Class{selectClass(ledger.FinalityDepth), selectClass(480), selectClass(481)})
	}
}

func TestOverloadLeavesBodiesUnreadAndDoesNotDelayASignerAtTheSameAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := RequestLimiter{
			Limits: Limits{RequestsPerSecond: DefaultRequestsPerSecond}, Requests: NewRequestTracker(),
			Egress: egress.NewScheduler(false), Ingress: ingress.NewQueue(1000), Credentials: NewCredentialChecker(listTestSigners),
		}.WrapRoutes(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		line, signedTime := ledgerapi.RequestLine{Method: http.MethodPost, URI: SubmissionPath, BodyBytes: ledgerapi.SubmissionBytesMax}, time.Now()
		upload := func(keys ...*ledger.PrivateKey) (_ *httptest.ResponseRecorder, unreadBytes int) {
			body, recorder := strings.NewReader(strings.Repeat("x", ledgerapi.SubmissionBytesMax)), httptest.NewRecorder()
			request := httptest.NewRequest(http.MethodPost, SubmissionPath, body)
			signedTime = signedTime.Add(time.Nanosecond)
			request.Header.Set(ledgerapi.CredentialHeader, ledgerapi.SignCredential(signedTime, line, keys).Encode())
			handler.ServeHTTP(recorder, request)
			return recorder, body.Len()
		}
		for range ingress.BodyBytesMax / ledgerapi.SubmissionBytesMax {
			upload()
		}
		refused, unreadBytes := upload()
		require.Equal(t, http.StatusTooManyRequests, refused.Code)
		require.Equal(t, ledgerapi.SubmissionBytesMax, unreadBytes)
		require.Equal(t, true, refused.Header().Get("Retry-After") != "")

		startTime := time.Now()
		admitted, _ := upload(signerKey)
		require.Equal(t, http.StatusOK, admitted.Code)
		require.Equal(t, "", admitted.Header().Get("Connection"))
		require.Equal(t, 0, time.Since(startTime))

		for range signerBurstBytes / ledgerapi.SubmissionBytesMax {
			refused, _ = upload(signerKey)
		}
		require.Equal(t, http.StatusTooManyRequests, refused.Code)
	})
}

func TestHeadersAndRefusalsCannotExceedTheSendWindow(t *testing.T) {
	for _, requestsPerSecond := range []int{1, DefaultRequestsPerSecond} {
		synctest.Test(t, func(t *testing.T) {
			const responseCountMax = 2 << 20 / HeaderBytesTypical
			handler := RequestLimiter{
				Limits: Limits{RequestsPerSecond: requestsPerSecond}, Requests: NewRequestTracker(), Egress: egress.NewScheduler(true),
			}.WrapRoutes(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for count := 0; ctx.Err() == nil; count++ {
				if count > responseCountMax {
					t.Fatalf("%d responses left without a pong, expected at most %d", count, responseCountMax)
				}
				handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodHead, "/", nil))
			}
		})
	}
}

func TestMalformedCredentialEndsItsConnection(t *testing.T) {
	request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.Header.Set(ledgerapi.CredentialHeader, "x")
	WithClient(nil, Limits{}, NewCredentialChecker(listTestSigners))(recorder, request)
	require.Equal(t, http.StatusBadRequest, recorder.Code)
	require.Equal(t, "close", recorder.Header().Get("Connection"))
}
