package main

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// switchRequest is an operation of a call that sets or removes the dead-man switch.
type switchRequest struct {
	protocol.ScheduleCancelAll
	call           *request
	operationIndex int
	// transaction is the zero value unless the call has executed.
	transaction finalTransaction
}

// getSequence returns 0 for a request that has not executed.
func (s switchRequest) getSequence() uint64 {
	if s.transaction.IncludedTransaction == nil {
		return 0
	}
	return s.transaction.Sequence
}

// getKnownMs returns a time by which the client had the result of s. SettleTransaction can learn it before the delivery of the
// transaction does.
func (s switchRequest) getKnownMs() int64 {
	if s.call.WasSettled {
		return s.call.EndMs + settlementTimeout.Milliseconds()
	}
	return s.call.EndMs
}

// listSwitchRequests returns the requests of sender. Those that have executed are in the order of their lane.
func (c *checker) listSwitchRequests(sender ledger.Address) []switchRequest {
	if c.switchRequests != nil {
		return c.switchRequests[sender]
	}
	c.switchRequests = map[ledger.Address][]switchRequest{}
	for _, sent := range c.requests {
		for index, wrapped := range sent.Operations {
			operation, _, _ := protocol.DecodeWithConditions(wrapped.Data) // A malformed operation is no request.
			if delegated, isDelegated := operation.(protocol.Delegated); isDelegated {
				operation = delegated.Operation
			}
			if schedule, isSwitch := operation.(protocol.ScheduleCancelAll); isSwitch {
				added := switchRequest{ScheduleCancelAll: schedule, call: sent, operationIndex: index}
				if sent.hasOutcomes() {
					added.transaction = c.transactions[sent.Outcome.ID]
				}
				c.switchRequests[sent.Sender] = append(c.switchRequests[sent.Sender], added)
			}
		}
	}
	for _, requests := range c.switchRequests {
		slices.SortStableFunc(requests, func(a, b switchRequest) int { return cmp.Compare(a.getSequence(), b.getSequence()) })
	}
	return c.switchRequests[sender]
}

// listPossibleSwitches returns each request that can have been the client's last one without a known failure when it signed
// operation operationIndex of sent, which has executed. The zero value stands for no request. A rejection that a fork has undone
// can explain that the operation needs a switch, but never that it needs none.
func (c *checker) listPossibleSwitches(sent *request, operationIndex int, needsSwitch bool) (possible []protocol.ScheduleCancelAll) {
	final, isDecided := c.transactions[sent.Outcome.ID], false
	if final.Lane != protocol.LaneData {
		return []protocol.ScheduleCancelAll{{}}
	}
	for _, other := range slices.Backward(c.listSwitchRequests(sent.Sender)) {
		isConcurrent := other.call.StartMs <= sent.EndMs && sent.StartMs <= other.getKnownMs()
		switch {
		case other.transaction.IncludedTransaction == nil: // Nor does it show the sequence number of this request.
			if isConcurrent {
				possible = append(possible, other.ScheduleCancelAll)
			}
		case isDecided || other.transaction.Lane != protocol.LaneData ||
			cmp.Or(cmp.Compare(other.getSequence(), final.Sequence), cmp.Compare(other.operationIndex, operationIndex)) > 0:
		case other.call.Outcome.Operations[other.operationIndex].Status != api.OperationRejected:
			possible = append(possible, other.ScheduleCancelAll)
			isDecided = !needsSwitch || !isConcurrent || !c.canHaveOrphan(other)
		case isConcurrent:
			possible = append(possible, other.ScheduleCancelAll)
		}
	}
	if !isDecided {
		possible = append(possible, protocol.ScheduleCancelAll{})
	}
	return possible
}

// canHaveOrphan reports whether a fork can have replaced another result of executed: one just before or at its height, or at a height
// at which a node has reported it.
func (c *checker) canHaveOrphan(executed switchRequest) bool {
	height := executed.transaction.height
	return c.isForked(height) || c.isForked(height-1) || slices.ContainsFunc(c.stageReports, func(report *stageReport) bool {
		return report.ID == executed.call.Outcome.ID && report.Stage == api.StageIncluded && c.isForked(report.InclusionHeight)
	})
}

// checkNeedsSwitch requires needsSwitch exactly if the switch that the client had requested last was running at the start of sent.
// The recorder's switches end at a time, and never at a height.
func (c *checker) checkNeedsSwitch(r *result, sent *request, operationIndex int, needsSwitch bool) {
	possible, startTimeMs := c.listPossibleSwitches(sent, operationIndex, needsSwitch), c.StartTimeMs+sent.StartMs
	if needsSwitch {
		r.evidence["placements_that_need_a_switch"]++
		r.require(slices.ContainsFunc(possible, func(last protocol.ScheduleCancelAll) bool {
			return int64(last.Deadline.TimeMs) > startTimeMs-clockErrorMsMax
		}),
			"operation %d of transaction %s needs a switch at %d, but its sender's last request was one of %+v", operationIndex, sent.Outcome.ID, startTimeMs, possible)
	} else {
		r.require(slices.ContainsFunc(possible, func(last protocol.ScheduleCancelAll) bool {
			return int64(last.Deadline.TimeMs) <= startTimeMs+clockErrorMsMax
		}),
			"operation %d of transaction %s needs no switch at %d, but its sender's last request was one of %+v", operationIndex, sent.Outcome.ID, startTimeMs, possible)
	}
}
