package forwarder

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// EVM-600: the check admits a few more sequence numbers after each block.
func TestPostponedTransactionsReachTheLedgerOnceTheirCheckPasses(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		var endSequence atomic.Uint64
		f.options.CheckTransaction = func(checked *Transaction) (refusal ledger.SubmitResult) {
			if checked.Signed.Transaction.Sequence >= endSequence.Load() {
				checked.IsPostponed, refusal.Code = true, ledger.SubmitMempoolFull
			}
			return refusal
		}
		unwaited := require.Value(DecodeTransaction(f.signOperations(0, 20, order).Encode()))
		f.expectStage(api.StageRefused, require.Value(f.Submit(Request{Transactions: []*Transaction{unwaited}}))...)
		var transactions []*ledger.SignedTransaction
		for sequence := range uint64(20) {
			transactions = append(transactions, f.signOperations(0, sequence, order))
		}
		receipts := require.Value(f.submitRequest("client", transactions...))
		time.Sleep(time.Second)
		// Only a pending predecessor shows that no old block includes it.
		require.Equal(t, false, f.WasAbsentOnLedger(receipts[1].entry.ID))
		f.updatePool(func(time.Time) { f.pool.recordPendingSlot(receipts[0].entry) })
		require.Equal(t, true, f.WasAbsentOnLedger(receipts[1].entry.ID))
		for admittedCount := 5; admittedCount <= len(receipts); admittedCount += 5 {
			time.Sleep(time.Second)
			endSequence.Store(uint64(admittedCount))
			f.produceBlocks(1)
			time.Sleep(time.Second)
			f.expectStage(api.StageIncluded, receipts[:admittedCount-5]...)
			f.expectStage(api.StageMempool, receipts[admittedCount-5:admittedCount]...)
			f.expectStage(api.StageQueued, receipts[admittedCount:]...)
			f.useLedger(func() { require.Equal(t, admittedCount, len(f.arrivals)) })
		}
	})
}
