package session

import (
	"bytes"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// finalityHeartbeatFactor lengthens the heartbeat while only finality is awaited. An overloaded node
	// has thousands of such sessions.
	finalityHeartbeatFactor = 4
	// idleHeartbeat keeps proxies from closing the connection.
	idleHeartbeat = 15 * time.Second
	// A heartbeat is due this part of its interval earlier than promised, since a busy node's timers are late.
	heartbeatMarginDivisor = 16
	// A block is full from fullBlockFill on. One with room omits only a transaction that the mempool has had for omissionMs, because
	// the node may be some blocks behind the leader that admitted it.
	fullBlockFill = 0.95
	omissionMs    = 1000
	// statementBytesMax is the size from which further outcomes wait for the next update, which follows at once.
	statementBytesMax = 2 << 20
	// replacementBytesMax takes its place for an outcome that replaces an inclusion after a fork, and so cannot wait.
	replacementBytesMax = traderstream.NodeMessageBytesMax / 2
)

// waitSummary describes the waits of a session at one head.
type waitSummary struct {
	// isDue is set if the client must get this update now.
	isDue bool
	// hasUnsettled is set if a transaction is not included, or has JSON statements.
	hasUnsettled, hasInclusion bool
	// Of the orders' work, pendingBytes are in no block, omittedBytes of those should have been in the head, and
	// includedBytes are in this update.
	pendingBytes, omittedBytes, includedBytes int
	// statementBytes is the estimated size of the update.
	statementBytes int
}

// updateBuilder builds one update, under the session's mutex.
type updateBuilder struct {
	*Session
	waitSummary
	update *traderstream.Update
	view   *View
	// isOversized is set if the update lacks an outcome that cannot wait.
	isOversized bool
}

// buildUpdate reports whether the client needs an update, which it then records as sent.
func (s *Session) buildUpdate(update *traderstream.Update, view *View, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*update = traderstream.Update{Statements: update.Statements[:0]}
	b := updateBuilder{Session: s, update: update, view: view}
	selected, isAll := s.selectWaits(view, now)
	for _, open := range selected {
		if !open.hasEnded {
			b.refreshWait(open)
		}
	}
	if b.isOversized {
		s.end(ErrSlow)
		return false
	}
	s.hub.visitCount.Add(uint64(len(selected)))
	s.removeEndedWaits(isAll)
	s.startJSONWaits()
	b.pendingBytes, b.omittedBytes, b.hasUnsettled = s.shares.pendingBytes, s.shares.omittedBytes, s.shares.unsettledCount > 0
	roomBytes := s.computeRoom(view, &b.waitSummary)
	status := s.selectStatus(view, now)
	hasNewStatus := !bytes.Equal(status, s.sent.status)
	// Without credit, the finality of orders waits for the update that brings credit, which saves a busy node a third of its writes.
	b.isDue = b.isDue || (s.sent.lacksFinality && roomBytes > 0)
	if !b.isDue && now.Before(s.promiseTime) && !hasNewStatus && view.AsOf.Stale == s.sent.isStale && !s.credit.isWorthSending(roomBytes) {
		return false
	}
	slices.SortFunc(s.unreported, compareSubmissionOrder)
	for _, admitted := range s.unreported {
		if admitted.isUnreported && !admitted.hasEnded {
			b.addStatement(admitted, traderstream.Statement{Kind: traderstream.StatementMempool})
		}
		admitted.isUnreported, admitted.isInUnreported = false, false
	}
	s.unreported = nil
	s.credit.grant(roomBytes)
	interval, heartbeat := idleHeartbeat, max(s.hub.heartbeat, view.BusyHeartbeat)
	if b.hasUnsettled {
		interval = heartbeat
	} else if len(s.waits) > 0 {
		interval = max(finalityHeartbeatFactor*s.hub.heartbeat, heartbeat)
	}
	s.promiseUpdate(now, interval)
	update.IsStale, update.Height, update.FinalHeight, update.BlockHash = view.AsOf.Stale, view.AsOf.Height, view.AsOf.FinalHeight, view.AsOf.BlockHash
	update.NextUpdateMs, update.CreditLimitBytes, update.RulesDigest = uint64(interval.Milliseconds()), s.credit.limitBytes, view.RulesDigest
	if b.hasInclusion {
		update.SignedHead = view.SignedHead
	}
	if hasNewStatus {
		update.Status = status
	}
	s.sent.status, s.sent.heartbeat, s.sent.isStale, s.sent.lacksFinality = status, heartbeat, view.AsOf.Stale, false
	return true
}

func (s *Session) promiseUpdate(now time.Time, interval time.Duration) {
	interval -= interval / heartbeatMarginDivisor
	s.promiseTime = now.Add(interval)
	s.timer.Reset(interval)
}

func (b *updateBuilder) addStatement(subject *transactionWait, statement traderstream.Statement) {
	statement.Tag, subject.sentKind = subject.tag, statement.Kind
	b.update.Statements, b.isDue = append(b.update.Statements, statement), true
}

// hasRoom reports whether the update takes the outcome of current, and otherwise schedules the next update or the end of the session.
func (b *updateBuilder) hasRoom(current *transactionWait) bool {
	if current.sentKind == traderstream.StatementIncluded {
		b.isOversized = b.statementBytes >= replacementBytesMax
		return !b.isOversized
	}
	if b.statementBytes >= statementBytesMax {
		b.reportChange(current)
	}
	return b.statementBytes < statementBytesMax
}

