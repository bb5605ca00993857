package forwarder

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// Streams and the history get a block only after the Forwarder.
func TestExpectedFailureEmptyBlockVisitsNoWaitingTransaction(t *testing.T) {
	const transactionCount = 100
	p, searchCount := newSteppedPool(), 0
	for sequence := range uint64(transactionCount) {
		p.submitOrder(sequence)
	}
	p.findHeight = func(ledger.Hash, uint64) uint64 {
		searchCount++
		return 0
	}
	p.forwarder.HandleBlock(1, 1)
	require.ExpectedFailure(t, "LIMIT-11", searchCount >= transactionCount)
}
