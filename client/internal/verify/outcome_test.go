package verify

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// Blocks before rules version 5 reject a ladder as malformed, and have no outcome receipt.
func TestRejectionAsMalformedNeedsAReceiptOnlyForAPayment(t *testing.T) {
	newEvidence := func(operation protocol.Operation, status string) *Evidence {
		claim := api.OperationOutcome{Kind: "malformed", Status: status}
		included := &proof.Included{Transaction: &ledger.Transaction{Operations: protocol.WrapOperations(operation)}}
		return NewEvidence(new(protocol.Network), &proof.Result{Transaction: included}, &api.TransactionLookup{Operations: []api.OperationOutcome{claim}}, false)
	}
	needsReceipt := func(evidence *Evidence) bool {
		_, found := evidence.FindNeed(false)
		return found
	}
	rejectedLadder := newEvidence(protocol.ReplaceLadder{}, api.OperationRejected)
	require.Equal(t, false, needsReceipt(rejectedLadder))
	require.Equal(t, api.OperationRejected, rejectedLadder.BuildOutcome().Operations[0].Status)
	require.Equal(t, true, needsReceipt(newEvidence(protocol.ReplaceLadder{}, api.OperationApplied)))
	require.Equal(t, true, needsReceipt(newEvidence(protocol.TransferToken{Amount: 1}, api.OperationRejected)))
}

func TestOutcomeHasTheTimeOfItsReceipt(t *testing.T) {
	newResult := func(timestampMs uint64) *proof.Result {
		return &proof.Result{Transaction: &proof.Included{Header: ledger.Header{TimestampMs: timestampMs}, Transaction: new(ledger.Transaction)}}
	}
	evidence := NewEvidence(new(protocol.Network), newResult(1000), nil, true)
	evidence.Add(0, newResult(3000))
	require.Equal(t, 3000, evidence.BuildOutcome().Inclusion.TimestampMs)
}
