package protocol

import "github.com/kaldera-market/kaldera/ledger"

// InspectOperation tells a ledger that is short of space what the payload of a data operation does. An exit cancels or withdraws,
// also by ending a trade key or by consuming the sequence number of a refused order. payee is the recipient that a withdrawal names.
func InspectOperation(payload []byte) (isExit bool, payee ledger.Address) {
	operation, _ := DecodeOperation(payload) // A malformed payload is no exit.
	if delegated, isDelegated := operation.(Delegated); isDelegated {
		operation = delegated.Operation
	}
	switch operation := operation.(type) {
	case Withdraw:
		return true, operation.To
	case ReplaceLadder:
		return len(operation.Bids)+len(operation.Asks) == 0, payee
	case CancelOrder, CancelAll, ScheduleCancelAll, RevokeTradeKey, NoOp:
		return true, payee
	default:
		return false, payee
	}
}
