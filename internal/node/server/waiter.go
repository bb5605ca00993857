package server

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// firstUpdateDelay is how long the first update waits for the ledger's answer, which saves one write.
	firstUpdateDelay = api.FirstUpdateMsMax * time.Millisecond / 2
	// The time between two updates is an eighth of the time waited so far, from the trader stream's heartbeat up to updateIntervalMax.
	updateIntervalMax     = 20 * time.Second
	updateIntervalDivisor = 8
	// The update that reports stage mempool promises the next within nextBlockHeartbeats, because the next block normally
	// brings one. A client then detects a dead node as late as if it had died just after one heartbeat.
	nextBlockHeartbeats = 2
	// finalityHeartbeats covers the blocks until finality. A node that dies in them delays no order and no payment.
	finalityHeartbeats = 4
	// overloadedHeartbeats spares most heartbeats, and keeps clients from leaving a node that is merely late.
	overloadedHeartbeats = 4
	// updateMargin is how much earlier than promised a heartbeat is due, since a busy node's timers are late.
	updateMargin       = 200 * time.Millisecond
	updateWriteTimeout = 15 * time.Second
)

// transactionWait is the wait of one request for one transaction.
type transactionWait struct {
	id ledger.Hash
	// receipt is nil if the request names only the id, and once the wait is done: no bound covers the memory of a
	// transaction that the forwarder has dropped.
	receipt *forwarder.Receipt
	// mayHaveChanged is the only field that other goroutines use.
	mayHaveChanged atomic.Bool
	// reportChange sets mayHaveChanged and wakes the waiter.
	reportChange func()
	// ledgerProgress, unless nil, receives the result of the last startLedgerQuery.
	ledgerProgress <-chan *api.TransactionProgress
	// wasQueuedDuringQuery is set if that result may precede the forwarder's latest submission.
	wasQueuedDuringQuery bool
	// isPolled is set while the gateway cannot announce the changes, as when only the history has the transaction.
	isPolled bool
	// waitState includes unsent, and sentState is what the client has received.
	waitState
	sentState waitState
	// isWithdrawOrCancelAll is set for a withdrawal or a cancellation of all orders, whose client must soon detect a dead node.
	isWithdrawOrCancelAll bool
	// searchDeadline ends the period in which the history is searched for a queued transaction of an unknown account.
	searchDeadline time.Time
	// isFirstUpdateDue is set once the first update can no longer wait for a stage.
	isFirstUpdateDue bool
	// isAbsenceChecked is set once checkAbsence has asked the ledger.
	isAbsenceChecked bool
	// unsent is the progress that the next update reports, or nil.
	unsent *api.TransactionProgress
}

// waitState is the progress of a transactionWait.
type waitState struct {
	stage  api.Stage
	isDone bool
	// outcomeBlockHash is the head block as of which the last outcome was read.
	outcomeBlockHash ledger.Hash
	// isInclusionFinal is set if that outcome has the transaction in a final block.
	isInclusionFinal bool
	// isSettled is set while the wait is done or lacks only finality.
	isSettled bool
}

// recordProgress reports whether progress may differ from the previous one. Within one stage that takes another head,
// as when a fork includes the transaction again with another outcome.
func (w *transactionWait) recordProgress(progress *api.TransactionProgress) (mayDiffer bool) {
	previousStage, previousHash := w.stage, w.outcomeBlockHash
	w.stage = progress.Stage
	if progress.Outcome != nil {
		w.outcomeBlockHash = progress.Outcome.BlockHash
		w.isInclusionFinal = progress.Outcome.Inclusion != nil && progress.Outcome.Inclusion.Final
	}
	return w.stage != previousStage || w.outcomeBlockHash != previousHash
}

func newReceiptWaits(receipts []forwarder.Receipt) []transactionWait {
	waits := make([]transactionWait, len(receipts))
	for index, receipt := range receipts {
		waits[index].id, waits[index].receipt = receipt.GetTransaction().ID, &receipt
		waits[index].isWithdrawOrCancelAll = slices.ContainsFunc(receipt.GetTransaction().Signed.Transaction.Operations, isWithdrawOrCancelAll)
	}
	return waits
}

