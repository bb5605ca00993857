package cosign

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
)

// candidate is a signature as a peer sent it.
type candidate struct {
	sender     *sender
	keyIndex   int
	signature  ledger.Signature
	isVerified bool
	// isStale is set for a direct share that arrived before the current recovery round. It does not count as its
	// sender's attempt in this round, also if it is verified only now.
	isStale bool
}

// tally collects the signatures of one batch. It verifies nothing until the claimed weight reaches
// the threshold, and then only as many signatures as the threshold needs.
type tally struct {
	batch *payout.Batch
	// candidates has at most one entry for each sender, or for each forwarder and key, so a peer cannot
	// displace another's signature.
	candidates []candidate
	// failedSenders have sent an invalid signature, and cause no further verification in this round.
	failedSenders    map[*sender]bool
	hasNewSignatures bool

	// signers, signatures and weight describe the valid signatures of the seats' own keys. A key is in them once.
	signers    ledger.SignerBitmap
	signatures []ledger.KeySignature
	weight     uint64

	substitutes ledger.Substitutes
	// substituteSignatures holds the valid signatures of substitutes, by seat.
	substituteSignatures map[int]ledger.KeySignature
}

func (t *tally) isComplete() bool { return t.weight >= t.batch.Authority.Threshold }

func (t *tally) addCandidate(from *sender, keyIndex int, signature ledger.Signature) {
	if t.isComplete() || keyIndex%substituteOffset >= len(t.batch.Authority.Keys) {
		return
	}
	added := candidate{sender: from, keyIndex: keyIndex, signature: signature}
	index := slices.IndexFunc(t.candidates, func(other candidate) bool {
		return other.sender == from && (from.route != forwarded || other.keyIndex == keyIndex)
	})
	switch {
	case index < 0:
		t.candidates = append(t.candidates, added)
	case from.route == direct && (!t.candidates[index].isVerified || t.candidates[index].isStale):
		t.candidates[index] = added // A repaired peer's share must not wait behind its invalid one.
	default:
		return
	}
	t.hasNewSignatures = true
}

// removeEarlierPost lets signature replace a different one that from has posted. The earlier one is
// verified first, so that an invalid post does not displace a valid one.
func (t *tally) removeEarlierPost(from *sender, signature ledger.Signature, counters *Counters) {
	index := slices.IndexFunc(t.candidates, func(other candidate) bool { return other.sender == from && other.signature != signature })
	if index < 0 || t.isComplete() || t.hasValidSignature(t.candidates[index].keyIndex) {
		return
	}
	if earlier := &t.candidates[index]; !earlier.isVerified && !t.failedSenders[from] {
		t.verifyCandidates([]*candidate{earlier}, counters)
	}
	t.candidates = slices.Delete(t.candidates, index, index+1)
}

// removeInvalidCandidates lets the senders of invalid signatures try again. An unverified post stays,
// because a recovery round does not repeat it.
func (t *tally) removeInvalidCandidates() {
	t.candidates = slices.DeleteFunc(t.candidates, func(entry candidate) bool {
		return t.failedSenders[entry.sender] && (entry.isVerified || !entry.sender.route.isPost())
	})
	for index := range t.candidates {
		t.candidates[index].isStale = t.candidates[index].sender.route == direct
	}
	t.hasNewSignatures = t.hasNewSignatures || len(t.failedSenders) > 0
	clear(t.failedSenders)
}

func (t *tally) hasValidSignature(keyIndex int) bool {
	if keyIndex < substituteOffset {
		return t.signers.Has(keyIndex)
	}
	_, found := t.substituteSignatures[keyIndex-substituteOffset]
	return found
}

func (t *tally) addValidSignature(keyIndex int, signature ledger.Signature) {
	if t.hasValidSignature(keyIndex) {
		return
	}
	if keyIndex >= substituteOffset {
		t.substituteSignatures[keyIndex-substituteOffset] = ledger.KeySignature{Key: t.getKey(keyIndex), Signature: signature}
		return
	}
	key := t.batch.Authority.Keys[keyIndex]
	t.signers.Add(keyIndex)
	t.signatures = append(t.signatures, ledger.KeySignature{Key: key.Key, Signature: signature})
	t.weight += key.Weight
	t.hasNewSignatures = true
}

// verifyThreshold reports whether the valid signatures of the seats' own keys reach the threshold.
func (t *tally) verifyThreshold(counters *Counters) bool {
	// Each iteration gives at least one candidate a verdict.
	for t.hasNewSignatures && !t.isComplete() {
		selected := t.selectCandidates()
		if selected == nil {
			t.hasNewSignatures = false
			break
		}
		t.verifyCandidates(selected, counters)
	}
	return t.isComplete()
}

// selectCandidates returns unverified candidates that complete the threshold if all are valid, or
// nil if there are too few. It uses forwarders and suspects only when the others do not suffice.
func (t *tally) selectCandidates() []*candidate {
	var selected []*candidate
	signers, weight := t.signers, t.weight
	for _, isTrusted := range []bool{true, false} {
		for index := range t.candidates {
			entry := &t.candidates[index]
			if entry.isVerified || entry.sender.isTrusted() != isTrusted || entry.keyIndex >= substituteOffset ||
				signers.Has(entry.keyIndex) || t.failedSenders[entry.sender] {
				continue
			}
			selected = append(selected, entry)
			signers.Add(entry.keyIndex)
			weight += t.batch.Authority.Keys[entry.keyIndex].Weight
			if weight >= t.batch.Authority.Threshold {
				return selected
			}
		}
	}
	return nil
}

// verifyCandidates verifies selected. One invalid signature makes a batch
// verification fall back to single verifications, so untrusted senders stay out of it: a peer can
// force the fallback only once.
func (t *tally) verifyCandidates(selected []*candidate, counters *Counters) {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(selected))
	var batched []*candidate
	for _, entry := range selected {
		key := t.getKey(entry.keyIndex)
		if entry.sender.isTrusted() && !key.IsEVM() {
			verifier.Add(key[:], t.batch.ID[:], entry.signature[:])
			batched = append(batched, entry)
		} else if !t.failedSenders[entry.sender] {
			t.recordVerdict(entry, key.Verify(t.batch.ID, entry.signature), counters)
		}
	}
	_, results := verifier.Verify(nil)
	for index, entry := range batched {
		t.recordVerdict(entry, results[index], counters)
	}
}

func (t *tally) recordVerdict(entry *candidate, isValid bool, counters *Counters) {
	counters.SignaturesVerified++
	entry.isVerified = true
	if !isValid {
		counters.SignaturesInvalid++
		entry.sender.isSuspect = true
		if !entry.isStale {
			t.failedSenders[entry.sender] = true
		}
		return
	}
	t.addValidSignature(entry.keyIndex, entry.signature)
}
