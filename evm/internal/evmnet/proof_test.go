package evmnet_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// includeDeposit returns the query of the transaction that derives from the token's log, which the user computes by itself.
func (n *network) includeDeposit(amount uint64, memo string) proof.Query {
	token := n.Deployment.Coins[1].Token
	n.includeCall(token, incompleteBatchGas, contracts.PlainToken.EncodeCall("approve", n.Deployment.Custody, new(big.Int).SetUint64(amount)))
	n.includeCall(n.Deployment.Custody, incompleteBatchGas, contracts.Custody.EncodeCall("depositWithMemo", token, new(big.Int).SetUint64(amount), []byte(memo)))
	derived := ledger.Transaction{Sender: ledger.Address(n.user.Address), Sequence: ledger.ComputeEVMSequence(n.getHeadRef().Height, 0), Operations: []ledger.Operation{
		{Transfer: &ledger.Transfer{To: n.Genesis.Custody.Address, Coin: "USD", Amount: amount, Memo: memo}},
	}}
	return proof.Query{ID: derived.ComputeID(n.Genesis.ChainID)}
}

// openAlteredEndpoint returns a proxy of geth that replaces original in each answer.
func (n *network) openAlteredEndpoint(original, replacement string) *evmrpc.Client {
	proxy := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(n.GetRPCURL())))
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		body = bytes.ReplaceAll(body, []byte(original), []byte(replacement))
		response.Body = io.NopCloser(bytes.NewReader(body))
		response.Header.Set("Content-Length", strconv.Itoa(len(body)))
		return err
	}
	server := httptest.NewServer(proxy)
	n.t.Cleanup(server.Close)
	return require.Value(evmrpc.New(server.URL, &http.Client{Transport: &http.Transport{DisableCompression: true}}))
}

// openTruncatingEndpoint returns a load balancer that passes each request for a range of logs to a backend without any block.
func (n *network) openTruncatingEndpoint() *evmrpc.Client {
	proxy := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(n.GetRPCURL())))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("fromBlock")) {
			_, _ = io.WriteString(writer, `{"result":[]}`)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	n.t.Cleanup(server.Close)
	return require.Value(evmrpc.New(server.URL, nil))
}

