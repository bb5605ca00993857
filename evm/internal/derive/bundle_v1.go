package derive

import "github.com/kaldera-market/kaldera/ledger"

// applyBundledV1 is applyBundled for a deployment without reserves. A transaction that does not fit still spends a signature.
func (b *builder) applyBundledV1(signed *ledger.SignedTransaction, paddingBytes *int) (canContinue bool) {
	if !reserveBudget(&b.signatureCount, 1, SignaturesMax) || !VerifySignature(signed.ComputeID(), signed.Signatures[0]) {
		return false
	}
	if b.reserveOperations(&signed.Transaction, paddingBytes) {
		b.includeBundled(&signed.Transaction)
	}
	return true
}
