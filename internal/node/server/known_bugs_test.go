package server

import (
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// A halted node applies no block, so it never learns of a closing or a successor.
func TestExpectedFailureHaltedNodeSendsNoOrderToTheLedger(t *testing.T) {
	n := startTestNode(t, withRealLedger(t, nil))
	n.status.Store(&NodeStatus{State: api.StateHalted, Halt: &api.Halt{Cause: "theft", TransactionID: ledger.Hash{1}}})
	response := n.postJSON("/v1/transactions", api.SubmitRequest{Transactions: [][]byte{signSellerAsk(0).Encode()}})
	require.Equal(t, 1, len(decodeResponse[api.SubmitResponse](n, response, http.StatusOK).Results))
	account := require.Value(n.options.Ledger.GetAccount(t.Context(), seller))
	require.ExpectedFailure(t, "CORE-300", account.PendingSequences != account.Sequences)
}
