package submit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// updateIntervalMsMax bounds the silence that a node can announce.
	updateIntervalMsMax = 20_000

	// A node may withhold a transaction, its payment or its blocks. These limits and Config.InclusionBlocksMax double each time
	// that a transaction reaches one, because a long queue looks the same.
	// paymentStallRatio is how much longer than its inclusion a transaction may wait for its final stage.
	paymentStallRatio = 11
	blockTimeout      = 10 * time.Second
	stallFactorMax    = 32
)

// stallWatch holds the first and the highest block that node has reported for a transaction, and when the latter arrived.
type stallWatch struct {
	node                int
	startHeight, height uint64
	heightTime          time.Duration
	factor              uint64
}

// ApplyUpdate applies what node has sent: the transactions that have changed, or only its head.
func (m *Machine) ApplyUpdate(node int, update *api.SubmissionUpdate) {
	l := &m.links[node]
	l.deadline = m.computeDeadline(time.Duration(min(update.NextUpdateMs, updateIntervalMsMax)) * time.Millisecond)
	l.isExtended = false
	failureCount := m.failureCount
	if update.PauseOrdersMs > 0 {
		m.startPause(time.Duration(min(update.PauseOrdersMs, updateIntervalMsMax)) * time.Millisecond)
	}
	for _, e := range l.unwatched {
		if e.link == l {
			m.watchHeight(e, update.Height)
		}
	}
	l.unwatched = nil
	for _, statement := range update.Transactions {
		if e := m.entries[statement.ID]; e != nil && e.link == l {
			delete(l.deferred, e)
			m.applyStatement(e, statement, update.Height)
		}
	}
	var leaving []*entry
	if update.Height != l.height || m.now-l.heightTime >= blockTimeout {
		leaving = m.findStalledEntries(l, update.Height)
	}
	if !update.Stale {
		l.leaveTime = Never
	} else if m.failureCount = failureCount; m.config.NodeCount > 1 {
		// In an election every node is stale. After one round, each gets as much time as a silent one.
		if l.leaveTime = min(l.leaveTime, m.computeDeadline(0)); l.leaveTime <= m.now || failureCount < m.config.NodeCount {
			leaving = l.listEntries()
		}
	}
	if len(leaving) > 0 {
		m.releaseEntries(node, leaving)
		m.retryEntries(node, leaving, 0, false)
	}
}

// findStalledEntries visits every entry of l, so it runs once for each block.
func (m *Machine) findStalledEntries(l *link, height uint64) (stalled []*entry) {
	if height != l.height {
		l.height, l.heightTime = height, m.now
		for _, e := range sortEntries(slices.Collect(maps.Keys(l.deferred))) {
			statement := l.deferred[e]
			delete(l.deferred, e)
			m.applyStatement(e, statement, height)
		}
	}
	var omittedLanes map[Lane]bool
	for e := range l.entries {
		if !m.detectStall(e, height) {
			continue
		}
		if stalled = append(stalled, e); omittedLanes == nil {
			omittedLanes = map[Lane]bool{}
		}
		if !e.isIncluded && !omittedLanes[e.Lane] {
			omittedLanes[e.Lane] = true
			m.emit(Output{Type: OutputReadAccount, Lane: e.Lane})
		}
	}
	return sortEntries(stalled)
}

func (m *Machine) applyStatement(e *entry, statement api.TransactionProgress, height uint64) {
	stage, node := statement.Stage, e.link.node
	if e.stage == StageSending { // The blocks that came while it was on its way do not count.
		e.watch.startHeight = height
	}
	isIncluded := stage == api.StageIncluded || stage == api.StagePaid || stage == api.StageFinal
	// A fork always raises the height, so a node without a higher block cannot revoke an inclusion.
	isLagging := !isIncluded && e.isIncluded && height <= e.inclusionHead
	if !isLagging {
		e.isIncluded, e.inclusionHead = isIncluded, height
	}
	if stage == api.StageRefused {
		if e.mayBeAccepted && !isLagging {
			m.setStage(e, api.StageUnknown, nil)
		}
		m.applyRefusal(e, node, statement.Refusal, height)
		return
	}
	if e.mayBeAccepted = true; isIncluded {
		m.failureCount = 0
	} else if e.Kind == KindUrgent {
		m.retryGaps(e.lane)
	}
	if isIncluded || stage == api.StageMempool {
		e.wasAdmitted, e.refusalHeight = true, 0
		if e.unconfirmedReason != ReasonUnproven {
			e.unconfirmedReason = 0
			delete(m.timed, e)
		}
	}
	if isLagging {
		e.link.deferred[e] = statement
	} else {
		m.setStage(e, stage, statement.Outcome)
	}
	if stage == api.StageFinal {
		m.applyFinality(e, node)
	}
}

func (m *Machine) applyFinality(e *entry, node int) {
	if e.NeedsReceipt {
		m.startVerification(e, node, VerdictExecuted)
		return
	}
	m.endEntry(e, Output{Type: OutputFinal, ID: e.ID})
	for _, other := range e.lane.listSlot(e.Sequence) {
		if e.Kind == KindNoOp && other.claimingNode == noNode {
			if other.link != nil {
				m.releaseEntries(other.link.node, []*entry{other})
			}
			m.startVerification(other, node, VerdictFailed)
		}
	}
}

