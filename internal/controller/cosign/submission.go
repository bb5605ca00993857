package cosign

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// transfersInFlightMax paces a backlog by the ledger's replies, so that the oldest batch never
	// waits for the verification and upload of the batches behind it.
	transfersInFlightMax = 2 * ledger.TransfersPerBlockMax

	// The first retry is quick because the common refusals last about one network delay: a mirror has
	// not seen the anchor, or another collector has not yet submitted the preceding rotation.
	retryDelayMsMin = 10
	retryDelayMsMax = 1_000
)

type submissionState uint8

const (
	unsubmitted submissionState = iota
	inFlight
	// inMempool also covers a batch that the ledger executed in a block that is not yet applied.
	inMempool
)

type submission struct {
	state        submissionState
	retryDelayMs uint64
	retryAtMs    uint64
}

// TakeTransactions returns the complete batches that this node must submit now, oldest first, and
// their ids. The caller reports each outcome to HandleSubmitResult.
func (p *Pool) TakeTransactions(nowMs uint64) (transactions []*ledger.SignedTransaction, batchIDs []ledger.Hash) {
	transferCount := 0
	// The ledger refuses every batch behind a rotation that it lacks, but only after verifying it. So just
	// the first such batch is tried, and just by its drawn collectors.
	isBehindMissingRotation := false
	for _, entry := range p.entries {
		isSubmitter := entry.isDrawnHere() || (entry.isCollectedHere() && !isBehindMissingRotation)
		isDue := entry.state == unsubmitted && (entry.retryAtMs <= nowMs || len(transactions) > 0)
		var signatures []ledger.KeySignature
		if isSubmitter && (isDue || (entry.state == inMempool && entry.withdrawableSignatures != nil)) {
			signatures = entry.takeSignatures(&p.counters)
		}
		if signatures != nil {
			p.counters.BatchesSubmitted++
			entry.state = inFlight
			transactions = append(transactions, &ledger.SignedTransaction{
				ChainID: p.chainID, Transaction: entry.batch.Transaction, Signatures: signatures,
			})
			batchIDs = append(batchIDs, entry.batch.ID)
		}
		if entry.state == inFlight {
			transferCount += len(entry.batch.Payouts)
		}
		if transferCount >= transfersInFlightMax || (isBehindMissingRotation && entry.state != inMempool) {
			break
		}
		isBehindMissingRotation = entry.isMissingRotation && entry.state == unsubmitted
	}
	return transactions, batchIDs
}

// takeSignatures returns the signatures to submit, or nil. While the batch needs substitutes, the ledger adds up the
// signatures of its duplicates. So it is submitted again whenever they change.
func (e *entry) takeSignatures(counters *Counters) []ledger.KeySignature {
	if e.verifyThreshold(counters) {
		e.withdrawableSignatures = nil
		return e.signatures
	}
	if !e.usesSubstitutes || len(e.substitutes) == 0 {
		return nil
	}
	signatures := e.verifyAllSignatures(counters)
	if signatures == nil || (e.state == inMempool && slices.Equal(signatures, e.withdrawableSignatures)) {
		return nil
	}
	e.withdrawableSignatures = signatures
	return signatures
}

// HandleSubmitResult records the ledger's answer to a batch. An empty code means no answer.
func (p *Pool) HandleSubmitResult(sequence uint64, batchID ledger.Hash, code ledger.SubmitCode, nowMs uint64) {
	entry := p.findEntry(sequence, batchID)
	if entry == nil || entry.state != inFlight {
		return
	}
	switch code {
	case ledger.SubmitAccepted, ledger.SubmitAlreadyPending, ledger.SubmitSequenceConsumed:
		entry.submission = submission{state: inMempool}
	default:
		p.counters.BatchesRefused++
		delayMs := backoff.ComputeNext(entry.retryDelayMs, retryDelayMsMin, retryDelayMsMax)
		entry.submission = submission{state: unsubmitted, retryDelayMs: delayMs, retryAtMs: nowMs + delayMs}
	}
}

// GetRetryTimeMs returns the first time after nowMs at which a submission is retried, or 0.
func (p *Pool) GetRetryTimeMs(nowMs uint64) uint64 {
	var earliestMs uint64
	for _, entry := range p.entries {
		if entry.state == unsubmitted && entry.retryAtMs > nowMs && (earliestMs == 0 || entry.retryAtMs < earliestMs) {
			earliestMs = entry.retryAtMs
		}
	}
	return earliestMs
}

// HandleLedgerConnect makes a collector check the mempool, which a ledger restart empties, and repeats
// the posts that were in it.
func (p *Pool) HandleLedgerConnect() {
	for _, entry := range p.entries {
		p.isMempoolQueryDue = p.isMempoolQueryDue || entry.isCollectedHere()
	}
	p.RepeatPendingPosts(math.MaxUint64)
}

// RepeatPendingPosts makes every post due again that was submitted before the block at height and is in no block.
func (p *Pool) RepeatPendingPosts(height uint64) {
	for _, entry := range p.entries {
		if entry.post.state == postSubmitted && entry.post.height < height {
			entry.post.state = postDue
		}
	}
}

// TakeMempoolQuery reports whether the caller must ask the ledger for custody's pending sequence
// number and pass it to HandlePendingSequence.
func (p *Pool) TakeMempoolQuery() bool {
	isDue := p.isMempoolQueryDue
	p.isMempoolQueryDue = false
	return isDue
}

// HandlePendingSequence records the first custody sequence number that is neither executed nor in
// the mempool, or 0 if the query failed. The batches from it on are submitted again without delay.
func (p *Pool) HandlePendingSequence(pendingSequence uint64) {
	for _, entry := range p.entries {
		isMissing := entry.batch.Transaction.Sequence >= pendingSequence
		entry.isMissingRotation = isMissing && entry.batch.IsRotation()
		if isMissing && entry.state != inFlight {
			entry.submission = submission{state: unsubmitted}
		}
	}
}
