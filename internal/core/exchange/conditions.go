package exchange

import "github.com/kaldera-market/kaldera/protocol"

// isForThisExchange reports whether operation, which has x.conditions, was signed for this exchange and not for its predecessor.
func (x *executor) isForThisExchange(operation protocol.Operation) bool {
	if id := x.conditions.ExchangeID; !id.IsZero() {
		return id == protocol.ComputeExchangeID(x.custody)
	}
	// On an EVM chain, the chain id and so every signature names the contract.
	return x.parameters[protocol.ExchangeIDRequired] == 0 || x.chainID.IsEVM() ||
		!protocol.NeedsExchangeID(operation, x.events.Source.Transactions[x.cause.TransactionIndex].Operations)
}

// hasValidPayeeForm reports whether the account that operation pays was given in a form for which a key can spend on this ledger.
// The command of a deposit's memo needs no such check, because the deriver accepts only the 0x form there.
func (x *executor) hasValidPayeeForm(operation protocol.Operation) bool {
	if x.conditions.NamesWallet {
		return x.chainID.IsEVM()
	}
	payee := protocol.GetPayee(operation)
	return payee.IsZero() || payee == x.sender.owner || !x.rules.RequiresWalletRecipients || !x.chainID.IsEVM()
}

// checkPlacementConditions returns why x.conditions let the sender place no order now, or ReasonNone.
func (x *executor) checkPlacementConditions() protocol.Reason {
	if reason := x.conditions.ValidateTime(x.timestampMs); reason != protocol.ReasonNone {
		return reason
	}
	if x.conditions.NeedsSwitch && x.controls.getPacked(x.sender.account).cancelAllHeight == 0 { // A time implies a height.
		return protocol.ReasonSwitchNotSet
	}
	return protocol.ReasonNone
}
