package feed

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestBatchesForLaterBlocksDoNotChangeTheAdmissionStage(t *testing.T) {
	now, block := time.UnixMilli(200), &ledgersim.Block{Hash: ledger.Hash{1}}
	timings := NewTimings(func() time.Time { return now })
	timings.RecordBranch([]*ledgersim.Block{block}, ledgerapi.StagePublished)
	for _, admittedMs := range []int64{700, 2900} {
		now = time.UnixMilli(admittedMs)
		elapsed, _ := timings.RecordAdmission(block.Hash)
		require.Equal(t, admittedMs-200, elapsed.Milliseconds())
	}
	require.Equal(t, 700*time.Millisecond, timings.GetStageDelay(block.Hash, ledgerapi.StageBatchAdmitted))
	_, found := timings.RecordAdmission(ledger.Hash{2})
	require.Equal(t, false, found)
}
