package forwarder

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// Ledger is what a Forwarder needs from the base ledger.
type Ledger interface {
	SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error)
	GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error)
}

// Options configures a Forwarder. Unless stated, its functions are called under the Forwarder's lock.
type Options struct {
	ChainID ledger.ChainID
	Profile ledger.Profile
	Ledger  Ledger
	// FindHeight returns the height of the node's recent block that includes a transaction, or 0. It need not
	// search the blocks below heightMin.
	FindHeight func(id ledger.Hash, heightMin uint64) uint64
	// GetSequence returns the next sequence number of a lane at the node's head, and whether the node knows it.
	GetSequence func(address ledger.Address, lane uint8) (uint64, bool)
	// FindFinalHeight, unless nil, returns the height of a final block in the node's history that includes a transaction, or 0.
	// It is called without the lock.
	FindFinalHeight func(id ledger.Hash) uint64
	// CheckTransaction, unless nil, returns the node's refusal of a new transaction with valid signatures, or the zero value.
	// It is called without the lock.
	CheckTransaction func(*Transaction) ledger.SubmitResult
	// IsInvalid, unless nil, reports whether the block of HandleBlock makes the ledger drop a pending transaction.
	IsInvalid func(*ledger.Transaction) bool
	// HandleChange is called after the State of a transaction has changed.
	HandleChange func(id ledger.Hash, stage api.Stage)
	Logger       *slog.Logger
}

// Forwarder delivers transactions. It is safe for concurrent use.
type Forwarder struct {
	options Options
	// queued wakes sendBatches, and consumed wakes confirmEntries.
	queued, consumed wait.Signal
	intake           intake

	mutex sync.Mutex
	pool  *pool
}

// New returns a Forwarder. It sends nothing until Run.
func New(options Options) *Forwarder {
	return &Forwarder{
		options: options, queued: wait.NewSignal(), consumed: wait.NewSignal(), intake: newIntake(), pool: newPool(options),
	}
}

// Request is the transactions of one call by a client, in order.
type Request struct {
	ClientKey    string
	Transactions []*Transaction
	// WaitsForMempool makes the Forwarder retry while the mempool is full, instead of reporting that refusal.
	WaitsForMempool bool
	// ReplacesHeld sends even the transactions that the Forwarder holds. A node that does not apply the current
	// blocks sets it, because it does not know what became of them.
	ReplacesHeld bool
	// IsDeferrable denies the request the priority of its last transaction.
	IsDeferrable bool
	// HasWindow says that the caller bounds the client's transactions that wait for block space.
	HasWindow bool
	// HandleChange, unless nil, gets each new State of the transactions that the request adds. It is called under the Forwarder's lock.
	HandleChange func(State)
}

// IsUrgent reports whether the last transaction is urgent. The others may be its predecessors.
func (r Request) IsUrgent() bool {
	return !r.IsDeferrable && r.Transactions[len(r.Transactions)-1].IsUrgent
}

// Receipt refers to one submitted transaction, also after the Forwarder has dropped it.
type Receipt struct {
	entry *entry
	// stageAtSubmission is the stage in which Submit left the entry.
	stageAtSubmission api.Stage
}

// GetTransaction returns the transaction.
func (r Receipt) GetTransaction() *Transaction { return r.entry.Transaction }

// IsForged reports whether the node's own verification has refused the transaction.
func (r Receipt) IsForged() bool { return r.entry.isForged }

// GetState returns the current state of the transaction. It takes no lock, because thousands of requests call it after
// a block, and new submissions and the batches to the ledger would wait behind them.
func (r Receipt) GetState() State {
	if state := r.entry.publishedState.Load(); state != nil {
		return *state
	}
	return State{Stage: api.StageQueued}
}

// GetResult returns the ledger's answer to this submission, or one with an empty Code if there is none yet.
// For a transaction that the node already knew, it returns what the ledger would have answered.
func (r Receipt) GetResult() ledger.SubmitResult {
	switch state, id := r.GetState(), r.entry.ID; {
	case r.stageAtSubmission == api.StageMempool:
		return ledger.SubmitResult{ID: id, Code: ledger.SubmitAlreadyPending}
	case r.stageAtSubmission == api.StageIncluded:
		return ledger.SubmitResult{ID: id, Code: ledger.SubmitSequenceConsumed, Message: "a block includes this transaction"}
	case state.Stage == api.StageIncluded && state.Result.Code == "":
		return ledger.SubmitResult{ID: id, Code: ledger.SubmitAccepted} // The block arrived before the answer.
	default:
		return state.Result
	}
}

// Submit verifies the signatures of a request's transactions, queues those that it does not hold yet, and returns a
// receipt for each. After an error, which says why there is no room, it has queued none.
func (f *Forwarder) Submit(request Request) ([]Receipt, error) {
	defer f.queued.Send()
	return f.addRequest(request)
}

