package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// TradeKeysMax is the number of trade-only keys that an account can have at once.
const TradeKeysMax = 8

// GrantTradeKey lets the ledger account Key send Delegated operations for the sender, until Deadline. Granting a
// key again sets its expiry.
type GrantTradeKey struct {
	Key ledger.Address
	// ExpiryHeight is the last block in which the key may trade. With a Deadline, 0 sets no such block.
	ExpiryHeight uint64
	Deadline     Deadline
}

// RevokeTradeKey ends a grant of the sender at once. The account's open orders stay.
type RevokeTradeKey struct{ Key ledger.Address }

// ScheduleCancelAll is the dead-man switch: it cancels all of the sender's orders at Deadline or before the
// operations of block Height, whichever comes first. It replaces the sender's earlier schedule, and its zero value only removes that.
type ScheduleCancelAll struct {
	Height   uint64
	Deadline Deadline
}

// Delegated (sent by a trade-only key) executes Operation for Account.
type Delegated struct {
	Account ledger.Address
	// Operation must satisfy IsDelegable.
	Operation Operation
}

// IsDelegable reports whether a trade-only key may send operation. No such operation names a recipient.
func IsDelegable(operation Operation) bool {
	switch operation.(type) {
	case PlaceOrder, CancelOrder, CancelAll, ReplaceOrder, ReplaceLadder, Swap, ScheduleCancelAll:
		return true
	default:
		return false
	}
}

func (o GrantTradeKey) appendTo(buffer []byte) []byte {
	return codec.AppendUint(append(append(o.Deadline.appendPrefix(buffer), kindGrantTradeKey), o.Key[:]...), o.ExpiryHeight)
}

func (o RevokeTradeKey) appendTo(buffer []byte) []byte {
	return append(append(buffer, kindRevokeTradeKey), o.Key[:]...)
}

func (o ScheduleCancelAll) appendTo(buffer []byte) []byte {
	return codec.AppendUint(append(o.Deadline.appendPrefix(buffer), kindScheduleCancelAll), o.Height)
}

func (o Delegated) appendTo(buffer []byte) []byte {
	return o.Operation.appendTo(append(append(buffer, kindDelegated), o.Account[:]...))
}

func readAddress(reader *codec.Reader) (address ledger.Address) {
	reader.ReadFixed(address[:])
	return address
}
