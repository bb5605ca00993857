package node

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// produceCertifiedSnapshot produces blocks until the first snapshot's checkpoint is final and nodes serve it.
func (n *testNetwork) produceCertifiedSnapshot(nodes ...*testNode) {
	n.t.Helper()
	for n.getAccount(n.genesis.Custody.Address).Height <= snapshotIntervalBlocks {
		n.produceBlocks(1)
		n.waitForAgreement(nodes...)
	}
	waittest.WaitUntil(n.t, "the checkpoint is in the mempool", n.hasPendingBatch)
	n.produceBlocks(1 + ledger.FinalityDepth)
	for _, node := range nodes {
		node.waitForResponse("/v1/snapshots", "state_hash")
	}
}

// forgeState returns a state of the snapshot height in which the trader has sent operation.
func (n *testNetwork) forgeState(operation protocol.Operation) *exchange.State {
	n.produceBlocks(snapshotIntervalBlocks)
	header := require.Value(ledger.DecodeHeader(require.Value(n.ledger.Client.GetBlock(n.t.Context(), snapshotIntervalBlocks))))
	forged := exchange.New(n.genesis)
	for height := uint64(1); height <= snapshotIntervalBlocks; height++ {
		block := &ledger.Block{Header: ledger.Header{Height: height}}
		if height == snapshotIntervalBlocks {
			block.Transactions = append(block.Transactions,
				replaytest.NewProducer(n.genesis).NewOperations(replaytest.TraderAddress(0), operation))
		}
		require.Value(forged.Apply(exchange.PrepareBlock(block, n.genesis.Custody.Address), header.ComputeHash(n.genesis.ChainID)))
	}
	return forged
}

// startLyingSource serves forged with the next block, which it makes final, as the certificate.
func (n *testNetwork) startLyingSource(forged *exchange.State) string {
	firstHeight := n.getAccount(n.genesis.Custody.Address).Height + 1
	n.produceBlocks(1 + ledger.FinalityDepth)
	var blocks [][]byte
	for offset := range uint64(1 + ledger.FinalityDepth) {
		blocks = append(blocks, require.Value(n.ledger.Client.GetBlock(n.t.Context(), firstHeight+offset)))
	}
	certificate := require.Value(json.Marshal(api.Certificate{Block: blocks[0], Descendants: blocks[1:]}))
	state := forged.EncodeSnapshot()
	offer := api.Snapshot{Checkpoint: forged.Checkpoint(), CertificateBytes: uint64(len(certificate)), StateBytes: uint64(len(state))}
	offers := require.Value(json.Marshal(api.Snapshots{Items: []api.Snapshot{offer}}))
	resources := map[string][]byte{"snapshots": offers, "certificate": certificate, "state": state}
	source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write(resources[path.Base(request.URL.Path)])
	}))
	n.t.Cleanup(source.Close)
	return source.URL
}

func (n *testNetwork) newLedgerProxy() *httputil.ReverseProxy {
	proxy := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(n.ledger.URL)))
	proxy.FlushInterval = -1
	return proxy
}

// startLyingMirror withholds the first block, and names one key as custody's authority.
func (n *testNetwork) startLyingMirror(key ledger.PublicKey) string {
	proxy := n.newLedgerProxy()
	custody := n.getAccount(n.genesis.Custody.Address)
	custody.Authority = &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: key, Weight: 1}}}
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/v1/accounts/"+custody.Address.String():
			_ = json.NewEncoder(writer).Encode(custody)
		case request.URL.Query().Get("from") == "1":
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			proxy.ServeHTTP(writer, request)
		}
	}))
	n.t.Cleanup(mirror.Close)
	return mirror.URL
}

func newCheckpointTransaction(sender ledger.Address, state *exchange.State) ledger.Transaction {
	return ledger.Transaction{Sender: sender, Operations: []ledger.Operation{{Data: protocol.EncodeCheckpointData(state.Checkpoint())}}}
}

func TestLyingMirrorAndSignersBelowTheThresholdCannotInstallASnapshot(t *testing.T) {
	t.Parallel()
	for name, faultySignerCount := range map[string]int{"one signer": 1, "13 of 25 signers": 13} {
		t.Run(name, func(t *testing.T) {
			network := newNetwork(t, 25)
			misledNode := network.nodes[24]
			forged := network.forgeState(protocol.Withdraw{Amount: traderCoinBalance, To: ledger.Address{9}})
			var keys []*ledger.PrivateKey
			for index := range faultySignerCount {
				keys = append(keys, replaytest.SigningKey(index))
				network.submitTransaction(newCheckpointTransaction(keys[index].Address(), forged), keys[index])
			}
			signed := ledger.SignTransaction(replaytest.ChainID, newCheckpointTransaction(network.genesis.Custody.Address, forged), keys...)
			require.Equal(t, ledger.SubmitUnauthorized, require.Value(network.ledger.Client.SubmitTransactions(t.Context(), signed))[0].Code)
			for _, node := range network.nodes[:24] {
				require.NoError(t, node.peerListener.Close())
			}
			misledNode.config.Snapshot.URLs = []string{network.startLyingSource(forged)}
			misledNode.config.Ledger.URLs = []string{network.startLyingMirror(keys[0].PublicKey())}
			misledNode.start()
			waittest.WaitUntil(t, "the snapshot is rejected twice", func() bool {
				return misledNode.getMetric("kaldera_snapshot_fetch_failures_total") >= 2
			})
			if status := misledNode.getStatus(); status.Height != 0 || status.State != api.StateSyncing {
				t.Errorf("the node is %s at height %d", status.State, status.Height)
			}
		})
	}
}

