package protocol

import (
	"math"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// TradeKeysMax is the number of trade-only keys that an account can have at once.
const TradeKeysMax = 8

// DefaultFeeAllowance is the GrantTradeKey.FeeAllowance of a grant that states none. It has the price of about 100 million gas.
const DefaultFeeAllowance = 10_000

// GrantTradeKey lets the ledger account Key send Delegated operations for the sender, until Deadline. Granting a
// key again sets its expiry and its FeeAllowance.
type GrantTradeKey struct {
	Key ledger.Address
	// ExpiryHeight is the last block in which the key may trade. With a Deadline, 0 sets no such block.
	ExpiryHeight uint64
	Deadline     Deadline
	// FeeAllowance is how often the account pays OperationFee for the key's operations on an EVM chain. Anyone may relay those, so it
	// bounds what a thief of the key collects. 0 stands for DefaultFeeAllowance.
	FeeAllowance uint32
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
	kind := byte(kindGrantTradeKey)
	if o.FeeAllowance != 0 {
		kind = kindGrantWithFees
	}
	if buffer = codec.AppendUint(append(append(o.Deadline.appendPrefix(buffer), kind), o.Key[:]...), o.ExpiryHeight); o.FeeAllowance == 0 {
		return buffer
	}
	return codec.AppendUint(buffer, uint64(o.FeeAllowance))
}

func readGrant(reader *codec.Reader, kind uint8, deadline Deadline) GrantTradeKey {
	grant := GrantTradeKey{Key: readAddress(reader), ExpiryHeight: reader.ReadUint(), Deadline: deadline}
	if kind == kindGrantWithFees {
		allowance := reader.ReadUint()
		if grant.FeeAllowance = uint32(allowance); allowance == 0 || allowance > math.MaxUint32 {
			reader.Failf("fee allowance is %d, expected 1 to %d", allowance, uint32(math.MaxUint32))
		}
	}
	return grant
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
