package server

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/fstest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestEveryBlockIsServedAfterRestart(t *testing.T) {
	n := startTestNode(t)
	start := n.GetStatus().Head
	n.publishRandomBlocks(rand.New(rand.NewPCG(2, 0)), 20)
	for range 280 {
		n.publishBlock()
	}
	n.waitForCompleteHistory()
	n.stop()
	n.startServer()
	for _, block := range n.Events[290:] {
		n.server.PublishBlock(block)
	}
	n.waitForCompleteHistory()

	require.Equal(t, start, getJSON[api.Block](n, "/v1/blocks/0").Checkpoint)
	attestations := getAllPages[protocol.Attestation](n, "/v1/attestations?")
	require.Equal(t, 298, len(attestations))
	for index, expected := range n.Events {
		block := getJSON[api.Block](n, "/v1/blocks/%d", expected.Height)
		require.Equal(t, expected.Checkpoint, block.Checkpoint)
		require.Equal(t, expected.Height <= 298, block.Final)
		if block.Final &&
			(attestations[index].Checkpoint != expected.Checkpoint || !attestations[index].Verify(replaytest.ChainID)) {
			t.Fatalf("attestation %+v is not a signature of %+v", attestations[index], expected.Checkpoint)
		}
	}
	n.expectError("/v1/blocks/301", http.StatusNotFound, api.CodeNotFound, "0 to 300")
}

func TestSyncingNodeServesNoState(t *testing.T) {
	n := startTestNode(t)
	n.publishTrade()
	n.status.Store(&NodeStatus{State: api.StateSyncing, LedgerHeight: 90})
	require.Equal(t, api.StateSyncing, getJSON[api.Status](n, "/v1/status").State)
	require.Equal(t, n.Genesis.Custody.Address, getJSON[api.Network](n, "/v1/network").CustodyAddress)
	require.Equal(t, 2, getJSON[api.Health](n, "/healthz").Height)
	require.Equal(t, http.StatusServiceUnavailable, n.sendRequest(http.MethodGet, "/readyz", "").statusCode)

	fillParameters := strings.NewReplacer("{address}", buyer.String(), "{market}", "KAL-COIN", "{height}", "1",
		"orderbook", "orderbook?ticker_id=KAL_COIN", "historical_trades", "historical_trades?ticker_id=KAL_COIN",
		"swap-quote", "swap-quote?from=COIN&to=USD&amount=1", "orders/{id}", "orders/1", "payouts/{id}", "payouts/"+protocol.PayoutID{}.String(), "{id}", ledger.Hash{}.String())
	for path, item := range n.server.api.OpenAPI().Paths {
		if item.Get != nil && item.Get.Tags[0] != "Node" && item.Get.Tags[0] != "Ledger" && path != "/v1/coingecko/pairs" {
			n.expectError(fillParameters.Replace(path), http.StatusServiceUnavailable, api.CodeSyncing, "block 2 of 90")
		}
	}
}

func TestHaltedNodeServesEvidenceAndFrozenState(t *testing.T) {
	n := startTestNode(t)
	n.publishTrade()
	halt := &api.Halt{Cause: "theft", Height: 2, TransactionID: ledger.Hash{1}, Signers: []ledger.Address{seller}}
	n.status.Store(&NodeStatus{State: api.StateHalted, Halt: halt})
	require.Equal(t, halt, getJSON[api.Status](n, "/v1/status").Halt)
	require.Equal(t, "83.600", getJSON[api.Balances](n, "/v1/accounts/%s/balances", buyer).Balances[0].Total)
	require.Equal(t, http.StatusServiceUnavailable, n.sendRequest(http.MethodGet, "/healthz", "").statusCode)
}

func TestMinHeightWaitsForBlock(t *testing.T) {
	n := startTestNode(t)
	var producer sync.WaitGroup
	producer.Go(func() { n.publishRandomBlocks(rand.New(rand.NewPCG(3, 0)), 50) })
	require.Equal(t, 50, getJSON[api.Balances](n, "/v1/accounts/%s/balances?min_height=50", buyer).Height)
	producer.Wait()
}

func TestMinHeightFailsAfterTimeout(t *testing.T) {
	n := startTestNode(t, withShortWaitTimeout)
	n.expectError("/v1/limit?min_height=3", http.StatusServiceUnavailable, api.CodeBehind,
		"has block 0 and the response needs block 3")
}

