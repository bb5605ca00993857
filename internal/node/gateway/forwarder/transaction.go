package forwarder

import (
	"crypto/sha256"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// The memory of a held transaction, besides its encoding.
const (
	entryOverheadBytes     = 768
	operationOverheadBytes = 128
)

// quoteWorkBytes is the difference in size between a replacement and a typical quote.
const quoteWorkBytes = 17

// Transaction is a decoded submission. Only IsPostponed changes once it is submitted.
type Transaction struct {
	ID     ledger.Hash
	Signed *ledger.SignedTransaction
	// IsUrgent is the result of api.IsUrgent.
	IsUrgent bool
	// EncodedBytes is the size of the signed form.
	EncodedBytes int
	// WorkBytes is EncodedBytes with each quote of a ladder counted as a replacement, which costs a signer as much.
	WorkBytes int
	// IsPostponed is set by Options.CheckTransaction with a refusal that a later block will end. The Forwarder treats that like a
	// full mempool, and repeats the check before each submission until it passes.
	IsPostponed bool
	// digest covers the signatures too.
	digest ledger.Hash
	// hasValidSignatures is set by verifyBatch.
	hasValidSignatures bool
}

// DecodeTransaction decodes the result of ledger.SignedTransaction.Encode, which it keeps.
func DecodeTransaction(encoded []byte) (*Transaction, error) {
	signed, err := ledger.DecodeSignedTransaction(encoded)
	if err != nil {
		return nil, err
	}
	return &Transaction{
		ID: signed.ComputeID(), Signed: signed, IsUrgent: api.IsUrgent(signed.Transaction.Operations),
		digest: sha256.Sum256(encoded), EncodedBytes: len(encoded),
		WorkBytes: len(encoded) + quoteWorkBytes*countFurtherQuotes(signed.Transaction.Operations),
	}, nil
}

// countFurtherQuotes returns the quotes of the ladders among operations, less one for each ladder.
func countFurtherQuotes(operations []ledger.Operation) (count int) {
	const quoteBytesMin = 2 // A malformed ladder can declare more quotes than it holds.
	for index := range operations {
		payload := operations[index].Data
		count += min(ledger.ComputeWeight(payload)-1, len(payload)/quoteBytesMin)
	}
	return count
}

// GetMemoryBytes estimates the memory that t takes while a Forwarder holds it.
func (t *Transaction) GetMemoryBytes() int {
	return entryOverheadBytes + 2*t.EncodedBytes + operationOverheadBytes*len(t.Signed.Transaction.Operations)
}

// CountSignatures returns the cost of verifying t, which is at least 1.
func (t *Transaction) CountSignatures() int { return max(1, len(t.Signed.Signatures)) }

// verifySignatures returns the refusal that the ledger would give whatever its state, or the zero value.
// One invalid signature would make the ledger's leader verify its whole batch a second time.
func (t *Transaction) verifySignatures(chainID ledger.ChainID) ledger.SubmitResult {
	refuse := func(code ledger.SubmitCode, format string, arguments ...any) ledger.SubmitResult {
		return ledger.SubmitResult{ID: t.ID, Code: code, Message: fmt.Sprintf(format, arguments...)}
	}
	if t.Signed.ChainID != chainID {
		return refuse(ledger.SubmitWrongChain, "transaction is for chain %q, expected %q", t.Signed.ChainID, chainID)
	}
	if len(t.Signed.Signatures) == 0 {
		return refuse(ledger.SubmitUnauthorized, "transaction has no signatures")
	}
	for _, signature := range t.Signed.Signatures {
		if !t.hasValidSignatures && !signature.Key.Verify(t.ID, signature.Signature) {
			return refuse(ledger.SubmitUnauthorized, "signature of key %s is invalid", signature.Key)
		}
	}
	return ledger.SubmitResult{}
}

// slot is a position that at most one transaction can take on the ledger.
type slot struct {
	sender   ledger.Address
	lane     uint8
	sequence uint64
}

func (t *Transaction) getSlot() slot {
	return slot{t.Signed.Transaction.Sender, t.Signed.Transaction.Lane, t.Signed.Transaction.Sequence}
}

// laneKey identifies the transactions that one key signed for one lane of an account.
type laneKey struct {
	sender ledger.Address
	lane   uint8
	signer ledger.PublicKey
}

// getLaneKey requires that verifySignatures has accepted t.
func (t *Transaction) getLaneKey() laneKey {
	return laneKey{t.Signed.Transaction.Sender, t.Signed.Transaction.Lane, t.Signed.Signatures[0].Key}
}
