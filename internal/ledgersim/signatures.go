package ledgersim

import (
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/kaldera-market/kaldera/ledger"
)

// VerifyCandidates checks all signatures of the candidates in one batch and refuses each candidate
// that has an invalid one. A key of small order, for which anyone can sign, never verifies.
func VerifyCandidates(candidates []Candidate) {
	// By default the library precomputes tables for the first 94 keys, which a larger batch does not use.
	verifier := ed25519.NewBatchVerifierWithCapacity(len(candidates)).ForceNoPublicKeyExpansion()
	for index := range candidates {
		candidate := &candidates[index]
		for signatureIndex := range candidate.CountUnverifiedSignatures() {
			signature, digest := candidate.getSignature(signatureIndex)
			verifier.Add(signature.Key[:], digest[:], signature.Signature[:])
		}
	}
	// The random coefficients of the batch equation do not affect the outcome.
	_, isValid := verifier.Verify(nil)
	for index := range candidates {
		candidate := &candidates[index]
		count := candidate.CountUnverifiedSignatures()
		if invalidIndex := slices.Index(isValid[:count], false); invalidIndex >= 0 {
			signature, _ := candidate.getSignature(invalidIndex)
			candidate.refusal = newRefusal(ledger.SubmitUnauthorized, "signature of key %s is invalid", signature.Key)
		}
		candidate.isVerified, isValid = true, isValid[count:]
	}
}

// getSignature returns one of the signatures that CountUnverifiedSignatures counts, and the digest that it signs.
func (c *Candidate) getSignature(index int) (*ledger.KeySignature, *ledger.Hash) {
	if index < len(c.signatures) {
		return &c.signatures[index], &c.entry.id
	}
	digest := ledger.ComputeKeyProofDigest(c.chainID, c.entry.Sender)
	return &ledger.KeySignature{Key: c.entry.nextSubstitute.Key, Signature: c.entry.nextSubstitute.Proof}, &digest
}

// VerifyPriorityCandidates is VerifyCandidates for those that a key of a priority account has signed,
// which a server lets bypass its queue. Naming such an account as the sender is free, so it checks
// one signature first and stops at the first forgery: an impostor gains one verification.
func VerifyPriorityCandidates(candidates []Candidate) {
	for index := range candidates {
		if proof := candidates[index].priorityProof; proof != nil {
			if !proof.Key.Verify(candidates[index].entry.id, proof.Signature) {
				return
			}
			VerifyCandidates(candidates[index : index+1])
			if candidates[index].refusal != nil {
				return
			}
		}
	}
}

// findOwnSignature returns the first of signatures that counts for a seat of sender's authority, or nil.
func (s *state) findOwnSignature(sender *account, signatures []ledger.KeySignature) *ledger.KeySignature {
	substitutes := s.listSubstitutes(sender.address, sender.authority)
	for index := range signatures {
		if _, found := findSeat(sender.address, sender.authority, substitutes, signatures[index].Key); found {
			return &signatures[index]
		}
	}
	return nil
}

// findSeat is ledger.Authority.FindSeat. A nil authority stands for the one key that sender derives from.
func findSeat(sender ledger.Address, authority *ledger.Authority, substitutes ledger.Substitutes, key ledger.PublicKey) (index int, found bool) {
	if authority == nil {
		return 0, key.Address() == sender
	}
	return authority.FindSeat(key, substitutes)
}

// validateAuthority also rejects a threshold that only keys which can never sign would reach.
func validateAuthority(authority *ledger.Authority) error {
	if err := authority.Validate(); err != nil {
		return err
	}
	var usableWeight uint64
	for _, key := range authority.Keys {
		var point curve.EdwardsPoint
		compressed := curve.CompressedEdwardsY(key.Key)
		_, err := point.SetCompressedY(&compressed)
		if err == nil && compressed.IsCanonicalVartime() && !point.IsSmallOrder() {
			usableWeight += key.Weight
		}
	}
	if usableWeight < authority.Threshold {
		return fmt.Errorf("authority threshold is %d, but its valid Ed25519 keys weigh %d",
			authority.Threshold, usableWeight)
	}
	return nil
}

// matchSigners adds the seats of e.authority for which signatures count to e's signers, and checks the threshold.
//
// An authority with owners ignores unknown keys, and a substitute counts for every seat that has named it. So whatever
// an owner names, it removes only its own weight.
func (e *entry) matchSigners(current *state, signatures []ledger.KeySignature) *refusal {
	if len(signatures) == 0 {
		return newRefusal(ledger.SubmitUnauthorized, "transaction has no signatures")
	}
	otherKeys := map[ledger.PublicKey]bool{}
	for _, signature := range signatures {
		switch index, found := findSeat(e.Sender, e.authority, nil, signature.Key); {
		case found:
			e.addSigner(index, signature.Key)
		case e.authority.HasOwners():
			otherKeys[signature.Key] = true
		default:
			return newRefusal(ledger.SubmitUnauthorized, "key %s is not in the authority of %s", signature.Key, e.Sender)
		}
	}
	if len(otherKeys) > 0 {
		for index, seat := range e.authority.Keys {
			if stored := current.substitutes[seat.Owner]; stored.account == e.Sender && otherKeys[stored.key] {
				e.addSigner(index, stored.key)
			}
		}
	}
	if e.authority != nil && e.authority.SumWeight(e.Signers) < e.authority.Threshold {
		return newRefusal(ledger.SubmitUnauthorized,
			"signatures have weight %d, the threshold is %d", e.authority.SumWeight(e.Signers), e.authority.Threshold)
	}
	return nil
}

// addSigner records that key, the own key of the seat at index or its substitute, has signed.
func (e *entry) addSigner(index int, key ledger.PublicKey) {
	if e.authority != nil && key != e.authority.Keys[index].Key {
		if e.substituted == nil {
			e.substituted = &substituteSignatures{seatKeys: e.Signers, keys: map[int]ledger.PublicKey{}}
			e.memoryBytes += substituteSignatureBytes * len(e.authority.Keys)
		}
		e.substituted.keys[index] = key
	} else if e.substituted != nil {
		e.substituted.seatKeys.Add(index)
	}
	e.Signers.Add(index)
}