// waiter produces the updates of one request.
type waiter struct {
	server *Server
	waits  []transactionWait
	until  api.Stage
	// hasSent is set after the first update.
	hasSent bool
	// head is the block that the stages reflect. The node's own head can be ahead of it, or on another branch.
	head        protocol.Checkpoint
	finalHeight uint64
}

// run calls send with each update until every wait is done or a transaction is dropped.
// It returns the error of ctx, of send or of a lookup.
func (w *waiter) run(ctx context.Context, send func(*api.SubmissionUpdate) error) error {
	w.server.gateway.Activate()
	changed := wait.NewSignal()
	for index := range w.waits {
		mayHaveChanged := &w.waits[index].mayHaveChanged
		mayHaveChanged.Store(true)
		w.waits[index].reportChange = func() {
			mayHaveChanged.Store(true)
			changed.Send()
		}
		defer w.server.gateway.Watchers.Watch(w.waits[index].id, w.waits[index].reportChange)()
	}
	startTime, heartbeat := time.Now(), time.NewTimer(firstUpdateDelay)
	defer heartbeat.Stop()
	heartbeatInterval := w.server.traders.hub.GetHeartbeat()
	if w.until == api.StageQueued {
		w.startHistorySearch(false)
	}
	for isDue := false; ; {
		_, headReplaced := w.server.history.GetHead()
		summary, err := w.refreshAtOneHead(ctx)
		if err != nil {
			if w.hasSent && ctx.Err() == nil {
				_ = send(w.takeUpdate(0)) // The previous update promised another. The lookup's error is the cause of the end.
			}
			return err
		}
		if summary.isDone || summary.hasDropped {
			return send(w.takeUpdate(0))
		}
		if isDue || (summary.hasUnsent && (w.hasSent || !summary.hasQueued)) {
			interval := summary.computeUpdateInterval(time.Since(startTime), heartbeatInterval)
			if w.server.isShedding() {
				interval = max(interval, overloadedHeartbeats*heartbeatInterval)
			}
			if err := send(w.takeUpdate(interval)); err != nil {
				return err
			}
			heartbeat.Reset(interval - min(updateMargin, interval/10))
			isDue = false
		}
		if !summary.hasPolled {
			headReplaced = nil
		}
		select {
		case <-changed:
		case <-headReplaced:
		case <-heartbeat.C:
			isDue = true
			w.startHistorySearch(true)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startHistorySearch precedes a first update that lacks the ledger's answer. Normally the ledger answers sooner, so a node
// without the account table need not search its history for every submission.
func (w *waiter) startHistorySearch(isDue bool) {
	for index := range w.waits {
		if current := &w.waits[index]; !w.hasSent {
			current.searchDeadline, current.isFirstUpdateDue = time.Now().Add(updateMargin), isDue
			if current.stage == "" {
				current.mayHaveChanged.Store(true)
			}
		}
	}
}

// waitSummary describes all waits of a waiter together.
type waitSummary struct {
	isDone, isSettled, hasUnsent, hasQueued, hasPolled bool
	// needsHeartbeats is set if a wait that is not settled is an exit, or is in another stage than mempool.
	needsHeartbeats bool
	// hasDropped is set if the node has stopped delivering a submitted transaction, which its client must submit again.
	hasDropped bool
}

// computeUpdateInterval returns the time within which an update promises the next, once the request has waited for elapsed.
func (s waitSummary) computeUpdateInterval(elapsed, heartbeat time.Duration) time.Duration {
	intervalMin := heartbeat
	switch {
	case s.isSettled:
		intervalMin = finalityHeartbeats * heartbeat
	case s.hasUnsent && !s.needsHeartbeats:
		intervalMin = nextBlockHeartbeats*heartbeat - updateMargin
	}
	return min(max(elapsed/updateIntervalDivisor, intervalMin), updateIntervalMax)
}

// refreshAtOneHead repeats refreshWaits while blocks arrive during it, so that every unsent stage is true at w.head.
func (w *waiter) refreshAtOneHead(ctx context.Context) (summary waitSummary, err error) {
	w.server.gateway.Watchers.BeginRefresh()
	defer w.server.gateway.Watchers.EndRefresh()
	w.advanceHead()
	for hasAdvanced := true; hasAdvanced && err == nil; hasAdvanced = w.advanceHead() {
		summary, err = w.refreshWaits(ctx)
		err = cmp.Or(err, ctx.Err())
	}
	return summary, err
}

// advanceHead reports whether the outcomes have a new head. An unsent stage other than a refusal is then read again.
func (w *waiter) advanceHead() bool {
	previous := w.head
	// The outcomes get each block before the history does, and after the node's own state.
	indexed, _ := w.server.history.GetHead()
	if w.head, w.finalHeight = w.server.gateway.Outcomes.GetHead(); w.head.IsZero() {
		w.head, w.finalHeight = indexed.Checkpoint, ledger.ComputeFinalHeight(indexed.Height)
	}
	for index := range w.waits {
		if current := &w.waits[index]; w.head != previous && current.unsent != nil && current.stage != api.StageRefused {
			current.waitState, current.unsent = current.sentState, nil
			current.mayHaveChanged.Store(true)
		}
	}
	return w.head != previous
}

func (w *waiter) refreshWaits(ctx context.Context) (waitSummary, error) {
	summary := waitSummary{isDone: true, isSettled: true}
	for index := range w.waits {
		current := &w.waits[index]
		if !current.isDone && (current.mayHaveChanged.Swap(false) || current.isPolled) {
			// The coverage precedes the search, during which a backfill may end.
			coverage := api.Coverage{Complete: true}
			if current.receipt == nil && !w.hasSent && !current.isAbsenceChecked {
				coverage = w.server.history.GetCoverage()
			}
			progress, err := w.server.findProgress(ctx, current)
			if (!coverage.Complete || coverage.Pruned) && progress != nil && progress.Stage == api.StageUnknown {
				current.isAbsenceChecked, err = true, w.checkAbsence(ctx, current.id, coverage)
			}
			if err != nil {
				return summary, err
			}
			if progress != nil && current.recordProgress(progress) {
				progress.Done = hasReached(progress, w.until)
				current.isDone, current.unsent = progress.Done, progress
				current.isSettled = progress.Done || hasReached(progress, api.StagePaid)
			}
		}
		if current.stage == api.StageRefused {
			current.receipt = nil
		}
		summary.hasDropped = summary.hasDropped || (current.receipt != nil && current.stage == api.StageUnknown)
		summary.isDone = summary.isDone && current.isDone
		summary.isSettled = summary.isSettled && current.isSettled
		summary.needsHeartbeats = summary.needsHeartbeats || (!current.isSettled && (current.isWithdrawOrCancelAll || current.stage != api.StageMempool))
		summary.hasUnsent = summary.hasUnsent || current.unsent != nil
		summary.hasQueued = summary.hasQueued || current.stage == api.StageQueued || current.stage == ""
		summary.hasPolled = summary.hasPolled || (current.isPolled && !current.isDone)
	}
	return summary, nil
}

// checkAbsence returns nil only if the ledger excludes that a block outside coverage includes the transaction id.
func (w *waiter) checkAbsence(ctx context.Context, id ledger.Hash, coverage api.Coverage) error {
	ctx, cancel := context.WithTimeout(ctx, firstUpdateDelay)
	defer cancel()
	headHeight := cmp.Or(w.head.Height, w.server.getHistoryHeight()) // The wait may precede the history's first block.
	status, err := w.server.queryLedgerTransaction(ctx, id, headHeight)
	switch isIncluded := err == nil && 0 < status.IncludedHeight && status.IncludedHeight <= headHeight; {
	case isIncluded && coverage.Pruned && status.IncludedHeight < coverage.RetainedFrom:
		return render.NewError(api.CodeHistoryUnavailable,
			"transaction %s is in block %d, but this node has deleted its outcome; use another node", id, status.IncludedHeight)
	case !coverage.Complete && (isIncluded || err != nil):
		return newAbsenceError("transaction "+id.String(), api.Lookup{History: coverage})
	case err != nil:
		return render.NewError(api.CodeHistoryUnavailable, "transaction %s is in no block from %d on, and the ledger has not answered "+
			"whether an older one has it; retry or use another node", id, coverage.RetainedFrom)
	default:
		return nil
	}
}

func hasReached(progress *api.TransactionProgress, until api.Stage) bool {
	if progress.Stage == api.StageIncluded && until == api.StagePaid {
		return !slices.ContainsFunc(progress.Outcome.Operations, func(outcome api.OperationOutcome) bool { return outcome.Payout != nil })
	}
	return progress.Stage == api.StageRefused || slices.Index(awaitableStages, progress.Stage) >= slices.Index(awaitableStages, until)
}

// takeUpdate returns the unsent changes, with the promise of another update within interval.
func (w *waiter) takeUpdate(interval time.Duration) *api.SubmissionUpdate {
	status := w.server.getNodeStatus()
	if !w.head.IsZero() {
		status.Head, status.Final.Height = w.head, w.finalHeight
	}
	update := &api.SubmissionUpdate{AsOf: status.newAsOf(status.Head, status.Final.Height), NextUpdateMs: uint64(interval.Milliseconds())}
	// A fork in progress is no reason to leave the node.
	update.Stale = !status.isCurrent() || w.server.isLedgerSilent()
	if status.Settlement.State != api.SettlementPaying {
		update.Settlement = status.Settlement
	}
	for index := range w.waits {
		if current := &w.waits[index]; current.unsent != nil {
			update.Transactions, current.unsent = append(update.Transactions, *current.unsent), nil
			current.sentState = current.waitState
			if update.Transactions[len(update.Transactions)-1].Outcome != nil {
				update.Head = w.server.getSignedHead()
			}
			if current.isDone {
				current.receipt = nil
			}
		}
	}
	w.hasSent = true
	return update
}

// streamUpdates answers request with one update on each line. It returns an error only if it has written nothing.
// A later failure ends the response early, and the client repeats the request.
func (s *Server) streamUpdates(writer http.ResponseWriter, request *http.Request, waits []transactionWait, until api.Stage) error {
	controller, w := http.NewResponseController(writer), waiter{server: s, waits: waits, until: until}
	writer.Header().Set("Content-Type", api.SubmissionContentType)
	// By default nginx holds a response back until its buffer is full.
	writer.Header().Set("X-Accel-Buffering", "no")
	orderPause := s.computeOrderPause(getClient(request.Context()))
	err := w.run(request.Context(), func(update *api.SubmissionUpdate) error {
		update.PauseOrdersMs, orderPause = uint64(orderPause.Milliseconds()), 0
		// A deadline that has passed cannot be extended, so this one lasts beyond the next update.
		timeout := updateWriteTimeout + time.Duration(update.NextUpdateMs)*time.Millisecond
		_ = controller.SetWriteDeadline(time.Now().Add(timeout)) // It fails only if no write can block.
		line, err := s.encodeOutput(update)
		if err != nil {
			return err
		}
		if err := s.limits.writeBody(writer, getClient(request.Context()), append(line, '\n')); err != nil || update.NextUpdateMs == 0 {
			return err
		}
		if len(line) >= unreservedBodyBytesMax {
			_ = controller.SetWriteDeadline(time.Now().Add(timeout)) // writeBody has replaced the deadline.
		}
		return controller.Flush()
	})
	if w.hasSent {
		return nil
	}
	if request.Context().Err() != nil {
		return newLedgerUnavailableError() // The node is stopping, or the client is gone.
	}
	return err
}

// watchTransaction implements stream.TransactionWatcher.
func (s *Server) watchTransaction(ctx context.Context, id ledger.Hash, send func(api.TransactionProgress, api.AsOf)) error {
	release, err := s.limits.admitWait(getClient(ctx))
	if err != nil {
		return err
	}
	defer release()
	w := waiter{server: s, waits: []transactionWait{{id: id}}, until: api.StageFinal}
	err = render.NewError(api.CodeInternal, "the subscription failed; the node's log has the cause")
	panics.CatchAndLog(s.options.Logger, "watch a transaction", func() {
		err = w.run(ctx, func(update *api.SubmissionUpdate) error {
			for _, progress := range update.Transactions {
				send(progress, update.AsOf)
			}
			return nil
		})
	})
	return err
}
