package forwarder

import (
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// omissionBlocks is how many blocks may omit an admitted transaction before it is submitted again. The delay
	// then doubles up to retryBlocksMax, because a deposit may rightly wait long for the transfer cap.
	omissionBlocks = 2
	retryBlocksMax = 16
	// refusalBlocksMax is how long the ledger may refuse a transaction that it admitted before. A fork that drops
	// a transaction may also drop the transfer that funded it, whose sender needs time to resubmit.
	refusalBlocksMax = 6
	// holdTimeout ends the delivery of a transaction that no block includes, such as one that follows a gap.
	holdTimeout = time.Hour
)

// takeBatch returns the next batch to submit, or nil.
func (p *pool) takeBatch(countMax, bytesMax int, now time.Time) *batch {
	taken := p.queue.takeBatch(countMax, bytesMax)
	if taken != nil {
		taken.connectionCount = p.connectionCount
		if p.silenceStartTime.IsZero() {
			p.silenceStartTime = now
		}
	}
	return taken
}

// recordResults ends the submission of a batch. results is nil if the ledger did not answer.
func (p *pool) recordResults(finished *batch, results []ledger.SubmitResult, now time.Time) {
	if results != nil {
		p.lastAnswerTime, p.silenceStartTime = now, time.Time{}
	}
	for index, submitted := range finished.entries {
		submitted.isBusy = false
		if results != nil && submitted.isUnresolved() {
			p.recordResult(submitted, results[index])
		}
		// An answer that was under way during a failover may be that of the former leader.
		if results == nil || finished.connectionCount != p.connectionCount {
			p.queueEntry(submitted, now)
		}
	}
	p.queue.releaseLanes(finished, now)
}

func (p *pool) recordResult(submitted *entry, result ledger.SubmitResult) {
	switch {
	case result.IsPending():
		submitted.isAuthentic = submitted.isAuthentic || result.Code == ledger.SubmitAccepted
		if other := p.entriesByID[submitted.ID]; submitted.isAuthentic || other == nil || other.Stage == api.StageQueued {
			p.entriesByID[submitted.ID] = submitted
		}
		submitted.refusedBlocks = 0
		submitted.retryWaitedBlocks = submitted.waitedBlocks + min(max(submitted.waitedBlocks, omissionBlocks), retryBlocksMax)
		p.setState(submitted, State{Stage: api.StageMempool, Result: result})
	case result.Code == ledger.SubmitSequenceConsumed:
		submitted.isBusy, submitted.unconfirmedResult = true, result
		p.unconfirmed = append(p.unconfirmed, submitted)
	default:
		p.recordRefusal(submitted, result)
	}
}

// isTransient reports whether a refusal ends by itself, as blocks drain the mempool.
func isTransient(code ledger.SubmitCode) bool {
	return code == ledger.SubmitMempoolFull || code == ledger.SubmitSequenceTooHigh
}

// recordRefusal ends the delivery of refused, or leaves it for the next block to queue.
func (p *pool) recordRefusal(refused *entry, result ledger.SubmitResult) {
	isRetried := refused.wasAdmitted && refused.refusedBlocks < refusalBlocksMax
	if isTransient(result.Code) {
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

// takeUnconfirmed returns the next entry whose status only the ledger can tell, or nil.
func (p *pool) takeUnconfirmed() *entry {
	for len(p.unconfirmed) > 0 {
		first := p.unconfirmed[0]
		p.unconfirmed[0], p.unconfirmed = nil, p.unconfirmed[1:]
		if first.isUnresolved() {
			return first
		}
		first.isBusy = false
	}
	return nil
}

// recordStatus ends the query about an entry from takeUnconfirmed. status is zero if the ledger did not answer.
func (p *pool) recordStatus(queried *entry, status ledgerapi.TransactionStatus) {
	queried.isBusy = false
	if !queried.isUnresolved() {
		return
	}
	p.setState(queried, State{Stage: queried.Stage, Result: queried.unconfirmedResult})
	switch status.State {
	case ledgerapi.StateUnknown:
		p.recordRefusal(queried, queried.Result)
	case ledgerapi.StateIncluded, ledgerapi.StateFinal:
		p.markIncluded(queried, status.Height)
	default:
		queried.retryWaitedBlocks = 0
	}
}

// handleBlock advances every entry by a new head at height. findHeight already reflects that block.
func (p *pool) handleBlock(height uint64, now time.Time) {
	isFork := height <= p.headHeight
	p.headHeight = height
	p.refusals = [2]map[ledger.Hash]State{{}, p.refusals[0]}
	clear(p.laneHeads)
	for _, held := range p.entries {
		isReplaced := held.IncludedHeight == height || (isFork && held.IncludedHeight > height)
		if held.Stage == api.StageIncluded && !isReplaced {
			if held.IncludedHeight <= ledger.ComputeFinalHeight(height) {
				p.removeEntry(held)
			}
			continue
		}
		switch includedHeight := p.findHeight(held.ID); {
		case includedHeight != 0:
			p.markIncluded(held, includedHeight)
		case isFork || isReplaced:
			p.resubmitEntry(held, now)
		default:
			p.recordOmission(held, now)
		}
	}
}

func (p *pool) recordOmission(omitted *entry, now time.Time) {
	if omitted.Result.Code == "" {
		return // The ledger has yet to see it.
	}
	omitted.waitedBlocks++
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
	p.setState(lost, State{Stage: api.StageQueued, Result: lost.Result})
	p.queueEntry(lost, now)
}

// resubmitAll queues every entry that no block includes.
func (p *pool) resubmitAll(now time.Time) {
	p.connectionCount++
	for _, held := range p.entries {
		if held.isUnresolved() {
			p.resubmitEntry(held, now)
		}
	}
}

// removeExpired drops the entries that have been held for holdTimeout.
func (p *pool) removeExpired(now time.Time) {
	for _, held := range p.entries {
		if now.Sub(held.admittedTime) >= holdTimeout {
			p.removeEntry(held)
			p.setState(held, State{Stage: api.StageUnknown, Result: held.Result})
		}
	}
}
