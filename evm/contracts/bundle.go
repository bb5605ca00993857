package contracts

import (
	"iter"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// AppendToBundle appends a transaction with one signature to the argument of postBundle. Each byte costs 40 gas, so it
// omits the chain id, and the sender, which follows from the key.
func AppendToBundle(bundle []byte, signed *ledger.SignedTransaction) []byte {
	signature := &signed.Signatures[0]
	bundle = codec.AppendBytes(bundle, signed.Transaction.AppendTo(nil)[ledger.AddressSize:])
	return append(append(bundle, signature.Key[:]...), signature.Signature[:]...)
}

// DecodeBundle iterates over the transactions of bundle. It skips a malformed one, and stops at a malformed length.
func DecodeBundle(chainID ledger.ChainID, bundle []byte) iter.Seq[*ledger.SignedTransaction] {
	return func(yield func(*ledger.SignedTransaction) bool) {
		for reader := codec.NewReader(bundle); reader.Len() > 0; {
			var signature ledger.KeySignature
			fields := reader.ReadBytes("transaction", ledger.TransactionBytesMax)
			reader.ReadFixed(signature.Key[:])
			reader.ReadFixed(signature.Signature[:])
			if reader.Err() != nil {
				return
			}
			sender := signature.Key.Address()
			transaction, err := ledger.DecodeTransaction(slices.Concat(sender[:], fields))
			if err == nil && !yield(&ledger.SignedTransaction{ChainID: chainID, Transaction: *transaction, Signatures: []ledger.KeySignature{signature}}) {
				return
			}
		}
	}
}
