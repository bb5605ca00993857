package forwarder

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestAbsenceLastsUntilABlockMayIncludeTheTransaction(t *testing.T) {
	absentID, includedID, heightsByID := ledger.Hash{1}, ledger.Hash{2}, map[ledger.Hash]uint64{}
	f := &Forwarder{pool: newPool(Options{FindHeight: func(id ledger.Hash, _ uint64) uint64 { return heightsByID[id] }})}
	requireAbsenceAfter := func(height uint64, expected ...bool) {
		t.Helper()
		f.pool.handleBlock(height, height, time.Now())
		require.Equal(t, expected, []bool{f.WasAbsentOnLedger(absentID), f.WasAbsentOnLedger(includedID)})
	}
	f.pool.absentIDs[0] = map[ledger.Hash]bool{absentID: true, includedID: true}
	for height := range uint64(10) {
		requireAbsenceAfter(height+1, true, true)
	}
	heightsByID[includedID] = 10
	requireAbsenceAfter(10, true, false)  // A fork includes one.
	requireAbsenceAfter(12, false, false) // The skipped block may include the other.
}
