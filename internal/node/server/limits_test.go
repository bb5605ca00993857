package server

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestInvalidRequestNamesItsCause(t *testing.T) {
	n := startTestNode(t)
	for path, detail := range map[string]string{
		"/v1/accounts/kal1short/balances":                "expected 42",
		"/v1/blocks/-1":                                  "path.height",
		"/v1/blocks?limit=1001":                          "query.limit",
		"/v1/blocks?limit=0":                             "query.limit",
		"/v1/blocks?cursor=abc":                          "next_cursor",
		"/v1/limit/history?step=0":                       "query.step",
		"/v1/markets/KAL-COIN/candles?interval=2m":       "1m, 5m",
		"/v1/payouts/12":                                 "32 hexadecimal digits",
		"/v1/coingecko/orderbook":                        "ticker_id",
		"/v1/accounts/" + buyer.String() + "/orders/1.5": "path.id",
	} {
		n.expectError(path, http.StatusBadRequest, api.CodeInvalidRequest, detail)
	}
	n.expectError("/v1/markets/KAL-EUR/book", http.StatusNotFound, api.CodeNotFound, "expected one of KAL/COIN")
}

func TestOversizedOrMalformedSubmissionIsRefused(t *testing.T) {
	n := startTestNode(t)
	for body, detail := range map[string]string{
		`{"transactions":["AQID"]}`:                                 "transactions[0]: decode transaction",
		`{"transactions":["not base64"]}`:                           "base64",
		`{"transactions":["AQID"],"dry_run":true}`:                  "dry_run",
		`{"transactions":[]}`:                                       "body.transactions",
		`{"transactions":[` + strings.Repeat(`"",`, 100) + `""]}`:   "body.transactions",
		strings.Repeat("[", 100_000) + strings.Repeat("]", 100_000): "exceeded max depth",
	} {
		response := n.sendRequest(http.MethodPost, "/v1/transactions", body)
		n.expectRefusal(response, http.StatusBadRequest, api.CodeInvalidRequest, detail)
		if len(response.body) > 2048 {
			t.Errorf("error has %d bytes, so it repeats the request", len(response.body))
		}
	}
	oversized := n.sendRequest(http.MethodPost, "/v1/transactions", strings.Repeat(" ", requestBytesMax+1))
	n.expectRefusal(oversized, http.StatusRequestEntityTooLarge, api.CodeTooLarge, "limit")
}

// countAdmitted sends requests until one is rate limited.
func (n *testNode) countAdmitted(path, forwardedFor string) (count int) {
	for ; count < 2*costMax; count++ {
		response := n.sendRequest(http.MethodGet, path, "", "X-Forwarded-For", forwardedFor)
		if response.statusCode == http.StatusTooManyRequests {
			n.expectRefusal(response, http.StatusTooManyRequests, api.CodeRateLimited, "retry after")
			retryAfterMs := decodeResponse[api.Error](n, response, http.StatusTooManyRequests).RetryAfterMs
			require.Equal(n.t, true, retryAfterMsMin <= retryAfterMs && retryAfterMs < retryAfterMsMax)
			require.Equal(n.t, fmt.Sprint((retryAfterMs+999)/1000), response.header.Get("Retry-After"))
			break
		}
	}
	return count
}

func TestRateLimitAppliesToEachClientOfTrustedProxy(t *testing.T) {
	n := startTestNode(t, func(options *Options) {
		options.RequestsPerSecondMax, options.TrustedProxies = 1, []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	})
	for forwardedFor, path := range map[string]string{
		"192.0.2.1": "/v1/status", "192.0.2.2": "/v1/blocks/invalid", "192.0.2.3": "/unknown",
	} {
		if count := n.countAdmitted(path, forwardedFor); count < costMax || count == 2*costMax {
			t.Errorf("%d requests for %s were admitted, expected the burst of %d", count, path, costMax)
		}
	}
	require.Equal(t, 2*costMax, n.countAdmitted("/healthz", "192.0.2.1"))
}

func TestForwardedHeaderOfUntrustedPeerIsIgnored(t *testing.T) {
	request := &http.Request{RemoteAddr: "192.0.2.1:5000", Header: http.Header{"X-Forwarded-For": {"127.0.0.1"}}}
	require.Equal(t, true, newClientLimits(Options{}, ledger.ProfileStandard).identifyClient(request) == client{key: "192.0.2.1"})
}

