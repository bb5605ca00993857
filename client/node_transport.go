package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// With this many batches for which callers wait, a Sender collects new transactions for a part of the block interval. A busy
	// trader then needs a bounded number of connections, and a sequential caller never waits.
	lingerBatchCount = 4
	lingersPerBlock  = 30
	// Each further such batch adds that part again, up to lingerFactorMax parts.
	lingerFactorMax = 5
	// A Trader's transactions wait in the queue while this many batches have no answer, or while callers wait for
	// batchCountMax. A node that slows down then gets fewer and larger requests, not a new connection for each call.
	unansweredCountMax = 3
	batchCountMax      = 48
	// queueDelayMax is how long an order may wait, from its call, until a node has it. It covers a failover from two silent nodes.
	queueDelayMax = 15 * time.Second
	// batchBytesMax is the encoded size of the transactions that fit in a node's request body as base64.
	batchBytesMax = 360 << 10
)

// nodeTransport delivers a Sender's transactions through api.SubmissionsPath. Nodes resubmit them and report each
// change, so an idle nodeTransport has no goroutine and no timer. The Sender's mutex guards its fields.
//
// A caller that needs less than finality would hold a connection three times as long if its request went on to finality.
// So a busy Sender releases such transactions, and those of one block interval share a request that lasts until finality.
//
// Invariant: every tracked entry is in queue, in released or in exactly one batch, so its delivery never stops.
type nodeTransport struct {
	*Sender
	client  *Client
	network *api.Network

	queue, released                       []*entry
	isFlushScheduled, isSheddingScheduled bool
	batches                               map[*batch]bool
	unansweredCount                       int
	orders                                orderGate
}

// callerState says whether a Trader's call still waits for its transaction.
type callerState uint8

const (
	// callerAbsent is the state of a Sender's transactions, and of a call that has returned an error.
	callerAbsent callerState = iota
	callerWaiting
	callerSucceeded
)

// nodeDelivery is the part of an entry that only a nodeTransport uses.
type nodeDelivery struct {
	sendOptions
	// confirmation is what the caller waits for.
	confirmation Confirmation
	caller       callerState
	// changed is nil unless a Trader sent the transaction. It is sent when progress changes and when the entry is resolved.
	changed  wait.Signal
	progress Progress
	// exchange is nil unless the transaction concerns it.
	exchange *api.Network

	encoded   []byte
	queueTime time.Time
	// mayBeHeld is set once a node may have accepted the transaction, and holderIndexes lists those nodes.
	mayBeHeld     bool
	holderIndexes []int
	// isDeferred is set while the last answer was a refusal for load.
	isDeferred bool
	// isCarried is set if a node has admitted the transaction in the request of a successor.
	isCarried bool
	// decidesPayment is set for the no-op of SettleTransaction, whose finality makes a caller repeat a payment.
	decidesPayment bool
	// isUnreachable is set if the sequence number is too far ahead of the ledger's to fill the gap.
	isUnreachable bool
	claimSet
}

// sendOptions adapts the delivery of one transaction to the Trader's method that sends it.
type sendOptions struct {
	// canShed is set for orders, which fail with ErrOverloaded at shedTime, or sooner, instead of waiting for capacity.
	canShed  bool
	shedTime time.Time
	// orderSlot is set for those orders.
	orderSlot *orderSlot
	// placedIDs and replacedIDs list the ids of the transaction's orders.
	placedIDs, replacedIDs []uint64
	// ignoresUnknownOrder makes that rejection of a cancel_all count as a success.
	ignoresUnknownOrder bool
	// checkOutcome, if set, returns the call's error for an outcome that a block includes, in place of its rejection.
	checkOutcome func(*api.TransactionLookup) error
	// precondition, if set, is called with the Sender's mutex before the transaction gets its sequence number.
	precondition func(*tracker) error
	// anchor, unless it is zero, is the transaction's anchor.
	anchor ledger.BlockRef
}

func (t *nodeTransport) submitEntries(ctx context.Context, entries []*entry) {
	for _, e := range entries {
		e.encoded, e.queueTime = e.signed.Encode(), time.Now()
		if concernsExchange(t.network, e.transaction.Operations) {
			e.exchange = t.network
		}
	}
	var started []*batch
	t.updateTracker(func(*tracker) {
		t.queue = append(t.queue, entries...)
		if len(entries) != 1 || entries[0].changed == nil || (t.countAwaitedBatches() < lingerBatchCount && t.canFlush()) {
			started = t.flushQueue()
		}
		t.shedQueuedOrders()
		t.scheduleFlush()
	})
	if len(entries) == 0 || entries[0].changed != nil {
		return // A Trader waits for the entry itself.
	}
	for _, b := range started {
		select {
		case <-b.attempted:
		case <-ctx.Done():
		}
	}
}

// schedule calls update with the mutex after delay.
func (t *nodeTransport) schedule(delay time.Duration, update func()) {
	time.AfterFunc(delay, func() { t.updateTracker(func(*tracker) { update() }) })
}

// countAwaitedBatches omits the batches that wait only for a payout, for a second node, or after their calls have returned.
func (t *nodeTransport) countAwaitedBatches() (count int) {
	for b := range t.batches {
		if b.isAwaited {
			count++
		}
	}
	return count
}

// canFlush lets a cancel or a withdrawal pass batchCountMax.
func (t *nodeTransport) canFlush() bool {
	return t.unansweredCount < unansweredCountMax && (t.countAwaitedBatches() < batchCountMax || slices.ContainsFunc(t.queue, isUrgent))
}

