package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// A line may be networkDelayFloor to twice that later than its node announced. The random part keeps the clients of a node
	// that pauses briefly from all moving at once.
	networkDelayFloor = 1250 * time.Millisecond
	// That delay grows with each silent request, but only as far as silenceTimeoutMax leaves room after the announced time.
	silenceTimeoutMax = 6500 * time.Millisecond
	// failoverTimeout replaces both for the first line of a request that follows a silent, stale or stalled one. The nodes of
	// a region fail together, and each would otherwise cost a whole timeout.
	failoverTimeout = api.FirstUpdateMsMax * time.Millisecond
	// A node may be withholding a transaction that inclusionStallBlocks omit. It may be misreporting one that is still not
	// paid or final after paymentStallBlocks. Both limits double each time, because a long queue looks the same.
	inclusionStallBlocks = 3
	paymentStallBlocks   = 32
	stallDoublingsMax    = 6
)

// batch delivers transactions that fit in one request, until each has reached a stage or has failed. It is the only
// layer that retries a submission. One goroutine owns its fields, and takes the Sender's mutex to access an entry.
//
// Normally it has one request open. While that node is silent or stale it opens one on the next node too, and keeps
// whichever then reports a current block.
type batch struct {
	*nodeTransport
	// entries holds the transactions that are not done.
	entries []*entry
	until   api.Stage
	// attempted is closed after the first answer or failure.
	attempted chan struct{}

	// isAnswered is set once the batch no longer counts toward unansweredCount.
	isAnswered bool
	// isAwaited is set while the batch counts toward batchCountMax.
	isAwaited bool
	// hasWaitedForCapacity is set once the batch has stayed with an overloaded node. After that it tries the others too.
	hasWaitedForCapacity bool

	nodes     []batchNode
	nextIndex int
	events    chan attemptEvent
	// earlierBlockCount counts the blocks that closed requests have seen since the last stall.
	earlierBlockCount uint64
	// stallCount counts the nodes that the batch left for a lack of progress.
	stallCount int
	// hasSeenNoBlock is set once such a node reported no new block, as a halted one does.
	hasSeenNoBlock bool
	// silenceCount counts the requests that went silent. Each one makes the batch wait longer for the next.
	silenceCount int
}

// batchNode is what a batch knows of one node.
type batchNode struct {
	// attempt is the open request, or nil.
	attempt *attempt
	// err ended the last request. It is nil if the batch itself ended it.
	err        error
	retryTime  time.Time
	retryDelay time.Duration
}

// attempt is one request.
type attempt struct {
	nodeIndex int
	cancel    context.CancelFunc
	// predecessors holds the entries of other batches that the request carries.
	predecessors []*entry
	// deadline is when the node counts as silent.
	deadline          time.Time
	isSilent, isStale bool
	// isExtended is set once the deadline was extended without a line.
	isExtended bool
	// omittedDelay is by how much failoverTimeout shortened the first deadline. A silent request stays open that much longer.
	omittedDelay time.Duration
	// startHeight and height are the node's head in the first and the last line. heightTime is when height last rose.
	startHeight, height uint64
	heightTime          time.Time
}

// attemptEvent is one line of a response, or the error that ended it.
type attemptEvent struct {
	*attempt
	update *api.SubmissionUpdate
	err    error
}

func newBatch(transport *nodeTransport, entries []*entry, until api.Stage) *batch {
	pool := transport.client.nodes
	return &batch{
		nodeTransport: transport, entries: entries, until: until, attempted: make(chan struct{}),
		nodes: make([]batchNode, len(pool.urls)), nextIndex: int(pool.currentIndex.Load()),
		events: make(chan attemptEvent),
	}
}

func (b *batch) deliver(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	markAttempted := sync.OnceFunc(func() { close(b.attempted) })
	defer markAttempted()
	timer := time.NewTimer(nodeRequestTimeout)
	defer timer.Stop()
	for len(b.entries) > 0 {
		_, silenceMarked := b.client.nodes.silenceMarked.Load()
		b.updateTracker(func(*tracker) {
			timer.Reset(time.Until(b.maintainAttempts(ctx)))
			b.updateAwaited()
			b.scheduleFlush()
		})
		if len(b.entries) == 0 {
			return
		}
		select {
		case event := <-b.events:
			b.updateTracker(func(*tracker) { b.handleEvent(event) })
		case <-timer.C:
		case <-silenceMarked:
			continue
		case <-ctx.Done():
			return
		}
		markAttempted()
	}
}

