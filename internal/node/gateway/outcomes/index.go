package outcomes

import (
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Bounds on an Index. What it lacks, the history store has.
const (
	// A block of any size stays until two blocks after it became final, and for failoverMs, in which the clients of
	// a lost node repeat their transactions. Each search for an absent transaction visits up to blocksMax blocks.
	blocksMin  = ledger.FinalityDepth + 2
	failoverMs = 2500
	blocksMax  = 32
	recordsMax = 200_000
	// retainedOperationsMax bounds the operations of the transactions that wait for a payment.
	retainedOperationsMax = 1 << 17
	// A transaction with more than smallOperationsMax is retained only within largeRetainedOperationsMax. Otherwise
	// 64 padded withdrawals would leave no room for anybody else's.
	smallOperationsMax         = 4
	largeRetainedOperationsMax = retainedOperationsMax / 4
)

// Index holds the outcomes. It is safe for concurrent use.
type Index struct {
	genesis *protocol.Genesis
	// prepared holds the results of PrepareBlock until the next AddBlock.
	prepared map[*chainfeed.Block]*block

	mutex       sync.RWMutex
	finalHeight uint64
	// blocks ends with the head, and each is the parent of the next.
	blocks []*block
	// retained holds the transactions that queued a payout, until all of their payments have left blocks.
	retained               map[ledger.Hash]*retainedOutcome
	retainedOperationCount int
	// causes holds, for each payout of a retained transaction, the operations that queued it. A limit refund
	// can have several.
	causes map[protocol.PayoutID][]cause
	// withOpenOrders holds the retained transactions that have an open order in the final block or their own.
	withOpenOrders []*retainedOutcome
}

type retainedOutcome struct {
	Outcome
	id ledger.Hash
	// causeCount counts its entries in Index.causes.
	causeCount int
	// orderChanges holds the events that Effects lacks because a fork may revert them, oldest first.
	orderChanges []orderChange
}

type cause struct {
	outcome     *retainedOutcome
	effectIndex int
}

// NewIndex returns an empty index.
func NewIndex(genesis *protocol.Genesis) *Index {
	return &Index{
		genesis: genesis, prepared: make(map[*chainfeed.Block]*block),
		retained: make(map[ledger.Hash]*retainedOutcome), causes: make(map[protocol.PayoutID][]cause),
	}
}

// Find returns the outcome of the transaction with that id.
func (x *Index) Find(id ledger.Hash) (outcome Outcome, found bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if retained := x.retained[id]; retained != nil {
		outcome = Outcome{Transaction: retained.Transaction, Including: retained.Including, Effects: slices.Clone(retained.Effects)}
		outcome.applyOrderChanges(retained.orderChanges)
	} else {
		including, transaction := x.findInBlocks(id, 0)
		// The payments of a transaction that exceeded retainedOperationsMax are not tracked.
		if including == nil || including.hasQueuedPayout(x.genesis, transaction) {
			return Outcome{}, false
		}
		outcome = including.buildOutcome(x.genesis, transaction)
	}
	outcome.Head, outcome.FinalHeight = x.blocks[len(x.blocks)-1].Block.Checkpoint, x.finalHeight
	return outcome, true
}

// FindHeight returns the height of the block that includes the transaction with that id, or 0.
func (x *Index) FindHeight(id ledger.Hash) uint64 { return x.FindHeightFrom(id, 0) }

// FindHeightFrom is FindHeight without a search of the blocks below heightMin.
func (x *Index) FindHeightFrom(id ledger.Hash, heightMin uint64) uint64 {
	return x.findTransaction(id, heightMin).Height
}

// CountOperations returns history.Transaction.CountOutcomes for the transaction with that id, or 0.
func (x *Index) CountOperations(id ledger.Hash) int {
	transaction := x.findTransaction(id, 0)
	return transaction.CountOutcomes()
}

// findTransaction returns the zero value if no block includes the transaction with that id.
func (x *Index) findTransaction(id ledger.Hash, heightMin uint64) history.Transaction {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if retained := x.retained[id]; retained != nil {
		return retained.Transaction
	}
	if _, transaction := x.findInBlocks(id, heightMin); transaction != nil {
		return *transaction
	}
	return history.Transaction{}
}

// GetHead returns the block that Find reflects and the final height, or zero values before the first block.
func (x *Index) GetHead() (head protocol.Checkpoint, finalHeight uint64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if len(x.blocks) > 0 {
		head = x.blocks[len(x.blocks)-1].Block.Checkpoint
	}
	return head, x.finalHeight
}

// GetFinalHeight returns the height up to which no later result of FindHeight can change.
func (x *Index) GetFinalHeight() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.finalHeight
}

func (x *Index) findInBlocks(id ledger.Hash, heightMin uint64) (*block, *history.Transaction) {
	for _, candidate := range slices.Backward(x.blocks) {
		if candidate.Block.Height < heightMin {
			break
		}
		if index, found := candidate.indexes[id]; found {
			return candidate, &candidate.transactions[index]
		}
	}
	return nil, nil
}

// PrepareBlock does a part of the next AddBlock early. Only the goroutine that calls AddBlock may call it.
func (x *Index) PrepareBlock(source *chainfeed.Block) {
	if x.prepared[source] == nil {
		x.prepared[source] = newBlock(source.Extract())
	}
}

