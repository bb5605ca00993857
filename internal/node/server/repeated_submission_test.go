package server

import (
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestRepeatedFinalTransactionIsFinalInAWaitUntilQueued(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.CancelOrder{ID: 1})
		n.publishFinalAndDisconnect(signed)
		n.startSubmission(api.StageQueued, signed).expectUpdate(0, api.StageFinal)
	})
}

// publishFinalAndDisconnect puts signed in a final block that only the history has, and makes submissions to the ledger fail.
func (n *steppedNode) publishFinalAndDisconnect(signed *ledger.SignedTransaction) {
	n.publishSigned(signed)
	for range ledger.FinalityDepth {
		n.publishSigned()
	}
	n.base.code.Store(ledger.SubmitCode(""))
}

func TestFinalInclusionIsNotRevokedByAFailedHistorySearch(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		withdrawal := signSellerOperation(0, sellerWithdrawal)
		n.publishFinalAndDisconnect(withdrawal)
		ctx := newClientContext(t, "client")
		current := &newReceiptWaits(require.Value(n.server.forwardTransactions(ctx, [][]byte{withdrawal.Encode()}, true)))[0]
		current.searchDeadline = time.Now().Add(updateMargin)
		current.recordProgress(require.Value(n.server.findProgress(ctx, current)))
		current.sentState = current.waitState
		require.Equal(t, api.StageIncluded, current.stage)
		for n.server.lookupWorkers.idleCount > 0 {
			n.server.lookupWorkers.acquireWorker(ctx, "other")
		}
		require.Equal(t, nil, require.Value(n.server.findProgress(ctx, current)))
	})
}

// startBackfillingNode returns a node whose history lacks the final block of signed. Its ledger fails until it gets a code.
func startBackfillingNode(t *testing.T, signed *ledger.SignedTransaction) (*testNode, *steppedLedger) {
	source := startTestNode(t)
	source.publishBlock(ledger.IncludedTransaction{Transaction: signed.Transaction})
	for range 10 {
		source.publishBlock()
	}
	n := newTestNode(t, source.Network)
	base := &steppedLedger{stubLedger: n.ledger}
	base.code.Store(ledger.SubmitCode(""))
	n.options.Ledger = base
	n.backfillMutex.Lock()
	n.startServer()
	t.Cleanup(n.backfillMutex.Unlock)
	n.publishBlock()
	return n, base
}

func (n *testNode) submitUntilQueued(signed *ledger.SignedTransaction) string {
	return string(n.postJSON(api.SubmissionsPath, api.SubmissionRequest{Transactions: [][]byte{signed.Encode()}, Until: api.StageQueued}).body)
}

func requireSubstring(t *testing.T, body, expected string) {
	t.Helper()
	if !strings.Contains(body, expected) {
		t.Fatalf("the response is %s, expected it to contain %s", body, expected)
	}
}

func TestRepeatedFinalTransactionIsNotQueuedDuringABackfill(t *testing.T) {
	signed := signSellerOperation(0, protocol.CancelOrder{ID: 1})
	n, _ := startBackfillingNode(t, signed)
	requireSubstring(t, n.submitUntilQueued(signed), api.CodeLedgerUnavailable)
	n.loadSellerWallet(n.getHeadRef(), signed.Transaction.Sequence+1)
	requireSubstring(t, n.submitUntilQueued(signed), api.CodeLedgerUnavailable)
	byID := &transactionWait{id: signed.ComputeID()}
	require.Equal(t, api.StageUnknown, require.Value(n.server.findProgress(newClientContext(t, "client"), byID)).Stage)
	requireSubstring(t, n.submitUntilQueued(signSellerOperation(1, protocol.CancelOrder{ID: 1})), `"stage":"queued"`)
}

// A distant ledger needs longer than firstUpdateDelay for the two status queries of each refusal.
func TestRepeatedRefusedTransactionIsQueuedDuringABackfill(t *testing.T) {
	n, base := startBackfillingNode(t, signSellerOperation(0, protocol.CancelOrder{ID: 1}))
	conflicting := signSellerOperation(0, protocol.CancelOrder{ID: 2})
	base.code.Store(ledger.SubmitSequenceConsumed)
	receipt := require.Value(n.server.forwardTransactions(newClientContext(t, "client"), [][]byte{conflicting.Encode()}, true))[0]
	require.Equal(t, ledger.SubmitSequenceConsumed, n.server.waitForResult(t.Context(), receipt).Code)
	base.code.Store(ledger.SubmitCode(""))
	requireSubstring(t, n.submitUntilQueued(conflicting), `"stage":"queued"`)
}
