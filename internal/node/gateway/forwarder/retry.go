package forwarder

import (
	"maps"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// holdTimeout ends the delivery of a transaction that no block includes.
const holdTimeout = time.Hour

// takeBatch returns the next batch to submit, or nil.
func (p *pool) takeBatch(countMax, bytesMax int, now time.Time) *batch {
	taken, allowed := &batch{sendTime: now}, p.pacer.refillAllowance(now, now.Before(p.catchUpEndTime))
	p.queue.fillBatch(taken, countMax, bytesMax, allowed)
	taken.firstOverdueIndex = len(taken.entries)
	promptBytes := taken.encodedBytes
	p.overdueQueue.fillBatch(taken, countMax, min(bytesMax, promptBytes+p.overdueBytesPerBlockMax-p.overdueBytes), allowed)
	p.overdueBytes += taken.encodedBytes - promptBytes
	if len(taken.entries) == 0 {
		return nil
	}
	p.pacer.recordBatch(taken)
	p.silenceStartTime.CompareAndSwap(nil, &now)
	return taken
}

// recordResults ends the submission of a batch. results is nil if the ledger did not answer.
func (p *pool) recordResults(finished *batch, results []ledger.SubmitResult, now time.Time) {
	p.pacer.inFlightBytes -= finished.workBytes
	if results != nil {
		p.recordAnswer(now)
		p.pacer.recordAnswer(finished, now, now.Before(p.catchUpEndTime))
	}
	for index, submitted := range finished.entries {
		isOutdated := submitted.isAnswerOutdated
		submitted.isBusy, submitted.isAnswerOutdated = false, false
		if results != nil && submitted.isUnresolved() {
			p.recordResult(submitted, results[index])
		}
		if index >= finished.firstOverdueIndex && (results == nil || results[index].Code == ledger.SubmitAccepted) {
			p.overdueBytes = max(0, p.overdueBytes-submitted.EncodedBytes)
		}
		if results == nil || isOutdated {
			p.queueEntry(submitted, now)
		}
	}
	finished.releaseLanes(now)
}

func (p *pool) recordResult(submitted *entry, result ledger.SubmitResult) {
	switch {
	case result.IsPending():
		submitted.isAuthentic = submitted.isAuthentic || result.Code == ledger.SubmitAccepted
		if other := p.entriesByID[submitted.ID]; submitted.isAuthentic || other == nil || other.Stage == api.StageQueued {
			p.entriesByID[submitted.ID] = submitted
		}
		if submitted.Signed.ChainID.IsEVM() { // Only its gateways postpone transactions.
			p.recordPendingSlot(submitted)
		}
		submitted.refusedBlocks = 0
		submitted.retryWaitedBlocks = submitted.waitedBlocks + min(max(submitted.waitedBlocks, p.omissionBlocks), p.retryBlocksMax)
		p.setState(submitted, State{Stage: api.StageMempool, Result: result})
	case result.Code == ledger.SubmitSequenceConsumed:
		submitted.isBusy, submitted.unconfirmedResult = true, result
		submitted.confirmationEndHeight = p.headHeight + p.confirmationBlocksMax
		p.unconfirmed.pushEntry(submitted)
	default:
		p.recordRefusal(submitted, result)
	}
}

func (p *pool) recordPendingSlot(pending *entry) {
	key, sequence := pending.getLaneKey(), pending.getSlot().sequence
	if earlier, found := p.pendingSlots[key]; !found || earlier.height != p.headHeight || sequence < earlier.sequence {
		p.pendingSlots[key] = pendingSlot{sequence, p.headHeight}
	}
}

// recordRefusal ends the delivery of refused, or leaves it for the next block to queue.
func (p *pool) recordRefusal(refused *entry, result ledger.SubmitResult) {
	isRetried := refused.wasAdmitted && refused.refusedBlocks < p.refusalBlocksMax
	// Blocks also end sequence_too_high, but the ledger gives that answer before it checks whose key signed.
	if result.Code == ledger.SubmitMempoolFull {
		isRetried, refused.refusedBlocks = refused.wasAdmitted || refused.isRetried, 0
	}
	if isRetried {
		refused.retryWaitedBlocks = 0
		p.noteLaneHead(refused)
		p.setState(refused, State{Stage: api.StageQueued, Result: result})
		return
	}
	p.removeEntry(refused)
	p.setState(refused, State{Stage: api.StageRefused, Result: result})
	if refused.isAuthentic {
		p.refusals[0][refused.ID] = refused.State
	}
}

// handleBlock advances every entry by the blocks from firstHeight to a new head at height. findHeight already reflects them.
func (p *pool) handleBlock(firstHeight, height uint64, now time.Time) {
	isFork, hasSkippedBlocks := firstHeight <= p.headHeight, firstHeight > p.headHeight+1
	if isFork {
		p.forkEndHeight = p.headHeight + 1
	}
	// After a fork or skipped blocks, only the inclusions below firstUncertainHeight are known to stand.
	isContinuous, firstUncertainHeight := !isFork && height == p.headHeight+1, firstHeight
	if hasSkippedBlocks {
		firstUncertainHeight = ledger.ComputeFinalHeight(p.headHeight) + 1
	}
	searchedHeightMin := uint64(0)
	if isContinuous { // Each entry has been searched for in the earlier blocks.
		searchedHeightMin = height
	}
	p.updateAbsentIDs(hasSkippedBlocks)
	p.headHeight, p.overdueBytes = height, 0
	if height%p.refusalRetentionBlocks == 0 {
		p.refusals = [2]map[ledger.Hash]State{{}, p.refusals[0]}
	}
	maps.DeleteFunc(p.pendingSlots, func(_ laneKey, pending pendingSlot) bool { return pending.height+uint64(p.gapBlocksMax) < height })
	clear(p.laneHeads)
	clear(p.freeSequences)
	headWeight := 0
	defer func() { p.headWeight.Store(int64(headWeight)) }()
	for _, held := range p.entries {
		isReplaced := held.IncludedHeight == height || (!isContinuous && !held.isFinal && held.IncludedHeight >= firstUncertainHeight)
		if held.Stage == api.StageIncluded && !isReplaced {
			if held.IncludedHeight <= ledger.ComputeFinalHeight(height) {
				p.removeEntry(held)
			}
			continue
		}
		switch includedHeight := p.findHeight(held.ID, searchedHeightMin); {
		case includedHeight != 0:
			p.markIncluded(held, includedHeight)
			if includedHeight == height {
				headWeight += ledger.SumWeights(held.Signed.Transaction.Operations)
			}
		case isFork || isReplaced:
			p.resubmitEntry(held, now)
		default:
			if held.Stage == api.StageMempool && p.isInvalid != nil && p.isInvalid(&held.Signed.Transaction) {
				held.retryWaitedBlocks, held.isAnswerOutdated = 0, held.isBusy
				p.setState(held, State{Stage: api.StageQueued, Result: held.Result})
			}
			p.recordOmission(held, now)
		}
	}
}

// GetHeadWeight returns the ledger.SumWeights of the Forwarder's own transactions in the last block. It takes no lock.
func (f *Forwarder) GetHeadWeight() int { return int(f.pool.headWeight.Load()) }

func (p *pool) recordOmission(omitted *entry, now time.Time) {
	if omitted.confirmationEndHeight != 0 && p.headHeight >= omitted.confirmationEndHeight {
		p.abandonEntry(omitted)
		return
	}
	if omitted.Result.Code == "" {
		return // The ledger has yet to see it.
	}
	if omitted.Result.IsPending() && p.headHeight <= p.forkEndHeight {
		return // The ledger produced this block together with the fork's first.
	}
	omitted.waitedBlocks++
	if omitted.gapBlocks++; !p.isBehindGap(omitted) {
		omitted.gapBlocks = 0
	}
	if omitted.gapBlocks >= p.gapBlocksMax {
		p.abandonEntry(omitted)
		return
	}
	if !omitted.Result.IsPending() {
		omitted.refusedBlocks++
	}
	if omitted.waitedBlocks >= omitted.retryWaitedBlocks {
		p.queueEntry(omitted, now)
	}
	p.noteLaneHead(omitted)
}

func (p *pool) noteLaneHead(delayed *entry) {
	key := delayed.getLaneKey()
	if head := p.laneHeads[key]; head == nil || delayed.getSlot().sequence < head.getSlot().sequence {
		p.laneHeads[key] = delayed
	}
}

// resubmitEntry queues an entry that the ledger may have lost.
func (p *pool) resubmitEntry(lost *entry, now time.Time) {
	p.startCatchUp(now)
	p.setState(lost, State{Stage: api.StageQueued, Result: lost.Result})
	lost.isAnswerOutdated = lost.isBusy
	p.queueEntry(lost, now)
}

// resubmitAll queues every entry that no block includes.
func (p *pool) resubmitAll(now time.Time) {
	for _, held := range p.entries {
		if held.isUnresolved() {
			p.resubmitEntry(held, now)
		}
	}
}

// removeExpired drops the entries that have been held for holdTimeout.
func (p *pool) removeExpired(now time.Time) {
	p.rotateAbsentIDs() // A halted node gets no block.
	for _, held := range p.entries {
		if now.Sub(held.admittedTime) >= holdTimeout {
			p.abandonEntry(held)
		}
	}
}

func (p *pool) abandonEntry(abandoned *entry) {
	p.removeEntry(abandoned)
	p.setState(abandoned, State{Stage: api.StageUnknown, Result: abandoned.Result})
}

// isBehindGap reports whether a predecessor of held is neither in a block nor in the pool. If another node
// delivers that predecessor, the ledger keeps held.
func (p *pool) isBehindGap(held *entry) bool {
	position := held.getSlot()
	laneStart := slot{sender: position.sender, lane: position.lane}
	freeSequence, found := p.freeSequences[laneStart]
	if !found {
		nextSequence, isKnown := p.getSequence(position.sender, position.lane)
		if !isKnown {
			return false
		}
		freeSequence = p.findFreeSequence(slot{position.sender, position.lane, nextSequence})
		p.freeSequences[laneStart] = freeSequence
	}
	return held.wasAdmitted && position.sequence > freeSequence
}
