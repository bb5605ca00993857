package audit

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/fileio/fileiotest"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// testNetwork is a real ledger on which block 1 holds an unreadable deposit and block 2 its refund.
type testNetwork struct {
	server          *ledgertest.Server
	genesis         *protocol.Genesis
	deposit, refund *ledger.SignedTransaction
	checkpoint      protocol.Checkpoint
}

func startTestNetwork(t *testing.T, hasAttachment bool) *testNetwork {
	ledgerGenesis, keys := ledgertest.NewGenesis(2)
	genesis := replaytest.NewGenesis(operatorCount, 0)
	genesis.ChainID, genesis.ProducerKey = ledgerGenesis.ChainID, ledgerGenesis.ProducerKey
	genesis.Custody.Address = keys[0].Address()
	ledgerGenesis.Accounts[0].Balances, ledgerGenesis.Accounts[0].Authority = nil, &registry.NewGenesisSet(genesis).Authority
	genesis.Start = ledgerGenesis.ComputeBlockRef()
	options := service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}
	if hasAttachment {
		options.Attachment = require.Value(json.Marshal(genesis))
	}
	directory := fileiotest.NewMemoryDirectory(t) + "/ledger" // One test syncs thousands of blocks.
	require.NoError(t, service.Init(directory, ledgerGenesis, options))
	server := ledgertest.Open(t, directory, service.Config{IsManual: true, StepGapMax: ledgertest.StepGapMax})
	chain := require.Value(replay.New(genesis))

	transfer := &ledger.Transfer{To: genesis.Custody.Address, Coin: ledgertest.Coin, Amount: 1_500, Memo: "two\nlines"}
	deposit := ledgertest.SignOperations(keys[1], 0, 0, []ledger.Operation{{Transfer: transfer}})
	require.Value(server.Client.SubmitTransactions(t.Context(), deposit))
	encoded := require.Value(server.Client.GetBlock(t.Context(), require.Value(server.Step()).Height))
	events := require.Value(chain.Apply(encoded))
	refund := ledger.SignTransaction(genesis.ChainID, events.Sealed[0].Transaction,
		replaytest.SigningKey(0), replaytest.SigningKey(1), replaytest.SigningKey(2))
	require.Value(server.Client.SubmitTransactions(t.Context(), refund))
	require.Value(server.Step())
	require.Value(server.Step())
	require.Value(server.Fork(2, ledgerapi.ForkReorder))
	return &testNetwork{server, genesis, deposit, refund, events.Checkpoint}
}

// startNode returns the URL of a stand-in for a node that attests checkpoint.
func (n *testNetwork) startNode(t *testing.T, index int, checkpoint protocol.Checkpoint) string {
	attestation := protocol.SignCheckpoint(n.genesis.ChainID, checkpoint, replaytest.SigningKey(index))
	return serveResponses(t, map[string]any{
		"/v1/status":       api.Status{AsOf: api.AsOf{FinalHeight: checkpoint.Height}},
		"/v1/genesis":      n.genesis,
		"/v1/attestations": api.Page[protocol.Attestation]{Items: []protocol.Attestation{attestation}},
	})
}

// serveResponses returns the URL of a server that answers each path with its entry in responses.
func serveResponses(t *testing.T, responses map[string]any) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		httpserve.WriteJSON(writer, http.StatusOK, responses[request.URL.Path])
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestLedgerURLAloneYieldsReportAndTransfers(t *testing.T) {
	network := startTestNetwork(t, true)
	var transfers strings.Builder
	report := expectViolations(t,
		require.Value(AuditNetwork(t.Context(), Network{LedgerURL: network.server.URL, Transfers: &transfers})))
	encoded := string(require.Value(json.Marshal(report)))
	for _, expected := range []string{
		`"violations":[]`, `"skipped_line_count":0`, `"final_height":2`,
		`"fork_count":1`, `"rotation_count":0`, `"signer_count":4`,
		`"payout_count":1`, `"evicted_order_count":0`, `"withdrawal_latency_blocks":{"count":0,"p50":0,"p99":0,"max":0}`,
		`"refund_latency_blocks":{`, `"unused_transfer_slots":0`, `"rejections":{"unreadable_memo":1}`, `"evidence":{"P1":{`,
	} {
		if !strings.Contains(encoded, expected) {
			t.Errorf("report %s lacks %s", encoded, expected)
		}
	}
	const lineFormat = `{"height":%d,"transaction_id":%q,"sequence":0,"authority_version":0,"signed_weight":%d,"threshold":%d,` +
		`"from":%q,"to":%q,"asset":"COIN","amount":"1.500","memo":%q}` + "\n"
	trader, custody := network.deposit.Transaction.Sender, network.genesis.Custody.Address
	refundMemo := network.refund.Transaction.Operations[0].Transfer.Memo
	expected := fmt.Sprintf(lineFormat, 1, network.deposit.ComputeID(), 1, 1, trader, custody, "two\nlines") +
		fmt.Sprintf(lineFormat, 2, network.refund.ComputeID(), 15_000_000, 14_000_001, custody, trader, refundMemo)
	if transfers.String() != expected {
		t.Errorf("transfers are\n%sexpected\n%s", &transfers, expected)
	}
}

