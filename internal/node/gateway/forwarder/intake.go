package forwarder

import (
	"context"
	"math"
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
	// rateSmoothingDuration covers two short blocks, whose outcomes compete with the verification for the processor.
	rateSmoothingDuration = 500 * time.Millisecond
	delayPerAgeMax        = 4
)

// intake holds the requests that wait for the verification of their signatures. Verifying those of many requests in one
// equation halves its cost. A client has at most one batch in it, so its burst delays the other clients by no more than that.
type intake struct {
	// added wakes verifyRequests.
	added wait.Signal
	// collected ends its pause after each CollectRequests.
	collected wait.Signal
	keys      *cache.Verifier

	mutex   sync.Mutex
	clients map[string]*clientRequests
	// arrivals lists clients by their first request, and urgentArrivals by their first urgent one. Both may still list some that were taken.
	arrivals, urgentArrivals []*clientRequests
	signatureCount           int
	// isCollecting is set during CollectRequests.
	isCollecting bool
	// drained is nil unless a call of Enqueue waits for takeRequests to close it.
	drained chan struct{}
	// servedCount over servedSeconds is the recent rate of signatures while any waited.
	servedCount, servedSeconds float64
}

func newIntake() intake {
	return intake{
		added: wait.NewSignal(), collected: wait.NewSignal(), keys: cache.NewVerifier(cache.NewLRUCache(expandedKeysMax)),
		clients: make(map[string]*clientRequests),
	}
}

// clientRequests is taken as a whole, so that a cancel reaches the ledger with the earlier orders of its lane.
type clientRequests struct {
	requests       []pendingRequest
	signatureCount int
	isUrgent       bool
	arrivalTime    time.Time
}

type pendingRequest struct {
	Request
	handle func([]Receipt, error)
}

// Enqueue is Submit in the background, at half the cost. It waits while the client has a whole batch to be verified, and
// returns the error of ctx if that ends first. handle must not block. It is not called after an error, or once Run has returned.
func (f *Forwarder) Enqueue(ctx context.Context, request Request, handle func([]Receipt, error)) error {
	added := pendingRequest{Request: request, handle: handle}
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
	client := i.clients[added.ClientKey]
	if client == nil {
		client = &clientRequests{arrivalTime: time.Now()}
		i.clients[added.ClientKey], i.arrivals = client, append(i.arrivals, client)
	}
	if client.signatureCount >= verificationBatchSize {
		if i.drained == nil {
			i.drained = make(chan struct{})
		}
		return i.drained
	}
	if !client.isUrgent && added.IsUrgent() {
		client.isUrgent, i.urgentArrivals = true, append(i.urgentArrivals, client)
	}
	client.requests = append(client.requests, added)
	for _, transaction := range added.Transactions {
		client.signatureCount += transaction.CountSignatures()
		i.signatureCount += transaction.CountSignatures()
	}
	if !i.isCollecting || i.signatureCount >= verificationBatchSize {
		i.added.Send()
	}
	return nil
}

// CollectRequests calls collect, and puts the requests that arrive meanwhile into one batch, as far as they fit. Calls must not overlap.
func (f *Forwarder) CollectRequests(collect func()) {
	f.intake.setCollecting(true)
	defer f.intake.setCollecting(false)
	collect()
}

// GetCollectionInterval returns the least time between the starts of two calls of CollectRequests.
func (f *Forwarder) GetCollectionInterval() time.Duration { return f.pool.batchInterval }

func (i *intake) setCollecting(isCollecting bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isCollecting = isCollecting; !isCollecting && i.signatureCount > 0 {
		i.collected.Send()
		i.added.Send()
	}
}

// takeRequests appends requests to taken until they have signatureCountMax signatures. The clients with an urgent request get
// the first half of those, and the oldest the rest. recordBatch must follow.
func (i *intake) takeRequests(taken []pendingRequest, signatureCountMax int) (_ []pendingRequest, signatureCount int, hasBacklog bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	takeClients := func(clients []*clientRequests, countMax int) []*clientRequests {
		for ; len(clients) > 0 && (signatureCount < countMax || clients[0].requests == nil); clients[0], clients = nil, clients[1:] {
			if first := clients[0]; first.requests != nil {
				delete(i.clients, first.requests[0].ClientKey)
				taken, signatureCount, first.requests = append(taken, first.requests...), signatureCount+first.signatureCount, nil
			}
		}
		return clients
	}
	i.urgentArrivals = takeClients(i.urgentArrivals, signatureCountMax/2)
	i.arrivals = takeClients(i.arrivals, signatureCountMax)
	if i.signatureCount -= signatureCount; i.signatureCount > 0 {
		i.added.Send()
	}
	hasBacklog = i.signatureCount > 0 || i.drained != nil
	if i.drained != nil {
		close(i.drained)
		i.drained = nil
	}
	return taken, signatureCount, hasBacklog
}

