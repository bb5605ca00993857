package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// devnetChainNumber is the EVM chain id of `kaldera devnet --evm`.
const devnetChainNumber = 1337

// reportedIntervalMsMax bounds how far a node's word can lengthen a placement deadline.
const reportedIntervalMsMax = 15_000

// switchRequest is an operation with which a Trader has set or removed the dead-man switch.
type switchRequest struct {
	protocol.ScheduleCancelAll
	call           *traderCall
	operationIndex int
}

// isRejected reports whether the last outcome of r is a rejection. Until that is final, a fork can still execute r.
func (r switchRequest) isRejected() bool {
	outcome := cmp.Or(r.call.finalOutcome, r.call.entry.claimed)
	return outcome != nil && r.operationIndex < len(outcome.Operations) && outcome.Operations[r.operationIndex].Status == api.OperationRejected
}

// hasFailed reports whether r can never execute.
func (r switchRequest) hasFailed() bool {
	return r.call.entry.hasFailed || (r.call.finalOutcome != nil && r.isRejected())
}

func (r switchRequest) isRemoval() bool { return r.ScheduleCancelAll == protocol.ScheduleCancelAll{} }

// acceptsConditions reports whether the network's rules have protocol.Conditions, according to the last current node.
func (s *Sender) acceptsConditions() bool {
	return s.client != nil && s.rulesVersion.Get() >= protocol.ConditionsRulesVersion
}

// getExchangeConditions returns the conditions that keep a successor from executing operations. An EVM chain's id names the
// exchange already, and a key rotation is meant for every exchange.
func (s *Sender) getExchangeConditions(operations []ledger.Operation) protocol.Conditions {
	if s.chainID.IsEVM() || slices.ContainsFunc(operations, func(operation ledger.Operation) bool { return operation.Authority != nil }) {
		return protocol.Conditions{}
	}
	return protocol.Conditions{ExchangeID: protocol.ComputeExchangeID(s.network.CustodyAddress)}
}

// attachExchangeID returns operations with getExchangeConditions, if the rules accept them.
func (s *Sender) attachExchangeID(operations []ledger.Operation) []ledger.Operation {
	if !s.acceptsConditions() {
		return operations
	}
	return s.getExchangeConditions(operations).Attach(operations)
}

// outrunsClock reports whether the ledger's time gains on every clock, so that each placement deadline and switch would soon be in its past.
// An EVM block's timestamp exceeds its parent's by at least a second. intervalMs is a node's word, so it counts only for a devnet.
func outrunsClock(chainID ledger.ChainID, intervalMs uint64) bool {
	return chainID.GetEVMChainNumber() == devnetChainNumber && intervalMs > 0 && intervalMs < ledger.SecondMs
}

// attachCallConditions returns the operations of call, which is about to get its sequence number, with all conditions. It also
// returns its requests for the dead-man switch. It needs the mutex.
func (s *Sender) attachCallConditions(call *traderCall) (operations []ledger.Operation, requests []switchRequest) {
	operations = slices.Clone(call.request.Operations)
	conditions, acceptsConditions := s.getExchangeConditions(operations), call.needsConditions || s.acceptsConditions()
	head, _ := s.heads.GetNewest()
	if head.IntervalMs == 0 && s.verifier != nil { // No client can verify a header on an EVM chain.
		head.IntervalMs = s.verifier.Network().Profile.IntervalMs()
		if s.chainID.IsEVM() { // On any other ledger, a node could withhold the headers to lengthen the deadline.
			head.IntervalMs = cmp.Or(min(s.network.BlockIntervalMs, reportedIntervalMsMax), head.IntervalMs)
		}
	}
	nowMs, isDataLane := s.heads.GetTimeMs(time.Now()), call.request.Lane == protocol.LaneData
	followsClock := acceptsConditions && !outrunsClock(s.chainID, s.network.BlockIntervalMs)
	if followsClock {
		conditions.PlacementDeadline = protocol.NewPlacementDeadline(nowMs, head.IntervalMs)
	}
	// The ledger orders transactions only within a lane.
	conditions.NeedsSwitch = isDataLane && s.expectsSwitch(call.registration, nowMs, head.Height)
	for index := range operations {
		operation, existing, err := protocol.DecodeWithConditions(operations[index].Data)
		if err != nil {
			continue
		}
		if acceptsConditions && existing.IsZero() {
			conditions.NeedsSwitch = conditions.NeedsSwitch && followsClock
			operations[index].Data = conditions.EncodeOperation(operation)
		}
		if delegated, isDelegated := operation.(protocol.Delegated); isDelegated {
			operation = delegated.Operation
		}
		if schedule, isSwitch := operation.(protocol.ScheduleCancelAll); isSwitch {
			request := switchRequest{schedule, call, index}
			if conditions.NeedsSwitch = !request.isRemoval(); isDataLane {
				requests = append(requests, request)
			}
		}
	}
	return operations, requests
}

// expectsSwitch reports whether a switch of the Trader was meant to cover call. height is that of the newest signed header.
// A switch that ends or fails while the call waits still counts, and so does one whose rejection a fork can undo.
func (s *Sender) expectsSwitch(call *callRegistration, nowMs, height uint64) bool {
	if len(s.switchRequests) == 0 {
		return false
	}
	callTimeMs := nowMs - min(nowMs, uint64(time.Since(call.startTime).Milliseconds()))
	for _, node := range s.nodes {
		height = max(height, node.height)
	}
	for _, request := range slices.Backward(s.switchRequests) {
		switch {
		case request.hasFailed() && request.call.callCountAtResolution < call.ordinal:
		case request.Deadline.TimeMs > callTimeMs || request.Height > height:
			return true
		case !request.hasFailed() && !request.isRejected():
			return false
		}
	}
	return false
}

// recordSwitchRequests appends added, and forgets the requests that can no longer count. It needs the mutex.
func (s *Sender) recordSwitchRequests(added []switchRequest) {
	if len(added) == 0 {
		return
	}
	var kept []switchRequest
	for _, request := range s.switchRequests {
		switch {
		case request.hasFailed():
		case request.call.entry.submission.isDone() && !request.isRejected():
			kept = append(kept[:0], request)
		default:
			kept = append(kept, request)
		}
	}
	s.switchRequests = slices.Concat(kept, added)
}