func TestProofsAndTheAuditNeedOnlyTheNetworkIDAndAnEndpoint(t *testing.T) {
	t.Parallel()
	const creditedAmount = 0x7735940 // 125 USD
	n, tradeKey := startNetwork(t, t.TempDir()), ledger.NewPrivateKey(ledger.Seed{1})
	user := ledger.Address(n.user.Address)
	credited, refunded := n.includeDeposit(creditedAmount, ""), n.includeDeposit(7*usd, "invoice 17")
	winner, loser := evmtest.SignOperations(n.Genesis.ChainID, tradeKey, 0, protocol.NoOp{}), evmtest.SignOperations(n.Genesis.ChainID, tradeKey, 0, protocol.NoOp{Nonce: 1})
	n.includeCall(n.Deployment.Custody, incompleteBatchGas, contracts.Custody.EncodeCall("postBundle", contracts.AppendToBundle(nil, winner)))

	require.Equal(t, 0, len(n.stepUntilProved(credited, api.PartFinal).Outcome.Failures))
	refund := n.stepUntilProved(refunded, api.PartOutcome)
	require.Equal(t, true, refund.Outcome.Failures[0].IsRefunded)
	require.Equal(t, []any{protocol.DepositRefund, user, uint64(7 * usd)}, []any{refund.Payment.Kind, refund.Payment.Transfer.To, refund.Payment.Transfer.Amount})
	require.Equal(t, winner.ComputeID(), n.stepUntilProved(proof.NewQuery(n.Genesis.ChainID, &loser.Transaction), api.PartFinal).Conflict.ID)

	// Below an interval of 1 s, the chain's time runs ahead of the clock.
	var claim api.BalanceProof
	var certificate api.Certificate
	n.stepUntil("a checkpoint has the deposit", func() bool {
		response, err := http.Get(n.Nodes()[1].URL + "/v1/accounts/" + user.String() + "/proof")
		require.NoError(n.t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode == http.StatusOK
	})
	require.NoError(t, json.Unmarshal(n.fetchBody(1, "/v1/accounts/"+user.String()+"/proof"), &claim))
	require.NoError(t, json.Unmarshal(n.fetchBody(1, fmt.Sprint("/v1/checkpoints/", claim.Checkpoint.Height, "/certificate")), &certificate))
	balances := require.Value(n.openVerifier().VerifyBalancesContext(t.Context(), user, &claim, &certificate, time.Unix(int64(n.Chain.Head().Time), 0)))
	require.Equal(t, "125.000000", balances.Balances[usdAsset].Total)

	require.Equal(t, 3, n.runAudit().Evidence.P4.TokenLogCount)
	truncated := require.Value(audit.AuditNetwork(t.Context(), audit.Network{LedgerURL: n.Derivers[0].URL, Genesis: n.Genesis, EVMEndpoint: n.openTruncatingEndpoint()}))
	require.Equal(t, []int{0, 3}, []int{len(truncated.Violations), truncated.Evidence.P4.TokenLogCount})
	altered := audit.Network{LedgerURL: n.Derivers[0].URL, Genesis: n.Genesis, EVMEndpoint: n.openAlteredEndpoint(`07735940"`, `07735941"`)}
	violations := require.Value(audit.AuditNetwork(t.Context(), altered)).Violations
	if len(violations) != 1 || !strings.Contains(violations[0].Message, "show 125000001 base units of USD from "+n.user.Address.Hex()) {
		t.Errorf("violations are %v, expected one for the altered deposit", violations)
	}
	altered.EVMEndpoint = n.openAlteredEndpoint(require.Value(n.openEndpoint().GetTaggedHeader(t.Context(), evmrpc.TagFinalized)).Hash.String(), evmrpc.Hash{1}.String())
	_, err := audit.AuditNetwork(t.Context(), altered)
	require.ErrorContains(t, err, "false branch")

	arguments := []string{"audit", "--ledger", n.Derivers[0].URL, "--node", n.Nodes()[1].URL, "--state", filepath.Join(t.TempDir(), "audit.state")}
	require.ErrorContains(t, runKaldera(t.Context(), arguments...), "needs --evm-rpc")
	for range 2 { // The second audit resumes.
		require.Equal(t, true, strings.Contains(require.Value(readKalderaOutput(t.Context(), append(arguments, "--evm-rpc", n.GetRPCURL())...)), "Token logs compared: 3\n"))
		n.stepBlock()
	}
}

func TestEmptyNodeLoadsTheSnapshotOfAnOperatorWithAnotherDeriver(t *testing.T) {
	t.Parallel()
	const skippedBlocks = 80
	genesis := workload.NewGenesis(1, workload.Unit, nodeCount, 5_000*workload.Unit)
	genesis.SnapshotIntervalBlocks = 10
	started := require.Value(evmnet.StartScenario(t.Context(), devnet.Options{
		Directory: t.TempDir(), Executable: filepath.Join(binaryDirectory, "kaldera"), Purpose: devnet.PurposeScenario, Genesis: genesis, BlockInterval: blockInterval,
		OnCrash: func(err error) { t.Error(err) },
	}, evmnet.Executables{DeriverExecutable: filepath.Join(binaryDirectory, "kaldera-evm"), GethExecutable: filepath.Join(binaryDirectory, "geth")}))
	n := &network{Network: started, t: t, user: started.NewWallet(evmnet.RoleUser, 0), Close: sync.OnceValue(started.Close)}
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	require.NoError(t, n.StartNodes(t.Context()))
	for range skippedBlocks {
		require.NoError(t, n.Chain.ProduceBlock(t.Context()))
	}
	// The restarted node offers the certificate from its disk.
	hasSnapshot := func() bool {
		var offered api.Snapshots
		require.NoError(t, json.Unmarshal(n.fetchBody(0, "/v1/snapshots"), &offered))
		return len(offered.Items) > 0 && offered.Items[0].Height >= skippedBlocks
	}
	n.stepUntil("node 0 has a certified snapshot", hasSnapshot)
	require.NoError(t, n.Nodes()[0].Restart())
	n.waitForHead(n.Nodes()[0].Client)
	require.Equal(t, true, hasSnapshot())

	joiner := n.Nodes()[nodeCount-1]
	require.NoError(t, joiner.WipeData())
	require.NoError(t, joiner.UpdateFaults(func(settings *fault.Settings) { settings.BlockDelayMs = 1000 }))
	require.NoError(t, joiner.Restart())
	waittest.WaitUntil(t, "the node has fetched a snapshot", func() bool {
		_, err := joiner.Client.GetStatus(t.Context())
		return err == nil && bytes.Contains(n.fetchBody(joiner.Index, "/metrics"), []byte("\nkaldera_snapshots_fetched_total 1\n"))
	})
	require.NoError(t, joiner.UpdateFaults(func(settings *fault.Settings) { settings.BlockDelayMs = 0 }))
	n.stepBlock()
}
