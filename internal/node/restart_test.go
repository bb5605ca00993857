package node

import (
	"context"
	"encoding/base64"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestNodeWithoutALedgerLoadsItsResumePoint(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	points := snapshot.NewResumePoints(filepath.Join(node.config.DataDirectory, "resume"), nil, nil)
	const resumeHeight = 2
	network.produceBlocks(resumeHeight + ledger.FinalityDepth)
	waittest.WaitUntil(t, "the resume point is saved", func() bool {
		height, _ := points.FindNewest()
		return height == resumeHeight
	})
	node.setFaults(fault.Settings{LedgerDisconnected: true})
	node.start()
	node.waitForMetric("kaldera_height", resumeHeight)
}

func TestHaltedNodeServesTheSameStateAfterARestartWithoutALedger(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	theft := ledger.Transaction{Sender: network.genesis.Custody.Address, Operations: protocol.WrapOperations(protocol.NoOp{})}
	network.submitTransaction(theft, replaytest.SigningKey(0))
	network.produceBlocks(1 + ledger.FinalityDepth)
	node.waitForHalt()
	expected := node.getStatus()
	node.setFaults(fault.Settings{LedgerDisconnected: true})
	node.start()
	require.Equal(t, "theft", node.waitForHalt().Cause)
	require.Equal(t, expected.StateHash, node.getStatus().StateHash)
	require.Equal(t, expected.AsOf, node.getStatus().AsOf)
	require.Equal(t, expected.Settlement, node.getStatus().Settlement)
	for path, expectedCode := range map[string]int{
		"/healthz": http.StatusServiceUnavailable, "/v1/limit": http.StatusOK, "/v1/markets/KAL-COIN/trades": http.StatusOK,
	} {
		statusCode, _ := node.getResponse(path)
		require.Equal(t, expectedCode, statusCode)
	}
}

func TestEmptyNodeWithARetiredKeyGetsASnapshot(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	node, owner, newKey := network.nodes[1], replaytest.OwnerKey(1), replaytest.SigningKey(2)
	node.stop()
	node.config.PreviousKeyFiles = []string{node.config.KeyFile + ".old"}
	require.NoError(t, os.Rename(node.config.KeyFile, node.config.PreviousKeyFiles[0]))
	require.NoError(t, keyfile.Save(node.config.KeyFile, newKey))
	node.start()
	network.includeOperations(owner, protocol.NewSetSigningKey(network.genesis.ChainID, owner.Address(), newKey))
	waittest.WaitUntil(t, "custody has the new key", func() bool {
		network.waitForAgreement(network.nodes...)
		for _, signer := range network.nodes {
			signer.waitForMetric("kaldera_ledger_calls_open", 0)
		}
		if node.getMetric("kaldera_batches_signed_total") > 0 || node.getMetric("kaldera_oldest_batch_age_blocks") > 0 {
			waittest.WaitUntil(t, "the rotation is in the mempool", network.hasPendingBatch)
		}
		network.produceBlocks(1)
		_, found := network.getAccount(network.genesis.Custody.Address).Authority.FindKey(newKey.PublicKey())
		return found
	})
	network.produceCertifiedSnapshot(network.nodes...)
	node.wipeData()
	node.setFaults(neverApplyBlocks)
	node.start()
	node.waitForMetric("kaldera_height", snapshotIntervalBlocks)
}

func TestHaltedNodeIsUnhealthyWhileItSyncs(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	theft := ledger.Transaction{Sender: network.genesis.Custody.Address, Operations: protocol.WrapOperations(protocol.NoOp{})}
	network.submitTransaction(theft, replaytest.SigningKey(0))
	network.produceBlocks(1 + ledger.FinalityDepth)
	node.waitForHalt()
	node.stop()
	require.NoError(t, os.Remove(filepath.Join(node.config.DataDirectory, "halt.snapshot")))
	node.setFaults(fault.Settings{LedgerDisconnected: true})
	node.start()
	statusCode, _ := node.getResponse("/healthz")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Equal(t, api.StateSyncing, node.getStatus().State)
}

// pausingHandler blocks the record that a node logs between a block's status and its publication, until resumed is closed.
type pausingHandler struct {
	slog.Handler
	resumed <-chan struct{}
}

func (pausingHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h pausingHandler) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "applied a block" {
		<-h.resumed
	}
	return nil
}

func TestNodeShowsASignedHeadAsSoonAsItsStatusHasABlock(t *testing.T) {
	t.Parallel()
	network, resumed := newNetwork(t, 1), make(chan struct{})
	defer close(resumed)
	node := network.nodes[0]
	node.logger = slog.New(pausingHandler{slog.DiscardHandler, resumed})
	node.start()
	require.Value(network.ledger.Step())
	waittest.WaitUntil(t, "the status has block 1", func() bool { return node.getStatus().Height == 1 })
	response, err := http.Get("http://" + node.config.API.Listen + "/v1/status")
	require.NoError(t, err)
	defer response.Body.Close()
	head, err := ledger.DecodeHeader(require.Value(base64.StdEncoding.DecodeString(response.Header.Get(api.HeadHeader))))
	require.NoError(t, err)
	require.Equal(t, 1, head.Height)
}
