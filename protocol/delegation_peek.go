package protocol

import "github.com/kaldera-market/kaldera/ledger"

// PeekDelegatedAccount returns Delegated.Account if payload starts like that operation. It does not decode or validate the rest.
func PeekDelegatedAccount(payload []byte) (_ ledger.Address, isDelegated bool) {
	const accountOffset = 2
	if len(payload) < accountOffset+ledger.AddressSize || payload[0] != OperationFormatVersion || payload[1] != kindDelegated {
		return ledger.Address{}, false
	}
	return ledger.Address(payload[accountOffset:]), true
}
