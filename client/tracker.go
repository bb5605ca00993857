package client

import (
	"cmp"
	"errors"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// stallBlocks is how long an admitted transaction waits before it is submitted again. The delay
	// then doubles up to retryBlocksMax, because a deposit may rightly wait long for the transfer cap.
	stallBlocks    = 2
	retryBlocksMax = 16
	// refusalBlocksMax is how long a resubmission may be refused before it fails. A fork that drops
	// a transaction may also drop the transfer that funded it, whose sender needs time to resubmit.
	refusalBlocksMax = 6
)

type account struct {
	lanes            [ledger.LaneCount]lane
	authorityVersion uint64
	// isStale is set when a refusal shows that another process uses the key.
	isStale bool
	// isMissing is set if the last read found no such account on the ledger.
	isMissing bool
}

// entry is the delivery state of one transaction.
type entry struct {
	submission *Submission
	// key is nil for a transaction that was signed elsewhere.
	key         *ledger.PrivateKey
	lane        *lane
	chainID     ledger.ChainID
	transaction ledger.Transaction
	signed      *ledger.SignedTransaction
	// ordinal orders entries as they were sent.
	ordinal uint64

	// includedHeight is 0 while no block of the current chain includes the transaction.
	includedHeight uint64
	// waitHeight is the head at which the transaction began to wait for a block.
	waitHeight uint64
	// retryHeight is the head from which the transaction is due for another attempt.
	retryHeight uint64
	// failureHeight is the head from which a refusal is permanent; 0 if the last attempt was admitted.
	failureHeight uint64
	attemptCount  int
	wasAdmitted   bool
	isIndexed     bool
	isSubmitting  bool
	// isFiller marks a no-op that the Sender added, which counts toward neither its statistics nor PendingMax.
	isFiller bool

	// refusalPeriod is what a ledgerTransport has seen.
	refusalPeriod refusalPeriod
	// causeBlock is a block after which a ledgerTransport has read a higher sequence number or authority version.
	causeBlock   ledger.BlockRef
	firstRefusal *RefusedError
	// isDisplaced is set once a no-op with the same sequence number was sent, last at fillerHeight.
	isDisplaced  bool
	fillerHeight uint64

	nodeDelivery
}

func compareOrdinals(a, b *entry) int { return cmp.Compare(a.ordinal, b.ordinal) }

// isRefusalPermanent records a refusal at the given head. wasAdmitted must be set if the ledger may once have had e.
func (e *entry) isRefusalPermanent(code ledger.SubmitCode, headHeight uint64) bool {
	if code == ledger.SubmitMempoolFull || code == ledger.SubmitSequenceTooHigh {
		return false
	}
	e.failureHeight = cmp.Or(e.failureHeight, headHeight+refusalBlocksMax)
	return !e.wasAdmitted || headHeight >= e.failureHeight
}

func (e *entry) setSigned(signed *ledger.SignedTransaction) {
	e.signed = signed
	e.submission.id = signed.ComputeID()
}

// tracker is a Sender's bookkeeping. It performs no I/O and is not safe for concurrent use.
type tracker struct {
	chainID     ledger.ChainID
	headHeight  uint64
	accounts    map[ledger.Address]*account
	entries     map[*entry]bool
	entriesByID map[ledger.Hash]*entry
	nextOrdinal uint64
	stats       SenderStats
	onResolved  func()
	// lateFailures holds the failures of transactions whose calls have returned a success.
	lateFailures []error
}

func newTracker(chainID ledger.ChainID, headHeight uint64) *tracker {
	return &tracker{
		chainID:     chainID,
		headHeight:  headHeight,
		accounts:    map[ledger.Address]*account{},
		entries:     map[*entry]bool{},
		entriesByID: map[ledger.Hash]*entry{},
	}
}

func (t *tracker) hasCurrentAccount(address ledger.Address) bool {
	known := t.accounts[address]
	return known != nil && !known.isStale && !known.isMissing
}

// setAccount never lowers a sequence number, because state may predate a concurrent Send.
func (t *tracker) setAccount(state ledger.Account) {
	known := t.accounts[state.Address]
	if known == nil {
		known = new(account)
		t.accounts[state.Address] = known
	}
	known.authorityVersion, known.isStale, known.isMissing = state.AuthorityVersion, false, false
	for index := range known.lanes {
		lane := &known.lanes[index]
		lane.nextSequence = max(lane.nextSequence, state.Sequences[index], state.PendingSequences[index])
	}
}

// addRequest assigns the next sequence number. The caller signs the entry and makes its first attempt.
func (t *tracker) addRequest(address ledger.Address, request Request, expiryHeight uint64) *entry {
	sender := t.accounts[address]
	lane := &sender.lanes[request.Lane]
	transaction := ledger.Transaction{
		Sender: address, Lane: request.Lane, Sequence: lane.nextSequence,
		AuthorityVersion: sender.authorityVersion, ExpiryHeight: expiryHeight, Operations: request.Operations,
	}
	lane.nextSequence++
	return t.addTransaction(lane, transaction, request.Key)
}

// addTransaction adds transaction to lane and begins its first attempt.
func (t *tracker) addTransaction(lane *lane, transaction ledger.Transaction, key *ledger.PrivateKey) *entry {
	added := &entry{
		submission: newSubmission(), key: key, lane: lane, chainID: t.chainID, transaction: transaction,
		ordinal: t.nextOrdinal, waitHeight: t.headHeight,
	}
	t.nextOrdinal++
	index, _ := lane.findSequence(transaction.Sequence)
	lane.entries = slices.Insert(lane.entries, index, added)
	t.entries[added] = true
	t.beginAttempt(added)
	return added
}

