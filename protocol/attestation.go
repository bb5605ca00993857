package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Checkpoint names a block and the exchange state after it.
type Checkpoint struct {
	Height    uint64      `json:"height"`
	BlockHash ledger.Hash `json:"block_hash"`
	StateHash ledger.Hash `json:"state_hash"`
}

// ComputeDigest returns the digest that an attestation of c signs.
func (c Checkpoint) ComputeDigest(chainID ledger.ChainID) ledger.Hash {
	return ledger.ComputeDigest("kaldera/attestation", chainID,
		codec.AppendUint(nil, c.Height), c.BlockHash[:], c.StateHash[:])
}

// AppendCheckpoint appends the encoding of c to buffer.
func AppendCheckpoint(buffer []byte, c Checkpoint) []byte {
	return append(append(codec.AppendUint(buffer, c.Height), c.BlockHash[:]...), c.StateHash[:]...)
}

// ReadCheckpoint reads the result of AppendCheckpoint.
func ReadCheckpoint(reader *codec.Reader) Checkpoint {
	c := Checkpoint{Height: reader.ReadUint()}
	reader.ReadFixed(c.BlockHash[:])
	reader.ReadFixed(c.StateHash[:])
	return c
}

// Attestation is a node's signed statement that a final block leads to a state hash.
type Attestation struct {
	Checkpoint
	ledger.KeySignature
}

// SignCheckpoint returns key's attestation of checkpoint.
func SignCheckpoint(chainID ledger.ChainID, checkpoint Checkpoint, key *ledger.PrivateKey) Attestation {
	signature := key.Sign(checkpoint.ComputeDigest(chainID))
	return Attestation{checkpoint, ledger.KeySignature{Key: key.PublicKey(), Signature: signature}}
}

// Verify reports whether a.Key signed the checkpoint.
func (a Attestation) Verify(chainID ledger.ChainID) bool {
	return a.Key.Verify(a.ComputeDigest(chainID), a.Signature)
}

// AppendTo appends the encoding of a to buffer.
func (a Attestation) AppendTo(buffer []byte) []byte {
	buffer = AppendCheckpoint(buffer, a.Checkpoint)
	return append(append(buffer, a.Key[:]...), a.Signature[:]...)
}

// ReadAttestation reads the result of Attestation.AppendTo. It does not verify the signature.
func ReadAttestation(reader *codec.Reader) (a Attestation) {
	a.Checkpoint = ReadCheckpoint(reader)
	reader.ReadFixed(a.Key[:])
	reader.ReadFixed(a.Signature[:])
	return a
}
