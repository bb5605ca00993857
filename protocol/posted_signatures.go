package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// PostedSignaturesMax is the number of signatures in one PostSignatures. They fit a data operation.
const PostedSignaturesMax = 32

// PostedSignature is the sender's signature of the batch with that custody sequence number and id.
type PostedSignature struct {
	Sequence  uint64
	BatchID   ledger.Hash
	Signature ledger.Signature
}

// PostSignatures (sent by a signing key) publishes its signatures of outstanding batches, so that any
// node can assemble them, and records that the signer had signed them by that block.
type PostSignatures struct{ Signatures []PostedSignature }

func (o PostSignatures) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(append(buffer, kindPostSignatures), len(o.Signatures))
	for _, posted := range o.Signatures {
		buffer = append(codec.AppendUint(buffer, posted.Sequence), posted.BatchID[:]...)
		buffer = append(buffer, posted.Signature[:]...)
	}
	return buffer
}

func readPostSignatures(reader *codec.Reader) PostSignatures {
	signatures := make([]PostedSignature, reader.ReadCount("signatures", PostedSignaturesMax))
	for index := range signatures {
		signatures[index].Sequence = reader.ReadUint()
		reader.ReadFixed(signatures[index].BatchID[:])
		reader.ReadFixed(signatures[index].Signature[:])
	}
	return PostSignatures{Signatures: signatures}
}

// ListPostedSignatures returns the signatures of every PostSignatures in transaction, in order. Like the state
// machine, it accepts them in any lane and at any position.
func ListPostedSignatures(transaction *ledger.Transaction) (signatures []PostedSignature) {
	for index := range transaction.Operations {
		operation, _ := DecodeOperation(transaction.Operations[index].Data)
		if post, isPost := operation.(PostSignatures); isPost {
			signatures = append(signatures, post.Signatures...)
		}
	}
	return signatures
}
