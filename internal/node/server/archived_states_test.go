package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	nodeclient "github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/archivetest"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// The archive has a snapshot at each multiple of archivedInterval. Block oldHeight has a withdrawal and an order.
	archivedInterval = 20
	oldHeight        = 45
	// expiredEnd is the height below which the ledger's index has expired.
	expiredEnd = 70
)

// expiringLedger is an archiveLedger whose index has expired, and that records where each replay starts.
type expiringLedger struct {
	*archiveLedger
	replayStartHeight atomic.Uint64
}

func (l *expiringLedger) GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	status, err := l.archiveLedger.GetTransactionStatus(ctx, id)
	if status.Height < expiredEnd {
		status = ledgerapi.TransactionStatus{State: ledgerapi.StateUnknown, SearchedFrom: expiredEnd}
	}
	return status, err
}

func (l *expiringLedger) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	l.replayStartHeight.Store(fromHeight)
	return l.archiveLedger.FollowBlocks(ctx, fromHeight, handle)
}

// archivedNetwork has a node with the whole history, and one that has pruned oldHeight and reads an archive.
type archivedNetwork struct {
	complete, pruned  receiptNode
	base              *expiringLedger
	store             archive.Directory
	withdrawal, order ledger.IncludedTransaction
}

func startArchivedNetwork(t *testing.T) *archivedNetwork {
	genesis := replaytest.NewGenesis(historytest.OperatorCount, historytest.TraderCount)
	genesis.Parameters[protocol.CheckpointIntervalBlocks] = archivedInterval
	network := historytest.NewNetworkFromGenesis(t, genesis)
	n := &archivedNetwork{complete: newReceiptNode(t, network), pruned: newReceiptNode(t, network), store: archive.Directory(t.TempDir())}
	n.base = &expiringLedger{archiveLedger: n.pruned.archive}
	n.complete.options.Ledger, n.pruned.options.Ledger, n.pruned.options.HistoryBytesMax = n.base, n.base, 200<<10
	n.pruned.options.Archive = snapshots.Finder{Stores: []archive.Store{n.store}, Genesis: genesis, GetHeads: n.base.GetHeads, Logger: slog.New(slog.DiscardHandler)}
	n.complete.startServer()
	n.pruned.startServer()
	for height := 1; height <= 110; height++ {
		transactions := append(network.GetOutstandingBatches(), network.NewDeposit(buyer, replaytest.Coin, 9000, ""))
		if height == oldHeight {
			n.withdrawal, n.order = n.complete.newWithdrawal(5000), network.NewOperations(buyer, newOrder(7, protocol.Buy, 1_000, 1_000), protocol.CancelOrder{ID: 7})
			transactions = append(transactions, n.withdrawal, n.order)
		}
		for range 30 * (height / expiredEnd) {
			transactions = append(transactions, n.complete.newWithdrawal(1<<50), network.NewDeposit(seller, replaytest.Coin, 1000, ""))
		}
		n.pruned.server.PublishBlock(n.complete.publishBlock(transactions...))
	}
	n.complete.waitForCompleteHistory()
	n.pruned.waitForCompleteHistory()
	waittest.WaitUntil(t, "the old funds and orders are pruned", func() (isPruned bool) {
		require.NoError(t, n.pruned.server.history.Read(func(view *history.View) {
			isPruned = min(view.GetCoverage(history.ClassFunds).RetainedFrom, view.GetCoverage(history.ClassOrders).RetainedFrom) >= expiredEnd
		}))
		return isPruned
	})
	n.archiveSnapshots(t)
	return n
}

func (n *archivedNetwork) archiveSnapshots(t *testing.T) {
	chain, writer := require.Value(replay.New(n.complete.Genesis)), require.Value(snapshots.OpenSeries(n.store, n.complete.Genesis).OpenWriter(t.Context()))
	var certifier prover.Certifier
	var file snapshots.File
	var entry archive.Entry
	for _, applied := range n.complete.Events {
		block := require.Value(chain.Apply(applied.Source.Encode()))
		if certificate := certifier.ObserveBlock(block); slices.Contains(certificate.Checkpoints, file.Checkpoint) {
			file.Certificate = require.Value(certificate.Encode(entry.Height))
			require.NoError(t, writer.Append(t.Context(), entry, file.Encode()))
		}
		if block.Height%archivedInterval == 0 {
			file = snapshots.File{Checkpoint: block.Checkpoint, Header: block.Source.EncodeHeader(), State: chain.State().EncodeSnapshot()}
			entry = archive.Entry{Height: block.Height, LastHeight: block.Height, TimestampMs: block.Source.TimestampMs, ChainBytes: block.Height * responseBlockBytes / (2 * archivedInterval)}
		}
	}
}

