package ledgersim

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// refusal is the reason why the mempool does not take a transaction.
type refusal struct {
	code    ledger.SubmitCode
	message string
}

func newRefusal(code ledger.SubmitCode, format string, arguments ...any) *refusal {
	return &refusal{code: code, message: fmt.Sprintf(format, arguments...)}
}

// Candidate is a submitted transaction on its way through the four stages of admission:
//
//	DecodeCandidate, Ledger.ScreenCandidates, VerifyCandidates, Ledger.AdmitCandidates
//
// The first and third need no Ledger and take nearly all the time, so a server runs them in parallel
// outside its lock. Each stage skips the candidates that an earlier one refused.
type Candidate struct {
	chainID    ledger.ChainID
	entry      *entry
	signatures []ledger.KeySignature
	isVerified bool
	isPriority bool
	// priorityProof, in a priority candidate, is a signature that counts in the sender's current authority.
	priorityProof *ledger.KeySignature
	refusal       *refusal
}

// DecodeCandidate decodes a signed transaction for the ledger with the given chain id, coins and profile.
// The candidate keeps encoded.
func DecodeCandidate(chainID ledger.ChainID, coins []ledger.Coin, profile ledger.Profile, encoded []byte) Candidate {
	signed, err := ledger.DecodeSignedTransaction(encoded)
	if err != nil {
		return Candidate{entry: new(entry), refusal: newRefusal(ledger.SubmitMalformed, "%v", err)}
	}
	decoded, err := newEntry(signed.ChainID, coins, profile, &signed.Transaction)
	decoded.encoded = encoded // Data payloads alias it too.
	decoded.memoryBytes += len(signed.Signatures) * (len(ledger.PublicKey{}) + len(ledger.Signature{}))
	candidate := Candidate{chainID: chainID, entry: decoded, signatures: signed.Signatures}
	switch {
	case signed.ChainID != chainID:
		candidate.refusal = newRefusal(ledger.SubmitWrongChain, "chain id is %q, expected %q", signed.ChainID, chainID)
	case err != nil:
		candidate.refusal = newRefusal(ledger.SubmitMalformed, "%v", err)
	case decoded.weightBytes > ledger.OperationsMax*profile.BytesPerWeight():
		candidate.refusal = newRefusal(ledger.SubmitMalformed, "the operations have weight %d, the maximum is %d",
			ledger.SumWeights(signed.Transaction.Operations), ledger.OperationsMax)
	}
	return candidate
}

// CountUnverifiedSignatures returns the number of signatures that VerifyCandidates would check.
func (c *Candidate) CountUnverifiedSignatures() int {
	if c.refusal != nil || c.isVerified {
		return 0
	}
	if c.entry.nextSubstitute != nil {
		return len(c.signatures) + 1 // The key proof.
	}
	return len(c.signatures)
}

// GetMemoryBytes returns the estimated memory of the decoded transaction.
func (c *Candidate) GetMemoryBytes() int { return c.entry.memoryBytes }

// IsPriority reports whether screening found that the named sender is a priority account.
func (c *Candidate) IsPriority() bool { return c.isPriority }

// IsRefused reports whether a stage has refused the transaction.
func (c *Candidate) IsRefused() bool { return c.refusal != nil }

// ID returns the transaction's id.
func (c *Candidate) ID() ledger.Hash { return c.entry.id }

// Sender returns the account that the transaction names as its sender.
func (c *Candidate) Sender() ledger.Address { return c.entry.Sender }

// Anchor returns the transaction's anchor.
func (c *Candidate) Anchor() ledger.BlockRef { return c.entry.Anchor }

func (c *Candidate) getResult() ledger.SubmitResult {
	if c.refusal != nil {
		return ledger.SubmitResult{ID: c.entry.id, Code: c.refusal.code, Message: c.refusal.message}
	}
	return ledger.SubmitResult{ID: c.entry.id, Code: ledger.SubmitAccepted}
}

// Submit offers transactions to the mempool in order and returns one result for each.
func (l *Ledger) Submit(transactions ...*ledger.SignedTransaction) []ledger.SubmitResult {
	candidates := l.copyCandidates(transactions)
	l.ScreenCandidates(candidates)
	VerifyCandidates(candidates)
	return l.AdmitCandidates(candidates)
}

// SubmitTrusted is Submit without the Ed25519 check; the signatures' keys must still carry the
// threshold weight. It is for building a chain from transactions that the caller has just made.
func (l *Ledger) SubmitTrusted(transactions ...*ledger.SignedTransaction) []ledger.SubmitResult {
	return l.admitTrusted(l.copyCandidates(transactions))
}

func (l *Ledger) admitTrusted(candidates []Candidate) []ledger.SubmitResult {
	TrustCandidates(candidates)
	return l.AdmitCandidates(candidates)
}

// TrustCandidates replaces VerifyCandidates for signatures that are known to be valid.
func TrustCandidates(candidates []Candidate) {
	for index := range candidates {
		candidates[index].isVerified = true
	}
}

// copyCandidates goes through the wire form, so that the decoder's limits apply and the mempool
// shares no memory with the caller.
func (l *Ledger) copyCandidates(transactions []*ledger.SignedTransaction) []Candidate {
	candidates := make([]Candidate, len(transactions))
	for index, signed := range transactions {
		candidates[index] = DecodeCandidate(l.state.chainID, l.state.coins, l.options.Profile, signed.Encode())
	}
	return candidates
}