func (f *Forwarder) addRequest(request Request) ([]Receipt, error) {
	receipts := make([]Receipt, len(request.Transactions))
	for index, transaction := range request.Transactions {
		if !transaction.hasValidSignatures && f.IsHeld(transaction) {
			continue
		}
		refusal := transaction.verifySignatures(f.options.ChainID)
		isForged := refusal.Code != ""
		if !isForged && f.options.CheckTransaction != nil && !f.IsHeld(transaction) {
			refusal = f.options.CheckTransaction(transaction)
		}
		if refusal.Code != "" && (!transaction.IsPostponed || !request.WaitsForMempool) {
			receipts[index].entry = &entry{Transaction: transaction, isForged: isForged}
			receipts[index].entry.publishedState.Store(&State{Stage: api.StageRefused, Result: refusal})
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	added, now := make([]*Transaction, 0, 4), time.Now()
	for index, transaction := range request.Transactions {
		if receipts[index].entry == nil && f.pool.entries[transaction.digest] == nil {
			added = append(added, transaction)
		}
	}
	if err := f.pool.checkCapacity(&request, added); err != nil {
		return nil, err
	}
	for index, transaction := range request.Transactions {
		held := receipts[index].entry
		if held == nil {
			if replaced := f.pool.entries[transaction.digest]; replaced != nil && request.ReplacesHeld && !replaced.isBusy {
				f.pool.removeEntry(replaced)
			}
			held = f.pool.addEntry(transaction, &request, now)
			held.isRetried = held.isRetried || request.WaitsForMempool
		}
		receipts[index] = Receipt{entry: held, stageAtSubmission: held.Stage}
	}
	return receipts, nil
}

// IsHeld reports whether the Forwarder has exactly this transaction, signatures included.
func (f *Forwarder) IsHeld(transaction *Transaction) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.pool.entries[transaction.digest] != nil
}

// FindState returns the state of the transaction with that id, whichever client submitted it.
func (f *Forwarder) FindState(id ledger.Hash) State {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.pool.findState(id)
}

// IsPending reports whether the Forwarder delivers the transaction with that id and knows that no block of the node
// includes it. Stage queued alone does not show that, because anyone can repeat a transaction of an old block.
func (f *Forwarder) IsPending(id ledger.Hash) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	held := f.pool.entriesByID[id]
	if held == nil || !held.isUnresolved() {
		return false
	}
	if held.wasAdmitted {
		return true
	}
	return f.pool.isUnused(held.getSlot())
}

// WasAbsentOnLedger reports whether a recent answer of the ledger shows that no block included the transaction with that id
// at the time. That outlasts a refusal, so a repeated submission need not wait for the same answer.
func (f *Forwarder) WasAbsentOnLedger(id ledger.Hash) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if held := f.pool.entriesByID[id]; held != nil && held.Result.Code != "" && held.Result.Code != ledger.SubmitSequenceConsumed {
		earlier, isPending := f.pool.pendingSlots[held.getLaneKey()]
		return !held.wasPostponed || held.wasAdmitted || (isPending && earlier.sequence <= held.getSlot().sequence)
	}
	return f.pool.absentIDs[0][id] || f.pool.absentIDs[1][id]
}

// AdvancePendingSequences moves account.PendingSequences past the consecutive transactions that the ledger
// has admitted from this Forwarder.
func (f *Forwarder) AdvancePendingSequences(account *ledger.Account) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for lane, sequence := range account.PendingSequences {
		account.PendingSequences[lane] = f.pool.findFreeSequence(slot{account.Address, uint8(lane), sequence})
	}
}

// HandleBlock must follow each new head, once Options.FindHeight reflects it. firstHeight is below headHeight only for a fork's blocks.
func (f *Forwarder) HandleBlock(firstHeight, headHeight uint64) {
	f.updatePool(func(now time.Time) { f.pool.handleBlock(firstHeight, headHeight, now) })
}

// HandleLedgerConnect must follow each new connection to the ledger's block stream. The ledger ends its streams
// whenever it may have lost its mempool.
func (f *Forwarder) HandleLedgerConnect() {
	f.updatePool(func(now time.Time) {
		f.pool.pacer.resetBaseline(now)
		f.pool.resubmitAll(now)
	})
}

func (f *Forwarder) updatePool(update func(now time.Time)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	panics.CatchAndLog(f.options.Logger, "forward transactions", func() { update(time.Now()) })
	f.queued.Send()
	if !f.pool.unconfirmed.isEmpty() {
		f.consumed.Send()
	}
}

// Stats describes the load on a Forwarder.
type Stats struct {
	HeldCount, QueuedCount, MemoryBytes int
	ResubmissionCount                   uint64
	// QueueDelay is for how long the oldest lane has been ready to be sent.
	QueueDelay time.Duration
}

// GetStats returns the current load.
func (f *Forwarder) GetStats() Stats {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return Stats{
		HeldCount: len(f.pool.entries), QueuedCount: f.pool.queue.entryCount + f.pool.overdueQueue.entryCount, MemoryBytes: f.pool.memoryBytes,
		ResubmissionCount: f.pool.resubmissionCount, QueueDelay: f.pool.queue.getDelay(time.Now()),
	}
}

// GetDelays returns for how long transactions wait: for their verification, for a ledger that is too slow, and the urgent ones for that ledger.
func (f *Forwarder) GetDelays() (verification, queue, urgentQueue time.Duration) {
	f.mutex.Lock()
	queue, urgentQueue = f.pool.getDelays()
	f.mutex.Unlock()
	return max(0, f.intake.getDelay(time.Now())-f.pool.batchInterval), queue, urgentQueue
}

// GetOrderLimit returns the Transaction.WorkBytes of orders that the ledger takes from this node in a second, or infinity if it keeps up.
// inputDelay is the current wait for the node's processor.
func (f *Forwarder) GetOrderLimit(inputDelay time.Duration) float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pool.pacer.recordInputDelay(inputDelay)
	return f.pool.pacer.computeOrderLimit(f.pool.queue.workBytes)
}

// GetRoom returns the memory that further orders of a client may take.
func (f *Forwarder) GetRoom(clientKey string) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return (memoryBytesMax-f.pool.memoryBytes)/deferrableShareDivisor - f.pool.clientBytes[clientKey]
}

// GetLedgerSilence returns for how long the ledger has left every batch unanswered. It takes no lock.
func (f *Forwarder) GetLedgerSilence() time.Duration {
	if startTime := f.pool.silenceStartTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}
