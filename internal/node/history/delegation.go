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
		query := PageQuery{From: Position{Height: position.Height}, Before: Newest, CountMax: 1}
		if own := listPage(v, tableOrdersByOwner, key[:], query, func(order *Order) bool { return !order.IsRejected }); len(own.Records) == 0 {
			return last.account
		}
		break
	}
	return account
}
