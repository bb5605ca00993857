package submit

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// updateIntervalMsMax bounds the silence that a node can announce.
	updateIntervalMsMax = 20_000

	// A node may withhold a transaction, its payment or its blocks. These limits double each time that a transaction reaches one,
	// because a long queue looks the same.
	inclusionBlocksMax = 3
	paymentBlocksMax   = 32
	blockTimeout       = 10 * time.Second
	stallFactorMax     = 32
)

// stallWatch holds the first and the highest block that node has reported for a transaction, and when the latter arrived.
type stallWatch struct {
	node                int
	startHeight, height uint64
	heightTime          time.Duration
	factor              uint64
}

// ApplyUpdate applies one line of the response to a request.
func (m *Machine) ApplyUpdate(id RequestID, update *api.SubmissionUpdate) {
	open := m.requests[id]
	if open == nil {
		return
	}
	open.deadline = m.computeDeadline(open.group, min(update.NextUpdateMs, updateIntervalMsMax))
	if update.PauseOrdersMs > 0 {
		m.PauseOrders(open.node, time.Duration(min(update.PauseOrdersMs, uint64(PauseMax.Milliseconds())))*time.Millisecond)
	}
	deferred := slices.DeleteFunc(open.deferred, func(earlier api.TransactionProgress) bool {
		return slices.ContainsFunc(update.Transactions, func(later api.TransactionProgress) bool { return later.ID == earlier.ID })
	})
	open.deferred = nil
	for _, statement := range append(deferred, update.Transactions...) {
		if e := m.entries[statement.ID]; open.entries[e] {
			m.applyStatement(open, e, statement, update)
		}
	}
	isStalled, omittedLanes := false, map[Lane]bool{}
	for e := range open.entries {
		if m.detectStall(e, open.node, update.Height) {
			if isStalled = true; !e.isIncluded && !omittedLanes[e.Lane] {
				omittedLanes[e.Lane] = true
				m.emit(Output{Type: OutputReadAccount, Lane: e.Lane})
			}
		}
	}
	if len(open.entries) == 0 {
		m.closeRequest(open)
	} else if isStalled || (update.Stale && m.config.NodeCount > 1) {
		m.closeRequest(open)
		m.retryRequest(open, 0, false)
	}
}

func (m *Machine) applyStatement(open *request, e *entry, statement api.TransactionProgress, update *api.SubmissionUpdate) {
	stage := statement.Stage
	if update.PauseOrdersMs == 0 && !e.isUrgent() && e.stage == StageSending && m.pauseCount > 0 {
		m.pauseCount--
	}
	e.wasDeclined = false
	isIncluded := stage == api.StageIncluded || stage == api.StagePaid || stage == api.StageFinal
	// A fork always raises the height, so a node without a higher block cannot revoke an inclusion.
	isLagging := !isIncluded && e.isIncluded && update.Height <= e.inclusionHead
	if !isLagging {
		e.isIncluded, e.inclusionHead = isIncluded, update.Height
	}
	if stage == api.StageRefused {
		if e.mayBeAccepted && !isLagging {
			m.setStage(e, api.StageUnknown, nil)
		}
		m.applyRefusal(e, open.node, statement.Refusal, update.Height)
		return
	}
	m.markAccepted(e)
	if isIncluded {
		open.group.failureCount = 0
	}
	if isIncluded || stage == api.StageMempool {
		e.wasAdmitted, e.refusalHeight = true, 0
		if e.unconfirmedReason != ReasonUnproven {
			e.unconfirmedReason = 0
			delete(m.timed, e)
		}
	}
	if isLagging {
		open.deferred = append(open.deferred, statement)
	} else {
		m.setStage(e, stage, statement.Outcome)
	}
	if e.Kind == KindUrgent {
		m.abandonObstacles(e.lane)
	}
	if stage == api.StageFinal {
		m.applyFinality(e, open.node)
	}
}

