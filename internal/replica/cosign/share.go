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
	// KeyIndex is the index of the signer's key in the batch's authority.
	KeyIndex  uint8
	Signature ledger.Signature
}

// RemoveKeyIndex returns s in the form that a receiver attributes by the signer's key.
func (s *Share) RemoveKeyIndex() protocol.PostedSignature {
	return protocol.PostedSignature{Sequence: s.Sequence, BatchID: s.BatchID, Signature: s.Signature}
}

// AppendTo appends the encoding of s to buffer.
func (s *Share) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint(buffer, s.Sequence), s.BatchID[:]...)
	return append(append(buffer, s.KeyIndex), s.Signature[:]...)
}

// ReadShare reads the result of Share.AppendTo.
func ReadShare(reader *codec.Reader) Share {
	share := Share{Sequence: reader.ReadUint()}
	reader.ReadFixed(share.BatchID[:])
	share.KeyIndex = reader.ReadUint8()
	reader.ReadFixed(share.Signature[:])
	return share
}