func (b *batch) updateAwaited() {
	b.isAwaited = slices.ContainsFunc(b.entries, func(e *entry) bool {
		awaitsPayout := e.progress.Outcome != nil && hasUnpaidPayout(e.progress.Outcome)
		return e.caller != callerSucceeded && !awaitsPayout && len(e.claims) == 0
	})
}

// maintainAttempts ensures that a request to a responsive node is open or scheduled. It returns when to call it again.
func (b *batch) maintainAttempts(ctx context.Context) time.Time {
	now := time.Now()
	b.detectSilence(now)
	b.entries = slices.DeleteFunc(b.entries, func(e *entry) bool { return e.caller != callerWaiting && !b.tracker.entries[e] })
	b.expireClaims(now)
	isServed := b.isServed()
	if !isServed {
		b.acceptUnconfirmableRefusals()
		b.shedOrders()
		for isServed = len(b.entries) == 0; !isServed && b.openNextAttempt(ctx, now); {
			isServed = b.isServed()
		}
	}
	wakeTimes := make([]time.Time, 0, len(b.nodes)+1)
	for _, node := range b.nodes {
		if node.attempt != nil {
			wakeTimes = append(wakeTimes, node.attempt.deadline)
		} else if !isServed {
			wakeTimes = append(wakeTimes, node.retryTime)
		}
	}
	for _, e := range b.entries {
		if isSheddable(e) && e.shedTime.After(now) {
			wakeTimes = append(wakeTimes, e.shedTime)
		}
		if !e.claimDeadline.IsZero() {
			wakeTimes = append(wakeTimes, e.claimDeadline)
		}
	}
	return slices.MinFunc(append(wakeTimes, now.Add(time.Hour)), time.Time.Compare)
}

func (b *batch) isServed() bool {
	return slices.ContainsFunc(b.nodes, func(node batchNode) bool {
		open := node.attempt
		return open != nil && !open.isSilent && !open.isStale && !b.client.nodes.isSilent(int64(open.nodeIndex))
	})
}

// detectSilence keeps a late request open for nodeRequestTimeout more, in case the network is merely slow.
func (b *batch) detectSilence(now time.Time) {
	for _, node := range b.nodes {
		switch open := node.attempt; {
		case open == nil || open.deadline.After(now):
		case open.isSilent:
			b.recordFailure(open, errSilent)
		case !open.isExtended && (now.Sub(open.deadline) > networkDelayFloor/4 || b.client.nodes.isSendingUpdates(int64(open.nodeIndex))):
			// This process ran late, so the line may be unread, or the node is only busy.
			open.isExtended, open.deadline = true, b.computeDeadline(0)
		default:
			b.silenceCount++
			open.isSilent, open.deadline = true, now.Add(open.omittedDelay+nodeRequestTimeout)
			b.markHeld(open.nodeIndex)
		}
	}
}

// openNextAttempt makes two passes over the nodes. The first omits those that were silent.
func (b *batch) openNextAttempt(ctx context.Context, now time.Time) (isOpened bool) {
	for offset := range 2 * len(b.nodes) {
		index := (b.nextIndex + offset) % len(b.nodes)
		if offset < len(b.nodes) && b.client.nodes.isSilent(int64(index)) {
			continue
		}
		if node := &b.nodes[index]; node.attempt == nil && !node.retryTime.After(now) {
			node.attempt, b.nextIndex = b.openAttempt(ctx, index), index+1
			return true
		}
	}
	return false
}

