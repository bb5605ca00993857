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
	// With this many batches in progress, a Sender collects new transactions for a part of the block interval. A busy
	// trader then needs a bounded number of connections, and a sequential caller never waits.
	lingerBatchCount = 4
	lingersPerBlock  = 30
	// Each further batch in progress adds that part again, up to lingerFactorMax parts.
	lingerFactorMax = 5
	// A Trader's transactions wait in the queue while this many batches have no answer, or while batchCountMax are in
	// progress. A node that slows down then gets fewer and larger requests, not a new connection for each call.
	unansweredCountMax = 3
	batchCountMax      = 48
	// queueDelayMax is how long an order may wait in the queue. It covers a failover from two silent nodes.
	queueDelayMax = 15 * time.Second
	// batchBytesMax is the encoded size of the transactions that fit in a node's request body as base64.
	batchBytesMax = 360 << 10
	// finalityCheckBlocks is how long after its batch ended a transaction is normally final.
	finalityCheckBlocks = ledger.FinalityDepth + 2
)

// nodeTransport delivers a Sender's transactions through api.SubmissionsPath. Nodes resubmit them and report each
// change, so an idle nodeTransport has no goroutine and no timer. The Sender's mutex guards its fields.
//
// A caller that needs less than finality would hold a connection three times as long if its request went on to finality.
// But a final transaction implies that its lane's earlier sequence numbers are final, so one such request for each lane suffices.
type nodeTransport struct {
	*Sender
	client *Client

	queue                       []*entry
	isFlushScheduled            bool
	batchCount, unansweredCount int
	// uncheckedLanes holds the lanes for which a call of checkFinality is scheduled.
	uncheckedLanes map[*lane]bool
}

// nodeDelivery is the part of an entry that only a nodeTransport uses.
type nodeDelivery struct {
	// confirmation is what the caller waits for.
	confirmation Confirmation
	// canShed is set for a Trader's orders, which fail with ErrOverloaded instead of waiting for capacity.
	canShed bool
	// changed is nil unless a Trader waits. It is sent when progress changes and when the entry fails.
	changed  wait.Signal
	progress Progress

	encoded   []byte
	queueTime time.Time
	// awaitedStage is the stage that a batch waits for, or "" while no batch holds the entry.
	awaitedStage api.Stage
	// mayBeHeld is set once a node may have accepted the transaction.
	mayBeHeld bool
	// isDeferred is set while the last answer was a refusal for load.
	isDeferred bool
	refusalProof
}

