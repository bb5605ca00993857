package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkExchangeID checks that an accepted operation was signed for this exchange.
func (a *Auditor) checkExchangeID(source *operationContext, operation protocol.Operation, id protocol.ExchangeID) {
	isRequired := a.getRegistry().Parameters()[protocol.ExchangeIDRequired] != 0 && a.genesis.EVM == nil &&
		protocol.NeedsExchangeID(operation, source.transaction.Operations)
	if id != protocol.ComputeExchangeID(a.genesis.Custody.Address) && (isRequired || !id.IsZero()) {
		a.addViolation(PromiseDeposits, "an operation of %s with the exchange id %x was accepted", source.transaction.Sender, id)
	}
}

// checkPayeeForm checks that an accepted operation has paid another account only in the form of its ledger, and no predecessor.
func (a *Auditor) checkPayeeForm(source *operationContext, operation protocol.Operation, namesWallet bool) {
	payee, isEVM, parameters := protocol.GetPayee(operation), a.genesis.EVM != nil, a.getRegistry().Parameters()
	isRequired := isEVM && !payee.IsZero() && payee != source.transaction.Sender && parameters.GetRules().RequiresWalletRecipients
	if (isRequired && !namesWallet) || (namesWallet && !isEVM) {
		a.addViolation(PromiseDeposits, "an operation of %s was accepted, although its payee %s lacks the form of this ledger", source.transaction.Sender, payee)
	}
	if _, isWithdrawal := operation.(protocol.Withdraw); isWithdrawal && slices.Contains(a.genesis.Predecessors, payee) {
		a.addViolation(PromiseDeposits, "a withdrawal of %s to the previous custody %s was accepted", source.transaction.Sender, payee)
	}
}

// recordConditions keeps the conditions of an accepted operation that concern its orders.
func (b *expiryBook) recordConditions(cause event.Cause, conditions protocol.Conditions) {
	conditions.ExchangeID, conditions.NamesWallet = protocol.ExchangeID{}, false
	setOrDelete(b.conditions, cause, conditions)
}

// checkPlacement checks that the conditions of its operation allowed a new order.
func (a *Auditor) checkPlacement(order *event.Order) {
	book := &a.Expiries
	conditions := book.conditions[order.Cause]
	if timeMs := conditions.PlacementDeadline.TimeMs; book.hasPassed(timeMs) {
		a.addViolation(PromiseDeposits, "order %d of %s was placed at time_ms %d, after its placement deadline %d", order.ID, order.Owner, book.header.TimestampMs, timeMs)
	}
	if _, isRenewed := book.newSwitches[order.Owner]; conditions.NeedsSwitch && !isRenewed && book.hasPassed(book.Switches[order.Owner].TimeMs) {
		a.addViolation(PromiseDeposits, "order %d of %s was placed after the switch that it needs had triggered", order.ID, order.Owner)
	}
}
