package proof

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestExpectedFailureRetiredKeyForgesNoReceiptForAClientThatMissedItsHandover(t *testing.T) {
	vectors := buildHandoverVectors()
	verifier := require.Value(OpenNetwork(vectors.NetworkID, vectors.Descriptor, vectors.PendingHead))
	_, err := verifier.VerifyReceipt(Query{ID: vectors.TransactionID}, &vectors.Forged)
	require.ExpectedFailure(t, "HANDOVER-1", err == nil)
}