func (b *batch) openAttempt(ctx context.Context, nodeIndex int) *attempt {
	ctx, cancel := context.WithCancel(ctx)
	opened := &attempt{nodeIndex: nodeIndex, cancel: cancel, deadline: b.computeDeadline(api.FirstUpdateMsMax)}
	isFailover := b.stallCount > 0 || slices.ContainsFunc(b.nodes, func(node batchNode) bool { return node.attempt != nil })
	if isFailover && !b.client.nodes.pause.isRecent() {
		opened.deadline, opened.omittedDelay = time.Now().Add(failoverTimeout), time.Until(opened.deadline)-failoverTimeout
	}
	opened.predecessors = b.listPredecessors()
	request, sent := api.SubmissionRequest{Until: b.until}, slices.Concat(opened.predecessors, b.entries)
	for _, e := range sent {
		request.Transactions = append(request.Transactions, e.encoded)
	}
	resendsDeposit := slices.ContainsFunc(sent, b.isUncheckedDeposit)
	needsStatus := resendsDeposit || (b.hasSeenNoBlock && slices.ContainsFunc(b.entries, awaitsExchange))
	sendEvent := func(event attemptEvent) error {
		select {
		case b.events <- event:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	b.workers.Go(func() {
		if needsStatus {
			if err := b.checkNodeExchange(ctx, nodeIndex, resendsDeposit); err != nil {
				_ = sendEvent(attemptEvent{attempt: opened, err: err}) // As below.
				return
			}
		}
		err := b.client.streamUpdates(ctx, int64(nodeIndex), call{method: http.MethodPost, target: api.SubmissionsPath, body: request},
			func(update *api.SubmissionUpdate) error {
				return sendEvent(attemptEvent{attempt: opened, update: update})
			})
		_ = sendEvent(attemptEvent{attempt: opened, err: cmp.Or(err, io.ErrUnexpectedEOF)}) // It fails once the batch has left the node.
	})
	return opened
}

func (b *batch) computeDeadline(nextUpdateMs uint64) time.Time {
	announced, networkDelay := time.Duration(min(nextUpdateMs, nextUpdateMsMax))*time.Millisecond, addJitter(2*networkDelayFloor)
	grownDelay := min(time.Duration(1+b.silenceCount)*networkDelay, silenceTimeoutMax-announced)
	return time.Now().Add(announced + max(networkDelay, grownDelay))
}

// listPredecessors returns the earlier transactions of the entries' lanes that a node refused for load, as far as they fit
// in the request. They then get its priority. None of them can be shed any more.
func (b *batch) listPredecessors() (predecessors []*entry) {
	remainingCount, remainingBytes := api.SubmitTransactionsMax-len(b.entries), batchBytesMax
	for _, e := range b.entries {
		remainingBytes -= len(e.encoded)
	}
	for _, first := range b.listFirstOfEachLane() {
		for _, e := range first.lane.entries {
			if e.transaction.Sequence >= first.transaction.Sequence || len(predecessors) == remainingCount {
				break
			}
			if e.isDeferred && !e.isCarried && !isSheddable(e) && len(e.encoded) <= remainingBytes {
				predecessors, remainingBytes = append(predecessors, e), remainingBytes-len(e.encoded)
			}
		}
	}
	return predecessors
}

func (b *batch) listFirstOfEachLane() (firstEntries []*entry) {
	for _, e := range b.entries {
		if !slices.ContainsFunc(firstEntries, func(first *entry) bool { return first.lane == e.lane }) {
			firstEntries = append(firstEntries, e)
		}
	}
	return firstEntries
}

// closeAttempt ends a request, and delays the next one to its node. err is nil unless the request failed.
func (b *batch) closeAttempt(open *attempt, err error) {
	open.cancel()
	b.earlierBlockCount += open.height - open.startHeight
	node := &b.nodes[open.nodeIndex]
	node.retryDelay = backoff.ComputeNext(node.retryDelay, b.options.PollInterval, max(b.blockInterval/2, b.options.PollInterval))
	node.attempt, node.err = nil, err
	node.retryTime = time.Now().Add(cmp.Or(getRetryAfter(err), addJitter(node.retryDelay)))
}

// addJitter returns a random delay from half of delay to delay.
func addJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2+1) }

func (b *batch) handleEvent(event attemptEvent) {
	switch {
	case b.nodes[event.nodeIndex].attempt != event.attempt:
	case event.err == nil:
		b.handleUpdate(event.attempt, event.update)
	case isNodeFailure(event.err) || (len(b.entries) == 1 && !isInvalid(b.entries[0], event.err)):
		b.recordFailure(event.attempt, event.err)
	case len(b.entries) == 1:
		refusal := &api.Refusal{Code: ledger.SubmitMalformed, Message: event.err.Error()}
		b.handleUpdate(event.attempt, &api.SubmissionUpdate{Transactions: []api.TransactionProgress{
			{ID: b.entries[0].submission.id, Stage: api.StageRefused, Done: true, Refusal: refusal},
		}})
	case !b.isClosed:
		// The node refused the request for one of its transactions, which must not fail the others.
		for _, e := range b.entries {
			b.startBatch([]*entry{e}, b.until)
		}
		b.entries = nil
	}
}

// isInvalid reports whether e itself caused a node's refusal of a request. An interrupted upload looks malformed too.
func isInvalid(e *entry, refusal error) bool {
	_, err := ledger.DecodeSignedTransaction(e.encoded)
	return err != nil || (hasErrorCode(refusal, api.CodeTooLarge) && len(e.signed.Signatures) > 1)
}

