package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	traderCoinBalance      = 1_000_000
	withdrawalAmount       = 1_000
	snapshotIntervalBlocks = 40
)

// testNetwork is a manually stepped ledger and nodes that run in this process, on real sockets and
// directories. Trader 0 starts with coins on the exchange and none on the ledger.
type testNetwork struct {
	t               *testing.T
	genesis         *protocol.Genesis
	ledger          *ledgertest.Server
	ledgerDirectory string
	nodes           []*testNode
	withdrawalCount uint64
}

type testNode struct {
	t      *testing.T
	config *config.Config
	logger *slog.Logger
	// peerListener is the listener for the next start. A restarted node gets a new one, as after a move.
	peerListener net.Listener
	stop         func()
	// environment, if set, replaces the fault injector.
	environment Environment
}

func listenOnLoopback(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// newNetwork starts the ledger and writes the nodes' directories.
func newNetwork(t *testing.T, nodeCount int) *testNetwork {
	t.Helper()
	genesis := replaytest.NewGenesis(nodeCount, 1)
	genesis.Parameters[protocol.SnapshotIntervalBlocks] = snapshotIntervalBlocks
	genesis.Allocations[0].Balances[replaytest.Coin] = traderCoinBalance
	ledgerGenesis := &ledgersim.Genesis{
		Version: ledgersim.GenesisFormatVersion, ChainID: genesis.ChainID, ProducerKey: genesis.ProducerKey,
		Coins: []ledger.Coin{{Symbol: "COIN", Decimals: 3}, {Symbol: "USD", Decimals: 3}},
		Accounts: []ledgersim.GenesisAccount{{Address: replaytest.TraderAddress(0)}, {
			Address: genesis.Custody.Address, Balances: []uint64{traderCoinBalance, 0},
			Authority: &registry.NewGenesisSet(genesis).Authority, IsPriority: true,
		}},
	}
	for index := range nodeCount + 1 { // The last key is a spare.
		ledgerGenesis.Accounts = append(ledgerGenesis.Accounts,
			ledgersim.GenesisAccount{Address: replaytest.OwnerKey(index).Address()},
			ledgersim.GenesisAccount{Address: replaytest.SigningKey(index).Address()})
	}
	genesis.Start = ledgerGenesis.ComputeBlockRef()
	network := &testNetwork{t: t, genesis: genesis, ledgerDirectory: t.TempDir()}
	require.NoError(t, service.Init(network.ledgerDirectory, ledgerGenesis, service.InitOptions{ProducerKey: replaytest.ProducerKey()}))
	network.openLedger()
	for index := range nodeCount {
		directory, settings := t.TempDir(), config.NewDefault()
		settings.Ledger.URLs = []string{network.ledger.URL}
		require.NoError(t, config.Save(directory, settings))
		settings, err := config.Load(directory)
		require.NoError(t, err)
		require.NoError(t, keyfile.Save(settings.KeyFile, replaytest.SigningKey(index)))
		logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", index)
		network.nodes = append(network.nodes, &testNode{t: t, config: settings, logger: logger, peerListener: listenOnLoopback(t)})
		genesis.Operators[index].Endpoint = network.nodes[index].peerListener.Addr().String()
	}
	network.saveGenesis()
	return network
}

// openLedger gives the ledger a new URL.
func (n *testNetwork) openLedger() {
	n.ledger = ledgertest.Open(n.t, n.ledgerDirectory, service.Config{IsManual: true, EnableAdmin: true, StepGapMax: ledgertest.StepGapMax})
}

func startNetwork(t *testing.T, nodeCount int) *testNetwork {
	t.Helper()
	network := newNetwork(t, nodeCount)
	network.startNodes()
	return network
}

func (n *testNetwork) saveGenesis() {
	encoded, err := json.Marshal(n.genesis)
	require.NoError(n.t, err)
	for _, node := range n.nodes {
		require.NoError(n.t, os.WriteFile(node.config.GenesisFile, encoded, 0o600))
	}
}

func (n *testNetwork) startNodes() {
	for _, node := range n.nodes {
		node.start()
	}
	n.waitForAgreement(n.nodes...)
}

func (n *testNetwork) produceBlocks(blockCount int) {
	for range blockCount {
		_, err := n.ledger.Step()
		require.NoError(n.t, err)
	}
}

func (n *testNetwork) getAccount(address ledger.Address) ledger.Account {
	account, err := n.ledger.Client.GetAccount(n.t.Context(), address)
	require.NoError(n.t, err)
	return account
}

func (n *testNetwork) submitTransaction(transaction ledger.Transaction, keys ...*ledger.PrivateKey) {
	n.t.Helper()
	transaction.Sequence = n.getAccount(transaction.Sender).PendingSequences[transaction.Lane]
	signed := ledger.SignTransaction(n.genesis.ChainID, transaction, keys...)
	results, err := n.ledger.Client.SubmitTransactions(n.t.Context(), signed)
	if err != nil || !results[0].IsPending() {
		n.t.Fatalf("submission returned %+v, %v", results, err)
	}
}

// includeOperations produces a block in which key sends operations.
func (n *testNetwork) includeOperations(key *ledger.PrivateKey, operations ...protocol.Operation) {
	n.t.Helper()
	n.submitTransaction(ledger.Transaction{Sender: key.Address(), Operations: protocol.WrapOperations(operations...)}, key)
	n.produceBlocks(1)
}

func (n *testNetwork) requestWithdrawal() {
	n.t.Helper()
	n.withdrawalCount++
	trader := replaytest.TraderKey(0)
	n.includeOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: withdrawalAmount, To: trader.Address()})
}