func (t *nodeTransport) scheduleFlush() {
	if len(t.queue) == 0 || t.isFlushScheduled || !t.canFlush() {
		return
	}
	t.isFlushScheduled = true
	lingerFactor := min(max(1, t.countAwaitedBatches()-lingerBatchCount+1), lingerFactorMax)
	t.schedule(time.Duration(lingerFactor)*t.blockInterval/lingersPerBlock-time.Since(t.queue[0].queueTime), func() {
		t.isFlushScheduled = false
		t.shedQueuedOrders()
		if t.canFlush() {
			t.flushQueue()
		}
	})
}

var errQueueTimeout = fmt.Errorf("earlier requests held the order back for %s", queueDelayMax)

// shedQueuedOrders fails the queued orders that have reached their shedTime, and schedules itself for the next one.
func (t *nodeTransport) shedQueuedOrders() {
	t.queue = slices.DeleteFunc(t.queue, func(e *entry) bool {
		isExpired := e.canShed && !time.Now().Before(e.shedTime)
		if isExpired {
			t.failEntry(e, newOverloadError(errQueueTimeout))
		}
		return isExpired
	})
	if index := slices.IndexFunc(t.queue, isSheddable); index >= 0 && !t.isSheddingScheduled && !t.isClosed {
		t.isSheddingScheduled = true
		t.schedule(time.Until(t.queue[index].shedTime), func() {
			t.isSheddingScheduled = false
			t.shedQueuedOrders()
		})
	}
}

func isSheddable(e *entry) bool { return e.canShed && !e.mayBeHeld }

func (t *nodeTransport) flushQueue() (started []*batch) {
	for _, entries := range t.takeRequests(&t.queue) {
		started = append(started, t.startBatch(entries, t.selectStage(entries)))
	}
	return started
}

// takeRequests empties list, and divides its entries into groups that each fit in one request.
func (t *nodeTransport) takeRequests(list *[]*entry) (groups [][]*entry) {
	queue := *list
	*list = nil
	slices.SortFunc(queue, compareOrdinals)
	for len(queue) > 0 && !t.isClosed {
		count, byteCount := 1, len(queue[0].encoded)
		for ; count < min(len(queue), api.SubmitTransactionsMax) && byteCount+len(queue[count].encoded) <= batchBytesMax; count++ {
			byteCount += len(queue[count].encoded)
		}
		groups, queue = append(groups, queue[:count:count]), queue[count:]
	}
	return groups
}

// selectStage returns the stage that satisfies every caller of entries. While few requests are open, it returns
// finality, which saves a later request.
func (t *nodeTransport) selectStage(entries []*entry) api.Stage {
	if !t.options.ConfirmOnSecondNode && len(t.batches) < lingerBatchCount {
		return api.StageFinal
	}
	confirmation := ConfirmSubmitted
	for _, e := range entries {
		confirmation = min(confirmation, e.confirmation)
	}
	return confirmation.getStage()
}

func (t *nodeTransport) startBatch(entries []*entry, until api.Stage) *batch {
	started := newBatch(t, entries, until)
	t.batches[started] = true
	t.unansweredCount++
	if started.updateAwaited(); !started.isAwaited {
		started.markAnswered()
	}
	t.workers.Go(func() {
		started.deliver(t.lifetime)
		t.updateTracker(func(*tracker) {
			delete(t.batches, started)
			started.markAnswered()
		})
	})
	return started
}

// releaseEntry ends a batch's delivery of e. If e is not final, another batch takes it within a block interval. Its node
// still holds it then, so the second request does not count toward the limit on signatures.
func (t *nodeTransport) releaseEntry(e *entry) {
	// A final transaction is no longer tracked, but the caller of a rejected one also waits for its refund's finality.
	awaitsPayout := e.caller == callerWaiting && e.submission.err == nil && !e.progress.isSettled(e.confirmation)
	if !t.tracker.entries[e] && !awaitsPayout {
		return
	}
	t.released = append(t.released, e)
	if t.finalityWaiterCount > 0 || e.confirmation == ConfirmFinal {
		t.schedule(0, t.requestFinality) // The batch may be about to release more.
	} else if len(t.released) == 1 {
		t.schedule(t.blockInterval, t.requestFinality)
	}
}

func (t *nodeTransport) requestFinality() {
	for _, entries := range t.takeRequests(&t.released) {
		t.startBatch(entries, api.StageFinal)
	}
}

// failEntry ends the delivery of e and frees its sequence number.
func (t *nodeTransport) failEntry(e *entry, err error) {
	t.tracker.fail(e, err)
	t.orders.releaseSlot(e.orderSlot)
	t.schedule(0, func() { t.fillFreedSequences(e) }) // The batch may be about to fail the later entries too.
}

// fillFreedSequences sends a no-op for each sequence number of e's lane that a failure freed, and that now blocks a
// transaction that must execute. A later order that no node holds does not count: it may be shed too, which frees
// both numbers without any no-op.
func (t *nodeTransport) fillFreedSequences(e *entry) {
	blocked := e.lane
	if len(blocked.freedSequences) == 0 {
		return
	}
	for _, later := range slices.Backward(blocked.entries) {
		if isSheddable(later) {
			continue
		}
		count, _ := slices.BinarySearch(blocked.freedSequences, later.transaction.Sequence)
		for _, sequence := range blocked.freedSequences[:count] {
			filler := t.tracker.addFiller(later, t.signFiller(later, sequence))
			filler.confirmation, filler.encoded = ConfirmIncluded, filler.signed.Encode()
			t.queue = append(t.queue, filler)
		}
		if blocked.freedSequences = blocked.freedSequences[count:]; count > 0 {
			t.scheduleFlush()
		}
		return
	}
}
