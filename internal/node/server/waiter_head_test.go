package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestUpdateNamesTheBlockThatItsStagesReflect(t *testing.T) {
	n := startTestNode(t, withGatewayRole)
	n.publishBlock()
	n.waitForCompleteHistory()
	expected := n.GetStatus().Head
	transaction := n.NewOperations(seller, protocol.NoOp{})
	w := &waiter{server: n.server, waits: []transactionWait{{id: computeID(transaction)}}, until: api.StageIncluded}
	w.waits[0].mayHaveChanged.Store(true)
	require.Value(w.refreshAtOneHead(newClientContext(t, "client")))
	// The node applies the block with the transaction between the read of the stage and the update.
	n.ApplyBlock(transaction)
	update := w.takeUpdate(0)
	require.Equal(t, api.StageUnknown, update.Transactions[0].Stage)
	require.Equal(t, expected.BlockHash, update.BlockHash)
}
