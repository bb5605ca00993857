package ledger_test

import (
	"bytes"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func newTransactionWithOwners() *ledger.SignedTransaction {
	owner := ledger.Address{3}
	return ledger.SignTransaction(chainID, ledger.Transaction{Sender: owner, Operations: []ledger.Operation{
		{Authority: &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: testKey.PublicKey(), Weight: 1, Owner: owner}}}},
		{Substitute: ledger.NewSetSubstituteKey(chainID, ledger.Address{2}, owner, testKey)},
	}}, testKey)
}

func TestOwnersAndSubstitutesSurviveTheirEncoding(t *testing.T) {
	signed := newTransactionWithOwners()
	require.Equal(t, signed, require.Value(ledger.DecodeSignedTransaction(signed.Encode())))
}

func FuzzDecodeTransactionWithOwners(f *testing.F) {
	f.Add(newTransactionWithOwners().Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if signed, err := ledger.DecodeSignedTransaction(encoded); err == nil && !bytes.Equal(signed.Encode(), encoded) {
			t.Fatalf("%x encodes again as %x", encoded, signed.Encode())
		}
	})
}
