package forwarder

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	batchTransactionsMax = 1024
	batchBytesMax        = 128 << 10
	statusQueriesMax     = 16
	callTimeout          = 5 * time.Second
	expiryInterval       = time.Minute
)

// Run calls the ledger until ctx ends.
func (f *Forwarder) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { f.verifyRequests(ctx) })
	group.Go(func() { f.sendBatches(ctx) })
	group.Go(func() { f.confirmEntries(ctx) })
	for wait.Sleep(ctx, expiryInterval) {
		f.updatePool(f.pool.removeExpired)
	}
}

func (f *Forwarder) sendBatches(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	window, failureWarning := semaphore.NewWeighted(int64(f.pool.inFlightBytesMax)), rate.Sometimes{Interval: time.Minute}
	// The batch is chosen only once the window has room, so that it has the urgent entries that arrived meanwhile.
	for f.queued.Receive(ctx) && window.Acquire(ctx, batchBytesMax) == nil {
		f.mutex.Lock()
		taken := f.pool.takeBatch(batchTransactionsMax, batchBytesMax, time.Now())
		// The intake paces new transactions, so this pause ends before its next batch.
		pause, awaitsAllowance := f.pool.batchInterval*7/8, false
		// Small batches would also fill the window, for which even cancels wait.
		if f.pool.pacer.isLimiting() || f.pool.pacer.isLedgerOverdue(time.Now()) {
			pause, awaitsAllowance = pacedBatchInterval, f.pool.queue.entryCount > 0
		}
		f.mutex.Unlock()
		if taken == nil {
			window.Release(batchBytesMax)
			if awaitsAllowance && wait.Sleep(ctx, f.pool.batchInterval) {
				f.queued.Send()
			}
			continue
		}
		windowBytes := int64(min(max(taken.encodedBytes, f.pool.inFlightBytesMax/f.pool.inFlightBatchesMax), batchBytesMax))
		window.Release(batchBytesMax - windowBytes)
		calls.Go(func() {
			defer window.Release(windowBytes)
			results, err := f.submitBatch(ctx, taken)
			if err != nil && wait.Sleep(ctx, f.pool.failureDelay) {
				failureWarning.Do(func() { f.options.Logger.Warn("forwarding transactions to the ledger failed; retrying", "error", err) })
			}
			f.updatePool(func(now time.Time) { f.pool.recordResults(taken, results, now) })
		})
		if taken.encodedBytes < batchBytesMax && len(taken.entries) < batchTransactionsMax {
			wait.Sleep(ctx, pause)
		}
		f.queued.Send()
	}
}

func (f *Forwarder) submitBatch(ctx context.Context, taken *batch) ([]ledger.SubmitResult, error) {
	transactions := make([]*ledger.SignedTransaction, 0, len(taken.entries))
	var refusals []ledger.SubmitResult
	for _, submitted := range taken.entries {
		if submitted.IsPostponed {
			if refusal := f.options.CheckTransaction(submitted.Transaction); refusal.Code != "" {
				refusals = append(refusals, refusal)
				continue
			}
			submitted.IsPostponed = false
		}
		transactions = append(transactions, submitted.Signed)
	}
	if len(transactions) == 0 {
		return refusals, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	ctx = ledgerapi.WithServiceTimeHandler(ctx, func(serviceTime time.Duration) { taken.serviceTime.Store(int64(serviceTime)) })
	answers, err := f.options.Ledger.SubmitTransactions(ctx, transactions...)
	if err != nil {
		return nil, err
	}
	if len(refusals) == 0 {
		return answers, nil
	}
	results := make([]ledger.SubmitResult, len(taken.entries))
	for index, submitted := range taken.entries {
		if submitted.IsPostponed {
			results[index], refusals = refusals[0], refusals[1:]
		} else {
			results[index], answers = answers[0], answers[1:]
		}
	}
	return results, nil
}

// confirmEntries looks up each entry that the ledger refused for a consumed sequence number, since that is also its answer
// to a transaction that it has included. It asks the ledger only about those that the node's history lacks, because
// clients that change their node repeat thousands, and would move again before their turn.
func (f *Forwarder) confirmEntries(ctx context.Context) {
	var queries errgroup.Group
	queries.SetLimit(statusQueriesMax)
	for f.consumed.Receive(ctx) {
		var queried *entry
		f.updatePool(func(time.Time) { queried = f.pool.takeUnconfirmed() })
		if queried == nil {
			continue
		}
		if height := f.findFinalHeight(queried.ID); height != 0 {
			status := ledgerapi.TransactionStatus{State: ledgerapi.StateFinal, Height: height}
			f.updatePool(func(now time.Time) { f.pool.recordStatus(queried, status, now) })
			continue
		}
		queries.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			status, err := f.options.Ledger.GetTransactionStatus(ledgerapi.WithTransaction(ctx, &queried.Signed.Transaction), queried.ID)
			if err != nil {
				status = ledgerapi.TransactionStatus{}
			}
			f.updatePool(func(now time.Time) { f.pool.recordStatus(queried, status, now) })
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
}

func (f *Forwarder) findFinalHeight(id ledger.Hash) (height uint64) {
	if f.options.FindFinalHeight != nil {
		panics.CatchAndLog(f.options.Logger, "find a repeated transaction", func() { height = f.options.FindFinalHeight(id) })
	}
	return height
}
