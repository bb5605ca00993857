package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// operatorBalances implements registry.Balances, with an event for each change.
type operatorBalances struct{ *executor }

func (b operatorBalances) Credit(owner ledger.Address, asset protocol.AssetID, amount uint64) {
	b.accounts.creditOwner(owner, asset, amount)
	b.events.OperatorChanges = append(b.events.OperatorChanges,
		event.OperatorChange{Cause: b.cause, Owner: owner, Asset: asset, Amount: amount})
}

func (b operatorBalances) CreditFees(owner ledger.Address, asset protocol.AssetID, amount uint64) {
	b.Credit(owner, asset, amount)
	b.events.OperatorChanges[len(b.events.OperatorChanges)-1].IsFee = true
}

func (b operatorBalances) Debit(owner ledger.Address, asset protocol.AssetID, amount uint64) bool {
	isDebited := b.accounts.tryDebit(b.accounts.find(owner), asset, amount)
	if isDebited {
		b.events.OperatorChanges = append(b.events.OperatorChanges,
			event.OperatorChange{Cause: b.cause, Owner: owner, Asset: asset, Amount: amount, IsDebit: true})
	}
	return isDebited
}