// recordBatch reports that the signatureCount signatures of one takeRequests took duration.
func (i *intake) recordBatch(signatureCount int, duration time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	decay := math.Exp(-duration.Seconds() / rateSmoothingDuration.Seconds())
	i.servedCount, i.servedSeconds = decay*i.servedCount+float64(signatureCount), decay*i.servedSeconds+duration.Seconds()
}

// getDelay returns for how long a new request would wait. The age of the oldest one would keep rising while a backlog shrinks,
// which the admission policy would take for a loss of capacity.
func (i *intake) getDelay(now time.Time) time.Duration {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.arrivals) == 0 {
		return 0
	}
	age := now.Sub(i.arrivals[0].arrivalTime)
	if i.servedCount == 0 {
		return age
	}
	// A pause of the process lowers the measured rate for long, so the result must also be plausible for the age.
	seconds := min(float64(i.signatureCount)*i.servedSeconds/i.servedCount, delayPerAgeMax*age.Seconds())
	return time.Duration(seconds * float64(time.Second))
}

// verifyRequests serves the intake until ctx ends. A request that finds it idle is verified at once.
func (f *Forwarder) verifyRequests(ctx context.Context) {
	// The other cores read requests, apply blocks and write outcomes.
	workerCount := max(1, runtime.GOMAXPROCS(0)/2)
	// One forgery fails its whole equation, so the clients that have sent one share a separate equation.
	forgers, _ := simplelru.NewLRU[string, struct{}](forgersMax, nil) // It fails only for a size below 1.
	var buffer []pendingRequest
	for wasCollected := false; f.intake.added.Receive(ctx); {
		startTime := time.Now()
		select {
		case <-f.intake.collected:
			wasCollected = true
		default:
		}
		requests, signatureCount, hasBacklog := f.intake.takeRequests(buffer[:0], workerCount*verificationBatchSize)
		var trusted, suspect []*Transaction
		for _, request := range requests {
			if forgers.Contains(request.ClientKey) {
				suspect = append(suspect, request.Transactions...)
			} else {
				trusted = append(trusted, request.Transactions...)
			}
		}
		f.intake.verifyBatches(f.removeHeld(trusted), workerCount)
		f.intake.verifyBatches(f.removeHeld(suspect), workerCount)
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
		f.intake.recordBatch(signatureCount, time.Since(startTime))
		buffer = requests
		clear(buffer)
		if !hasBacklog && len(requests) > 0 {
			wasCollected = f.waitForNextBatch(ctx, startTime, wasCollected)
		}
	}
}

// waitForNextBatch follows a batch that started at startTime, and reports whether CollectRequests has ended the pause. After a collected
// batch it awaits the next collection. Otherwise one late request would start a batch just before that, which would then wait a whole pause.
func (f *Forwarder) waitForNextBatch(ctx context.Context, startTime time.Time, wasCollected bool) (isCollected bool) {
	pause := f.pool.batchInterval
	if wasCollected {
		pause *= 2
	}
	select {
	case <-f.intake.collected:
		return true
	case <-time.After(pause - time.Since(startTime)):
	case <-ctx.Done():
	}
	return false
}

func (f *Forwarder) removeHeld(transactions []*Transaction) []*Transaction {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(transactions, func(transaction *Transaction) bool { return f.pool.entries[transaction.digest] != nil })
}

// verifyBatches divides transactions among up to workerCount goroutines. The caller is one of them, because a new one would
// wait behind every runnable session.
func (i *intake) verifyBatches(transactions []*Transaction, workerCount int) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for ; workerCount > 1 && len(transactions) > verificationBatchSize; workerCount-- {
		batch := transactions[:verificationBatchSize]
		workers.Go(func() { i.verifyBatch(batch) })
		transactions = transactions[verificationBatchSize:]
	}
	i.verifyBatch(transactions)
}

// verifiers holds *ed25519.BatchVerifier, whose entries take 450 bytes each.
var verifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

// verifyBatch spares addRequest the verification of transactions, unless one of them is a forgery.
func (i *intake) verifyBatch(transactions []*Transaction) {
	// A wallet's secp256k1 signature would fail the whole batch.
	transactions = slices.DeleteFunc(slices.Clone(transactions), func(transaction *Transaction) bool {
		return len(transaction.Signed.Signatures) > 0 && transaction.Signed.Signatures[0].Key.IsEVM()
	})
	verifier := verifiers.Get().(*ed25519.BatchVerifier).Reset()
	defer verifiers.Put(verifier)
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
