package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// gatewayKey is no operator's signing key.
var gatewayKey = ledger.PublicKey{9}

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
	case !found && (n.operator == nil || strings.HasSuffix(request.URL.Path, gatewayKey.Address().String())):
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
		"key_not_seated":           func(n *fakeNode) { n.operator.SeatedKey = ledger.PublicKey{2} },
		"other_substitute":         func(n *fakeNode) { n.operator.SubstituteKey = ledger.PublicKey{2} },
		"no_ledger_account silent": func(n *fakeNode) { n.account.Exists, n.operator.Health = false, "silent" },
		"awaiting_approval":        func(n *fakeNode) { n.operator.Standing.Code = "awaiting_approval" },
		"diverged":                 func(n *fakeNode) { n.operator.HashAgreement = api.HashDiffers },
		"silent diverged":          func(n *fakeNode) { n.operator.Health, n.operator.HashAgreement = "silent", api.HashDiffers },
		"signed_theft":             func(n *fakeNode) { n.operator.SignedTheft = true },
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

func TestWaitForSignerNeedsANodeThatReportsTheSeatedKey(t *testing.T) {
	for _, seatedKey := range []ledger.PublicKey{{}, {1}} {
		node := &fakeNode{
			status:  api.Status{State: api.StateLive},
			account: api.LedgerAccount{Exists: true},
			signers: api.Signers{HealthyWeight: "100.000", Active: api.SignerSet{Threshold: "70.001"}},
			operator: &api.Operator{
				Owner: ledger.Address{1}, SigningKey: ledger.PublicKey{1}, SeatedKey: seatedKey, Health: "healthy", Standing: api.Reason{Code: "signer"},
			},
		}
		mux := http.NewServeMux()
		mux.Handle("/", node)
		mux.HandleFunc("/v1/blocks/", func(writer http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(writer).Encode(api.Block{Final: true})
		})
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		_, err := WaitForStanding(t.Context(), require.Value(client.New(server.URL)), node.operator.Owner, registry.StatusSigner, func(string) {})
		if seatedKey.IsZero() {
			require.ErrorContains(t, err, "reports no seated_key")
		} else {
			require.NoError(t, err)
		}
	}
}

// Each lookup advances the chain by a block. A fork replaces block 11, the first with the standing.
func TestWaitForStandingReturnsOnlyForAFinalBlock(t *testing.T) {
	node := &fakeNode{
		status:  api.Status{State: api.StateLive},
		signers: api.Signers{HealthyWeight: "100.000", Active: api.SignerSet{Threshold: "70.001"}},
	}
	operator := api.Operator{Owner: ledger.Address{1}, Standing: api.Reason{Code: "unbonding"}}
	orphanHash, finalHash := ledger.Hash{1}, ledger.Hash{2}
	var lookupCount atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch strings.Split(request.URL.Path, "/")[2] {
		case "operators":
			height := 10 + lookupCount.Add(1)
			asOf := api.AsOf{Height: height, BlockHash: finalHash, FinalHeight: height - ledger.FinalityDepth}
			if height == 11 {
				asOf.BlockHash = orphanHash
			}
			_ = json.NewEncoder(writer).Encode(api.OperatorLookup{AsOf: asOf, Operator: operator})
		case "blocks":
			_ = json.NewEncoder(writer).Encode(api.Block{Checkpoint: protocol.Checkpoint{BlockHash: finalHash}, Final: true})
		default:
			node.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	nodes := require.Value(client.New(server.URL))
	diagnosis := require.Value(WaitForStanding(t.Context(), nodes, operator.Owner, registry.StatusUnbonding, func(string) {}))
	require.Equal(t, 11+2*ledger.FinalityDepth, diagnosis.asOf.Height)
	require.Equal(t, true, strings.HasPrefix(diagnosis.Findings[0].Action, "The node can be stopped"))
	diagnosis = require.Value(Diagnose(t.Context(), nodes, operator.Owner))
	require.Equal(t, true, strings.HasPrefix(diagnosis.Findings[0].Action, "Keep the node running"))
}

func TestGatewayShowsNoSignerAsDisconnected(t *testing.T) {
	owner := ledger.Address{1}
	server := httptest.NewServer(&fakeNode{
		status: api.Status{State: api.StateLive, SigningKey: gatewayKey},
		operator: &api.Operator{
			Owner: owner, SigningKey: ledger.PublicKey{1}, IsSigner: true, Health: "healthy", Standing: api.Reason{Code: "signer"},
		},
		account: api.LedgerAccount{Exists: true},
		signers: api.Signers{HealthyWeight: "100.000", Active: api.SignerSet{Threshold: "70.001", SignerCount: 4}},
	})
	t.Cleanup(server.Close)
	require.Equal(t, []Finding{}, require.Value(Diagnose(t.Context(), require.Value(client.New(server.URL)), owner)).Findings)
}

// An earlier release's replace-key names no substitute, and a change of the owner's authority ends one.
func TestUnseatedKeyThatIsNoSubstituteGetsTheCommandThatNamesIt(t *testing.T) {
	signingKey := ledger.PublicKey{1}
	for substituteKey, expectsCommand := range map[ledger.PublicKey]bool{{}: true, signingKey: false} {
		d := &Diagnosis{Operator: &api.Operator{SigningKey: signingKey, SeatedKey: ledger.PublicKey{2}, SubstituteKey: substituteKey}}
		d.examineKey(signingKey.Address(), true)
		require.Equal(t, expectsCommand, strings.Contains(d.Findings[0].Action, "kaldera operator replace-key"))
	}
}
