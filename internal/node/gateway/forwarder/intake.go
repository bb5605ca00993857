package forwarder

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// verificationBatchSize is the number of signatures in one equation. Larger ones are hardly cheaper.
	verificationBatchSize = 256
	// expandedKeysMax bounds the decompressed keys, each of which takes 1.5 kB and saves a quarter of a verification.
	expandedKeysMax = 1 << 15
	forgersMax      = 1 << 14
)

// intake holds the requests that wait for the verification of their signatures. Verifying those of many requests in one
// equation halves its cost. A client has at most one batch in it, so its burst delays the other clients by no more than that.
type intake struct {
	// added wakes verifyRequests.
	added wait.Signal
	keys  *cache.Verifier

	mutex sync.Mutex
	// requests is in the order of arrival, so that a cancel reaches the ledger with the earlier orders of its lane.
	requests []pendingRequest
	// signatureCounts sums the signatures of requests by client.
	signatureCounts map[string]int
	// drained is nil unless a call of Enqueue waits for takeRequests to close it.
	drained chan struct{}
}

func newIntake() intake {
	return intake{added: wait.NewSignal(), keys: cache.NewVerifier(cache.NewLRUCache(expandedKeysMax)), signatureCounts: make(map[string]int)}
}

type pendingRequest struct {
	Request
	arrivalTime    time.Time
	signatureCount int
	handle         func([]Receipt, error)
}

// Enqueue is Submit in the background, at half the cost. It waits while the client has a whole batch to be verified, and
// returns the error of ctx if that ends first. handle must not block. It is not called after an error, or once Run has returned.
func (f *Forwarder) Enqueue(ctx context.Context, request Request, handle func([]Receipt, error)) error {
	added := pendingRequest{Request: request, handle: handle}
	for _, transaction := range request.Transactions {
		added.signatureCount += transaction.CountSignatures()
	}
	for drained := f.intake.tryAdd(added); drained != nil; drained = f.intake.tryAdd(added) {
		select {
		case <-drained:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// tryAdd returns nil if it has added the request, and otherwise a channel that is closed once there may be room.
func (i *intake) tryAdd(added pendingRequest) <-chan struct{} {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.signatureCounts[added.ClientKey] >= verificationBatchSize {
		if i.drained == nil {
			i.drained = make(chan struct{})
		}
		return i.drained
	}
	added.arrivalTime = time.Now()
	i.requests = append(i.requests, added)
	i.signatureCounts[added.ClientKey] += added.signatureCount
	i.added.Send()
	return nil
}

// takeRequests removes the oldest requests, until they have signatureCountMax signatures.
func (i *intake) takeRequests(signatureCountMax int) (taken []pendingRequest, hasBacklog bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	requestCount := 0
	for signatureCount := 0; requestCount < len(i.requests) && signatureCount < signatureCountMax; requestCount++ {
		next := &i.requests[requestCount]
		signatureCount += next.signatureCount
		subtractCount(i.signatureCounts, next.ClientKey, next.signatureCount)
	}
	taken = slices.Clone(i.requests[:requestCount])
	if i.requests = slices.Delete(i.requests, 0, requestCount); len(i.requests) > 0 {
		i.added.Send()
	}
	hasBacklog = len(i.requests) > 0 || i.drained != nil
	if i.drained != nil {
		close(i.drained)
		i.drained = nil
	}
	return taken, hasBacklog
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
	// One forgery fails its whole equation, so the clients that have sent one share a separate equation.
	forgers, _ := simplelru.NewLRU[string, struct{}](forgersMax, nil) // It fails only for a size below 1.
	for f.intake.added.Receive(ctx) {
		startTime := time.Now()
		requests, hasBacklog := f.intake.takeRequests(workerCount * verificationBatchSize)
		var trusted, suspect []*Transaction
		for _, request := range requests {
			if forgers.Contains(request.ClientKey) {
				suspect = append(suspect, request.Transactions...)
			} else {
				trusted = append(trusted, request.Transactions...)
			}
		}
		var workers sync.WaitGroup
		for _, unverified := range [][]*Transaction{trusted, suspect} {
			for batch := range slices.Chunk(f.removeHeld(unverified), verificationBatchSize) {
				workers.Go(func() { f.intake.verifyBatch(batch) })
			}
		}
		workers.Wait()
		for _, request := range requests {
			panics.CatchAndLog(f.options.Logger, "submit transactions", func() {
				receipts, err := f.addRequest(request.Request)
				if slices.ContainsFunc(receipts, Receipt.IsForged) {
					forgers.Add(request.ClientKey, struct{}{})
				}
				request.handle(receipts, err)
			})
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
	// A wallet's secp256k1 signature would fail the whole batch.
	transactions = slices.DeleteFunc(slices.Clone(transactions), func(transaction *Transaction) bool {
		return len(transaction.Signed.Signatures) > 0 && transaction.Signed.Signatures[0].Key.IsEVM()
	})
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