func (b *batch) recordFailure(open *attempt, err error) {
	b.closeAttempt(open, err)
	b.client.nodes.recordFailure(int64(open.nodeIndex), err)
	if !isWithoutEffect(err) {
		b.markHeld(open.nodeIndex)
	}
	if hasErrorCode(err, api.CodeRateLimited) {
		b.orders.rateLimitTime = time.Now()
	}
	if requestsPause(err) && !b.hasWaitedForCapacity {
		// The next node would probably refuse too, after a new connection, unless it already holds the batch.
		b.hasWaitedForCapacity = true
		b.nextIndex = int(b.client.nodes.currentIndex.Load())
		for index := range b.nodes {
			if !slices.Contains(b.entries[0].holderIndexes, index) {
				b.nodes[index].retryTime = b.nodes[open.nodeIndex].retryTime
			}
		}
		for _, e := range b.entries {
			e.isDeferred = e.includedHeight == 0
		}
	}
	if isRefusedForLoad(err) && !slices.ContainsFunc(b.entries, isUrgent) {
		b.markAnswered() // The node may still admit a cancel, which must not wait for this batch.
	}
	if slices.ContainsFunc(b.nodes, func(node batchNode) bool { return node.err == nil }) {
		return
	}
	b.abandonEndedExchange()
	err = fmt.Errorf("%w: %s: %v", ErrUnavailable, b.client.nodes.redactedURLs[open.nodeIndex], err) //nolint:errorlint // As in tryEachNode.
	b.tracker.stats.SubmitError = err
	for _, e := range b.entries {
		e.isDeferred = e.includedHeight == 0
		e.claimDeadline = time.Time{} // While no node answers, the delivery goes on.
		e.publishProgress(Progress{Err: err, Settlement: e.progress.Settlement})
	}
}

// isWithoutEffect reports whether a request that failed with err certainly left no transaction with the node.
func isWithoutEffect(err error) bool {
	if answer, isAnswer := errors.AsType[*api.Error](err); isAnswer {
		return answer.Status == http.StatusTooManyRequests || answer.Status == http.StatusServiceUnavailable
	}
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && failure.Op == "dial"
}

func isUrgent(e *entry) bool { return api.IsUrgent(e.transaction.Operations) }

func (b *batch) markAnswered() {
	if !b.isAnswered {
		b.isAnswered = true
		b.unansweredCount--
	}
	b.scheduleFlush()
}

func (b *batch) markHeld(nodeIndex int) {
	for _, e := range b.entries {
		if !slices.Contains(e.holderIndexes, nodeIndex) {
			e.holderIndexes = append(e.holderIndexes, nodeIndex)
		}
		if !e.mayBeHeld {
			e.mayBeHeld = true
			b.orders.releaseSlot(e.orderSlot)
			b.fillFreedSequences(e)
		}
	}
}

// findOverloadRefusal returns a node's refusal for load if that node has asked for a pause, or if every node has failed.
func (b *batch) findOverloadRefusal() (refusal error) {
	hasUntriedNode := false
	for _, node := range b.nodes {
		switch {
		case node.attempt != nil:
			return nil
		case node.err == nil:
			hasUntriedNode = true
		case requestsPause(refusal):
		case isOverloaded(node.err) || (isRefusedForLoad(node.err) && refusal == nil):
			refusal = node.err
		}
	}
	if hasUntriedNode && !requestsPause(refusal) {
		return nil
	}
	return refusal
}

// restartAttempts forgets the nodes' refusals, which were for a request with a lower priority.
func (b *batch) restartAttempts() {
	clear(b.nodes)
	b.nextIndex = int(b.client.nodes.currentIndex.Load())
}

// shedOrders fails, in an overload, the orders that no node holds. A rate limit counts only from an order's shedTime,
// because a burst of orders passes it by waiting.
func (b *batch) shedOrders() {
	refusal := b.findOverloadRefusal()
	if refusal == nil {
		return
	}
	for _, e := range slices.Backward(slices.Clone(b.entries)) {
		if isSheddable(e) && (isOverloaded(refusal) || !time.Now().Before(e.shedTime)) {
			b.removeEntry(e)
			b.failEntry(e, newOverloadError(refusal))
			b.client.nodes.pause.recordRefusal(refusal)
			b.restartAttempts()
		}
	}
	if isOverloaded(refusal) {
		b.splitAfterUrgent()
	}
}

// splitAfterUrgent moves what follows the last urgent entry to another batch, since a request has the priority of its last transaction.
func (b *batch) splitAfterUrgent() {
	count := len(b.entries)
	for count > 0 && !isUrgent(b.entries[count-1]) {
		count--
	}
	if 0 < count && count < len(b.entries) && !b.isClosed {
		moved := slices.Clone(b.entries[count:])
		for _, e := range moved {
			b.removeEntry(e)
		}
		b.startBatch(moved, b.until)
		b.restartAttempts()
	}
}

func (b *batch) removeEntry(removed *entry) {
	b.entries = slices.DeleteFunc(b.entries, func(e *entry) bool { return e == removed })
}
