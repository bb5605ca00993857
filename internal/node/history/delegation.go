package history

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// delegation says that a key has acted for account in one block. Unlike a grant, which anyone can give to any address, the key signed it.
type delegation struct{ account ledger.Address }

func (d *delegation) codeFields(c *coder) { c.codeFixed(d.account[:]) }

// findDelegation returns the first operation of t that its sender was authorized to send for another account.
func (t *Transaction) findDelegation() (_ delegation, found bool) {
	for index := range t.Operations {
		request := &t.Operations[index].Request
		if account, isDelegated := protocol.PeekDelegatedAccount(request.Payload); isDelegated && account != t.Sender &&
			request.Reason != protocol.ReasonNotAuthorized {
			return delegation{account}, true
		}
	}
	return delegation{}, false
}

// FindTradedAccount returns the other account for which key last acted, unless an accepted order of its own has closed since.
func (v *View) FindTradedAccount(key ledger.Address) (account ledger.Address) {
	for position, value := range v.scanSpan(span{table: tableDelegationsByKey, subject: key[:], upper: Newest}) {
		var last delegation
		if !v.decodeValue(value, &last) {
			break
		}
		if !v.hasAcceptedOrder(key, position.Height) {
			return last.account
		}
		break
	}
	return account
}

// HasDelegation reports whether the view has a record that key acted for another account in the block at height.
func (v *View) HasDelegation(key ledger.Address, height uint64) bool {
	_, found := findFirst[delegation](v, span{table: tableDelegationsByKey, subject: key[:], lower: Position{Height: height}, upper: Position{Height: height + 1}})
	return found
}

func (v *View) hasAcceptedOrder(owner ledger.Address, heightMin uint64) bool {
	query := PageQuery{From: Position{Height: heightMin}, Before: Newest, CountMax: 1}
	return len(listPage(v, tableOrdersByOwner, owner[:], query, func(order *Order) bool { return !order.IsRejected }).Records) > 0
}

// FindFunder returns the other account from which key got its first retained funds, unless an accepted order of its own has closed.
func (v *View) FindFunder(key ledger.Address) (funder ledger.Address) {
	query := PageQuery{Before: Newest, IsAscending: true, CountMax: 1}
	deposits := listPage(v, tableDepositsByOwner, key[:], query, func(deposit *Deposit) bool { return deposit.RefundReason == protocol.ReasonNone }).Records
	transfers := listPage[TokenTransfer](v, tableTransfersByOwner, key[:], query, nil).Records
	switch {
	case len(deposits) > 0 && (len(transfers) == 0 || deposits[0].Height <= transfers[0].Height):
		funder = deposits[0].From
	case len(transfers) > 0:
		funder = transfers[0].From
	}
	if funder == key || funder.IsZero() || v.hasAcceptedOrder(key, 0) {
		return ledger.Address{}
	}
	return funder
}
