package payout

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Payout is one transfer that custody owes.
type Payout struct {
	ID   protocol.PayoutID
	Kind protocol.PayoutKind
	// Owner is the trader whose coins are paid, and To the ledger address that receives them.
	Owner  ledger.Address
	To     ledger.Address
	Asset  protocol.AssetID
	Amount uint64
	// Memo is the optional text of a withdrawal.
	Memo string
	// CauseHeight is the block that queued the payout.
	CauseHeight uint64
}

// Batch is one sealed custody transaction: payouts, a rotation or only a checkpoint. It is immutable.
type Batch struct {
	// ID is the transaction id, which the signers sign.
	ID ledger.Hash
	// Transaction names the sequence number, the authority version and the sealing block (Anchor).
	Transaction ledger.Transaction
	// Authority is the authority of that version: the keys whose signatures the ledger requires.
	Authority *ledger.Authority
	// Payouts has one entry for each transfer of Transaction, in order.
	Payouts []Payout
	// Checkpoint, unless it is zero, is the content of Transaction's last operation.
	Checkpoint protocol.Checkpoint
	// Outcomes, unless it is zero, is the content of the operation before that.
	Outcomes protocol.OutcomeCommitment

	// digest is the hash of the encoded batch, for the state hash.
	digest ledger.Hash
	// idPrefixes has the first bytes of each payout's ID, which are much faster to scan than Payouts.
	idPrefixes []uint32
}

// IsRotation reports whether b changes the custody authority.
func (b *Batch) IsRotation() bool {
	return len(b.Payouts) == 0 && b.Transaction.Operations[0].Kind() == ledger.KindSetAuthority
}

// IsCheckpointOnly reports whether b neither pays nor rotates.
func (b *Batch) IsCheckpointOnly() bool { return len(b.Payouts) == 0 && !b.IsRotation() }

// listLimitRefunds returns the limit refunds of b, which precede its other payouts.
func (b *Batch) listLimitRefunds() []Payout {
	if count := len(b.Payouts); count == 0 || b.Payouts[count-1].Kind == protocol.LimitRefund {
		return b.Payouts
	}
	return b.Payouts[:slices.IndexFunc(b.Payouts, func(payout Payout) bool { return payout.Kind != protocol.LimitRefund })]
}
