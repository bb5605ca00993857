package service_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestInvalidRequestGetsAnErrorThatNamesTheCause(t *testing.T) {
	handler, account := servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true}).Handler(), "/v1/accounts/"+servicetest.Recipient.String()
	for _, test := range []struct {
		target, body string
		statusCode   int
		message      string
	}{
		{"GET /v1/blocks?from=-1", "", 400, "from is"},
		{"POST /v1/info", "", 405, "takes GET, HEAD"},
		{"POST /v1/replica", "", 405, "takes GET, HEAD"},
		{"DELETE /v1/stats", "", 405, "takes GET, HEAD"},
		{"GET /v1/transactions", "", 405, "takes POST"},
		{"GET /v1/admin/step", "", 405, ""},
		{"PUT /v1/absent", "", 404, ""},
		{"GET /v1/blocks/x", "", 400, "height is"},
		{"GET /v1/blocks?format=zip", "", 400, "format is"},
		{"GET /v1/blocks/0?index=1&index=1", "", 400, "distinct values below 256"},
		{"GET /v1/blocks/0?hash=x", "", 400, "hash"},
		{"GET /v1/blocks/7", "", 404, "above the head"},
		{"GET /v1/accounts/kal1", "", 400, "4 characters"},
		{"GET " + account + "/at/0", "", 404, "explicit authority"},
		{"GET " + account + "/at/18446744073709551615", "", 404, "not found"},
		{"GET " + account + "/transfers?limit=1001", "", 400, "maximum is 1000"},
		{"GET " + account + "/transfers?cursor=x", "", 400, "cursor is"},
		{"GET /v1/sequences", "", 400, "address occurs 0 times"},
		{"GET /v1/sequences?" + strings.Repeat("address=&", 129), "", 400, "expected 1 to 128"},
		{"GET /v1/sequences?address=kal1", "", 400, "4 characters"},
		{"GET /v1/transactions/zz", "", 400, "transaction id"},
		{"POST /v1/transactions", "\x02", 400, "version 2"},
		{"POST /v1/transactions", "\x01" + strings.Repeat("\x00", ledgerapi.SubmissionTransactionsMax+1), 400,
			"more than 4096"},
		{"POST /v1/transactions", strings.Repeat("\x01", ledgerapi.SubmissionBytesMax+1), 413, "exceeds 1048576 bytes"},
		{"POST /v1/transactions", "\x01\x01\x01", 200, "malformed"},
		{"POST /v1/transactions", "\x01" + strings.Repeat("\x00", 100), 400, "100 transactions in 101 bytes"},
		{"POST /v1/faucet", "{}", 400, "address is missing"},
		{"POST /v1/faucet", strings.Repeat(" ", 34_000), 413, "exceeds 33792 bytes"},
		{"POST /v1/admin/fork", `{"depth":1,"mode":"reorder"}`, 400, "not final"},
		{"POST /v1/admin/fork", `{"height":1}`, 400, "unknown field"},
		{"POST /v1/admin/hold", `{"is_held":true}`, 400, "does not exist"},
	} {
		response := servicetest.RecordResponse(handler, servicetest.NewLocalRequest(test.target, test.body))
		if response.Code != test.statusCode || !strings.Contains(response.Body.String(), test.message) {
			t.Errorf("%s: response is %d %s, expected %d with %q",
				test.target, response.Code, response.Body, test.statusCode, test.message)
		}
	}
}

func TestAdminCallsNeedTheFlagAndADirectLocalClient(t *testing.T) {
	_, err := servicetest.NewFixture(t, 2, service.Config{}).Client.Step(t.Context())
	servicetest.ExpectStatusCode(t, err, http.StatusNotFound)
	handler := servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true}).Handler()
	for name, modify := range map[string]func(*http.Request){
		"remote":       func(request *http.Request) { request.RemoteAddr = "192.0.2.1:1" },
		"proxied":      func(request *http.Request) { request.Header.Set("X-Forwarded-For", "192.0.2.1") },
		"cross-origin": func(request *http.Request) { request.Header.Set("Sec-Fetch-Site", "cross-site") },
	} {
		request := servicetest.NewLocalRequest("POST /v1/admin/step", "")
		modify(request)
		if servicetest.RecordResponse(handler, request).Code != http.StatusForbidden {
			t.Errorf("a %s request was not refused", name)
		}
	}
}

func TestRateLimitsCountRequestsAndSubmittedBytes(t *testing.T) {
	countAdmitted := func(target, body string) (count int) {
		f := servicetest.NewFixture(t, 2, service.Config{Limits: httpapi.Limits{RequestsPerSecond: 1}})
		handler := f.Handler()
		for count < 1000 && servicetest.RecordResponse(handler, servicetest.NewLocalRequest(target, body)).Code != http.StatusTooManyRequests {
			count++
		}
		return count
	}
	if count := countAdmitted("GET /v1/info", ""); count < 5 || count == 1000 {
		t.Errorf("%d requests were admitted, expected a burst of 5", count)
	}
	if count := countAdmitted("POST /v1/transactions", strings.Repeat("x", ledgerapi.SubmissionBytesMax)); count != 1 {
		t.Errorf("%d full submissions were admitted, expected 1", count)
	}
}

func FuzzRequestBodies(f *testing.F) {
	server := servicetest.NewFixture(f, 2, service.Config{EnableAdmin: true})
	handler := server.Handler()
	paths := []string{"transactions", "faucet", "admin/fork", "admin/hold", "admin/step", "heads"}
	f.Add(uint8(0), ledgerapi.AppendToSubmission(nil, server.SignPayments(1)[0].Encode()))
	f.Add(uint8(1), []byte(`{"address":"`+servicetest.Recipient.String()+`"}`))
	f.Add(uint8(2), []byte(`{"depth":1,"mode":"drop"}`))
	f.Add(uint8(5), require.Value(json.Marshal(server.FetchHeads(0))))
	f.Fuzz(func(t *testing.T, pathIndex uint8, body []byte) {
		response := servicetest.RecordResponse(handler, servicetest.NewLocalRequest("POST /v1/"+paths[int(pathIndex)%len(paths)], string(body)))
		if response.Code >= http.StatusInternalServerError {
			t.Errorf("response is %d %s", response.Code, response.Body)
		}
	})
}

func FuzzBlockQuery(f *testing.F) {
	server := servicetest.NewFixture(f, 3, service.Config{})
	server.SubmitLargeTransaction(0)
	f.Add("format=shards&index=0&index=99&hash=" + server.ProduceBlocks(1).Hash.String())
	f.Add("format=compressed")
	f.Fuzz(func(t *testing.T, query string) {
		request := servicetest.NewLocalRequest("GET /v1/blocks/1", "")
		request.URL.RawQuery = query
		if response := servicetest.RecordResponse(server.Handler(), request); response.Code >= http.StatusInternalServerError {
			t.Errorf("response is %d %s", response.Code, response.Body)
		}
	})
}
