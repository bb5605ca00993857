package ledgersim

import (
	"fmt"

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
			signature := &candidate.signatures[signatureIndex]
			verifier.Add(signature.Key[:], candidate.entry.id[:], signature.Signature[:])
		}
	}
	// The random coefficients of the batch equation do not affect the outcome.
	_, isValid := verifier.Verify(nil)
	for index := range candidates {
		candidate := &candidates[index]
		count := candidate.CountUnverifiedSignatures()
		for signatureIndex, signature := range candidate.signatures[:count] {
			if !isValid[signatureIndex] {
				candidate.refusal = newRefusal(ledger.SubmitUnauthorized, "signature of key %s is invalid", signature.Key)
				break
			}
		}
		candidate.isVerified, isValid = true, isValid[count:]
	}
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

// findOwnSignature returns the first of signatures whose key is in a's authority, or nil.
func (a *account) findOwnSignature(signatures []ledger.KeySignature) *ledger.KeySignature {
	for index := range signatures {
		if _, found := findKeyIndex(a.address, a.authority, signatures[index].Key); found {
			return &signatures[index]
		}
	}
	return nil
}

// findKeyIndex looks key up in authority. A nil authority stands for the one key that sender derives from.
func findKeyIndex(sender ledger.Address, authority *ledger.Authority, key ledger.PublicKey) (index int, found bool) {
	if authority == nil {
		return 0, key.Address() == sender
	}
	return authority.FindKey(key)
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

// matchSigners returns the keys of authority that made signatures, if they reach its threshold.
func matchSigners(
	sender ledger.Address, authority *ledger.Authority, signatures []ledger.KeySignature,
) (ledger.SignerBitmap, *refusal) {
	var signers ledger.SignerBitmap
	if len(signatures) == 0 {
		return signers, newRefusal(ledger.SubmitUnauthorized, "transaction has no signatures")
	}
	for _, signature := range signatures {
		keyIndex, found := findKeyIndex(sender, authority, signature.Key)
		if !found {
			return signers, newRefusal(ledger.SubmitUnauthorized, "key %s is not in the authority of %s",
				signature.Key, sender)
		}
		signers.Add(keyIndex)
	}
	if authority != nil && authority.SumWeight(signers) < authority.Threshold {
		return signers, newRefusal(ledger.SubmitUnauthorized,
			"signatures have weight %d, the threshold is %d", authority.SumWeight(signers), authority.Threshold)
	}
	return signers, nil
}