// AddBlock makes the last of consecutive blocks the head, and returns the transactions whose outcome or finality may have changed, inclusions before finalities.
// If the index lacks the first one's parent, it forgets everything else, and isContinuous is false.
func (x *Index) AddBlock(updates ...chainfeed.Update) (changedIDs []ledger.Hash, isContinuous bool) {
	added := make([]*block, len(updates))
	defer clear(x.prepared)
	for index, update := range updates {
		x.PrepareBlock(update.Block)
		added[index] = x.prepared[update.Block]
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	isContinuous = true
	for index, update := range updates {
		ids, hasParent := x.attachBlock(update, added[index])
		changedIDs, isContinuous = append(ids, changedIDs...), isContinuous && hasParent
	}
	return changedIDs, isContinuous
}

func (x *Index) attachBlock(update chainfeed.Update, added *block) (changedIDs []ledger.Hash, hasParent bool) {
	// The index may have started, or failed, later than the feed.
	keptCount := len(x.blocks) - update.RevertedCount
	if update.IsReset || keptCount <= 0 || x.blocks[keptCount-1].Block.BlockHash != added.Parent {
		keptCount = 0
		x.blocks, x.finalHeight, x.retainedOperationCount = nil, 0, 0
		clear(x.retained)
		clear(x.causes)
	}
	for _, replaced := range slices.Backward(x.blocks[keptCount:]) {
		changedIDs = x.appendAffectedIDs(changedIDs, replaced)
		x.setPayments(replaced, false)
		x.forgetPayouts(replaced.Queued)
	}
	x.blocks = append(slices.Delete(x.blocks, keptCount, len(x.blocks)), added)
	x.recordOrderChanges(added, update.Extract())
	x.retainTransactions(added)
	x.setPayments(added, true)
	finalHeight := update.FinalHeight
	for _, candidate := range slices.Backward(x.blocks) {
		if height := candidate.Block.Height; candidate == added || (x.finalHeight < height && height <= finalHeight) {
			changedIDs = x.appendAffectedIDs(changedIDs, candidate)
		}
	}
	x.finalHeight = finalHeight
	x.trimBlocks()
	return changedIDs, keptCount > 0
}

// appendAffectedIDs appends the transactions that b includes, or whose payout it pays or defers.
func (x *Index) appendAffectedIDs(ids []ledger.Hash, b *block) []ledger.Hash {
	for index := range b.Paid {
		for _, paid := range x.causes[b.Paid[index].ID] {
			ids = append(ids, paid.outcome.id)
		}
	}
	for index := range b.Deferrals {
		for _, deferred := range x.causes[b.Deferrals[index].ID] {
			ids = append(ids, deferred.outcome.id)
		}
	}
	return append(ids, b.ids...)
}

func (x *Index) retainTransactions(b *block) {
	for index := range b.transactions {
		transaction, operationsMax := &b.transactions[index], retainedOperationsMax
		if len(transaction.Operations) > smallOperationsMax {
			operationsMax = largeRetainedOperationsMax
		}
		if x.retainedOperationCount+len(transaction.Operations) > operationsMax || !b.hasQueuedPayout(x.genesis, transaction) {
			continue
		}
		retained := &retainedOutcome{Outcome: b.buildOutcome(x.genesis, transaction), id: b.ids[index]}
		retained.detachFromBlock()
		for effectIndex, effect := range retained.Effects {
			if effect.Queued != nil {
				x.causes[effect.Queued.ID] = append(x.causes[effect.Queued.ID], cause{retained, effectIndex})
				retained.causeCount++
			}
		}
		if slices.ContainsFunc(retained.Effects, Effect.hasOpenOrder) {
			x.withOpenOrders = append(x.withOpenOrders, retained)
		}
		x.retained[retained.id] = retained
		x.retainedOperationCount += len(retained.Operations)
	}
}

func (x *Index) setPayments(b *block, isPaid bool) {
	for index := range b.Paid {
		var payment *history.Origin
		if isPaid {
			payment = new(b.Paid[index].Origin)
		}
		for _, paid := range x.causes[b.Paid[index].ID] {
			paid.outcome.Effects[paid.effectIndex].Payment = payment
		}
	}
}

// forgetPayouts stops tracking payouts, and drops each transaction that has no other.
func (x *Index) forgetPayouts(payouts []history.Payout) {
	for index := range payouts {
		for _, forgotten := range x.causes[payouts[index].ID] {
			forgotten.outcome.causeCount--
			if forgotten.outcome.causeCount == 0 {
				delete(x.retained, forgotten.outcome.id)
				x.retainedOperationCount -= len(forgotten.outcome.Operations)
			}
		}
		delete(x.causes, payouts[index].ID)
	}
}

func (x *Index) trimBlocks() {
	recordCount, keptCountMin := 0, max(blocksMin, int(x.genesis.Profile().CountBlocks(failoverMs)))
	for _, kept := range x.blocks {
		recordCount += kept.recordCount
	}
	for len(x.blocks) > blocksMax || (len(x.blocks) > keptCountMin && recordCount > recordsMax) {
		recordCount -= x.blocks[0].recordCount
		x.forgetPayouts(x.blocks[0].Paid)
		x.blocks = slices.Delete(x.blocks, 0, 1)
	}
}