func (n *testNetwork) hasPendingBatch() bool {
	custody := n.getAccount(n.genesis.Custody.Address)
	return custody.PendingSequences != custody.Sequences
}

// expectPaymentInNextBlock checks that after one more block every withdrawal has been paid exactly once.
func (n *testNetwork) expectPaymentInNextBlock() {
	n.t.Helper()
	waittest.WaitUntil(n.t, "a batch is in the mempool", n.hasPendingBatch)
	n.produceBlocks(1)
	if actual := n.getAccount(replaytest.TraderAddress(0)).Balances["COIN"]; actual != n.withdrawalCount*withdrawalAmount {
		n.t.Fatalf("the trader received %d for %d withdrawals of %d", actual, n.withdrawalCount, withdrawalAmount)
	}
}

// waitForAgreement waits until nodes are live at the ledger's head, and checks that their hashes are equal.
func (n *testNetwork) waitForAgreement(nodes ...*testNode) {
	n.t.Helper()
	height := n.getAccount(n.genesis.Custody.Address).Height
	for _, node := range nodes {
		waittest.WaitUntil(n.t, "the node is live at the head", func() bool {
			status := node.getStatus()
			return status.State == api.StateLive && status.Height == height
		})
		if actual, expected := node.getStatus().StateHash, nodes[0].getStatus().StateHash; actual != expected {
			n.t.Fatalf("state hashes at height %d are %s and %s", height, actual, expected)
		}
	}
}

func (n *testNode) start() {
	if n.stop != nil {
		n.stop()
		n.peerListener = listenOnLoopback(n.t)
	}
	apiListener := listenOnLoopback(n.t)
	n.config.API.Listen, n.config.Peer.Listen = apiListener.Addr().String(), n.peerListener.Addr().String()
	ctx, cancel := context.WithCancel(n.t.Context())
	injector := fault.NewInjector(n.getFaultsPath(), replaytest.ChainID, n.logger)
	options := Options{Config: n.config, Logger: n.logger, Environment: cmp.Or[Environment](n.environment, injector), ignoresStarvation: true}
	var running sync.WaitGroup
	running.Go(func() {
		if err := runWithListeners(ctx, options, apiListener, n.peerListener); err != nil {
			n.t.Error(err)
		}
	})
	n.stop = func() { cancel(); running.Wait() }
	n.t.Cleanup(n.stop)
}

func (n *testNode) getFaultsPath() string {
	return filepath.Join(filepath.Dir(n.config.KeyFile), "faults.json")
}

func (n *testNode) setFaults(settings fault.Settings) {
	require.NoError(n.t, fault.Save(n.getFaultsPath(), settings))
}

func (n *testNode) getResponse(path string) (statusCode int, body []byte) {
	n.t.Helper()
	response, err := http.Get("http://" + n.config.API.Listen + path)
	require.NoError(n.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(n.t, err)
	return response.StatusCode, body
}

func (n *testNode) getStatus() (status api.Status) {
	n.t.Helper()
	_, body := n.getResponse("/v1/status")
	require.NoError(n.t, json.Unmarshal(body, &status))
	return status
}

// getMetric returns -1 for a metric that the node does not expose.
func (n *testNode) getMetric(name string) float64 {
	n.t.Helper()
	_, body := n.getResponse("/metrics")
	match := regexp.MustCompile("\n" + name + " (.*)").FindSubmatch(body)
	if match == nil {
		return -1
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(n.t, err)
	return value
}

func (n *testNode) waitForMetric(name string, expected float64) {
	n.t.Helper()
	waittest.WaitUntil(n.t, fmt.Sprintf("%s is %g", name, expected), func() bool { return n.getMetric(name) == expected })
}