// addFiller adds a signed no-op to the lane of blocked.
func (t *tracker) addFiller(blocked *entry, signed *ledger.SignedTransaction) *entry {
	filler := t.addTransaction(blocked.lane, signed.Transaction, blocked.key)
	filler.isFiller = true
	filler.setSigned(signed)
	return filler
}

func (t *tracker) indexSigned(entries []*entry) {
	for _, e := range entries {
		t.entriesByID[e.submission.id], e.isIndexed = e, true
	}
}

// beginAttempt schedules the next attempt at once, so that a fork or a reconnection during this one,
// which resets retryHeight, is not overwritten by its result.
func (t *tracker) beginAttempt(e *entry) {
	e.isSubmitting = true
	e.attemptCount++
	e.retryHeight = t.headHeight + min(max(t.headHeight-e.waitHeight, stallBlocks), retryBlocksMax)
}

// takeDue begins an attempt for each entry that needs one, and returns them in the order of sending.
func (t *tracker) takeDue() (due []*entry) {
	for e := range t.entries {
		if !e.isSubmitting && e.includedHeight == 0 && e.retryHeight <= t.headHeight {
			t.beginAttempt(e)
			due = append(due, e)
		}
	}
	slices.SortFunc(due, compareOrdinals)
	return due
}

// recordResult records the ledger's answer to an attempt and reports whether it is a permanent refusal.
func (t *tracker) recordResult(e *entry, result ledger.SubmitResult) (isPermanent bool) {
	if result.IsPending() {
		e.failureHeight, e.refusalPeriod, e.wasAdmitted = 0, refusalPeriod{}, true
		if result.Code == ledger.SubmitAccepted && e.attemptCount > 1 {
			t.stats.ResubmittedCount++
		}
		return false
	}
	e.retryHeight = min(e.retryHeight, t.headHeight+1)
	e.refusalPeriod.recordRefusal(result.Code, t.headHeight)
	return e.isRefusalPermanent(result.Code, t.headHeight)
}

// mayFollowGap reports whether e has stalled behind a sequence number that this Sender does not deliver,
// and has the key to fill it.
func (t *tracker) mayFollowGap(e *entry) bool {
	sequence := e.transaction.Sequence
	if e.key == nil || t.headHeight < e.waitHeight+stallBlocks || sequence <= e.lane.finalSequence {
		return false
	}
	_, found := e.lane.findSequence(sequence - 1)
	return !found
}

// recordBlock records the transactions of a block. A height that was recorded before is a fork,
// for which the caller first calls rollBack.
func (t *tracker) recordBlock(height uint64, transactionIDs []ledger.Hash) {
	t.headHeight = max(t.headHeight, height)
	for _, id := range transactionIDs {
		if e := t.entriesByID[id]; e != nil {
			t.markIncluded(e, height)
		}
	}
	for e := range t.entries {
		if e.includedHeight != 0 && e.includedHeight <= ledger.ComputeFinalHeight(height) {
			t.resolve(e, nil)
		}
	}
}

// rollBack forgets the blocks from firstHeight on, and makes every waiting entry due: both a fork
// and a restart of the ledger can remove transactions from the mempool.
func (t *tracker) rollBack(firstHeight uint64) {
	for e := range t.entries {
		if e.includedHeight >= firstHeight {
			t.markExcluded(e)
		}
		e.retryHeight = 0
	}
}

func (t *tracker) markIncluded(e *entry, height uint64) {
	e.includedHeight, e.failureHeight = height, 0
	if height != 0 && e.submission.lastHeight.Swap(height) == 0 {
		close(e.submission.included)
	}
}

func (t *tracker) markExcluded(e *entry) {
	if e.includedHeight != 0 {
		e.includedHeight, e.failureHeight, e.waitHeight = 0, 0, t.headHeight
	}
}

// fail resolves a refused entry and frees its sequence number, unless a later entry follows it.
func (t *tracker) fail(e *entry, err error) {
	if !t.entries[e] {
		return
	}
	t.resolve(e, err)
	e.lane.freeSequence(e.transaction.Sequence)
	refusal, isRefused := errors.AsType[*RefusedError](err)
	isKeyShared := isRefused && slices.Contains(sharedKeyCodes, refusal.Code)
	if isKeyShared {
		t.accounts[e.transaction.Sender].isStale = true
	}
	if isKeyShared || e.isFiller {
		// A no-op with this number would be refused too.
		e.lane.freedSequences = slices.DeleteFunc(e.lane.freedSequences, func(freed uint64) bool { return freed == e.transaction.Sequence })
	}
}

// resolve ends the tracking of e: as final if err is nil, and otherwise as failed.
func (t *tracker) resolve(e *entry, err error) {
	if !t.entries[e] {
		return
	}
	delete(t.entries, e)
	if e.isIndexed {
		delete(t.entriesByID, e.submission.id)
	}
	index, _ := e.lane.findSequence(e.transaction.Sequence)
	e.lane.entries = slices.Delete(e.lane.entries, index, index+1)
	e.submission.err = err
	close(e.submission.done)
	e.changed.Send()
	if e.caller == callerSucceeded {
		t.recordLateFailure(e)
	}
	if err == nil {
		e.lane.finalSequence = max(e.lane.finalSequence, e.transaction.Sequence+1)
		e.lane.freedSequences = slices.DeleteFunc(e.lane.freedSequences, func(freed uint64) bool { return freed < e.lane.finalSequence })
	}
	switch {
	case e.isFiller:
		return
	case err == nil:
		t.stats.FinalCount++
	default:
		t.stats.FailedCount++
	}
	t.onResolved()
}
