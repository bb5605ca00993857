package exchange

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// isExpired reports whether k has ended in a block with height and timestampMs.
func (k *TradeKey) isExpired(height, timestampMs uint64) bool {
	return k.ExpiryHeight < height || isReached(k.ExpiryTimeMs, timestampMs)
}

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

func (s *State) hasTradeKey(account book.AccountID, key ledger.Address) bool {
	_, found := s.findTradeKey(account, key)
	return found
}

func (s *State) findTradeKey(account book.AccountID, key ledger.Address) (_ TradeKey, found bool) {
	var buffer [protocol.TradeKeysMax]TradeKey
	for _, granted := range s.controls.getPacked(account).appendTradeKeys(buffer[:0]) {
		if granted.Key == key && !granted.isExpired(s.checkpoint.Height, s.timestampMs) {
			return granted, true
		}
	}
	return TradeKey{}, false
}

// Grants iterates over each current trade key with the account that has granted it. It visits every account with controls.
func (s *State) Grants(yield func(key, account ledger.Address) bool) {
	var buffer [protocol.TradeKeysMax]TradeKey
	for account := range book.AccountID(s.controls.records.Len()) {
		for _, granted := range s.controls.getPacked(account).appendTradeKeys(buffer[:0]) {
			if !granted.isExpired(s.checkpoint.Height, s.timestampMs) && !yield(granted.Key, s.accounts.getOwner(account)) {
				return
			}
		}
	}
}

func (x *executor) grantTradeKey(request *protocol.GrantTradeKey) protocol.Reason {
	switch expiryReason := x.validateExpiry(request.Deadline, request.ExpiryHeight); {
	case !x.isValidRecipient(request.Key) || request.Key == x.sender.owner:
		return protocol.ReasonInvalidRecipient
	case request.ExpiryHeight == 0 && request.Deadline.IsZero(): // Every grant ends.
		return protocol.ReasonExpired
	case expiryReason != protocol.ReasonNone:
		return expiryReason
	case x.sender.account == noAccount:
		return protocol.ReasonInsufficientBalance
	}
	grant := TradeKey{Key: request.Key}
	grant.ExpiryHeight, grant.ExpiryTimeMs = x.resolveExpiry(request.Deadline, request.ExpiryHeight)
	if x.chainID.IsEVM() {
		grant.FeeAllowance = cmp.Or(request.FeeAllowance, protocol.DefaultFeeAllowance)
	}
	record := x.controls.get(x.sender.account)
	record.TradeKeys = append(x.deleteTradeKey(record.TradeKeys, grant.Key), grant)
	if len(record.TradeKeys) > protocol.TradeKeysMax {
		return protocol.ReasonTradeKeysFull
	}
	x.controls.set(x.sender.account, record)
	return protocol.ReasonNone
}

func (x *executor) revokeTradeKey(key ledger.Address) protocol.Reason {
	if !x.hasTradeKey(x.sender.account, key) {
		return protocol.ReasonUnknownTradeKey
	}
	record := x.controls.get(x.sender.account)
	record.TradeKeys = x.deleteTradeKey(record.TradeKeys, key)
	x.controls.set(x.sender.account, record)
	return protocol.ReasonNone
}

// applyKeyRotation revokes every grant of owner, because a thief may have made one with the replaced key.
func (x *executor) applyKeyRotation(owner ledger.Address) {
	x.events.OperationCount-- // It is no operation of the exchange.
	account := x.accounts.find(owner)
	if record := x.controls.get(account); x.rules.RotationRevokesGrants && len(record.TradeKeys) > 0 {
		record.TradeKeys = nil
		x.controls.set(account, record)
	}
}

// deleteTradeKey removes excluded and the expired keys from keys.
func (x *executor) deleteTradeKey(keys []TradeKey, excluded ledger.Address) []TradeKey {
	return slices.DeleteFunc(keys, func(granted TradeKey) bool {
		return granted.Key == excluded || granted.isExpired(x.checkpoint.Height, x.timestampMs)
	})
}
