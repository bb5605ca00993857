package main

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestNeedsSwitchMustMatchTheLastRequestInTheLane(t *testing.T) {
	// The placement has sequence number 5, and its call lasts from 10 s to 12 s. Sequence number 0 marks a call that never executes.
	type switchCall struct {
		sequence, deadlineMs uint64
		endMs                int64
		isRejected           bool
	}
	const runningMs, endedMs, beforeMs, duringMs = 20_000, 8_000, 9_000, 11_000
	running := switchCall{1, runningMs, beforeMs, false}
	for name, test := range map[string]struct {
		calls                                               []switchCall
		hasFork, hasEarlyOrphan, acceptsSet, acceptsCleared bool
	}{
		"no request":                   {acceptsCleared: true},
		"running":                      {calls: []switchCall{running}, acceptsSet: true},
		"ended":                        {calls: []switchCall{{1, endedMs, beforeMs, false}}, acceptsCleared: true},
		"removed":                      {calls: []switchCall{{2, 0, beforeMs, false}, running}, acceptsCleared: true},
		"shortened":                    {calls: []switchCall{running, {2, endedMs, duringMs, false}}, acceptsCleared: true},
		"set later in the lane":        {calls: []switchCall{{6, runningMs, duringMs, false}}, acceptsCleared: true},
		"removed later in the lane":    {calls: []switchCall{running, {6, 0, duringMs, false}}, acceptsSet: true},
		"rejected":                     {calls: []switchCall{{1, runningMs, beforeMs, true}}, acceptsCleared: true},
		"rejected during the call":     {calls: []switchCall{{1, runningMs, duringMs, true}}, acceptsSet: true, acceptsCleared: true},
		"removal rejected":             {calls: []switchCall{running, {2, 0, beforeMs, true}}, acceptsSet: true},
		"refused":                      {calls: []switchCall{{0, runningMs, beforeMs, false}}, acceptsCleared: true},
		"refused during the call":      {calls: []switchCall{{0, runningMs, duringMs, false}}, acceptsSet: true, acceptsCleared: true},
		"final after a fork":           {calls: []switchCall{running}, hasFork: true, acceptsSet: true},
		"possibly rejected, and final": {calls: []switchCall{{1, runningMs, duringMs, false}}, hasFork: true, acceptsSet: true},
		"removal possibly rejected":    {calls: []switchCall{running, {2, 0, duringMs, false}}, hasFork: true, acceptsSet: true, acceptsCleared: true},
		"removal in an early orphan":   {calls: []switchCall{running, {2, 0, duringMs, false}}, hasEarlyOrphan: true, acceptsSet: true, acceptsCleared: true},
	} {
		c := &checker{record: &record{}, finalChain: finalChain{transactions: map[ledger.Hash]finalTransaction{}}}
		if test.hasFork {
			c.Forks = []ledgerapi.Fork{{FirstHeight: 7, TipHeight: 7}}
		}
		if test.hasEarlyOrphan {
			c.Forks = []ledgerapi.Fork{{FirstHeight: 3, TipHeight: 4}}
			c.stageReports = []*stageReport{{ID: ledger.Hash{2}, Stage: api.StageIncluded, InclusionHeight: 3}}
		}
		addOutcome := func(sent *request, sequence uint64, isRejected bool) {
			sent.Outcome = &api.TransactionLookup{ID: ledger.Hash{byte(sequence)}, Operations: make([]api.OperationOutcome, 1)}
			if isRejected {
				sent.Outcome.Operations[0].Status = api.OperationRejected
			}
			included := new(ledger.IncludedTransaction)
			included.Lane, included.Sequence = protocol.LaneData, sequence
			c.transactions[sent.Outcome.ID] = finalTransaction{included, 7}
		}
		for _, added := range test.calls {
			var schedule protocol.ScheduleCancelAll
			if added.deadlineMs != 0 {
				schedule.Deadline = protocol.NewDeadline(0, added.deadlineMs)
			}
			sent := &request{Operations: protocol.WrapOperations(protocol.Delegated{Account: ledger.Address{1}, Operation: schedule}), EndMs: added.endMs}
			if c.requests = append(c.requests, sent); added.sequence != 0 {
				addOutcome(sent, added.sequence, added.isRejected)
			}
		}
		placement := &request{StartMs: 10_000, EndMs: 12_000}
		addOutcome(placement, 5, false)
		for needsSwitch, isExpected := range map[bool]bool{true: test.acceptsSet, false: test.acceptsCleared} {
			checked := &result{evidence: map[string]int{}}
			if c.checkNeedsSwitch(checked, placement, 0, needsSwitch); (len(checked.violations) == 0) != isExpected {
				t.Errorf("%s: NeedsSwitch %t gave the violations %q, expected acceptance: %t", name, needsSwitch, checked.violations, isExpected)
			}
		}
	}
}
