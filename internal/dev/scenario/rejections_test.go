package scenario

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLatePostOfASuspendedNodeIsNotARejectedLine(t *testing.T) {
	events := &event.Block{
		Source: &ledger.Block{},
		Rejections: []event.Rejection{
			{Reason: protocol.ReasonUnknownOrder},
			{Cause: event.Cause{TransactionIndex: 1}, Reason: protocol.ReasonNotSigner},
		},
	}
	events.Source.Transactions = []ledger.IncludedTransaction{
		{Transaction: ledger.Transaction{Lane: protocol.LaneData, Operations: protocol.WrapOperations(protocol.CancelOrder{ID: 1})}},
		{Transaction: ledger.Transaction{Lane: protocol.LaneSignatures, Operations: protocol.WrapOperations(protocol.PostSignatures{})}},
	}
	require.Equal(t, []protocol.Reason{protocol.ReasonNotSigner}, listAdmissionRejections(events))
}