func TestNodesSupplyGenesisAndAttestations(t *testing.T) {
	network := startTestNetwork(t, false)
	_, err := AuditNetwork(t.Context(), Network{LedgerURL: network.server.URL})
	if err == nil || !strings.Contains(err.Error(), "--genesis") {
		t.Errorf("error is %v, expected one that names --genesis", err)
	}
	wrong := network.checkpoint
	wrong.StateHash[0] ^= 1
	nodeURLs := []string{network.server.URL, network.startNode(t, 0, network.checkpoint), network.startNode(t, 1, wrong)}
	report := require.Value(AuditNetwork(t.Context(), Network{LedgerURL: network.server.URL, NodeURLs: nodeURLs}))
	var text strings.Builder
	expectViolations(t, report, "P5 "+replaytest.SigningKey(1).Address().String()).WriteText(&text)
	for _, expected := range []string{"VIOLATED  0 heartbeats; 2 attestations from 2 nodes",
		network.server.URL + " was not checked", "P5 at block 1"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("text lacks %q:\n%s", expected, &text)
		}
	}
}

func TestServedBlockHashesAreComparedWithoutAttestations(t *testing.T) {
	network := startTestNetwork(t, true)
	wrong := network.checkpoint
	wrong.StateHash[0] ^= 1
	var nodeURLs []string
	for _, block := range []api.Block{
		{Checkpoint: wrong, Final: true}, {Checkpoint: wrong}, {Checkpoint: network.checkpoint, Final: true},
	} {
		nodeURLs = append(nodeURLs, serveResponses(t, map[string]any{
			"/v1/status": api.Status{AsOf: api.AsOf{FinalHeight: 1}}, "/v1/blocks/1": block,
		}))
	}
	report := require.Value(AuditNetwork(t.Context(), Network{LedgerURL: network.server.URL, NodeURLs: nodeURLs}))
	expectViolations(t, report, "P5 node "+nodeURLs[0]+" serves state hash")
	if count := report.Evidence.P5.ServedBlockCount; count != 2 {
		t.Errorf("compared %d served blocks, expected the 2 final ones", count)
	}
}

func TestNodeOfAnotherExchangeIsOnlyListed(t *testing.T) {
	network := startTestNetwork(t, true)
	wrong := network.checkpoint
	wrong.StateHash[0] ^= 1
	var nodeURLs []string
	for _, genesisHash := range []ledger.Hash{network.genesis.ComputeHash(), {1}} {
		nodeURLs = append(nodeURLs, serveResponses(t, map[string]any{
			"/v1/status":   api.Status{AsOf: api.AsOf{FinalHeight: 1}, GenesisHash: genesisHash},
			"/v1/blocks/1": api.Block{Checkpoint: wrong, Final: true},
		}))
	}
	report := require.Value(AuditNetwork(t.Context(), Network{LedgerURL: network.server.URL, NodeURLs: nodeURLs}))
	expectViolations(t, report, "P5 node "+nodeURLs[0]+" serves state hash")
	require.Equal(t, 1, report.Evidence.P5.ServedBlockCount)
	require.Equal(t, true, strings.Contains(report.Evidence.P5.UnavailableNodes[nodeURLs[1]], "belongs to the exchange with genesis hash"))
}

