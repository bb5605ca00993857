package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/ledger"
)

// From lingerRequestCount open requests on, a Sender leaves a pause between requests to nodes: for each open one a
// lingersPerBlock-th of the block interval. A busy trader then needs few connections, and a sequential caller never waits.
const (
	lingerRequestCount = 4
	lingersPerBlock    = 200
)

// senderCodes lists the refusals that a no-op of the same sender would get too.
var senderCodes = []ledger.SubmitCode{ledger.SubmitUnknownAccount, ledger.SubmitUnauthorized, ledger.SubmitWrongChain}

// driver is the part of a Sender that carries out the decisions of its submit.Machine. The Sender's mutex guards it.
type driver struct {
	machine   *submit.Machine
	nodeCount int
	// startTime is time 0 of machine.
	startTime    time.Time
	lastSendTime time.Duration
	timer        *time.Timer
	isClosed     bool

	entries  map[ledger.Hash]*entry
	accounts map[ledger.Address]*account
	// requestCancels ends the open requests.
	requestCancels map[submit.RequestID]context.CancelFunc
	// failureCount counts the requests that have failed since the last answer.
	failureCount int
	stats        SenderStats
	// lateFailures holds the errors of transactions that did not end as their calls had reported.
	lateFailures []error
}

func newDriver(config submit.Config) driver {
	return driver{
		machine: submit.New(config), nodeCount: config.NodeCount, startTime: time.Now(), entries: map[ledger.Hash]*entry{},
		accounts: map[ledger.Address]*account{}, requestCancels: map[submit.RequestID]context.CancelFunc{},
	}
}

// update calls change with the mutex, and then carries out whatever the machine has decided.
func (s *Sender) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Since(s.startTime)
	s.machine.SetTime(now)
	if s.client != nil {
		selected := s.client.caller.GetSelected()
		s.machine.Node = selected
		defer func() { s.client.caller.Replace(selected, s.machine.Node) }()
	}
	change()
	if s.timer != nil {
		s.timer.Stop()
	}
	for !s.isClosed {
		s.applyOutputs()
		if wakeTime := s.computeWakeTime(); wakeTime == submit.Never {
			return
		} else if wakeTime > now {
			s.timer = time.AfterFunc(wakeTime-now, func() { s.update(func() {}) })
			return
		}
		s.machine.Tick()
	}
}

func (s *Sender) computeWakeTime() time.Duration {
	wakeTime, requestCount := s.machine.GetWakeTime(), s.machine.CountRequests()
	if s.client == nil || requestCount < lingerRequestCount || s.machine.CountWaiting() >= api.SubmitTransactionsMax {
		return wakeTime
	}
	return max(wakeTime, s.lastSendTime+s.blockInterval*time.Duration(min(requestCount, openRequestsMax*2/3))/lingersPerBlock)
}

func (s *Sender) applyOutputs() {
	var stalledLanes []submit.Lane
	for outputs := s.machine.TakeOutputs(); len(outputs) > 0; outputs = s.machine.TakeOutputs() {
		for _, output := range outputs {
			switch e := s.entries[output.ID]; output.Type {
			case submit.OutputSend:
				s.openRequest(output)
			case submit.OutputClose:
				s.closeRequest(output.Request)
			case submit.OutputSignNoOp:
				if e != nil && slices.Contains(senderCodes, output.Code) {
					s.endEntry(e, nil, s.explainUnconfirmed(e, e.describeUnconfirmed(submit.ReasonUnresolved)))
				} else {
					s.addNoOp(output.Lane, output.Sequence)
				}
			case submit.OutputReadAccount:
				stalledLanes = append(stalledLanes, output.Lane)
			default:
				if e != nil { // An earlier output may have ended it.
					s.applyEntryOutput(e, output)
				}
			}
		}
	}
	s.startGapChecks(stalledLanes)
}

