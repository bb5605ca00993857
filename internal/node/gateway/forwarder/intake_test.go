package forwarder

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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
	return f.enqueueFromClients(transactions, func(int) string { return "" })
}

// enqueueFromClients is enqueueEach with the client key of each index.
func (f *fixture) enqueueFromClients(transactions []*Transaction, getClientKey func(index int) string) ([]Receipt, time.Duration) {
	var calls sync.WaitGroup
	receipts, startTime := make([]Receipt, len(transactions)), time.Now()
	for index := range transactions {
		calls.Add(1)
		require.NoError(f.t, f.Enqueue(context.Background(), Request{ClientKey: getClientKey(index), Transactions: transactions[index : index+1]}, func(added []Receipt, _ error) {
			receipts[index] = added[0]
			calls.Done()
		}))
	}
	calls.Wait()
	return receipts, time.Since(startTime)
}

func TestVerificationWaitsOnlyAfterARecentOne(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		transactions := f.decodeOrders(4 + runtime.GOMAXPROCS(0)*verificationBatchSize)
		_, firstDelay := f.enqueueEach(transactions[:1])
		_, secondDelay := f.enqueueEach(transactions[1:4])
		// A single client would refill its one batch in a race with the verification.
		_, backlogDelay := f.enqueueFromClients(transactions[4:], strconv.Itoa)
		require.Equal(f.t, []time.Duration{0, standard.batchInterval, standard.batchInterval}, []time.Duration{firstDelay, secondDelay, backlogDelay})
		require.Equal(f.t, -1, slices.IndexFunc(transactions, func(verified *Transaction) bool { return !verified.hasValidSignatures }))
	})
}

func TestCollectedRequestsWaitForTheEndOfTheCollectionOrAFullBatch(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		transactions := f.decodeOrders(2 + verificationBatchSize)
		var handledCount atomic.Int64
		enqueue := func(enqueued []*Transaction) {
			require.NoError(f.t, f.Enqueue(context.Background(), Request{Transactions: enqueued}, func([]Receipt, error) { handledCount.Add(1) }))
			time.Sleep(2 * standard.batchInterval)
		}
		f.CollectRequests(func() {
			enqueue(transactions[:1])
			require.Equal(f.t, 0, handledCount.Load())
			enqueue(transactions[1 : 1+verificationBatchSize])
			enqueue(transactions[1+verificationBatchSize:])
			require.Equal(f.t, 2, handledCount.Load())
		})
		synctest.Wait()
		require.Equal(f.t, 3, handledCount.Load())
	})
}

func TestRequestBetweenTwoCollectionsDoesNotDelayTheSecond(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		transactions := f.decodeOrders(3)
		var handledCount atomic.Int64
		enqueue := func(index int) {
			require.NoError(f.t, f.Enqueue(context.Background(), Request{Transactions: transactions[index : index+1]}, func([]Receipt, error) { handledCount.Add(1) }))
		}
		f.CollectRequests(func() { enqueue(0) })
		synctest.Wait()
		enqueue(1)
		time.Sleep(f.GetCollectionInterval() + time.Millisecond)
		require.Equal(f.t, 1, handledCount.Load())
		f.CollectRequests(func() { enqueue(2) })
		synctest.Wait()
		require.Equal(f.t, 3, handledCount.Load())
	})
}

func TestBurstOfOneClientDelaysAnotherByOneBatch(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		transactions := f.decodeOrders(2 + 3*verificationBatchSize)
		f.enqueueEach(transactions[:1]) // The next verification is due after batchInterval.
		var burst sync.WaitGroup
		burstCount, precedingCount := 0, make(chan int, 1)
		burst.Go(func() {
			for index := 2; index < len(transactions); index++ {
				_ = f.Enqueue(context.Background(), Request{ClientKey: "busy", Transactions: transactions[index : index+1]}, func([]Receipt, error) { burstCount++ })
			}
		})
		synctest.Wait()
		require.NoError(f.t, f.Enqueue(context.Background(), Request{ClientKey: "idle", Transactions: transactions[1:2]}, func([]Receipt, error) { precedingCount <- burstCount }))
		require.Equal(f.t, verificationBatchSize, <-precedingCount)
		burst.Wait()
	})
}

func TestSecondForgeryOfAClientFailsNoOtherClientsBatch(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		transactions := f.decodeOrders(3)
		transactions[0].Signed.Signatures[0].Signature[40]++
		transactions[1].Signed.Signatures[0].Signature[40]++
		f.enqueueEach(transactions[:1])
		require.NoError(f.t, f.Enqueue(context.Background(), Request{ClientKey: "honest", Transactions: transactions[2:]}, func([]Receipt, error) {}))
		f.enqueueEach(transactions[1:2])
		if !transactions[2].hasValidSignatures {
			f.t.Error("the honest client's signature was verified by itself, expected a batch")
		}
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

// addBacklog adds one order for each of clientCount clients, which are named by their index.
func addBacklog(queue *intake, clientCount int) {
	for index := range clientCount {
		queue.tryAdd(pendingRequest{Request: Request{ClientKey: fmt.Sprint(index), Transactions: []*Transaction{{Signed: new(ledger.SignedTransaction)}}}})
	}
}

func TestCancelsPassABacklogWithTheirClientsOrdersButLeaveItHalfOfEachBatch(t *testing.T) {
	queue := new(newIntake())
	addBacklog(queue, 8)
	for _, client := range []string{"6", "7"} {
		queue.tryAdd(pendingRequest{Request: Request{ClientKey: client, Transactions: []*Transaction{{Signed: new(ledger.SignedTransaction), IsUrgent: true}}}})
	}
	for _, expected := range []string{"6 6! 0 1 ", "7 7! 2 3 ", "4 5 ", ""} {
		taken, _, _ := queue.takeRequests(nil, 4)
		var actual strings.Builder
		for _, request := range taken {
			actual.WriteString(request.ClientKey + map[bool]string{false: " ", true: "! "}[request.IsUrgent()])
		}
		require.Equal(t, expected, actual.String())
	}
}

func TestVerificationDelayFallsWithTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchSize, batchDuration = 100, 125 * time.Millisecond
		queue := new(newIntake())
		addBacklog(queue, 4*batchSize)
		for remainingCount := time.Duration(3); remainingCount >= 0; remainingCount-- {
			_, signatureCount, _ := queue.takeRequests(nil, batchSize)
			time.Sleep(batchDuration)
			queue.recordBatch(signatureCount, batchDuration)
			require.Equal(t, remainingCount*batchDuration, queue.getDelay(time.Now()).Round(time.Millisecond))
		}
	})
}
