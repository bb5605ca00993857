package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// applyDelegated makes the account the sender for the rest of the instruction.
func (x *executor) applyDelegated(request *protocol.Delegated) protocol.Reason {
	account := x.accounts.find(request.Account)
	if !protocol.IsDelegable(request.Operation) || !x.hasTradeKey(account, x.sender.owner) {
		return protocol.ReasonNotAuthorized
	}
	x.sender = trader{owner: request.Account, account: account}
	x.triggerSwitchIfDue(account)
	return x.applyOperation(request.Operation)
}

func (x *executor) hasTradeKey(account book.AccountID, key ledger.Address) bool {
	return slices.ContainsFunc(x.controls.get(account).TradeKeys, func(granted TradeKey) bool {
		return granted.Key == key && granted.ExpiryHeight >= x.checkpoint.Height
	})
}

func (x *executor) grantTradeKey(grant TradeKey) protocol.Reason {
	switch {
	case !x.isValidRecipient(grant.Key) || grant.Key == x.sender.owner:
		return protocol.ReasonInvalidRecipient
	case grant.ExpiryHeight < x.checkpoint.Height:
		return protocol.ReasonExpired
	case x.sender.account == noAccount:
		return protocol.ReasonInsufficientBalance
	}
	record := x.controls.get(x.sender.account)
	// append would double the capacity, which at the maximum of accounts wastes 366 MiB.
	record.TradeKeys = slices.Concat(x.listOtherKeys(record.TradeKeys, grant.Key), []TradeKey{grant})
	if len(record.TradeKeys) > protocol.TradeKeysMax {
		return protocol.ReasonTradeKeysFull
	}
	x.storeTradeKeys(record.TradeKeys)
	return protocol.ReasonNone
}

func (x *executor) revokeTradeKey(key ledger.Address) protocol.Reason {
	if !x.hasTradeKey(x.sender.account, key) {
		return protocol.ReasonUnknownTradeKey
	}
	x.storeTradeKeys(x.listOtherKeys(x.controls.get(x.sender.account).TradeKeys, key))
	return protocol.ReasonNone
}

// storeTradeKeys replaces the sender's grants, and reports those that keys lacks.
func (x *executor) storeTradeKeys(keys []TradeKey) {
	record := x.controls.get(x.sender.account)
	for _, previous := range record.TradeKeys {
		if !slices.ContainsFunc(keys, func(kept TradeKey) bool { return kept.Key == previous.Key }) {
			x.events.DeletedGrantKeys = append(x.events.DeletedGrantKeys, previous.Key)
		}
	}
	record.TradeKeys = keys
	x.controls.set(x.sender.account, record)
}

// listOtherKeys returns a copy of keys without excluded and without the expired ones.
func (x *executor) listOtherKeys(keys []TradeKey, excluded ledger.Address) []TradeKey {
	return slices.DeleteFunc(slices.Clone(keys), func(granted TradeKey) bool {
		return granted.Key == excluded || granted.ExpiryHeight < x.checkpoint.Height
	})
}
