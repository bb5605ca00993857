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

// A new process counts on from the pending number, so its cancel-all precedes the postponed orders of a killed one.
func TestExpectedFailurePendingSequenceFollowsPostponedTransactions(t *testing.T) {
	const admittedCount, transactionCount = 5, 20
	var account ledger.Account
	runWithFixture(t, 1, func(f *fixture) {
		f.options.CheckTransaction = func(checked *Transaction) (refusal ledger.SubmitResult) {
			if checked.Signed.Transaction.Sequence >= admittedCount {
				checked.IsPostponed, refusal.Code = true, ledger.SubmitMempoolFull
			}
			return refusal
		}
		var transactions []*ledger.SignedTransaction
		for sequence := range uint64(transactionCount) {
			transactions = append(transactions, f.signOperations(0, sequence, order))
		}
		receipts := require.Value(f.submitRequest("client", transactions...))
		time.Sleep(time.Second)
		f.expectStage(api.StageMempool, receipts[:admittedCount]...)
		f.expectStage(api.StageQueued, receipts[admittedCount:]...)
		account.Address = f.keys[0].Address()
		f.AdvancePendingSequences(&account)
	})
	require.ExpectedFailure(t, "CALL-825", account.PendingSequences[0] == admittedCount)
}

// The pacer changes only with an answer. On a link that keeps the bytes of abandoned requests, these repetitions and their
// hedged copies keep the queue above callTimeout.
func TestExpectedFailureTimeoutsLowerThePacedRate(t *testing.T) {
	const transactionCount, timeoutCount, pacedBytesPerSecond = 200, 12, 4 * pacedBytesPerSecondMin
	stepped := newSteppedPool()
	for sequence := range uint64(transactionCount) {
		stepped.submitAs(senderKey, sequence, newFiller(ledger.DataBytesMax))
	}
	stepped.pacer.bytesPerSecond, stepped.pacer.congestionScore = pacedBytesPerSecond, congestionScoreMax
	var sentBytes []int
	for now := time.Now().Add(callTimeout); len(sentBytes) < timeoutCount; now = now.Add(callTimeout) {
		workBytes := 0
		if taken := stepped.takeBatch(batchTransactionsMax, batchBytesMax, now); taken != nil {
			workBytes = taken.workBytes
			stepped.recordResults(taken, nil, now.Add(callTimeout))
		}
		sentBytes = append(sentBytes, workBytes)
	}
	if sentBytes[0] == 0 {
		t.Fatal("the pool sent no first batch")
	}
	require.ExpectedFailure(t, "NODE-821", stepped.pacer.bytesPerSecond == pacedBytesPerSecond && slices.Min(sentBytes) > sentBytes[0]/2)
}
