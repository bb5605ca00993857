package ledger

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
)

// The bits of a transaction's flags. Version 1 has only the first.
const (
	flagAnchor = 1 << iota
	flagExpiryTime
)

// BlockRef names one block.
type BlockRef struct {
	Height uint64 `json:"height"`
	Hash   Hash   `json:"hash"`
}

// Transaction is an atomic list of operations by one account.
type Transaction struct {
	Sender Address
	// Lane selects one of the sender's LaneCount sequence numbers.
	Lane uint8
	// Sequence must equal the number of transactions that the lane has executed.
	Sequence uint64
	// AuthorityVersion must equal the number of set_authority operations the sender has executed.
	AuthorityVersion uint64
	// ExpiryHeight is the last height that may include the transaction; 0 never expires.
	ExpiryHeight uint64
	// ExpiryTimeMs is the last timestamp of a block that may include the transaction; 0 never expires.
	// Any other value makes the transaction one of version 2.
	ExpiryTimeMs uint64
	// Anchor, unless its hash is zero, restricts the transaction to descendants of that block.
	Anchor     BlockRef
	Operations []Operation
}

// ComputeID returns the digest that identifies t on chainID and that its signers sign.
func (t *Transaction) ComputeID(chainID ChainID) Hash {
	return ComputeTransactionID(chainID, t.AppendTo(make([]byte, 0, 192)))
}

// ComputeTransactionID is Transaction.ComputeID for the result of Transaction.AppendTo.
func ComputeTransactionID(chainID ChainID, encoded []byte) Hash {
	return ComputeDigest("ledger/transaction", chainID, encoded)
}

// Version returns the first byte of t's signed form.
func (t *Transaction) Version() uint8 {
	if t.ExpiryTimeMs == 0 {
		return Version1
	}
	return Version2
}

// RequiresHeaderV2 reports whether t is invalid in a block of header version 1, whose readers may not be able to decode it.
func (t *Transaction) RequiresHeaderV2() bool {
	for index := range t.Operations {
		if t.Operations[index].requiresHeaderV2() {
			return true
		}
	}
	return t.Version() == Version2
}

// CountTransfers returns how much of a block's transfer cap t uses.
func (t *Transaction) CountTransfers() int {
	count := 0
	for index := range t.Operations {
		if t.Operations[index].Transfer != nil {
			count++
		}
	}
	return count
}

// AppendTo appends the encoding of t to buffer.
func (t *Transaction) AppendTo(buffer []byte) []byte {
	buffer = append(append(buffer, t.Sender[:]...), t.Lane)
	buffer = codec.AppendUint(buffer, t.Sequence)
	buffer = codec.AppendUint(buffer, t.AuthorityVersion)
	buffer = codec.AppendUint(buffer, t.ExpiryHeight)
	flagsIndex := len(buffer)
	buffer = append(buffer, 0)
	if !t.Anchor.Hash.IsZero() {
		buffer[flagsIndex] |= flagAnchor
		buffer = append(codec.AppendUint(buffer, t.Anchor.Height), t.Anchor.Hash[:]...)
	}
	if t.ExpiryTimeMs != 0 {
		buffer[flagsIndex] |= flagExpiryTime
		buffer = codec.AppendUint(buffer, t.ExpiryTimeMs)
	}
	buffer = codec.AppendCount(buffer, len(t.Operations))
	for index := range t.Operations {
		buffer = t.Operations[index].appendTo(buffer)
	}
	return buffer
}

func (t *Transaction) readFrom(reader *codec.Reader, arena *operationArena) {
	lengthBefore := reader.Len()
	reader.ReadFixed(t.Sender[:])
	t.Lane = reader.ReadUint8()
	if t.Lane >= LaneCount {
		reader.Failf("lane is %d, expected less than %d", t.Lane, LaneCount)
	}
	t.Sequence = reader.ReadUint()
	t.AuthorityVersion = reader.ReadUint()
	t.ExpiryHeight = reader.ReadUint()
	t.readOptionalFields(reader)
	t.Operations = arena.allocate(reader.ReadCount("operations", OperationsMax))
	if len(t.Operations) == 0 {
		reader.Failf("transaction has no operations")
	}
	for index := range t.Operations {
		t.Operations[index].readFrom(reader)
	}
	if size := lengthBefore - reader.Len(); size > TransactionBytesMax {
		reader.Failf("transaction has %d bytes, the maximum is %d", size, TransactionBytesMax)
	}
}

