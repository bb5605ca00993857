package client

import (
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

func (b *batch) handleUpdate(open *attempt, update *api.SubmissionUpdate) {
	now := time.Now()
	if open.heightTime.IsZero() {
		open.startHeight, open.heightTime = update.Height, now
		for _, e := range open.predecessors {
			e.isCarried = true
		}
		if last := b.entries[len(b.entries)-1]; update.PauseOrdersMs > 0 {
			b.client.nodes.recordFailure(int64(open.nodeIndex), newPauseRequest(update.PauseOrdersMs))
		} else if !last.mayBeHeld && !isUrgent(last) {
			b.client.nodes.pause.recordAdmission()
		}
	}
	if update.Height > open.height {
		open.height, open.heightTime = update.Height, now
	}
	open.deadline, open.isSilent, open.isExtended, open.isStale = b.computeDeadline(update.NextUpdateMs), false, false, update.Stale
	b.nodes[open.nodeIndex].err, b.tracker.stats.SubmitError = nil, nil
	b.markHeld(open.nodeIndex)
	b.markAnswered()
	b.markSilentNodes(open)
	var unconfirmed []*entry
	for _, progress := range update.Transactions {
		if index := slices.IndexFunc(b.entries, func(e *entry) bool { return e.submission.id == progress.ID }); index >= 0 {
			e, report := b.entries[index], claim{nodeIndex: open.nodeIndex, height: update.Height, TransactionProgress: progress}
			if !b.applyProgress(e, report, update) {
				b.removeEntry(e)
				unconfirmed = append(unconfirmed, e)
			}
		}
	}
	slices.SortFunc(unconfirmed, compareOrdinals)
	if len(unconfirmed) > 0 && len(b.entries) == 0 {
		b.entries = unconfirmed
		b.closeAttempt(open, nil)
		return
	}
	if len(unconfirmed) > 0 && !b.isClosed {
		// The other transactions do not wait for a second node.
		b.startBatch(unconfirmed, b.until).nextIndex = open.nodeIndex + 1
	}
	if !update.Stale {
		b.closeOtherAttempts(open)
	}
	for _, e := range b.entries {
		b.applyHead(e, update)
	}
	if b.isStalled(open, now) {
		b.leaveStalledNode(open)
	} else if len(b.entries) > 0 && isUrgent(b.entries[len(b.entries)-1]) && len(b.listPredecessors()) > 0 {
		// The next request carries more of the transactions that block the urgent one.
		b.closeAttempt(open, nil)
		b.nodes[open.nodeIndex], b.nextIndex = batchNode{}, open.nodeIndex
	}
}

// markSilentNodes records for the Client's other requests which nodes are silent while the node of current answers.
func (b *batch) markSilentNodes(current *attempt) {
	for index, node := range b.nodes {
		if node.attempt == nil || node.attempt == current {
			continue
		}
		b.markHeld(index)
		if node.attempt.isSilent {
			b.client.nodes.currentIndex.CompareAndSwap(int64(index), int64(current.nodeIndex))
			b.client.nodes.markSilent(int64(index))
		}
	}
}

// closeOtherAttempts leaves the silent or stale nodes that current has replaced.
func (b *batch) closeOtherAttempts(current *attempt) {
	for _, node := range b.nodes {
		if node.attempt != nil && node.attempt != current {
			b.client.nodes.currentIndex.CompareAndSwap(int64(node.attempt.nodeIndex), int64(current.nodeIndex))
			b.closeAttempt(node.attempt, nil)
		}
	}
}

// applyProgress records a node's report on e. It returns false if the report needs another request first.
func (b *batch) applyProgress(e *entry, report claim, update *api.SubmissionUpdate) (isAccepted bool) {
	e.isDeferred = false
	if report.Stage == api.StageRefused {
		return b.recordRefusal(e, report, update.Stale)
	}
	if report.Stage != api.StageQueued && report.Stage != api.StageUnknown {
		e.wasAdmitted, e.failureHeight = true, 0
		e.discardOutdated(report)
	}
	progress := Progress{Stage: report.Stage, Outcome: report.Outcome}
	if report.Outcome == nil {
		progress.Outcome = newPendingOutcome(report.TransactionProgress, update.AsOf)
	}
	if report.Done && !progress.hasReached(b.until) {
		return false
	}
	if e.caller == callerWaiting && e.findFailure(progress.Outcome) != nil {
		e.confirmation = ConfirmFinal // After a fork, the same transaction may succeed.
	}
	if b.needsConfirmation(e, progress) && !b.confirmOutcome(e, report) {
		return false
	}
	if report.Outcome == nil {
		b.tracker.markExcluded(e)
	} else {
		b.tracker.markIncluded(e, report.Outcome.Inclusion.Height)
	}
	e.publishProgress(progress)
	// The transaction is final before its payouts are. The final height of a line proves nothing, because the line
	// that revokes a forked inclusion can follow it.
	if progress.isFinal() && (!b.needsSecondNode(e) || b.needsConfirmation(e, progress)) {
		b.tracker.resolve(e, nil)
	}
	if report.Done {
		b.removeEntry(e)
		b.releaseEntry(e)
	}
	return true
}

// applyHead records what a line implies for an entry that it need not list.
func (b *batch) applyHead(e *entry, update *api.SubmissionUpdate) {
	if progress := e.progress; progress.Outcome != nil && hasUnpaidPayout(progress.Outcome) &&
		DescribeSettlement(progress.Settlement) != DescribeSettlement(update.Settlement) {
		progress.Settlement = update.Settlement
		e.publishProgress(progress)
	}
}

func (e *entry) publishProgress(progress Progress) {
	progress.TransactionID = e.submission.id
	e.progress = progress
	e.changed.Send()
}

// isStalled reports whether the node's blocks have brought no result for too long, or it reports no new block.
func (b *batch) isStalled(open *attempt, now time.Time) bool {
	factor := 1 << min(b.stallCount, stallDoublingsMax)
	blocksMax := paymentStallBlocks
	if slices.ContainsFunc(b.entries, func(e *entry) bool { return e.includedHeight == 0 || !e.claimDeadline.IsZero() }) {
		blocksMax = inclusionStallBlocks
	}
	return len(b.entries) > 0 && (b.earlierBlockCount+open.height >= open.startHeight+uint64(factor*blocksMax) ||
		now.Sub(open.heightTime) > time.Duration(factor*inclusionStallBlocks)*max(b.blockInterval, time.Second))
}

func (b *batch) leaveStalledNode(open *attempt) {
	b.closeAttempt(open, nil)
	b.client.nodes.skipNode(int64(open.nodeIndex), errNotPreferred)
	b.hasSeenNoBlock = b.hasSeenNoBlock || time.Since(open.heightTime) > b.blockInterval
	b.stallCount, b.earlierBlockCount = b.stallCount+1, 0
	for _, first := range b.listFirstOfEachLane() {
		for _, e := range first.lane.entries {
			e.isCarried = false // The node that admitted it may have lost it.
		}
	}
	// If a batch delivers an entry's predecessor, that one looks for the cause.
	blocked := slices.DeleteFunc(slices.Clone(b.entries), func(e *entry) bool {
		_, found := e.lane.findSequence(e.transaction.Sequence - 1)
		return e.includedHeight != 0 || e.key == nil || e.transaction.Sequence == 0 || found
	})
	if len(blocked) > 0 && !b.isClosed {
		b.workers.Go(func() { b.fillGaps(b.lifetime, blocked) })
	}
}