func TestFalseSnapshotOfTheThresholdEndsInAHaltThatNamesItsSigners(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 4)
	misledNode := network.nodes[0]
	forged := network.forgeState(protocol.TransferToken{Asset: replaytest.KAL, Amount: replaytest.TokenBalance, To: ledger.Address{9}})
	// The signers send the very batch that the false state seals, so only a replay can find the theft.
	network.produceBlocks(1)
	nextBlock := require.Value(network.ledger.Client.GetBlock(t.Context(), snapshotIntervalBlocks+1))
	events := require.Value(require.Value(replay.Restore(network.genesis, forged.EncodeSnapshot())).Apply(nextBlock))
	network.submitTransaction(events.Sealed[0].Transaction, replaytest.SigningKey(1), replaytest.SigningKey(2), replaytest.SigningKey(3))
	for _, node := range network.nodes[1:] {
		require.NoError(t, node.peerListener.Close())
	}
	misledNode.config.Snapshot.URLs = []string{network.startLyingSource(forged)}
	misledNode.config.Ledger.URLs = []string{network.startLyingMirror(ledger.PublicKey{})}
	misledNode.start()
	network.waitForAgreement(misledNode)
	misledNode.waitForMetric("kaldera_snapshots_saved_total", 1)
	misledNode.stop()
	network.produceBlocks(1) // The controller halts at the first final block that it applies to the replayed chain.
	misledNode.config.Ledger.URLs = []string{network.ledger.URL}
	misledNode.start()
	halt := misledNode.waitForHalt()
	if halt.Cause != "theft" || halt.Height != snapshotIntervalBlocks+2 || len(halt.Signers) != 3 ||
		slices.Contains(halt.Signers, replaytest.OwnerKey(0).Address()) {
		t.Errorf("the evidence is %+v", halt)
	}
}

func TestTheftHaltReplaysFromTheCertifiedSnapshot(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	network.produceCertifiedSnapshot(node)
	node.stop()
	node.config.Ledger.URLs = []string{network.startLyingMirror(ledger.PublicKey{})} // A replay from genesis would never end.
	node.start()
	network.waitForAgreement(node)
	network.submitTransaction(ledger.Transaction{Sender: network.genesis.Custody.Address, Operations: []ledger.Operation{
		{Transfer: &ledger.Transfer{To: ledger.Address{9}, Coin: "COIN", Amount: 1}},
	}}, replaytest.SigningKey(0))
	network.produceBlocks(1 + ledger.FinalityDepth)
	require.Equal(t, "theft", node.waitForHalt().Cause)
}

func TestTradersNodeStartsFromAPublicSnapshotAndVerifiesTheSkippedBlocksAfterARestart(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	operator, trader := network.nodes[0], network.nodes[1]
	network.produceCertifiedSnapshot(network.nodes...)
	trader.wipeData()
	require.NoError(t, os.Remove(trader.config.KeyFile))
	require.NoError(t, keyfile.Save(trader.config.KeyFile, replaytest.TraderKey(5)))
	trader.config.Snapshot.URLs = []string{"http://" + operator.config.API.Listen + "/"}
	trader.config.Ledger.URLs = []string{network.startLyingMirror(ledger.PublicKey{})}
	trader.start()
	network.waitForAgreement(operator, trader)
	trader.waitForMetric("kaldera_snapshots_saved_total", 1)
	trader.start()
	trader.waitForMetric("kaldera_unverified_blocks", snapshotIntervalBlocks)

	trader.stop()
	var replayCount atomic.Int64
	proxy := network.newLedgerProxy()
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("from") == "1" {
			replayCount.Add(1)
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer mirror.Close()
	trader.config.Ledger.URLs = []string{mirror.URL}
	trader.start()
	defer trader.stop()
	trader.waitForMetric("kaldera_unverified_blocks", 0)
	network.waitForAgreement(operator, trader)
	trader.waitForResponse("/v1/blocks/1", "state_hash")
	trader.waitForMetric("kaldera_history_missing_blocks", 0)
	if count := replayCount.Load(); count != 1 {
		t.Errorf("the verification and the history read the skipped blocks %d times, expected 1", count)
	}
}
