package ledgersim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// substitute is the key that may sign for an owner's seat in account. The zero value stands for none.
type substitute struct {
	account ledger.Address
	key     ledger.PublicKey
}

// substituteChange records what an executed transaction did to one owner's substitute.
type substituteChange struct {
	owner          ledger.Address
	previous, next substitute
}

func (s *state) storeSubstitute(owner ledger.Address, stored substitute) {
	if stored == (substitute{}) {
		delete(s.substitutes, owner)
	} else {
		s.substitutes[owner] = stored
	}
}

// updateSubstitutes executes the part of a transaction that sets or ends substitutes, and records it in executed.
func (s *state) updateSubstitutes(executed *entry) {
	executed.substituteChanges = nil
	replaceSubstitute := func(owner ledger.Address, next substitute) {
		if previous := s.substitutes[owner]; previous != next {
			executed.substituteChanges = append(executed.substituteChanges, substituteChange{owner, previous, next})
			s.storeSubstitute(owner, next)
		}
	}
	if operation := executed.nextSubstitute; operation != nil {
		replaceSubstitute(executed.Sender, substitute{operation.Account, operation.Key})
	}
	if executed.nextAuthority == nil {
		return
	}
	// Whoever held the sender's previous keys may have named its substitute.
	replaceSubstitute(executed.Sender, substitute{})
	for _, authority := range []*ledger.Authority{executed.authority, executed.nextAuthority} {
		for owner, key := range s.listSubstitutes(executed.Sender, authority) {
			if executed.nextAuthority.EndsSubstitute(executed.authority, owner, key) {
				replaceSubstitute(owner, substitute{})
			}
		}
	}
}

func (s *state) revertSubstitutes(executed *entry) {
	for _, change := range slices.Backward(executed.substituteChanges) {
		s.storeSubstitute(change.owner, change.previous)
	}
}

// listSubstitutes returns the substitutes of the seats of authority, which does or will control account, or nil.
func (s *state) listSubstitutes(account ledger.Address, authority *ledger.Authority) (substitutes ledger.Substitutes) {
	if !authority.HasOwners() {
		return nil
	}
	for _, seat := range authority.Keys {
		if stored, isSet := s.substitutes[seat.Owner]; isSet && stored.account == account {
			if substitutes == nil {
				substitutes = ledger.Substitutes{}
			}
			substitutes[seat.Owner] = stored.key
		}
	}
	return substitutes
}

// appendSubstitutes appends nothing if there are none, so a genesis and a snapshot without them keep their bytes.
func (s *state) appendSubstitutes(buffer []byte) []byte {
	for _, owner := range slices.SortedFunc(maps.Keys(s.substitutes), ledger.Address.Compare) {
		stored := s.substitutes[owner]
		buffer = append(append(append(buffer, owner[:]...), stored.account[:]...), stored.key[:]...)
	}
	return buffer
}

// readSubstitutes reads the result of appendSubstitutes, up to the end of the input.
func (s *state) readSubstitutes(reader *codec.Reader) {
	for reader.Len() > 0 && reader.Err() == nil {
		var owner ledger.Address
		var stored substitute
		reader.ReadFixed(owner[:])
		reader.ReadFixed(stored.account[:])
		reader.ReadFixed(stored.key[:])
		if _, isListed := s.substitutes[owner]; isListed || stored.key.IsZero() {
			reader.Failf("substitute key of %s is zero or listed twice", owner)
		}
		s.substitutes[owner] = stored
	}
}

// substituteSignatureBytes is the memory of one element of substituteSignatures.keys.
const substituteSignatureBytes = 64

// substituteSignatures holds the signatures of a pending transaction that a substitute has signed. An owner can
// withdraw such a signature until the transaction executes, so its signers are derived again after each block.
type substituteSignatures struct {
	// seatKeys holds the seats whose own key has signed.
	seatKeys ledger.SignerBitmap
	// keys holds the substitute that has signed, by the index of its seat.
	keys map[int]ledger.PublicKey
}

// inferSubstitutes lets a fork judge a replayed entry again. A block names only the seats that have signed, so each one
// that has a substitute in current, the state before e, counts only while it keeps that substitute.
func (e *entry) inferSubstitutes(current *state) {
	substitutes := current.listSubstitutes(e.Sender, e.authority)
	if len(substitutes) == 0 {
		return
	}
	signers := e.Signers
	e.Signers = ledger.SignerBitmap{}
	for index, seat := range e.authority.Keys {
		if signers.Has(index) {
			e.addSigner(index, cmp.Or(substitutes[seat.Owner], seat.Key))
		}
	}
}

// updateSigners sets e.Signers from the substitutes in current, and reports whether they reach the threshold.
func (e *entry) updateSigners(current *state) bool {
	if e.substituted == nil {
		return true
	}
	e.Signers = e.substituted.seatKeys
	for index, key := range e.substituted.keys {
		if current.substitutes[e.authority.Keys[index].Owner] == (substitute{e.Sender, key}) {
			e.Signers.Add(index)
		}
	}
	return e.authority.SumWeight(e.Signers) >= e.authority.Threshold
}

// needsSubstitutes reports whether e lacks the threshold without its substitutes' signatures.
//
// A duplicate of such a transaction adds its signatures. Otherwise an owner could submit it first with the bare
// threshold, and then remove it from the mempool by changing its substitute.
func (e *entry) needsSubstitutes() bool {
	return e.substituted != nil && e.authority.SumWeight(e.substituted.seatKeys) < e.authority.Threshold
}
