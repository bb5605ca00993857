package forwarder

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// verificationBatchSize is the number of transactions in one equation. Larger ones are hardly cheaper.
	verificationBatchSize = 256
	// expandedKeysMax bounds the decompressed keys, each of which takes 1.5 kB and saves a quarter of a verification.
	expandedKeysMax = 1 << 15
)

// intake holds the requests that wait for the verification of their signatures. Verifying those of many requests in one
// equation halves its cost. The callers' admission bounds it.
type intake struct {
	// added wakes verifyRequests.
	added wait.Signal
	keys  *cache.Verifier

	mutex sync.Mutex
	// requests is in the order of arrival, so that a cancel reaches the ledger with the earlier orders of its lane.
	requests         []pendingRequest
	transactionCount int
}

func newIntake() intake {
	return intake{added: wait.NewSignal(), keys: cache.NewVerifier(cache.NewLRUCache(expandedKeysMax))}
}

type pendingRequest struct {
	Request
	arrivalTime time.Time
	handle      func([]Receipt, error)
}

// Enqueue is Submit in the background, at half the cost. handle must not block. It is not called once Run has returned.
func (f *Forwarder) Enqueue(request Request, handle func([]Receipt, error)) {
	f.intake.mutex.Lock()
	defer f.intake.mutex.Unlock()
	f.intake.requests = append(f.intake.requests, pendingRequest{request, time.Now(), handle})
	f.intake.transactionCount += len(request.Transactions)
	f.intake.added.Send()
}

// takeRequests removes the oldest requests, until they have countMax transactions.
func (i *intake) takeRequests(countMax int) (taken []pendingRequest, hasBacklog bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	requestCount := 0
	for remainingMin := i.transactionCount - countMax; requestCount < len(i.requests) && i.transactionCount > remainingMin; requestCount++ {
		i.transactionCount -= len(i.requests[requestCount].Transactions)
	}
	taken = slices.Clone(i.requests[:requestCount])
	if i.requests = slices.Delete(i.requests, 0, requestCount); len(i.requests) > 0 {
		i.added.Send()
	}
	return taken, len(i.requests) > 0
}

// getDelay returns for how long the oldest request has waited.
func (i *intake) getDelay(now time.Time) time.Duration {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.requests) == 0 {
		return 0
	}
	return now.Sub(i.requests[0].arrivalTime)
}

// verifyRequests serves the intake until ctx ends. A request that finds it idle is verified at once.
func (f *Forwarder) verifyRequests(ctx context.Context) {
	// The other cores read requests, apply blocks and write outcomes.
	workerCount := max(1, runtime.GOMAXPROCS(0)/2)
	for f.intake.added.Receive(ctx) {
		startTime := time.Now()
		requests, hasBacklog := f.intake.takeRequests(workerCount * verificationBatchSize)
		var unverified []*Transaction
		for _, request := range requests {
			unverified = append(unverified, request.Transactions...)
		}
		var workers sync.WaitGroup
		for batch := range slices.Chunk(f.removeHeld(unverified), verificationBatchSize) {
			workers.Go(func() { f.intake.verifyBatch(batch) })
		}
		workers.Wait()
		for _, request := range requests {
			panics.CatchAndLog(f.options.Logger, "submit transactions", func() { request.handle(f.addRequest(request.Request)) })
		}
		f.queued.Send()
		if !hasBacklog && len(requests) > 0 {
			wait.Sleep(ctx, f.pool.batchInterval-time.Since(startTime))
		}
	}
}

func (f *Forwarder) removeHeld(transactions []*Transaction) []*Transaction {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(transactions, func(transaction *Transaction) bool { return f.pool.entries[transaction.digest] != nil })
}

// verifyBatch spares addRequest the verification of transactions, unless one of them is a forgery.
func (i *intake) verifyBatch(transactions []*Transaction) {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(transactions))
	for _, transaction := range transactions {
		for index := range transaction.Signed.Signatures {
			signature := &transaction.Signed.Signatures[index]
			i.keys.Add(verifier, signature.Key[:], transaction.ID[:], signature.Signature[:])
		}
	}
	if verifier.VerifyBatchOnly(nil) {
		for _, transaction := range transactions {
			transaction.hasValidSignatures = true
		}
	}
}
