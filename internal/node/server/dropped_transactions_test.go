package server

import (
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestHaltedNodeSendsNoOrderToTheLedger(t *testing.T) {
	n := startTestNode(t, withRealLedger(t, nil))
	n.status.Store(&NodeStatus{State: api.StateHalted, Halt: &api.Halt{Cause: "theft", TransactionID: ledger.Hash{1}}})
	response := n.postJSON("/v1/transactions", api.SubmitRequest{Transactions: [][]byte{signSellerAsk(0).Encode()}})
	requireSubstring(t, decodeResponse[api.SubmitResponse](n, response, http.StatusOK).Results[0].Message, "the node has halted")
	account := require.Value(n.options.Ledger.GetAccount(t.Context(), seller))
	require.Equal(t, account.Sequences, account.PendingSequences)
}