func (n *archivedNetwork) exportStatement(node receiptNode, firstHeight, lastHeight uint64) string {
	getTime := func(height uint64) time.Time {
		return time.UnixMilli(int64(n.complete.Events[height-1].Source.TimestampMs))
	}
	return string(require.Value(require.Value(nodeclient.New(node.url)).ExportStatement(node.t.Context(), buyer, getTime(firstHeight), getTime(lastHeight+1), nil)))
}

func TestPrunedStatementStartsFromTheNearestValidSnapshotAndIsSplit(t *testing.T) {
	n := startArchivedNetwork(t)
	expectStatement := func(firstHeight, lastHeight, expectedStartHeight uint64) {
		t.Helper()
		require.Equal(t, n.exportStatement(n.complete, firstHeight, lastHeight), n.exportStatement(n.pruned, firstHeight, lastHeight))
		require.Equal(t, expectedStartHeight, n.base.replayStartHeight.Load())
	}
	expectStatement(41, 55, 41)
	expectStatement(39, 39, 21)
	for _, firstHeight := range []uint64{1, 22, 39, 40} {
		for _, lastHeight := range []uint64{45, 105} {
			require.Equal(t, n.exportStatement(n.complete, firstHeight, lastHeight), n.exportStatement(n.pruned, firstHeight, lastHeight))
		}
	}
	n.pruned.expectError("/v1/accounts/"+buyer.String()+"/statement", http.StatusRequestEntityTooLarge, api.CodeTooLarge, "needs a long replay")
	for _, damage := range archivetest.ListDamages() {
		restore := archivetest.DamageFile(t, n.store, snapshots.OpenSeries(n.store, n.complete.Genesis).GetFileName(40), damage)
		expectStatement(41, 55, 21)
		restore()
	}
}

func TestReplayReadsSegmentsAndContinuesFromTheLedgerAfterAnInvalidOne(t *testing.T) {
	n := startArchivedNetwork(t)
	writer := require.Value(archive.OpenBlocks(n.store).OpenWriter(t.Context()))
	for blocks := range slices.Chunk(n.complete.Events[:60], 10) {
		encoded := render.MapList(blocks, func(block *event.Block) []byte { return block.Source.Encode() })
		require.NoError(t, writer.Append(t.Context(), archive.Entry{Height: blocks[0].Height, LastHeight: blocks[9].Height}, archive.EncodeSegment(encoded)))
	}
	expected := n.exportStatement(n.complete, 41, 45)
	n.base.replayStartHeight.Store(0)
	require.Equal(t, expected, n.exportStatement(n.pruned, 41, 45))
	require.Equal(t, true, n.base.replayStartHeight.Load() != 41)
	damages := archivetest.ListDamages()
	damages["abandoned branch"] = archivetest.Falsify(func([]byte) []byte {
		var blocks [][]byte
		chainID, parent := n.complete.Genesis.ChainID, n.complete.Events[39].BlockHash
		for _, replaced := range n.complete.Events[40:50] {
			empty := ledger.Block{Header: replaced.Source.Header}
			empty.Parent = parent
			blocks = append(blocks, empty.Sign(chainID, replaytest.ProducerKey()))
			parent = empty.ComputeHash(chainID)
		}
		return archive.EncodeSegment(blocks)
	})
	for _, damage := range damages {
		restore := archivetest.DamageFile(t, n.store, writer.GetFileName(41), damage)
		require.Equal(t, expected, n.exportStatement(n.pruned, 41, 45))
		restore()
	}
}

func TestBackfillStartsFromAnArchivedSnapshot(t *testing.T) {
	n := startArchivedNetwork(t)
	require.Equal(t, n.complete.Events[39].Checkpoint, require.Value(n.pruned.server.loadBackfillChain(t.Context(), 59)).Head())
}