func (m *Machine) watchHeight(e *entry, height uint64) {
	if watch := &e.watch; watch.node != e.link.node {
		*watch = stallWatch{node: e.link.node, startHeight: height, height: height, heightTime: m.now, factor: watch.factor}
	} else if height > watch.height {
		watch.height, watch.heightTime = height, m.now
	}
}

func (m *Machine) detectStall(e *entry, height uint64) bool {
	m.watchHeight(e, height)
	watch, blockCountMax := &e.watch, m.config.InclusionBlocksMax
	if e.isIncluded {
		blockCountMax *= paymentStallRatio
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
	e.lacksFunds = refusal.Code == ledger.SubmitInsufficientFunds
	e.refusalHeight = cmp.Or(e.refusalHeight, height)
	switch {
	case e.lacksFunds && m.blocksUnpaidLane(e, node): // Another gateway's copy would split the lane.
		m.abandonEntry(e, refusal.Code)
	case e.refusalCount < min(2, m.config.NodeCount):
	case refusal.Code == ledger.SubmitSequenceTooHigh: // The ledger would refuse a no-op too.
		m.emit(Output{Type: OutputReadAccount, Lane: e.Lane})
	case e.Kind == KindNoOp:
		m.removeEntry(e)
		m.emit(Output{Type: OutputFailed, ID: e.ID, Code: refusal.Code})
		if refusal.Code == ledger.SubmitInsufficientFunds {
			for _, replaced := range e.lane.listSlot(e.Sequence) {
				m.addGap(replaced)
			}
		}
	case !e.wasAdmitted || height-min(height, e.refusalHeight) >= m.config.RefusalBlocksMax || height < e.refusalHeight:
		m.abandonEntry(e, refusal.Code)
	}
}

// ApplyFailure says that node no longer follows ids. It ignores those that have left node since.
func (m *Machine) ApplyFailure(node int, ids []ledger.Hash, failure Failure) {
	var entries []*entry
	for _, id := range ids {
		if e := m.entries[id]; e != nil && e.link == &m.links[node] {
			m.detach(e)
			entries = append(entries, e)
		}
	}
	if len(entries) > 0 {
		m.failEntries(node, entries, failure)
	}
}

// lacksHistory reports whether failure says that the sequence number of e is consumed, but that its node cannot tell by which transaction.
// Some nodes only drop such a transaction.
func (e *entry) lacksHistory(failure Failure) bool {
	return failure.Code == api.CodeHistoryUnavailable || (failure.Code == CodeDropped && e.Sequence < e.lane.finalSequence)
}

func (m *Machine) recordMissingHistory(e *entry) {
	if e.unconfirmedReason == ReasonUnresolved && !m.timed[e] { // The driver lets a call outlast that reason, but not this one.
		e.unconfirmedReason = 0
	}
	if m.startUnconfirmedTimer(e, ReasonNoHistory); e.Kind == KindNoOp {
		m.sendTime = min(m.sendTime, m.now) // What it replaces may be due.
	}
}

// failEntries takes entries that are on no link.
func (m *Machine) failEntries(node int, entries []*entry, failure Failure) {
	keepsNode := failure.PausesOrders
	for _, e := range entries {
		stage := StageBusy
		if e.mayBeAccepted = e.mayBeAccepted || failure.Kind == FailureLost; e.mayBeAccepted {
			stage = api.StageUnknown
		}
		if !e.isIncluded && e.stage != stage {
			m.setStage(e, stage, nil)
		}
		if e.lacksHistory(failure) {
			m.recordMissingHistory(e)
		}
		if failure.Code == CodeDropped && e == e.lane.entries[0] { // Each move restarts the count of blocks, so it may never stall.
			m.emit(Output{Type: OutputReadAccount, Lane: e.Lane})
		}
		keepsNode, e.hasWaitedForPause = keepsNode && !e.hasWaitedForPause, failure.PausesOrders && !e.hasWaitedForPause
	}
	entries = slices.DeleteFunc(entries, func(e *entry) bool {
		switch lacksHistory := e.unconfirmedReason == ReasonNoHistory && failure.RetryAfter == 0; {
		case failure.Kind == FailureInvalid:
			m.applyRefusal(e, node, &api.Refusal{Code: ledger.SubmitCode(failure.Code)}, 0)
		case e.Kind == KindNoOp && e.lacksHistory(failure) && len(e.lane.listSlot(e.Sequence)) == 1: // No call needs its outcome.
			m.removeEntry(e)
			m.emit(Output{Type: OutputFailed, ID: e.ID, Code: ledger.SubmitSequenceConsumed})
		case failure.Kind == FailurePostponed, failure.Kind == FailureLost && (lacksHistory || (e.IsResumed && !e.wasAdmitted)):
			m.retryEntry(e, node) // A node may lack the blocks to answer for an old transaction, which must delay no other.
		default:
			return false
		}
		return true
	})
	if len(entries) == 0 {
		return
	}
	m.retryEntries(node, entries, min(failure.RetryAfter, updateIntervalMsMax*time.Millisecond), keepsNode)
	if failure.Kind != FailureDeclined {
		return
	}
	// Unless another node gets them at once, a no-op, which needs no credit, is the fastest way past these entries.
	isOverloaded := m.retryTime > m.now && (failure.Code == api.CodeOverloaded || failure.Code == api.CodeRateLimited)
	for _, e := range entries {
		if e.Kind != KindNoOp && ((e.Deadline <= m.now && !e.mayBeAccepted) || (isOverloaded && e.blocksUrgentEntry())) {
			m.abandonEntry(e, api.CodeOverloaded)
		}
	}
}
