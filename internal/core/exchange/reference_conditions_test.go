package exchange_test

import (
	"maps"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// conditionalOperation stands for the payload of an operation with conditions.
type conditionalOperation struct {
	protocol.Operation
	conditions protocol.Conditions
}

func (r *reference) applyConditionalOperation(sender ledger.Address, operation conditionalOperation) bool {
	if id := operation.conditions.ExchangeID; !id.IsZero() && id != protocol.ExchangeID(r.genesis.Custody.Address[:8]) {
		return false
	}
	r.conditions = operation.conditions
	defer func() { r.conditions = protocol.Conditions{} }()
	return r.applyOperation(sender, operation.Operation)
}

// mayPay reports whether the current operation of sender names payee in the form of the ledger.
func (r *reference) mayPay(sender, payee ledger.Address) bool {
	if r.genesis.EVM == nil {
		return !r.conditions.NamesWallet
	}
	return r.conditions.NamesWallet || payee == sender
}

// setSwitch replaces r.hasSwitch instead of modifying it, because clones share it. No switch triggers during a test.
func (r *reference) setSwitch(sender ledger.Address, request protocol.ScheduleCancelAll) bool {
	hasSwitch := map[ledger.Address]bool{}
	maps.Copy(hasSwitch, r.hasSwitch)
	hasSwitch[sender], r.hasSwitch = request.Height != 0, hasSwitch
	return true
}

// isTooLate reports whether the operation of sender may only cancel.
func (r *reference) isTooLate(sender ledger.Address) bool {
	deadline := r.conditions.PlacementDeadline
	return (!deadline.IsZero() && deadline.TimeMs <= r.timestampMs) || (r.conditions.NeedsSwitch && !r.hasSwitch[sender] && !r.isClockAhead())
}

func (r *reference) isClockAhead() bool {
	deadline := r.conditions.PlacementDeadline
	return deadline.TimeMs > r.timestampMs+deadline.DurationMs+60_000
}

// drawConditionalTransaction is drawTransaction, but sometimes adds conditions or sets a switch.
func (g operationGenerator) drawConditionalTransaction(network *testNetwork) (ledger.Address, protocol.Operation) {
	if drawFrom(g.T, "sets a switch", false, false, false, false, false, false, false, false, false, true) {
		return replaytest.TraderAddress(drawFrom(g.T, "account", 0, 1)), protocol.ScheduleCancelAll{Height: drawFrom[uint64](g.T, "height", 900, 900, 0)}
	}
	sender, operation := g.drawTransaction(network)
	if _, isRotation := operation.(keyRotation); isRotation || drawFrom(g.T, "has no conditions", true, true, false) {
		return sender, operation
	}
	ownID := protocol.ComputeExchangeID(network.genesis.Custody.Address)
	clockErrorMs := drawFrom[int64](g.T, "clock error", 0, -9_999, -10_000, -50_000, 60_000, 60_001)
	return sender, conditionalOperation{operation, protocol.Conditions{
		ExchangeID:        drawFrom(g.T, "exchange id", ownID, ownID, ownID, protocol.ExchangeID{}, protocol.ExchangeID{1}),
		PlacementDeadline: protocol.NewPlacementDeadline(uint64(int64(network.NextTimestampMs())+clockErrorMs), 250),
		NeedsSwitch:       drawFrom(g.T, "needs a switch", false, true),
		NamesWallet:       drawFrom(g.T, "names a wallet", false, true),
	}}
}
