package ledger

import (
	"slices"

	"github.com/kaldera-market/kaldera/codec"
)

// SetSubstituteKey lets Key sign for the seat that the sender owns in any authority of Account, besides that seat's
// own key. An owner has at most one substitute, so the operation replaces any earlier one.
//
// The substitute counts from the next block on. It ends with a change of the owner's authority, and with the changes
// of Account's authority that Authority.EndsSubstitute reports.
type SetSubstituteKey struct {
	Account Address
	Key     PublicKey
	// Proof is Key's signature of ComputeKeyProofDigest. Without it, an owner could name another signer's key.
	Proof Signature
}

// ComputeKeyProofDigest returns what a key signs to agree to sign for owner.
func ComputeKeyProofDigest(chainID ChainID, owner Address) Hash {
	return ComputeDigest("kaldera/signing-key", chainID, owner[:])
}

// NewSetSubstituteKey returns the operation with which owner names key as its substitute in account.
func NewSetSubstituteKey(chainID ChainID, account, owner Address, key *PrivateKey) *SetSubstituteKey {
	return &SetSubstituteKey{Account: account, Key: key.PublicKey(), Proof: key.Sign(ComputeKeyProofDigest(chainID, owner))}
}

func (s *SetSubstituteKey) appendTo(buffer []byte) []byte {
	return append(append(append(buffer, s.Account[:]...), s.Key[:]...), s.Proof[:]...)
}

func readSetSubstituteKey(reader *codec.Reader) *SetSubstituteKey {
	operation := new(SetSubstituteKey)
	reader.ReadFixed(operation.Account[:])
	reader.ReadFixed(operation.Key[:])
	reader.ReadFixed(operation.Proof[:])
	if operation.Key.IsZero() {
		reader.Failf("substitute key is zero")
	}
	return operation
}

// Substitutes holds the substitute keys of one account's seats, by owner.
type Substitutes map[Address]PublicKey

// FindSeat returns the index in a.Keys of the seat for which key signs: the seat that has the key, or else the first
// whose owner has named it. So no substitute hides a seat's own key. A transaction's signature also counts for any later
// seat that has named the same substitute.
func (a *Authority) FindSeat(key PublicKey, substitutes Substitutes) (index int, found bool) {
	if index, found = a.FindKey(key); found || len(substitutes) == 0 {
		return index, found
	}
	index = slices.IndexFunc(a.Keys, func(seat WeightedKey) bool {
		substitute, isSet := substitutes[seat.Owner]
		return isSet && substitute == key
	})
	return index, index >= 0
}

// FindOwner returns the index in a.Keys of the seat that owner owns. A nil authority has no seats.
func (a *Authority) FindOwner(owner Address) (index int, found bool) {
	if !a.HasOwners() {
		return 0, false
	}
	index = slices.IndexFunc(a.Keys, func(seat WeightedKey) bool { return seat.Owner == owner })
	return index, index >= 0
}

// EndsSubstitute reports whether the change from previous to a ends owner's substitute key: a gives that key the
// owner's seat, or the seat leaves. previous may be nil.
func (a *Authority) EndsSubstitute(previous *Authority, owner Address, key PublicKey) bool {
	if index, isSeated := a.FindOwner(owner); isSeated {
		return a.Keys[index].Key == key
	}
	_, wasSeated := previous.FindOwner(owner)
	return wasSeated
}

// ListKeys returns the keys of a.Authority, each followed by its seat's substitute if there is one.
func (a *Account) ListKeys() (keys []PublicKey) {
	if a.Authority == nil {
		return nil
	}
	for _, seat := range a.Authority.Keys {
		keys = append(keys, seat.Key)
		if substitute, isSet := a.Substitutes[seat.Owner]; isSet {
			keys = append(keys, substitute)
		}
	}
	return keys
}
