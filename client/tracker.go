package client

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// stallBlocks is how long an admitted transaction waits before it is submitted again. The delay
	// then doubles up to retryBlocksMax, because a deposit may rightly wait long for the transfer cap.
	stallBlocks    = 2
	retryBlocksMax = 16
	// refusalBlocksMax is how long a resubmission may be refused before it fails. A fork that drops
	// a transaction may also drop the transfer that funded it, whose sender needs time to resubmit.
	refusalBlocksMax = 6
	gapFillersMax    = 256
)

// lane is one sequence number of one account.
type lane struct {
	nextSequence uint64
	// finalSequence is a lower bound on the sequence numbers that final blocks have consumed.
	finalSequence uint64
	// entries holds the unresolved transactions, by ascending sequence number.
	entries []*entry
}

func (l *lane) findSequence(sequence uint64) (index int, found bool) {
	return slices.BinarySearchFunc(l.entries, sequence, func(e *entry, target uint64) int {
		return cmp.Compare(e.transaction.Sequence, target)
	})
}

// rewind continues at sequence, or after the last sequence number that is in use.
func (l *lane) rewind(sequence uint64) {
	l.nextSequence = max(sequence, l.finalSequence)
	if count := len(l.entries); count > 0 {
		l.nextSequence = max(l.nextSequence, l.entries[count-1].transaction.Sequence+1)
	}
}

// listGaps returns the unused sequence numbers from firstSequence on that block a later entry.
func (l *lane) listGaps(firstSequence uint64) (gaps []uint64) {
	for sequence := firstSequence; len(gaps) < gapFillersMax; sequence++ {
		index, found := l.findSequence(sequence)
		if index == len(l.entries) {
			break
		}
		if !found {
			gaps = append(gaps, sequence)
		}
	}
	return gaps
}

type account struct {
	lanes            [ledger.LaneCount]lane
	authorityVersion uint64
	// isStale is set when a refusal shows that another process uses the key.
	isStale bool
}

// entry is the delivery state of one transaction.
type entry struct {
	submission *Submission
	// key is nil for a transaction that was signed elsewhere.
	key         *ledger.PrivateKey
	lane        *lane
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
	isIndexed     bool
	isSubmitting  bool
}

func (e *entry) setSigned(signed *ledger.SignedTransaction) {
	e.signed = signed
	e.submission.id = signed.ComputeID()
}

// tracker is a Sender's bookkeeping. It performs no I/O and is not safe for concurrent use.
type tracker struct {
	headHeight  uint64
	accounts    map[ledger.Address]*account
	entries     map[*entry]bool
	entriesByID map[ledger.Hash]*entry
	nextOrdinal uint64
	stats       SenderStats
	onResolved  func()
}

func newTracker(headHeight uint64) *tracker {
	return &tracker{
		headHeight:  headHeight,
		accounts:    map[ledger.Address]*account{},
		entries:     map[*entry]bool{},
		entriesByID: map[ledger.Hash]*entry{},
	}
}

func (t *tracker) hasCurrentAccount(address ledger.Address) bool {
	known := t.accounts[address]
	return known != nil && !known.isStale
}

// setAccount never lowers a sequence number, because state may predate a concurrent Send.
func (t *tracker) setAccount(state ledger.Account) {
	known := t.accounts[state.Address]
	if known == nil {
		known = new(account)
		t.accounts[state.Address] = known
	}
	known.authorityVersion, known.isStale = state.AuthorityVersion, false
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

// addTransaction appends transaction to lane and begins its first attempt.
func (t *tracker) addTransaction(lane *lane, transaction ledger.Transaction, key *ledger.PrivateKey) *entry {
	added := &entry{
		submission: newSubmission(), key: key, lane: lane, transaction: transaction,
		ordinal: t.nextOrdinal, waitHeight: t.headHeight,
	}
	t.nextOrdinal++
	lane.entries = append(lane.entries, added)
	t.entries[added] = true
	t.beginAttempt(added)
	return added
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
	slices.SortFunc(due, func(a, b *entry) int { return cmp.Compare(a.ordinal, b.ordinal) })
	return due
}

// recordResult records the ledger's answer to an attempt and reports whether it is a permanent refusal.
func (t *tracker) recordResult(e *entry, result ledger.SubmitResult) (isPermanent bool) {
	if result.IsPending() {
		e.failureHeight = 0
		if result.Code == ledger.SubmitAccepted && e.attemptCount > 1 {
			t.stats.ResubmittedCount++
		}
		return false
	}
	e.retryHeight = min(e.retryHeight, t.headHeight+1)
	if result.Code == ledger.SubmitMempoolFull || result.Code == ledger.SubmitSequenceTooHigh {
		return false
	}
	e.failureHeight = cmp.Or(e.failureHeight, t.headHeight+refusalBlocksMax)
	return e.attemptCount == 1 || t.headHeight >= e.failureHeight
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

// recordStatus records where the ledger has e.
func (t *tracker) recordStatus(e *entry, status ledgerapi.TransactionStatus) {
	switch status.State {
	case ledgerapi.StateFinal:
		t.markIncluded(e, status.Height)
		t.resolve(e, nil)
	case ledgerapi.StateIncluded:
		t.markIncluded(e, status.Height)
	case ledgerapi.StatePending:
		t.markExcluded(e)
	default:
		t.markExcluded(e)
		e.retryHeight = 0
	}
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
func (t *tracker) fail(e *entry, result ledger.SubmitResult) {
	t.resolve(e, &RefusedError{Code: result.Code, Message: result.Message})
	e.lane.rewind(e.transaction.Sequence)
	switch result.Code {
	case ledger.SubmitSequenceConsumed, ledger.SubmitSequenceConflict, ledger.SubmitWrongAuthority:
		t.accounts[e.transaction.Sender].isStale = true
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
	if err == nil {
		e.lane.finalSequence = max(e.lane.finalSequence, e.transaction.Sequence+1)
		t.stats.FinalCount++
	} else {
		t.stats.FailedCount++
	}
	e.submission.err = err
	close(e.submission.done)
	t.onResolved()
}