func (s *Sender) applyEntryOutput(e *entry, output submit.Output) {
	switch output.Type {
	case submit.OutputProgress:
		s.recordProgress(e, output.Stage, output.Outcome)
	case submit.OutputVerify:
		s.startVerification(e, output.Node, output.Claim)
	case submit.OutputFinal:
		s.endEntry(e, cmp.Or(e.proved, e.claimed), nil)
	case submit.OutputFailed:
		message := cmp.Or(e.refusals[output.Code], fmt.Sprintf("a final block has given sequence number %d to another transaction", e.transaction.Sequence))
		s.endEntry(e, nil, &RefusedError{Code: output.Code, Message: message})
	case submit.OutputShed:
		s.endEntry(e, nil, newOverloadError(e.problem))
	case submit.OutputUnconfirmed:
		err := s.explainUnconfirmed(e, e.describeUnconfirmed(output.Reason))
		if output.Reason == submit.ReasonUnproven {
			s.resolveEntry(e, nil, err) // Another node may still deliver it.
		} else if _, hasOldAuthority := e.refusals[ledger.SubmitWrongAuthority]; output.Reason == submit.ReasonGap || e.isKeyless || hasOldAuthority {
			s.endEntry(e, nil, err) // Otherwise only an outage delays its no-op, and a call outlasts that.
		}
	}
}

// describeUnconfirmed has only the text of other errors, whose types would say that the transaction has failed.
func (e *entry) describeUnconfirmed(reason submit.UnconfirmedReason) error {
	switch reason {
	case submit.ReasonGap:
		return fmt.Errorf("a node overstated its sequence number, %d", e.transaction.Sequence)
	case submit.ReasonUnproven:
		return fmt.Errorf("no receipt proves what the nodes report: %v", e.problem) //nolint:errorlint // See above.
	}
	message := "no final block is known to include or to exclude it"
	for _, code := range slices.Sorted(maps.Keys(e.refusals)) {
		message += "; " + (&RefusedError{Code: code, Message: e.refusals[code]}).Error()
	}
	return errors.New(message)
}

func (s *Sender) recordProgress(e *entry, stage api.Stage, outcome *api.TransactionLookup) {
	e.claimed = outcome
	if outcome != nil && !s.options.requiresReceipts() {
		e.submission.markIncluded(outcome.Inclusion.Height)
	}
	if e.call == nil || stage == submit.StageBusy {
		return
	}
	if stage != api.StageUnknown {
		s.releaseOrderSlot(e.call)
	}
	switch {
	case outcome == nil:
		outcome = newPendingOutcome(e.submission.id, stage, api.AsOf{})
	case e.needsReceipt:
		if outcome = verify.MaskFinality(outcome); stage == api.StageFinal {
			stage = api.StageIncluded
		}
	}
	e.publishProgress(Progress{Stage: stage, Outcome: outcome})
}

func (s *Sender) openRequest(output submit.Output) {
	ctx, cancel := context.WithCancel(s.lifetime)
	s.requestCancels[output.Request], s.lastSendTime = cancel, time.Since(s.startTime)
	request, entries := transport.Request{Node: output.Node}, make([]*entry, len(output.IDs))
	for index, id := range output.IDs {
		e := s.entries[id]
		request.WasSent, e.wasSent = append(request.WasSent, e.wasSent), true
		if entries[index] = e; s.awaitsExchange(e) {
			isOld := e.claimed == nil && time.Since(e.startTime) > max(s.blockInterval, time.Second)
			request.ConcernsExchange, request.NeedsCurrentNode = true, request.NeedsCurrentNode || (isOld && hasDeposit(s.network, e.transaction.Operations))
		}
	}
	s.workers.Go(func() {
		request.Transactions = signEntries(entries)
		err := s.transport.Send(ctx, request, func(update *api.SubmissionUpdate) {
			s.update(func() { s.applyUpdate(output.Request, entries, update) })
		})
		if ctx.Err() == nil {
			s.update(func() { s.applyFailure(output, entries, err) })
		}
	})
}

func (s *Sender) awaitsExchange(e *entry) bool {
	return s.client != nil && !e.isNoOp && concernsExchange(s.network, e.transaction.Operations)
}