func (t *nodeTransport) submitEntries(ctx context.Context, entries []*entry) {
	for _, e := range entries {
		e.encoded, e.queueTime = e.signed.Encode(), time.Now()
	}
	var started []*batch
	t.updateTracker(func(*tracker) {
		t.queue = append(t.queue, entries...)
		if len(entries) != 1 || entries[0].changed == nil || (t.batchCount < lingerBatchCount && t.canFlush()) {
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

// canFlush lets a cancel or a withdrawal pass batchCountMax, since the other batches may be waiting for a stalled payout.
func (t *nodeTransport) canFlush() bool {
	return t.unansweredCount < unansweredCountMax && (t.batchCount < batchCountMax || slices.ContainsFunc(t.queue, isUrgent))
}

func (t *nodeTransport) scheduleFlush() {
	if len(t.queue) == 0 || t.isFlushScheduled || !t.canFlush() {
		return
	}
	t.isFlushScheduled = true
	lingerFactor := min(max(1, t.batchCount-lingerBatchCount+1), lingerFactorMax)
	t.schedule(time.Duration(lingerFactor)*t.blockInterval/lingersPerBlock-time.Since(t.queue[0].queueTime), func() {
		t.isFlushScheduled = false
		t.shedQueuedOrders()
		if t.canFlush() {
			t.flushQueue()
		}
	})
}

var errQueueTimeout = fmt.Errorf("earlier requests held the order back for %s", queueDelayMax)

func (t *nodeTransport) shedQueuedOrders() {
	t.queue = slices.DeleteFunc(t.queue, func(e *entry) bool {
		isExpired := e.canShed && time.Since(e.queueTime) > queueDelayMax
		if isExpired {
			t.failEntry(e, newOverloadError(errQueueTimeout))
		}
		return isExpired
	})
}

// flushQueue divides the queue into batches that each fit in one request, and starts them.
func (t *nodeTransport) flushQueue() (started []*batch) {
	queue := t.queue
	t.queue = nil
	slices.SortFunc(queue, compareOrdinals)
	for len(queue) > 0 && !t.isClosed {
		count, byteCount := 1, len(queue[0].encoded)
		for ; count < min(len(queue), api.SubmitTransactionsMax) && byteCount+len(queue[count].encoded) <= batchBytesMax; count++ {
			byteCount += len(queue[count].encoded)
		}
		started = append(started, t.startBatch(queue[:count:count], t.selectStage(queue[:count])))
		queue = queue[count:]
	}
	return started
}

// selectStage returns the stage that satisfies every caller of entries, or finality if one of their lanes needs a request for it.
func (t *nodeTransport) selectStage(entries []*entry) api.Stage {
	confirmation := ConfirmSubmitted
	for _, e := range entries {
		confirmation = min(confirmation, e.confirmation)
		if confirmation == ConfirmFinal || (!t.options.ConfirmOnSecondNode && !slices.ContainsFunc(e.lane.entries, awaitsFinality)) {
			return api.StageFinal
		}
	}
	return confirmation.getStage()
}

func awaitsFinality(e *entry) bool { return e.awaitedStage == api.StageFinal }

func (t *nodeTransport) startBatch(entries []*entry, until api.Stage) *batch {
	for _, e := range entries {
		e.awaitedStage, e.isSubmitting = until, true
	}
	started := newBatch(t, entries, until)
	t.batchCount++
	t.unansweredCount++
	t.workers.Go(func() {
		started.deliver(t.lifetime)
		t.updateTracker(func(*tracker) {
			t.batchCount--
			started.markAnswered()
		})
	})
	return started
}

// releaseEntry ends a batch's delivery of e. If e is not final, a later request must learn that it is.
func (t *nodeTransport) releaseEntry(e *entry) {
	e.awaitedStage, e.isSubmitting = "", false
	switch {
	case t.finalityWaiterCount > 0:
		t.schedule(0, func() { t.checkFinality(e.lane) }) // The batch may be about to release more of the lane.
	case len(e.lane.entries) > 0 && !t.uncheckedLanes[e.lane]:
		t.uncheckedLanes[e.lane] = true
		t.schedule(finalityCheckBlocks*t.blockInterval, func() {
			delete(t.uncheckedLanes, e.lane)
			t.checkFinality(e.lane)
		})
	}
}

// checkFinality delivers the lane's newest released entry until it is final, unless a batch does so for a later one.
func (t *nodeTransport) checkFinality(checked *lane) {
	for _, e := range slices.Backward(checked.entries) {
		if awaitsFinality(e) || t.isClosed {
			return
		}
		if !e.isSubmitting {
			t.startBatch([]*entry{e}, api.StageFinal)
			return
		}
	}
}

func (t *nodeTransport) requestFinality() {
	for e := range t.tracker.entries {
		t.checkFinality(e.lane)
	}
}

// resolveFinal resolves e, and the released entries before it in its lane.
func (t *nodeTransport) resolveFinal(e *entry) {
	index, _ := e.lane.findSequence(e.transaction.Sequence)
	for _, earlier := range slices.Clone(e.lane.entries[:index]) {
		if !earlier.isSubmitting {
			t.tracker.resolve(earlier, nil)
		}
	}
	t.tracker.resolve(e, nil)
}

// failEntry ends the delivery of a transaction that no node holds.
func (t *nodeTransport) failEntry(e *entry, err error) {
	t.tracker.fail(e, err)
	e.changed.Send()
	t.releaseEntry(e)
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
		if later.canShed && !later.mayBeHeld {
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
