package cosign

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Share is one signer's signature of one batch.
type Share struct {
	// Sequence is the batch's sequence number. It tells a receiver that does not know the batch
	// whether the share is early or late.
	Sequence uint64
	BatchID  ledger.Hash
	// KeyIndex is the index of the signer's seat in the batch's authority, plus substituteOffset for its substitute.
	KeyIndex  uint8
	Signature ledger.Signature
}

// RemoveKeyIndex returns s in the form that a receiver attributes by the signer's key.
func (s *Share) RemoveKeyIndex() protocol.PostedSignature {
	return protocol.PostedSignature{Sequence: s.Sequence, BatchID: s.BatchID, Signature: s.Signature}
}

// AppendShares appends the encoding of at most BatchesMax shares to buffer.
func AppendShares(buffer []byte, shares []Share) []byte {
	buffer = codec.AppendCount(buffer, len(shares))
	for _, share := range shares {
		buffer = append(codec.AppendUint(buffer, share.Sequence), share.BatchID[:]...)
		buffer = append(append(buffer, share.KeyIndex), share.Signature[:]...)
	}
	return buffer
}

// ReadShares reads the result of AppendShares.
func ReadShares(reader *codec.Reader) []Share {
	shares := make([]Share, reader.ReadCount("shares", BatchesMax))
	for index := range shares {
		share := &shares[index]
		share.Sequence = reader.ReadUint()
		reader.ReadFixed(share.BatchID[:])
		share.KeyIndex = reader.ReadUint8()
		reader.ReadFixed(share.Signature[:])
	}
	return shares
}
