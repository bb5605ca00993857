package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// fakeNode serves the four answers that Diagnose reads. A nil operator is not found.
type fakeNode struct {
	status   api.Status
	operator *api.Operator
	account  api.LedgerAccount
	signers  api.Signers
}

func (n *fakeNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	answer, found := map[string]any{"status": n.status, "ledger": n.account,
		"signers": n.signers}[strings.Split(request.URL.Path, "/")[2]]
	switch {
	case !found && n.operator == nil:
		writer.WriteHeader(http.StatusNotFound)
		answer = api.Error{Code: api.CodeNotFound}
	case !found:
		answer = api.OperatorLookup{Operator: *n.operator}
	}
	_ = json.NewEncoder(writer).Encode(answer) // The client reports a missing answer.
}

func TestDiagnoseNamesEachCause(t *testing.T) {
	for expected, change := range map[string]func(*fakeNode){
		"":                         func(*fakeNode) {},
		"syncing":                  func(n *fakeNode) { n.status.State = api.StateSyncing },
		"halted":                   func(n *fakeNode) { n.status.State = api.StateHalted },
		"behind lagging":           func(n *fakeNode) { n.status.LedgerHeight, n.operator.Health = 9, "lagging" },
		"not_registered":           func(n *fakeNode) { n.operator = nil },
		"key_replaced":             func(n *fakeNode) { n.operator.SigningKey[0]++ },
		"no_ledger_account silent": func(n *fakeNode) { n.account.Exists, n.operator.Health = false, "silent" },
		"awaiting_approval":        func(n *fakeNode) { n.operator.Standing.Code = "awaiting_approval" },
		"diverged":                 func(n *fakeNode) { n.operator.HashAgreement = api.HashDiffers },
		"disconnected":             func(n *fakeNode) { n.status.PeerCount = 0 },
		" ":                        func(n *fakeNode) { n.status.PeerCount, n.signers.Active.SignerCount = 0, 1 },
		"below_threshold":          func(n *fakeNode) { n.signers.HealthyWeight = "70.000" },
	} {
		key := ledger.PublicKey{1}
		node := &fakeNode{
			status: api.Status{State: api.StateLive, SigningKey: key, PeerCount: 3},
			operator: &api.Operator{Owner: ledger.Address{1}, SigningKey: key,
				IsSigner: true, Connected: true, Health: "healthy",
				Standing: api.Reason{Code: "signer"}},
			account: api.LedgerAccount{Exists: true},
			signers: api.Signers{HealthyWeight: "100.000", Active: api.SignerSet{Threshold: "70.001", SignerCount: 4}},
		}
		change(node)
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		nodes, err := client.New(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		diagnosis, err := Diagnose(t.Context(), nodes, ledger.Address{})
		if err != nil {
			t.Fatal(err)
		}
		codes := []string{}
		for _, finding := range diagnosis.Findings {
			codes = append(codes, finding.Code)
		}
		require.Equal(t, strings.Fields(expected), codes)
	}
}
