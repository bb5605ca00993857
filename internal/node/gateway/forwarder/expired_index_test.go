package forwarder

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// A client that is told of a refusal sends the payment again with a new sequence number.
func TestTransactionInAPrunedBlockIsNotRefused(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.useLedger(func() { f.searchedFrom = 2 })
		_, receipts := f.resumeIncluded()
		time.Sleep(4 * roundTrip)
		f.expectStage(api.StageUnknown, receipts...)
		require.Equal(t, false, f.WasAbsentOnLedger(receipts[0].entry.ID))
	})
}