func TestExpiredTransactionIsFoundByTheHistoryOrByItsHeightAndIsNeverDenied(t *testing.T) {
	n := startArchivedNetwork(t)
	for _, included := range []ledger.IncludedTransaction{n.withdrawal, n.order} {
		id := computeID(included)
		require.Equal(t, oldHeight, getJSON[api.LedgerTransaction](n.complete.testNode, "/v1/ledger/transactions/%s", id).IncludedHeight)
		require.Equal(t, expiredEnd, getJSON[api.LedgerTransaction](n.pruned.testNode, "/v1/ledger/transactions/%s", id).SearchedFrom)
		for _, query := range []string{"", "?height=44"} {
			n.pruned.expectError(fmt.Sprint("/v1/transactions/", id, query), http.StatusNotFound, api.CodeNotFound, "is not in blocks 70 to 110")
		}
		expected := getJSON[api.TransactionLookup](n.complete.testNode, "/v1/transactions/%s", id)
		actual := require.Value(require.Value(nodeclient.New(n.pruned.url)).LookupTransactionAt(t.Context(), id, oldHeight))
		expected.History = actual.History
		require.Equal(t, expected, *actual)
		require.Equal(t, 41, n.base.replayStartHeight.Load())
	}
	path := fmt.Sprintf("/v1/transactions/%s/receipt?until=payment&sender=%s&lane=%d&sequence=%d",
		computeID(n.withdrawal), n.withdrawal.Sender, n.withdrawal.Lane, n.withdrawal.Sequence)
	expected := getJSON[api.Receipt](n.complete.testNode, "%s", path)
	require.Equal(t, true, expected.Payment != nil && expected.Outcome != nil)
	require.Equal(t, expected, getJSON[api.Receipt](n.pruned.testNode, "%s&height=%d", path, oldHeight))
	n.pruned.restartAtHead() // Its recent blocks would have the transaction.
	n.pruned.waitForIndexedHead()
	response := n.pruned.sendRequest(http.MethodGet, path, "")
	n.pruned.expectRefusal(response, response.statusCode, api.CodeNoReceipt, "this or another transaction")
}

func TestStatementIsReplayedDuringAVerificationIfTheStateIsSmallAndArchived(t *testing.T) {
	n := startArchivedNetwork(t)
	var snapshotBytes atomic.Uint64
	joiner := newReceiptNode(t, n.complete.Network)
	joiner.options.Ledger, joiner.options.Archive = n.base, n.pruned.options.Archive
	joiner.options.IsVerifyingSnapshot, joiner.options.GetSnapshotBytes = func() bool { return true }, snapshotBytes.Load
	joiner.startServer()
	for range ledger.FinalityDepth + 1 {
		joiner.server.PublishBlock(n.complete.publishBlock())
	}
	joiner.waitForIndexedHead()
	path := fmt.Sprintf("/v1/accounts/%s/statement?from_ms=%d&to_ms=%d", buyer, n.complete.Events[40].Source.TimestampMs, n.complete.Events[54].Source.TimestampMs)
	for _, refusedBytes := range []uint64{0, smallStateBytesMax + 1} {
		snapshotBytes.Store(refusedBytes)
		joiner.expectError(path, http.StatusServiceUnavailable, api.CodeHistoryUnavailable, "lacks a part of the period")
	}
	snapshotBytes.Store(smallStateBytesMax)
	require.Equal(t, true, joiner.server.mayReplayDuringVerification(t.Context()))
	for _, firstHeight := range []uint64{1, 41} {
		require.Equal(t, n.exportStatement(n.complete, firstHeight, 105), n.exportStatement(joiner, firstHeight, 105))
	}
	require.NoError(t, os.RemoveAll(string(n.store)))
	joiner.expectError(path, http.StatusServiceUnavailable, api.CodeHistoryUnavailable, "lacks a part of the period")
}

func TestOnlyAGatewayWithTwoCoresReplaysAStatementOnAllOfThem(t *testing.T) {
	for coreCount, expected := range map[int][2]int{1: {1, 1}, 2: {1, 2}, 4: {3, 3}, 64: {concurrentPartsMax, concurrentPartsMax}} {
		signer, gateway := &Server{}, &Server{options: Options{IsGateway: true}}
		require.Equal(t, expected, [2]int{signer.countStatementWorkers(coreCount), gateway.countStatementWorkers(coreCount)})
	}
}