func (s *Sender) closeRequest(id submit.RequestID) {
	s.requestCancels[id]()
	delete(s.requestCancels, id)
}

func signEntries(entries []*entry) []*ledger.SignedTransaction {
	signed := make([]*ledger.SignedTransaction, len(entries))
	var signers sync.WaitGroup
	for start, chunkSize := 0, max(api.SubmitTransactionsMax, 1+len(entries)/runtime.GOMAXPROCS(0)); start < len(entries); start += chunkSize {
		signers.Go(func() {
			for index := start; index < min(start+chunkSize, len(entries)); index++ {
				signed[index] = entries[index].getSigned()
			}
		})
	}
	signers.Wait()
	return signed
}

func (s *Sender) applyUpdate(id submit.RequestID, entries []*entry, update *api.SubmissionUpdate) {
	if s.requestCancels[id] == nil || s.isClosed {
		return
	}
	s.failureCount, s.stats.SubmitError = 0, nil
	if update.PauseOrdersMs > 0 {
		s.client.caller.RecordPause()
	}
	for index := range update.Transactions {
		switch statement, e := &update.Transactions[index], s.entries[update.Transactions[index].ID]; {
		case e == nil:
		case statement.Refusal != nil:
			s.recordRefusal(e, statement.Refusal)
		case e.call == nil && statement.Outcome != nil && statement.Outcome.Inclusion.Final:
			statement.Stage = api.StageFinal // Only a Trader waits for payouts.
		}
	}
	s.machine.ApplyUpdate(id, update)
	s.applyOutputs()
	for _, e := range entries {
		if e.markAttempted(); e.call != nil {
			e.publishSettlement(update.Settlement)
		}
	}
}

func (s *Sender) recordRefusal(e *entry, refusal *api.Refusal) {
	if e.refusals == nil {
		e.refusals = map[ledger.SubmitCode]string{}
	}
	const refusalCodesMax = 16
	_, isRepeated := e.refusals[refusal.Code]
	if len(e.refusals) < refusalCodesMax {
		e.refusals[refusal.Code] = refusal.Message
	}
	isKeyShared := slices.Contains([]ledger.SubmitCode{ledger.SubmitSequenceConsumed, ledger.SubmitSequenceConflict, ledger.SubmitWrongAuthority}, refusal.Code)
	if sender := s.accounts[e.transaction.Sender]; sender != nil && isKeyShared && !isRepeated {
		sender.isStale = true
	}
}

func (s *Sender) applyFailure(sent submit.Output, entries []*entry, err error) {
	if s.requestCancels[sent.Request] == nil || s.isClosed {
		return
	}
	s.closeRequest(sent.Request)
	failure, problem := transport.Classify(err), err
	if s.client != nil {
		problem = fmt.Errorf("%w: %s: %v", ErrUnavailable, s.client.caller.GetRedactedURL(sent.Node), err) //nolint:errorlint // As in a read.
	}
	if failure.PausesOrders {
		s.client.caller.RecordPause()
	}
	if s.failureCount++; s.failureCount >= s.nodeCount {
		s.stats.SubmitError = problem
	}
	for _, e := range entries {
		if e.markAttempted(); e.failedNodes == nil {
			e.failedNodes = map[int]bool{}
		}
		if e.failedNodes[sent.Node] = true; !nodepool.IsOverloaded(e.problem) {
			e.problem = err
		}
	}
	s.machine.ApplyFailure(sent.Request, failure)
	s.applyOutputs()
	for _, e := range entries {
		switch {
		case s.entries[e.submission.id] != e:
		case errors.Is(err, transport.ErrExchangeEnded) && len(e.failedNodes) == s.nodeCount && s.awaitsExchange(e):
			s.endEntry(e, nil, s.explainUnconfirmed(e, err))
		case e.call != nil && s.stats.SubmitError != nil:
			e.publishProgress(Progress{Err: problem, Settlement: e.call.progress.Settlement})
		}
	}
}