func TestSignersCombineLedgerAndPeerStatus(t *testing.T) {
	n := startTestNode(t)
	vote := protocol.Vote{Parameter: protocol.TakerFeeBasisPoints, Value: 25, ActivationHeight: 500}
	n.publishBlock(n.NewOperations(replaytest.OwnerKey(1).Address(), vote),
		n.NewOperations(buyer, protocol.Bond{Amount: replaytest.Bond}))
	n.publishBlock()
	n.publishBlock()
	n.status.Store(
		&NodeStatus{
			State:      api.StateLive,
			SigningKey: replaytest.SigningKey(0).PublicKey(),
			Peers: map[ledger.PublicKey]PeerStatus{
				replaytest.SigningKey(1).PublicKey(): {Connected: true, AttestedHeight: 1, Agrees: true},
				replaytest.SigningKey(2).PublicKey(): {AttestedHeight: 1},
			},
		},
	)
	signers := getJSON[api.Signers](n, "/v1/signers")
	require.Equal(t, api.SignerSet{SignerCount: 4, TotalWeight: "20000.000", Threshold: "14000.001", Collateral: "10000.000", WeightMax: "10000.000"}, signers.Active)

	require.Equal(t, 5, len(signers.Operators))
	getOperator := func(address ledger.Address) api.Operator {
		return getJSON[api.OperatorLookup](n, "/v1/operators/%s", address).Operator
	}
	for index, expected := range []string{api.HashAgrees, api.HashAgrees, api.HashDiffers, api.HashUnknown} {
		require.Equal(t, expected, getOperator(replaytest.SigningKey(index).Address()).HashAgreement)
	}
	require.Equal(t, []api.ParameterChange{{Parameter: "taker_fee_basis_points", Value: 25, ActivationHeight: 500}}, getOperator(replaytest.OwnerKey(1).Address()).Votes)

	require.Equal(t, "no_signing_key", getOperator(buyer).Standing.Code)
	require.Equal(t, 1, getJSON[api.Status](n, "/v1/status").PeerCount)
	n.expectError("/v1/operators/"+seller.String(), http.StatusNotFound, api.CodeNotFound, "no operator")
}

func TestGenesisMatchesPublishedHash(t *testing.T) {
	n := startTestNode(t, func(options *Options) {
		options.GenesisFile = filepath.Join(t.TempDir(), "genesis.json")
		encoded, _ := json.Marshal(options.Genesis)
		if err := os.WriteFile(options.GenesisFile, encoded, 0o600); err != nil {
			t.Fatal(err)
		}
	})
	require.Equal(t, getJSON[api.Network](n, "/v1/network").GenesisHash, new(getJSON[protocol.Genesis](n, "/v1/genesis")).ComputeHash())

}

func (n *testNode) expectBodyToContain(path, expected string) http.Header {
	n.t.Helper()
	response := n.sendRequest(http.MethodGet, path, "")
	if response.statusCode != http.StatusOK || !strings.Contains(string(response.body), expected) {
		n.t.Errorf("%s answers %d %.200s, expected 200 and %q", path, response.statusCode, response.body, expected)
	}
	return response.header
}

func TestPageIsServedWithPolicy(t *testing.T) {
	n := startTestNode(t, func(options *Options) {
		options.Page = fstest.MapFS{
			"index.html":       {Data: []byte("<title>Kaldera</title>")},
			"assets/page-1.js": {Data: []byte("start()")},
		}
	})
	require.Equal(t, contentSecurityPolicy, n.expectBodyToContain("/", "<title>").Get("Content-Security-Policy"))
	require.Equal(t, "public, max-age=31536000, immutable", n.expectBodyToContain("/assets/page-1.js", "start()").Get("Cache-Control"))

	n.expectError("/assets", http.StatusNotFound, api.CodeNotFound, "/openapi.json")
}

func TestWrongMethodIsRefusedWithTheAllowedOnes(t *testing.T) {
	n := startTestNode(t)
	for target, expected := range map[string]string{
		"POST /v1/status": "GET, HEAD", "DELETE /v1/blocks/1": "GET, HEAD", "GET /v1/transactions": "POST", "POST /": "GET, HEAD",
	} {
		method, path, _ := strings.Cut(target, " ")
		response := n.sendRequest(method, path, "")
		n.expectRefusal(response, http.StatusMethodNotAllowed, api.CodeMethodNotAllowed, expected)
		require.Equal(t, expected, response.header.Get("Allow"))
	}
	n.expectRefusal(n.sendRequest(http.MethodPost, "/v1/absent", ""), http.StatusNotFound, api.CodeNotFound, "no route")
}

func TestMissingPageSaysHowToBuildIt(t *testing.T) {
	startTestNode(t).expectBodyToContain("/", "make build")
}

func TestDocumentAndMetricsAreServed(t *testing.T) {
	registry := prometheus.NewRegistry()
	n := startTestNode(t, func(options *Options) {
		options.Registerer, options.Metrics = registry, promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	})
	require.Equal(t, "*", n.expectBodyToContain("/openapi.json", `"/v1/blocks/{height}"`).Get("Access-Control-Allow-Origin"))
	getJSON[api.Status](n, "/v1/status")
	n.expectBodyToContain("/metrics", `kaldera_api_requests_total{operation="get-status"} 1`)
}

func TestManualListsEveryRoute(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	for path := range startTestNode(t).server.api.OpenAPI().Paths {
		if !strings.Contains(string(manual), path+"`") {
			t.Errorf("docs/api.md does not list %s", path)
		}
	}
}

func TestSyncingNodeMarksItsNetworkAsStale(t *testing.T) {
	n := startTestNode(t)
	n.publishTrade()
	require.Equal(t, false, getJSON[api.Network](n, "/v1/network").Stale)
	n.status.Store(&NodeStatus{State: api.StateSyncing, LedgerHeight: 90})
	require.Equal(t, true, getJSON[api.Network](n, "/v1/network").Stale)
}

func TestPreflightNamesCustody(t *testing.T) {
	n := startTestNode(t)
	require.Equal(t, n.Genesis.Custody.Address, getJSON[api.Preflight](n, "/v1/accounts/%s/preflight", buyer).CustodyAddress)
}
