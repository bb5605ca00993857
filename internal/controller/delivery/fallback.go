package delivery

import "slices"

// A node judges by its own chain who is elected, so its only peer with a ledger connection may have become a
// signer, or replaced a lost key, in a block that the node lacks. Blocks verify themselves, so any peer can supply them.

// fallbackState decides whether unelected peers are sources.
type fallbackState struct {
	// electedHeight is the greatest height that the own stream, or an elected peer with a route to the ledger, offers.
	electedHeight uint64
	// deadlineMs is 0 unless an unelected peer is above electedHeight. Each rise of electedHeight restarts it.
	deadlineMs uint64
	isActive   bool
	// waitStartMs is the last time at which no elected peer was above the own head.
	waitStartMs uint64
	isWaiting   bool
	// streamHeight is the own stream's height at the last update.
	streamHeight uint64
}

// withholdingTimeouts is the number of timeouts in which an elected peer must supply a block that it has announced.
const withholdingTimeouts = 4

// detectWithholding keeps announcements alone from excluding the unelected peers.
func (e *Engine) detectWithholding() {
	state, wasWaiting := &e.fallback, e.fallback.isWaiting
	isAhead := func(candidate *peer) bool {
		return candidate.signedHeight > e.store.headHeight && candidate.isElected
	}
	state.isWaiting = len(e.report.Routes) > 0 && e.store.headHeight < e.store.heightMax && slices.ContainsFunc(e.peers, isAhead)
	if !wasWaiting {
		state.waitStartMs = e.nowMs
	}
	isOverdue := state.isWaiting && e.checkDeadline(max(state.waitStartMs, e.repair.headAtMs)+withholdingTimeouts*e.view.TimeoutMs)
	for _, candidate := range e.peers {
		candidate.hasWithheld = (candidate.hasWithheld && e.stream.height <= state.streamHeight) || (isOverdue && isAhead(candidate))
	}
	state.streamHeight = e.stream.height
}

func (e *Engine) mayAsk(candidate *peer) bool { return e.fallback.isActive || candidate.isElected }

// updateFallback makes unelected peers sources once they alone have been ahead for a whole timeout. The next block
// of any other route ends that and cancels their requests, so that route never waits for them.
func (e *Engine) updateFallback() {
	e.detectWithholding()
	state, wasActive := &e.fallback, e.fallback.isActive
	electedHeight, unelectedHeight := min(e.stream.height, e.store.headHeight), uint64(0)
	for _, candidate := range e.peers {
		switch {
		case candidate.isBanned:
		case !candidate.isElected:
			unelectedHeight = max(unelectedHeight, candidate.signedHeight)
		case candidate.status.hopCount < hopCountMax && !candidate.hasWithheld:
			electedHeight = max(electedHeight, candidate.signedHeight)
		}
	}
	if unelectedHeight <= electedHeight || e.stream.isBlocked {
		state.deadlineMs = 0
	} else if state.deadlineMs == 0 || electedHeight > state.electedHeight {
		state.deadlineMs = e.nowMs + e.view.TimeoutMs
	}
	state.electedHeight, state.isActive = electedHeight, state.deadlineMs != 0 && e.checkDeadline(state.deadlineMs)
	switch {
	case state.isActive && !wasActive: // The timeouts of the stream and the repair have run at the same time.
		startMs := e.nowMs - min(e.nowMs, e.view.TimeoutMs)
		e.stream.progressAtMs, e.repair.progressAtMs = startMs, startMs
	case wasActive && !state.isActive:
		e.cancelFallbackDownloads()
	}
}

func (e *Engine) cancelFallbackDownloads() {
	for _, candidate := range e.peers {
		if !candidate.isElected {
			candidate.download = download{}
		}
	}
	if source := e.repair.chainSource; source != nil && !source.isElected {
		e.repair.chainSource, e.repair.chainHeight = nil, 0
	}
}

// computeRank orders sources with equally many failures: the elected ones first, and then the oldest connections,
// so that an unelected peer gains nothing by reconnecting.
func (e *Engine) computeRank(source *peer) uint64 {
	if source.isElected {
		return 0
	}
	return source.connectionID
}
