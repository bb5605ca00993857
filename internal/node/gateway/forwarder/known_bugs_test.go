package forwarder

import (
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestExpectedFailureEvictedTransactionLeavesStageMempool(t *testing.T) {
	const accountCount, transactionCount = 100, 10
	large := slices.Repeat(order, 200)
	var stage api.Stage
	runWithLedgerOptions(t, accountCount, ledgersim.Options{MempoolBytesMax: 400_000}, func(f *fixture) {
		// The ledger first evicts the transactions of the newest account.
		signed := f.signOperations(accountCount-1, 0, large)
		receipt := f.submitOne(signed)
		time.Sleep(2 * roundTrip)
		f.expectStage(api.StageMempool, receipt)
		var repetition ledger.SubmitResult
		f.useLedger(func() {
			for keyIndex := range accountCount - 1 {
				for sequence := range uint64(transactionCount) {
					f.ledger.SubmitTrusted(f.signOperations(keyIndex, sequence, large))
				}
			}
			repetition = f.ledger.SubmitTrusted(signed)[0]
		})
		require.Equal(f.t, ledger.SubmitMempoolFull, repetition.Code)
		f.produceBlocks(1)
		stage = receipt.GetState().Stage
	})
	require.ExpectedFailure(t, "CALL-35", stage == api.StageMempool)
}
