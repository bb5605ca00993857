package cosign

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// substituteOffset plus the index of a seat is the key index of that seat's substitute.
const substituteOffset = ledger.AuthorityKeysMax

// SetSubstitutes replaces the substitute keys of custody's seats. It precedes SetBatches, and keeps substitutes.
func (p *Pool) SetSubstitutes(substitutes ledger.Substitutes) {
	if maps.Equal(p.substitutes, substitutes) {
		return
	}
	p.substitutes = substitutes
	for _, entry := range p.entries {
		entry.setSubstitutes(substitutes)
		entry.selectOwnKey(p.keys)
	}
}

// selectOwnKey prefers a seat's own key to a substitute, because its signature cannot be withdrawn.
func (e *entry) selectOwnKey(keys []*ledger.PrivateKey) {
	var selected *ledger.PrivateKey
	var selectedIndex int
	for _, key := range keys {
		index, found := e.findKeyIndex(key.PublicKey())
		if found && (selected == nil || (selectedIndex >= substituteOffset && index < substituteOffset)) {
			selected, selectedIndex = key, index
		}
	}
	if selected == e.ownKey && selectedIndex == e.ownKeyIndex {
		return
	}
	e.ownKey, e.ownKeyIndex, e.ownShare, e.post = selected, selectedIndex, nil, post{}
	for index := range e.batch.Authority.Keys {
		if e.hasCollector(index) {
			e.unsent.Add(index)
		}
	}
}

func (e *entry) getOwnSeat() int { return e.ownKeyIndex % substituteOffset }

// findKeyIndex returns the key index of a seat's own key or of a substitute.
func (t *tally) findKeyIndex(key ledger.PublicKey) (keyIndex int, found bool) {
	seat, found := t.batch.Authority.FindSeat(key, t.substitutes)
	if found && t.batch.Authority.Keys[seat].Key != key {
		return seat + substituteOffset, true
	}
	return seat, found
}

// getKey returns the key at keyIndex, which is zero for a seat without a substitute.
func (t *tally) getKey(keyIndex int) ledger.PublicKey {
	seat := t.batch.Authority.Keys[keyIndex%substituteOffset]
	if keyIndex < substituteOffset {
		return seat.Key
	}
	return t.substitutes[seat.Owner]
}

// setSubstitutes forgets the signatures, posts and verdicts of each substitute that has changed. An unverified share stays,
// because its sender may have seen the change first.
func (t *tally) setSubstitutes(substitutes ledger.Substitutes) {
	for seat, member := range t.batch.Authority.Keys {
		if t.substitutes[member.Owner] != substitutes[member.Owner] {
			delete(t.substituteSignatures, seat)
			t.candidates = slices.DeleteFunc(t.candidates, func(entry candidate) bool {
				return (entry.isVerified || entry.sender.route.isPost()) && entry.keyIndex == seat+substituteOffset
			})
		}
	}
	t.substitutes = substitutes
}

// verifyAllSignatures returns one valid signature of every seat that has sent any, or nil below the threshold.
//
// An owner can withdraw its substitute's signature until the batch executes. With all signatures, the batch
// then loses only that owner's weight.
func (t *tally) verifyAllSignatures(counters *Counters) []ledger.KeySignature {
	// Each iteration gives at least one candidate a verdict.
	for {
		signers := t.signers
		for seat := range t.substituteSignatures {
			signers.Add(seat)
		}
		var selected []*candidate
		claimed := signers
		for index := range t.candidates {
			entry := &t.candidates[index]
			seat := entry.keyIndex % substituteOffset
			if !entry.isVerified && !claimed.Has(seat) && !t.failedSenders[entry.sender] && !t.getKey(entry.keyIndex).IsZero() {
				selected = append(selected, entry)
				claimed.Add(seat)
			}
		}
		if t.batch.Authority.SumWeight(claimed) < t.batch.Authority.Threshold {
			return nil
		}
		if len(selected) == 0 {
			return t.listAllSignatures()
		}
		t.verifyCandidates(selected, counters)
	}
}

func (t *tally) listAllSignatures() []ledger.KeySignature {
	signatures := slices.Clone(t.signatures)
	for _, seat := range slices.Sorted(maps.Keys(t.substituteSignatures)) {
		if !t.signers.Has(seat) {
			signatures = append(signatures, t.substituteSignatures[seat])
		}
	}
	return signatures
}