func (m *Machine) applyFinality(e *entry, node int) {
	if e.NeedsReceipt {
		m.startVerification(e, node, VerdictExecuted)
		return
	}
	m.endEntry(e, Output{Type: OutputFinal, ID: e.ID})
	for _, other := range e.lane.listSlot(e.Sequence) {
		if e.Kind == KindNoOp && m.waiting[other] {
			m.startVerification(other, node, VerdictFailed)
		}
	}
}

func (m *Machine) markAccepted(e *entry) {
	e.mayBeAccepted = true
	m.fillShedSequences(e)
}

func (m *Machine) detectStall(e *entry, node int, height uint64) bool {
	watch := &e.watch
	if watch.node != node {
		*watch = stallWatch{node: node, startHeight: height, height: height, heightTime: m.now, factor: watch.factor}
	} else if height > watch.height {
		watch.height, watch.heightTime = height, m.now
	}
	blockCountMax := uint64(inclusionBlocksMax)
	if e.isIncluded {
		blockCountMax = paymentBlocksMax
	}
	lacksBlocks := m.config.NodeCount > 1 && m.now-watch.heightTime >= blockTimeout*time.Duration(watch.factor)
	if height-min(height, watch.startHeight) < blockCountMax*watch.factor && !lacksBlocks {
		return false
	}
	watch.node, watch.factor = noNode, min(2*watch.factor, stallFactorMax)
	return true
}

// applyRefusal abandons e only at the second refusal, because the first may come from its node's own lag.
func (m *Machine) applyRefusal(e *entry, node int, refusal *api.Refusal, height uint64) {
	// A node can deny the receipt of a failure that needs none, so a second one must confirm it.
	if refusal.Final && e.Kind != KindNoOp && (e.NeedsReceipt || e.refusalCount+1 >= min(2, m.config.NodeCount)) {
		e.cause = cmp.Or(e.cause, refusal.Code)
		m.startVerification(e, node, VerdictFailed)
		return
	}
	m.retryEntry(e, node)
	if refusal.Code == ledger.SubmitMempoolFull {
		return
	}
	e.refusalCount++
	e.refusalHeight = cmp.Or(e.refusalHeight, height)
	switch {
	case e.refusalCount < min(2, m.config.NodeCount):
	case refusal.Code == ledger.SubmitSequenceTooHigh: // The ledger would refuse a no-op too.
		m.emit(Output{Type: OutputReadAccount, Lane: e.Lane})
	case e.Kind == KindNoOp:
		m.removeEntry(e)
		m.emit(Output{Type: OutputFailed, ID: e.ID, Code: refusal.Code})
	case !e.wasAdmitted || height-min(height, e.refusalHeight) >= m.config.RefusalBlocksMax || height < e.refusalHeight:
		m.abandonEntry(e, refusal.Code)
	}
}

// ApplyFailure applies the early end of a request.
func (m *Machine) ApplyFailure(id RequestID, failure Failure) {
	ended := m.requests[id]
	if ended == nil {
		return
	}
	delete(m.requests, id)
	entries := ended.listEntries()
	declinedBefore := slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return !e.wasDeclined })
	for _, e := range entries {
		e.wasDeclined = failure.Kind == FailureDeclined
		if failure.Kind == FailureLost || failure.Kind == FailureClosed {
			m.markAccepted(e)
		}
		stage := StageBusy
		if e.mayBeAccepted {
			stage = api.StageUnknown
		}
		if failure.Kind == FailureClosed {
			m.schedule(e, m.now+failure.RetryAfter)
		} else if !e.isIncluded && e.stage != stage {
			m.setStage(e, stage, nil)
		}
		if failure.Kind == FailureInvalid {
			m.applyRefusal(e, ended.node, &api.Refusal{Code: ledger.SubmitCode(failure.Code)}, 0)
		}
	}
	if failure.Kind == FailureClosed || failure.Kind == FailureInvalid {
		return
	}
	keepsNode := failure.PausesOrders && !m.startPause(failure.RetryAfter) && len(declinedBefore) == 0
	m.retryRequest(ended, failure.RetryAfter, keepsNode)
	if failure.Kind == FailureDeclined {
		m.applyDecline(entries, declinedBefore, failure)
	}
}