func TestGenesisThatDoesNotMatchTheLedgerIsReported(t *testing.T) {
	network := startTestNetwork(t, false)
	audited := Network{LedgerURL: network.server.URL, Genesis: network.genesis}
	network.genesis.Operators[3].Bond++
	network.genesis.Allocations = []protocol.Allocation{
		{Owner: alice, Balances: []uint64{replaytest.Coin: 1, replaytest.ASH: 0}},
	}
	expectViolations(t, require.Value(AuditNetwork(t.Context(), audited)), "P4 is not the signer set",
		"P3 reports 0.000 COIN in custody", unsealedViolation) // A batch's checkpoint commits to the genesis.
	network.genesis.ChainID = "other"
	if _, err := AuditNetwork(t.Context(), audited); err == nil || !strings.Contains(err.Error(), `for chain "other"`) {
		t.Errorf("error is %v, expected one that names the chain", err)
	}
}

func TestNodeBehindTheRetainedBlocksIsCompared(t *testing.T) {
	network := startTestNetwork(t, true)
	for range 2 * retainedBlocks {
		require.Value(network.server.Step())
	}
	wrong := network.checkpoint
	wrong.StateHash[0] ^= 1
	audited := Network{LedgerURL: network.server.URL, StatePath: filepath.Join(t.TempDir(), "state")}
	for index, checkpoint := range []protocol.Checkpoint{network.checkpoint, wrong} {
		audited.NodeURLs = append(audited.NodeURLs, network.startNode(t, index, checkpoint), serveResponses(t, map[string]any{
			"/v1/status": api.Status{AsOf: api.AsOf{FinalHeight: 1}}, "/v1/blocks/1": api.Block{Checkpoint: checkpoint, Final: true},
		}))
	}
	for range 2 { // The second audit finds block 1 compacted in the saved state.
		expectViolations(t, require.Value(AuditNetwork(t.Context(), audited)),
			"P5 "+replaytest.SigningKey(1).Address().String(), "P5 node "+audited.NodeURLs[3]+" serves state hash")
	}
}

func TestReportOmitsTheCredentialsOfNodeURLs(t *testing.T) {
	network := startTestNetwork(t, true)
	wrong := network.checkpoint
	wrong.StateHash[0] ^= 1
	nodeURL := serveResponses(t, map[string]any{
		"/v1/status": api.Status{AsOf: api.AsOf{FinalHeight: 1}}, "/v1/blocks/1": api.Block{Checkpoint: wrong, Final: true},
	})
	nodeURLs := []string{strings.Replace(nodeURL, "//", "//user:SECRET@", 1), nodeURL + "/SECRET"}
	report := require.Value(AuditNetwork(t.Context(), Network{LedgerURL: network.server.URL, NodeURLs: nodeURLs}))
	if encoded := string(require.Value(json.Marshal(report))); strings.Contains(encoded, "SECRET") {
		t.Errorf("the report contains a credential: %s", encoded)
	}
	expectViolations(t, report, "P5 node "+nodeURL+" (URL 1) serves state hash")
	require.Equal(t, len(nodeURLs), len(report.Evidence.P5.UnavailableNodes))
}

func TestNodeWithFinalBlocksThatTheLedgerLacksIsListed(t *testing.T) {
	network := startTestNetwork(t, true)
	attestation := protocol.SignCheckpoint(network.genesis.ChainID, network.checkpoint, replaytest.SigningKey(0))
	nodeURL := serveResponses(t, map[string]any{
		"/v1/status":       api.Status{AsOf: api.AsOf{FinalHeight: 50}},
		"/v1/attestations": api.Page[protocol.Attestation]{Items: []protocol.Attestation{attestation}},
	})
	nodeURLs := []string{nodeURL, network.startNode(t, 1, network.checkpoint)}
	report := require.Value(AuditNetwork(t.Context(), Network{LedgerURL: network.server.URL, NodeURLs: nodeURLs}))
	expected := map[string]string{nodeURL: "its final height 50 exceeds the ledger's height 4"}
	require.Equal(t, expected, report.Evidence.P5.UnavailableNodes)
}

func TestNetworkAuditFindsTheForkThatARestoredLedgerOmits(t *testing.T) {
	run := require.Value(startNetworkAudit(t.Context(), Network{LedgerURL: startTestNetwork(t, true).server.URL}))
	require.NoError(t, run.fetchConditions(t.Context()))
	require.NoError(t, run.openAuditor(t.Context()))
	require.NoError(t, run.replayFinalBlocks(t.Context()))
	require.Equal(t, 0, len(run.auditor.listOmittedForks(run.Conditions)))
	listed := run.Conditions.Forks[0]
	run.Conditions.Forks = nil
	require.Equal(t, []ledgerapi.Fork{{FirstHeight: listed.FirstHeight, TipHeight: listed.TipHeight}}, run.auditor.listOmittedForks(run.Conditions))
}