func (t *Transaction) readOptionalFields(reader *codec.Reader) {
	flags := reader.ReadUint8()
	if flags > flagAnchor|flagExpiryTime {
		reader.Failf("transaction flags are %d, the maximum is %d", flags, flagAnchor|flagExpiryTime)
	}
	if flags&flagAnchor != 0 {
		t.Anchor.Height = reader.ReadUint()
		reader.ReadFixed(t.Anchor.Hash[:])
		if t.Anchor.Hash.IsZero() {
			reader.Failf("anchor hash is zero")
		}
	}
	if flags&flagExpiryTime != 0 {
		if t.ExpiryTimeMs = reader.ReadUint(); t.ExpiryTimeMs == 0 {
			reader.Failf("expiry_time_ms is 0")
		}
	}
}

// DecodeTransaction decodes the result of Transaction.AppendTo. Data payloads alias encoded.
func DecodeTransaction(encoded []byte) (*Transaction, error) {
	transaction, reader := new(Transaction), codec.NewReader(encoded)
	transaction.readFrom(reader, &operationArena{})
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode transaction: %w", err)
	}
	return transaction, nil
}

// KeySignature is a signature together with the key that made it.
type KeySignature struct {
	Key       PublicKey `json:"key"`
	Signature Signature `json:"signature"`
}

// SignedTransaction is what a sender submits. The signatures are outside the transaction id.
type SignedTransaction struct {
	ChainID     ChainID
	Transaction Transaction
	Signatures  []KeySignature
}

// SignTransaction signs transaction for chainID with each of keys.
func SignTransaction(chainID ChainID, transaction Transaction, keys ...*PrivateKey) *SignedTransaction {
	signed := &SignedTransaction{ChainID: chainID, Transaction: transaction}
	id := signed.ComputeID()
	for _, key := range keys {
		signed.Signatures = append(signed.Signatures, KeySignature{Key: key.PublicKey(), Signature: key.Sign(id)})
	}
	return signed
}

// ComputeID returns the id of the transaction.
func (s *SignedTransaction) ComputeID() Hash { return s.Transaction.ComputeID(s.ChainID) }

// Encode returns the wire form of s.
func (s *SignedTransaction) Encode() []byte {
	buffer := codec.AppendBytes(append(make([]byte, 0, 256), s.Transaction.Version()), s.ChainID)
	buffer = codec.AppendCount(s.Transaction.AppendTo(buffer), len(s.Signatures))
	for _, signature := range s.Signatures {
		buffer = append(append(buffer, signature.Key[:]...), signature.Signature[:]...)
	}
	return buffer
}

// DecodeSignedTransaction decodes the result of Encode. It checks sizes, not signatures.
// Data payloads alias encoded.
func DecodeSignedTransaction(encoded []byte) (*SignedTransaction, error) {
	reader := codec.NewReader(encoded)
	version := reader.ReadUint8()
	checkVersion(reader, "transaction", version)
	signed := &SignedTransaction{ChainID: ChainID(reader.ReadString("chain id", ChainIDBytesMax))}
	signed.Transaction.readFrom(reader, &operationArena{})
	if expected := signed.Transaction.Version(); version != expected {
		reader.Failf("transaction has version %d, but its fields are those of version %d", version, expected)
	}
	signed.Signatures = make([]KeySignature, reader.ReadCount("signatures", AuthorityKeysMax))
	for index := range signed.Signatures {
		reader.ReadFixed(signed.Signatures[index].Key[:])
		reader.ReadFixed(signed.Signatures[index].Signature[:])
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode transaction: %w", err)
	}
	return signed, nil
}
