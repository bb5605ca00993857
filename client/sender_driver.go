package client

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/ledger"
)

// senderCodes lists the refusals that a no-op of the same sender would get too.
var senderCodes = []ledger.SubmitCode{ledger.SubmitUnknownAccount, ledger.SubmitUnauthorized, ledger.SubmitWrongChain}

// sharedKeyCodes lists the refusals which show that another process uses the key.
var sharedKeyCodes = []ledger.SubmitCode{ledger.SubmitSequenceConsumed, ledger.SubmitSequenceConflict, ledger.SubmitWrongAuthority}

// declineErrors holds the error of a call whose transaction was abandoned because nodes declined it with that code.
var declineErrors = map[ledger.SubmitCode]error{api.CodeOverloaded: ErrOverloaded, traderstream.CodeFarPrice: ErrFarPrice}

// driver is the part of a Sender that carries out the decisions of its submit.Machine. The Sender's mutex guards it.
type driver struct {
	machine *submit.Machine
	nodes   []nodeState
	// startTime is time 0 of machine. timer fires at timerTime, which is submit.Never while it is stopped.
	startTime time.Time
	timer     *time.Timer
	timerTime time.Duration
	// outputs is memory for the next outputs of machine.
	outputs  []submit.Output
	isClosed bool

	entries  map[ledger.Hash]*entry
	accounts map[ledger.Address]*account
	// preparingCalls holds, by ordinal, the calls that have neither a ticket nor a sequence number yet. unsignedCalls also
	// holds those with a ticket. callCount is the last ordinal of a call.
	preparingCalls *list.List
	unsignedCalls  callIndex
	callCount      uint64
	// switchRequests lists, in the order of their lane, the last request that is final and the later ones.
	switchRequests []switchRequest
	// walletDeposits lists the deposits with a memo that an EVM wallet has sent, and whose calls have not returned.
	walletDeposits []*entry
	// isCheckingExchange is set while startExchangeCheck runs.
	isCheckingExchange bool
	// failureCount counts the failures since the last answer.
	failureCount int
	stats        SenderStats
	// lateFailures holds the errors of transactions that did not end as their calls had reported.
	lateFailures []error
	// finalHeight is the highest block that holds a final transaction.
	finalHeight uint64
}

func newDriver(config submit.Config) driver {
	return driver{
		machine: submit.New(config), nodes: make([]nodeState, config.NodeCount), startTime: time.Now(), timerTime: submit.Never,
		entries: map[ledger.Hash]*entry{}, accounts: map[ledger.Address]*account{}, preparingCalls: list.New(), unsignedCalls: newCallIndex(),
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
	for !s.isClosed {
		s.applyOutputs()
		if wakeTime := s.machine.GetWakeTime(); wakeTime > now {
			s.setTimer(wakeTime, now)
			return
		}
		s.machine.Tick()
	}
	if s.timer != nil {
		s.timer.Stop()
	}
}

// setTimer never delays the timer, because most updates only postpone a deadline, and an early update does no harm.
func (s *Sender) setTimer(wakeTime, now time.Duration) {
	if wakeTime >= s.timerTime {
		return
	}
	if s.timerTime = wakeTime; s.timer != nil {
		s.timer.Reset(wakeTime - now)
	} else {
		s.timer = time.AfterFunc(wakeTime-now, func() { s.update(func() { s.timerTime = submit.Never }) })
	}
}

func (s *Sender) applyOutputs() {
	var stalledLanes []submit.Lane
	for s.outputs = s.machine.TakeOutputs(s.outputs); len(s.outputs) > 0; s.outputs = s.machine.TakeOutputs(s.outputs) {
		for _, output := range s.outputs {
			switch e := s.entries[output.ID]; output.Type {
			case submit.OutputSign:
				s.startCall(output.Ticket.Call.(*traderCall))
			case submit.OutputNoCredit:
				cause := fmt.Errorf("no node had capacity for it within %s", orderTimeout)
				if s.machine.HasUnpaidGap() {
					cause = errors.New("nobody pays operation_fee for an earlier transaction; deposit coins, or grant the key a new fee allowance")
				}
				s.failCall(output.Ticket.Call.(*traderCall), newOverloadError(cause))
			case submit.OutputSend:
				s.sendEntries(output.Node, output.IDs)
			case submit.OutputRelease:
				s.getLink(output.Node).Release(output.IDs)
			case submit.OutputSignNoOp:
				switch {
				case e != nil && slices.Contains(senderCodes, output.Code):
					s.endEntry(e, nil, s.explainUnconfirmed(e, e.describeUnconfirmed(submit.ReasonUnresolved)))
				case output.Code == ledger.SubmitWrongAuthority && s.client != nil:
					s.startNoOpAfterRead(output.Lane, output.Sequence)
				default:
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
		if cause := declineErrors[output.Code]; cause != nil {
			s.endEntry(e, nil, fmt.Errorf("%w, so a no-op has taken its sequence number: %s", cause, e.refusals[output.Code]))
			return
		}
		message := cmp.Or(e.refusals[output.Code], fmt.Sprintf("a final block has given sequence number %d to another transaction", e.transaction.Sequence))
		s.endEntry(e, nil, &RefusedError{Code: output.Code, Message: message})
	case submit.OutputUnconfirmed:
		err := s.explainUnconfirmed(e, e.describeUnconfirmed(output.Reason))
		if output.Reason == submit.ReasonUnproven || output.Reason == submit.ReasonNoHistory {
			s.resolveEntry(e, nil, err) // Another node may still deliver it.
		} else if output.Reason == submit.ReasonGap || e.isKeyless || e.hasRefusal(ledger.SubmitWrongAuthority) || e.hasRefusal(traderstream.CodeFarPrice) {
			s.endEntry(e, nil, err) // Otherwise only an outage delays its no-op, and a call outlasts that.
		}
	}
}

// describeUnconfirmed has only the text of other errors, whose types would say that the transaction has failed.
func (e *entry) describeUnconfirmed(reason submit.UnconfirmedReason) error {
	switch reason {
	case submit.ReasonGap:
		return fmt.Errorf("a node overstated its sequence number, %d", e.transaction.Sequence)
	case submit.ReasonNoHistory:
		return errors.New("no node that answers has the history with its outcome")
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
	e.markAttempted()
	e.claimed, e.mayBeHeld = outcome, stage != submit.StageBusy
	if outcome != nil && !s.options.RequireReceipts {
		e.submission.markIncluded(outcome.Inclusion.Height)
	}
	if e.call == nil || stage == submit.StageBusy {
		return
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
