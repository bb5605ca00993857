package forwarder

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func (f *fixture) decodeOrders(count int) (transactions []*Transaction) {
	for sequence := range uint64(count) {
		transactions = append(transactions, require.Value(DecodeTransaction(f.signOperations(0, sequence, order).Encode())))
	}
	return transactions
}

// enqueueEach passes each transaction to Enqueue in its own request, and returns the time until all have a receipt.
func (f *fixture) enqueueEach(transactions []*Transaction) ([]Receipt, time.Duration) {
	var calls sync.WaitGroup
	receipts, startTime := make([]Receipt, len(transactions)), time.Now()
	for index := range transactions {
		calls.Add(1)
		f.Enqueue(Request{Transactions: transactions[index : index+1]}, func(added []Receipt, _ error) {
			receipts[index] = added[0]
			calls.Done()
		})
	}
	calls.Wait()
	return receipts, time.Since(startTime)
}

func TestVerificationWaitsOnlyAfterARecentOne(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		transactions := f.decodeOrders(4 + runtime.GOMAXPROCS(0)*verificationBatchSize)
		_, firstDelay := f.enqueueEach(transactions[:1])
		_, secondDelay := f.enqueueEach(transactions[1:4])
		_, backlogDelay := f.enqueueEach(transactions[4:])
		require.Equal(f.t, []time.Duration{0, standard.batchInterval, standard.batchInterval}, []time.Duration{firstDelay, secondDelay, backlogDelay})
		require.Equal(f.t, -1, slices.IndexFunc(transactions, func(verified *Transaction) bool { return !verified.hasValidSignatures }))
	})
}

func TestForgeryIsTheOnlyRefusalOfItsBatch(t *testing.T) {
	for name, forge := range map[string]func(*ledger.SignedTransaction){
		"wrong scalar": func(signed *ledger.SignedTransaction) { signed.Signatures[0].Signature[40]++ },
		// The identity as the key and as R, with a scalar of 0, satisfies the equation for every message.
		"key of small order": func(signed *ledger.SignedTransaction) {
			signed.Signatures[0] = ledger.KeySignature{Key: ledger.PublicKey{1}, Signature: ledger.Signature{1}}
		},
		"second signature": func(signed *ledger.SignedTransaction) {
			signed.Signatures = append(signed.Signatures, signed.Signatures[0])
			signed.Signatures[1].Signature[40]++
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(f *fixture) {
				transactions := f.decodeOrders(3)
				forge(transactions[2].Signed)
				f.enqueueEach(transactions[:1]) // The next two then share a batch.
				receipts, _ := f.enqueueEach(transactions)
				f.produceBlocks(1)
				f.expectStage(api.StageIncluded, receipts[:2]...)
				require.Equal(f.t, ledger.SubmitUnauthorized, receipts[2].GetResult().Code)
			})
		})
	}
}
