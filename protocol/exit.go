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

// InspectMemo is InspectOperation for the memo of a deposit. A ledger has no catalog, so the amount and the asset are not checked.
func InspectMemo(memo string) (isExit bool, payee ledger.Address) {
	words, _ := splitMemo(ledger.NormalizeAddressesV1(memo)) // A malformed memo has no words.
	if len(words) < 2 {
		return false, payee
	}
	switch command, arguments := words[0], words[1:]; command {
	case "cancel":
		_, err := parseMemoCancel(arguments)
		return err == nil, payee
	case "withdraw":
		if lastIndex := len(words) - 1; words[lastIndex-1] == "to" {
			address, err := parseMemoAddress(words[lastIndex])
			return err == nil, address
		}
		return true, payee
	default:
		return false, payee
	}
}
