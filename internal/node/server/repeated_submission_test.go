package server

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func requireExpectedFailureAsQueued(t *testing.T, update api.SubmissionUpdate) {
	t.Helper()
	if len(update.Transactions) != 1 || update.Transactions[0].Stage != api.StageQueued {
		t.Fatalf("the update is %+v, but API-61 is marked as expected to fail with the stage queued", update)
	}
}

// TestRepeatedFinalTransactionIsFinalInAWaitUntilQueued is an expected failure: API-61.
func TestRepeatedFinalTransactionIsFinalInAWaitUntilQueued(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.CancelOrder{ID: 1})
		n.publishSigned(signed)
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		n.base.code.Store(ledger.SubmitCode(""))
		requireExpectedFailureAsQueued(t, readNext[api.SubmissionUpdate](n.startSubmission(api.StageQueued, signed)))
	})
}

// TestRepeatedFinalTransactionIsNotQueuedDuringABackfill is an expected failure: API-61.
func TestRepeatedFinalTransactionIsNotQueuedDuringABackfill(t *testing.T) {
	source, signed := startTestNode(t), signSellerOperation(0, protocol.CancelOrder{ID: 1})
	source.publishBlock(ledger.IncludedTransaction{Transaction: signed.Transaction})
	for range 10 {
		source.publishBlock()
	}
	n := newTestNode(t, source.Network)
	unreachableLedger := &steppedLedger{stubLedger: n.ledger}
	unreachableLedger.code.Store(ledger.SubmitCode(""))
	n.options.Ledger = unreachableLedger
	n.backfillMutex.Lock()
	defer n.backfillMutex.Unlock()
	n.startServer()
	n.publishBlock()
	n.loadSellerWallet(n.getHeadRef(), signed.Transaction.Sequence+1) // With the account, a wait until queued searches the history.
	body := require.Value(json.Marshal(api.SubmissionRequest{Transactions: [][]byte{signed.Encode()}, Until: api.StageQueued}))
	var update api.SubmissionUpdate
	require.NoError(t, json.Unmarshal(n.sendRequest(http.MethodPost, api.SubmissionsPath, string(body)).body, &update))
	requireExpectedFailureAsQueued(t, update)
}