// refreshWait adds at most one statement.
func (b *updateBuilder) refreshWait(current *transactionWait) {
	b.setShare(current, waitShare{})
	current.isUnreported = false
	if current.decline != nil {
		decline := traderstream.Decline{RetryAfterMs: current.decline.RetryAfterMs, Code: current.decline.Code, Detail: current.decline.Detail}
		b.addStatement(current, traderstream.Statement{Kind: traderstream.StatementDeclined, Decline: decline})
		b.endWait(current)
		return
	}
	if !b.isIncluded(current) {
		state := current.getState()
		if !b.includeOutcome(current, state) {
			b.refreshUnsettled(current, state)
			return
		}
	}
	if current.includedIn.Height <= b.view.FinalHeight {
		b.isDue, b.sent.lacksFinality = b.isDue || current.orderBytes == 0, true
		b.endWait(current)
	}
}

// isIncluded reports whether the client's last statement is an inclusion that still holds.
func (b *updateBuilder) isIncluded(current *transactionWait) bool {
	return current.sentKind == traderstream.StatementIncluded && b.view.GetBlockHash(current.includedIn.Height) == current.includedIn.Hash
}

// includeOutcome reports whether it has added the statement of an inclusion.
func (b *updateBuilder) includeOutcome(current *transactionWait, state forwarder.State) bool {
	// The forwarder can be ahead of the view, whose next head then wakes the session.
	if current.needsJSON || state.Stage != api.StageIncluded || state.IncludedHeight > b.view.AsOf.Height || !b.hasRoom(current) {
		return false
	}
	outcome, found := b.view.Find(current.transaction.ID, state.IncludedHeight)
	var compact traderstream.Outcome
	if found {
		compact, found = b.convertOutcome(&outcome, current.transaction)
	}
	if current.needsJSON = !found; !found {
		return false
	}
	b.addStatement(current, traderstream.Statement{Kind: traderstream.StatementIncluded, Outcome: compact})
	current.includedIn, current.mempoolHeight = ledger.BlockRef{Height: outcome.Height, Hash: b.view.GetBlockHash(outcome.Height)}, 0
	b.hasInclusion, b.includedBytes = true, b.includedBytes+current.orderBytes
	return true
}

// refreshUnsettled is refreshWait for a transaction that has no binary outcome at this head.
func (b *updateBuilder) refreshUnsettled(current *transactionWait, state forwarder.State) {
	share := waitShare{unsettledCount: 1}
	switch state.Stage {
	case api.StageQueued, api.StageMempool:
		b.countPending(current, state, &share)
	case api.StageRefused, api.StageUnknown:
		current.needsJSON = true
	}
	b.setShare(current, share)
	if current.needsJSON && current.hasReceipt && !current.isInUnstarted {
		current.isInUnstarted, b.unstarted = true, append(b.unstarted, current)
	}
	switch isInMempool := state.Stage == api.StageMempool && !current.needsJSON; {
	case current.sentKind == traderstream.StatementIncluded && current.needsJSON && b.replaceInclusion(current):
	case current.sentKind == traderstream.StatementIncluded,
		current.sentKind == traderstream.StatementMempool && state.Stage == api.StageQueued && b.isAbsentAtHead(current):
		b.addStatement(current, traderstream.Statement{Kind: traderstream.StatementQueued})
		b.reportChange(current) // The statement that follows the revocation may be ready.
	case current.json != nil:
		b.takeJSON(current)
	case isInMempool && current.sentKind != traderstream.StatementMempool:
		current.isUnreported, b.isDue = true, b.isDue || current.reportsMempool
		if !current.isInUnreported {
			current.isInUnreported, b.unreported = true, append(b.unreported, current)
		}
	}
}

// isAbsentAtHead reports whether the view shows that its blocks that are not final omit the transaction. The forwarder's stage does not:
// it lags the node's own head, which the view names while Branch is empty, and it precedes the view at a fork.
func (b *updateBuilder) isAbsentAtHead(current *transactionWait) bool {
	for height := b.view.Head.Height; height > b.view.FinalHeight && !b.view.GetBlockHash(height).IsZero(); height-- {
		if _, found := b.view.Find(current.transaction.ID, height); found {
			return false
		}
	}
	return !b.view.Head.IsZero()
}

// countPending counts a transaction as omitted if the mempool had it before the head's parent arrived, or has no room for it.
func (b *updateBuilder) countPending(current *transactionWait, state forwarder.State, share *waitShare) {
	if state.Stage == api.StageMempool && current.mempoolHeight == 0 {
		current.mempoolHeight = b.view.AsOf.Height
		if b.view.AsOf.Height == b.credit.windowHeight { // It was admitted after that block arrived.
			current.mempoolHeight++
		}
	}
	share.pendingBytes = current.orderBytes
	omissionBlocks := uint64(1)
	if b.view.Fill < fullBlockFill {
		omissionBlocks = b.hub.options.Profile.CountBlocks(omissionMs)
	}
	isOmitted := state.Stage == api.StageMempool && current.mempoolHeight+omissionBlocks <= b.view.AsOf.Height
	// A transfer may rightly wait long for the transfer cap.
	if (isOmitted || state.Result.Code == ledger.SubmitMempoolFull) && current.transaction.Signed.Transaction.CountTransfers() == 0 {
		share.omittedBytes = current.orderBytes
	}
}

func (w *transactionWait) getState() forwarder.State {
	if !w.hasReceipt {
		return forwarder.State{Stage: api.StageQueued}
	}
	return w.receipt.GetState()
}