func TestIgnorableQueryParameterIsRefused(t *testing.T) {
	n := startTestNode(t)
	for path, detail := range map[string]string{
		"/v1/accounts/" + buyer.String() + "/balances?height=700": `"height" is unknown; this route takes min_height`,
		"/v1/blocks?limit=1&limit=2":                              "query.limit is given 2 times",
		"/v1/blocks?limit=":                                       "query.limit is empty",
		"/v1/blocks?limit=1;cursor=2":                             "malformed",
		"/v1/blocks/1?height=2":                                   `"height" is unknown`,
		"/v1/status?min_height=1":                                 "this route takes none",
		"/v1/genesis?height=1":                                    "this route takes none",
	} {
		n.expectError(path, http.StatusBadRequest, api.CodeInvalidRequest, detail)
	}
}

func TestOnlyRequestSchemasAreClosed(t *testing.T) {
	for name, schema := range startTestNode(t).server.api.OpenAPI().Components.Schemas.Map() {
		encoded, err := json.Marshal(schema)
		if err != nil {
			t.Fatal(err)
		}
		isClosed := bytes.Contains(encoded, []byte(`"additionalProperties":false`)) || bytes.Contains(encoded, []byte(`"enum"`))
		if isClosed != strings.HasSuffix(name, "Request") {
			t.Errorf("schema %s is closed: %t", name, isClosed)
		}
	}
}

func TestPreflightAllowsSubmissionFromAnyOrigin(t *testing.T) {
	response := startTestNode(t).sendRequest(http.MethodOptions, "/v1/transactions", "", "Origin", "https://example.com")
	require.Equal(t, http.StatusNoContent, response.statusCode)
	require.Equal(t,

		"* Content-Type, "+api.GenesisHeader, response.header.Get("Access-Control-Allow-Origin")+" "+response.header.Get("Access-Control-Allow-Headers"))

}

func FuzzRequest(f *testing.F) {
	n := startTestNode(f, withShortWaitTimeout, withRealLedger(f, nil))
	n.publishTrade()
	for _, target := range []string{
		"/v1/blocks?cursor=2.0&limit=1", "/v1/markets/KAL-COIN/candles?to_ms=18446744073709551615&cursor=0.0",
		"/v1/attestations?from_height=18446744073709551615", "/v1/limit/history?cursor=0.0",
		"/v1/accounts/" + buyer.String() + "/orders?status=closed",
		"/v1/coingecko/historical_trades?ticker_id=KAL_COIN&end_time=5",
	} {
		f.Add(target, "")
	}
	f.Add("/v1/transactions", `{"transactions":["AQID"]}`)
	f.Add(api.SubmissionsPath, `{"transactions":["`+base64.StdEncoding.EncodeToString(signSellerOperation(0, protocol.NoOp{}).Encode())+`"],"until":"queued"}`)
	f.Add(api.SubmissionsPath+"/"+strings.Repeat("0", 64)+"?until=final", "")
	f.Add("/v1/accounts/"+buyer.String()+"/preflight?market=KAL/COIN&ledger_account=true", "")
	f.Fuzz(func(t *testing.T, target, body string) {
		parsed, err := url.ParseRequestURI(target)
		if err != nil {
			return
		}
		ctx, cancel := context.WithTimeout(t.Context(), n.options.waitTimeout) // A wait for a transaction has no end of its own.
		defer cancel()
		request, recorder := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", strings.NewReader(body)), httptest.NewRecorder()
		request.URL, request.RemoteAddr = parsed, "127.0.0.1:1"
		if body != "" {
			request.Method = http.MethodPost
		}
		n.server.serveRequest(recorder, request)
		if recorder.Code == http.StatusInternalServerError {
			t.Errorf("response is %s", recorder.Body)
		}
	})
}

func TestIncompleteProxyIsToldWhatIsMissing(t *testing.T) {
	getWarning := func(n *testNode, header ...string) string {
		return decodeResponse[api.Status](n, n.sendRequest(http.MethodGet, "/v1/status", "", header...), http.StatusOK).ProxyWarning
	}
	direct := startTestNode(t)
	require.Equal(t, "", getWarning(direct))
	require.Equal(t, true, strings.Contains(getWarning(direct, "X-Forwarded-For", "192.0.2.1"), "trusted_proxies"))
	direct.expectError(api.StreamPath, http.StatusUpgradeRequired, api.CodeUpgradeRequired, "forward the Upgrade")

	proxied := startTestNode(t, func(options *Options) {
		options.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	})
	require.Equal(t, "", getWarning(proxied, "X-Forwarded-For", "192.0.2.1"))
	require.Equal(t, true, strings.Contains(getWarning(proxied), "no X-Forwarded-For"))
}
