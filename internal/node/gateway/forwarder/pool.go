package forwarder

import (
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// State is what the node knows about the delivery of one transaction.
type State struct {
	// Stage is unknown, queued, mempool, included or refused.
	Stage api.Stage
	// Result is the ledger's last answer. Its Code is empty before the first.
	Result ledger.SubmitResult
	// IncludedHeight is set in stage included. The block may be one that the node has yet to apply.
	IncludedHeight uint64
}

// entry is a transaction that the pool holds or has held.
type entry struct {
	*Transaction
	State
	// publishedState is a copy of State that needs no lock, or nil while that is the initial one.
	publishedState atomic.Pointer[State]
	clientKey      string
	admittedTime   time.Time
	// handleChange is Request.HandleChange.
	handleChange func(State)
	// isForged is set if verifySignatures has refused the transaction. The pool never holds such an entry.
	isForged bool
	// wasPostponed is Transaction.IsPostponed at the admission. Until wasAdmitted, Result may then be the node's and not the ledger's.
	wasPostponed bool
	// isHeld is set while the entry is in pool.entries.
	isHeld bool
	// isBusy is set while the entry is in the queue, in a batch, or in a status query.
	isBusy bool
	// isAnswerOutdated is set if a fork or a failover occurred while the ledger's answer was under way.
	isAnswerOutdated bool
	// wasStatusUnknown is set if the last status query found the id in no block.
	wasStatusUnknown bool
	// isFinal is set once a status query has found the id in a final block.
	isFinal bool
	// unconfirmedResult is the refusal that a status query is checking.
	unconfirmedResult ledger.SubmitResult
	// confirmationEndHeight is 0 unless the entry waits in pool.unconfirmed. The block at that height then ends its delivery.
	confirmationEndHeight uint64
	// isRetried is unset while a refusal must be the ledger's last word, because the client receives it as such.
	isRetried bool
	// wasAdmitted is set once a mempool or a block has held the id, and isAuthentic once the ledger has
	// accepted these very signatures.
	wasAdmitted, isAuthentic bool
	// waitedBlocks counts the blocks that have omitted the entry. It is submitted again at retryWaitedBlocks.
	waitedBlocks, retryWaitedBlocks int
	// gapBlocks counts the latest of those blocks, in a row, at which the entry was behind an unused sequence number.
	gapBlocks int
	// refusedBlocks counts the blocks since the ledger began to refuse the entry.
	refusedBlocks int
}

// pendingSlot is the lowest sequence number of a lane that the ledger has reported as pending while the head was at height.
type pendingSlot struct{ sequence, height uint64 }

// pool is the state of a Forwarder. It is not safe for concurrent use.
type pool struct {
	limits
	// findHeight, getSequence and isInvalid are those of Options.
	isInvalid   func(*ledger.Transaction) bool
	findHeight  func(id ledger.Hash, heightMin uint64) uint64
	getSequence func(ledger.Address, uint8) (uint64, bool)
	// handleChange is called after the State of a transaction has changed.
	handleChange func(ledger.Hash, api.Stage)

	// entries is indexed by Transaction.digest.
	entries map[ledger.Hash]*entry
	// entriesByID holds, of the entries with one id, the one that has come furthest.
	entriesByID map[ledger.Hash]*entry
	// refusals holds by id the refusals of authentic entries in this period of refusalRetentionBlocks, and in the one before.
	refusals [2]map[ledger.Hash]State
	// absentIDs holds the ids that a status query has found in no block, in this expiryInterval and in the one before.
	absentIDs [2]map[ledger.Hash]bool
	// pendingSlots shows for each lane of an EVM chain a sequence number that was recently unused, and so were the later ones.
	pendingSlots map[laneKey]pendingSlot
	// admittedSlots counts the held entries that have wasAdmitted set.
	admittedSlots map[slot]int
	// freeSequences caches findFreeSequence during one block, by the first slot of each lane.
	freeSequences map[slot]uint64
	// laneHeads holds the first entry of each lane that the last block omitted, or the mempool has refused since.
	laneHeads   map[laneKey]*entry
	memoryBytes int
	clientBytes map[string]int
	signerBytes map[ledger.PublicKey]int

	pacer pacer
	queue queue
	// overdueQueue holds the entries that more than omissionBlocks have omitted. One client can accumulate megabytes
	// of them, such as behind a missing sequence number, so they get only the room that queue leaves in a batch.
	overdueQueue queue
	// forkEndHeight is the last block of the latest fork. The ledger produces a fork's blocks at once, so they omit nothing.
	forkEndHeight uint64
	// overdueBytes is the used part of overdueBytesPerBlockMax.
	overdueBytes int
	unconfirmed  confirmationQueue
	// lastAnswerTime is when the ledger last answered a batch. silenceStartTime is when the first batch after
	// that was sent, or nil.
	lastAnswerTime    time.Time
	silenceStartTime  atomic.Pointer[time.Time]
	headHeight        uint64
	resubmissionCount uint64
	// headWeight sums the weights of the entries that the head includes.
	headWeight atomic.Int64
	// hadBacklog is the result of hasBacklog at lastAnswerTime.
	hadBacklog     bool
	catchUpEndTime time.Time
}

func newPool(options Options) *pool {
	limits := newLimits(options.Profile)
	return &pool{
		limits: limits, pacer: newPacer(limits), signerBytes: make(map[ledger.PublicKey]int), isInvalid: options.IsInvalid,
		findHeight: options.FindHeight, getSequence: options.GetSequence, handleChange: options.HandleChange, freeSequences: make(map[slot]uint64),
		entries: make(map[ledger.Hash]*entry), entriesByID: make(map[ledger.Hash]*entry),
		refusals:      [2]map[ledger.Hash]State{{}, {}},
		absentIDs:     [2]map[ledger.Hash]bool{{}, {}},
		pendingSlots:  make(map[laneKey]pendingSlot),
		admittedSlots: make(map[slot]int), laneHeads: make(map[laneKey]*entry), clientBytes: make(map[string]int),
		queue: queue{lanes: make(map[laneKey]*lane), prefersUrgent: true}, overdueQueue: queue{lanes: make(map[laneKey]*lane)},
		unconfirmed: confirmationQueue{entriesByClient: make(map[string][]*entry)},
	}
}

// addEntry returns the entry of a transaction with valid signatures, which it creates unless the pool holds one.
func (p *pool) addEntry(transaction *Transaction, request *Request, now time.Time) *entry {
	if held := p.entries[transaction.digest]; held != nil {
		return held
	}
	added := &entry{
		Transaction: transaction, State: State{Stage: api.StageQueued}, clientKey: request.ClientKey, handleChange: request.HandleChange,
		admittedTime: now, isHeld: true, wasPostponed: transaction.IsPostponed,
	}
	p.entries[added.digest] = added
	if p.entriesByID[added.ID] == nil {
		p.entriesByID[added.ID] = added
	}
	p.memoryBytes += added.GetMemoryBytes()
	p.clientBytes[added.clientKey] += added.GetMemoryBytes()
	p.signerBytes[added.getLaneKey().signer] += added.GetMemoryBytes()
	// Each searched block costs a cache miss. A transaction with an unused number can only be in a block that a fork is replacing.
	heightMin := uint64(0)
	if p.isUnused(added.getSlot()) {
		heightMin = ledger.ComputeFinalHeight(p.headHeight) + 1
	}
	if height := p.findHeight(added.ID, heightMin); height != 0 {
		p.markIncluded(added, height)
	} else {
		p.queueEntry(added, now)
	}
	return added
}

// isUnused reports whether the node knows that none of its blocks has a transaction at position.
func (p *pool) isUnused(position slot) bool {
	sequence, isKnown := p.getSequence(position.sender, position.lane)
	return isKnown && position.sequence >= sequence
}

func (p *pool) removeEntry(removed *entry) {
	removed.isHeld = false
	delete(p.entries, removed.digest)
	if p.entriesByID[removed.ID] == removed {
		delete(p.entriesByID, removed.ID)
	}
	if removed.wasAdmitted {
		subtractCount(p.admittedSlots, removed.getSlot(), 1)
	}
	p.memoryBytes -= removed.GetMemoryBytes()
	subtractCount(p.clientBytes, removed.clientKey, removed.GetMemoryBytes())
	subtractCount(p.signerBytes, removed.getLaneKey().signer, removed.GetMemoryBytes())
}

func subtractCount[K comparable](counts map[K]int, key K, amount int) {
	if remaining := counts[key] - amount; remaining == 0 {
		delete(counts, key)
	} else {
		counts[key] = remaining
	}
}

// isUnresolved reports whether the pool still has to get e into a block.
func (e *entry) isUnresolved() bool { return e.isHeld && e.Stage != api.StageIncluded }

func (p *pool) queueEntry(queued *entry, now time.Time) {
	if queued.isBusy || !queued.isUnresolved() {
		return
	}
	if queued.Result.Code != "" {
		p.resubmissionCount++
	}
	queued.isBusy = true
	if queued.waitedBlocks > p.omissionBlocks {
		p.overdueQueue.pushEntry(queued, now)
	} else {
		p.queue.pushEntry(queued, now)
	}
}

func (p *pool) setState(changed *entry, state State) {
	if !changed.wasAdmitted && (state.Stage == api.StageMempool || state.Stage == api.StageIncluded) {
		changed.wasAdmitted = true
		p.admittedSlots[changed.getSlot()]++
	}
	if changed.State != state {
		changed.State = state
		changed.publishedState.Store(&state)
		p.handleChange(changed.ID, state.Stage)
		if changed.handleChange != nil {
			changed.handleChange(state)
		}
	}
}

func (p *pool) markIncluded(included *entry, height uint64) {
	included.gapBlocks = 0
	included.waitedBlocks, included.retryWaitedBlocks, included.refusedBlocks, included.wasStatusUnknown = 0, 0, 0, false
	p.setState(included, State{Stage: api.StageIncluded, Result: included.Result, IncludedHeight: height})
}

// findState returns the state of the transaction with that id. The refusal of a forgery says nothing about it.
func (p *pool) findState(id ledger.Hash) State {
	if held := p.entriesByID[id]; held != nil {
		return held.State
	}
	for _, refusals := range p.refusals {
		if refused, found := refusals[id]; found {
			return refused
		}
	}
	return State{Stage: api.StageUnknown}
}

// findFreeSequence returns the first sequence number from next on that no admitted entry has.
func (p *pool) findFreeSequence(next slot) uint64 {
	for p.admittedSlots[next] > 0 {
		next.sequence++
	}
	return next.sequence
}
