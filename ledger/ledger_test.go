package ledger_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"
	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const chainID = "test"

var testKey = ledger.NewPrivateKey(ledger.Seed{1})

func newTransaction() ledger.Transaction {
	return ledger.Transaction{
		Sender: testKey.Address(), Lane: 1, Sequence: 300, AuthorityVersion: 2, ExpiryHeight: 9,
		Anchor: ledger.BlockRef{Height: 4, Hash: ledger.Hash{7}},
		Operations: []ledger.Operation{
			{Transfer: &ledger.Transfer{To: ledger.Address{2}, Coin: "COIN", Amount: 1005, Memo: "dépôt"}},
			{Data: []byte{1, 2}},
			{Authority: &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: testKey.PublicKey(), Weight: 1}}}},
		},
	}
}

func newBlock() *ledger.Block {
	included := ledger.IncludedTransaction{Transaction: newTransaction()}
	included.Signers.Add(99)
	return &ledger.Block{Header: ledger.Header{Height: 5, Branch: 1}, Transactions: []ledger.IncludedTransaction{included}}
}

func TestSignedTransactionRoundTrip(t *testing.T) {
	signed := ledger.SignTransaction(chainID, newTransaction(), testKey)
	decoded, err := ledger.DecodeSignedTransaction(signed.Encode())
	if difference := cmp.Diff(signed, decoded); err != nil || difference != "" {
		t.Fatalf("error %v, difference %s", err, difference)
	}
	id, signature := decoded.ComputeID(), decoded.Signatures[0]
	if !ed25519.Verify(signature.Key[:], id[:], signature.Signature[:]) {
		t.Error("the standard library rejects the signature")
	}
	if signature.Key.Verify(decoded.Transaction.ComputeID("other"), signature.Signature) {
		t.Error("the signature is valid on another chain")
	}
}

func TestDigestSeparatesFields(t *testing.T) {
	digests := map[ledger.Hash]bool{
		ledger.ComputeDigest("a", "b", []byte("cd")):             true,
		ledger.ComputeDigest("ab", "", []byte("cd")):             true,
		ledger.ComputeDigest("a", "bc", []byte("d")):             true,
		ledger.ComputeDigest("a", "b", []byte("c"), []byte("d")): true,
	}
	if len(digests) != 4 {
		t.Errorf("4 different messages have %d digests", len(digests))
	}
}

func TestEveryByteOfBlockIsAuthenticated(t *testing.T) {
	block := newBlock()
	encoded := block.Sign(chainID, testKey)
	if decoded, err := ledger.DecodeBlock(encoded); err != nil || !cmp.Equal(block, decoded) {
		t.Fatalf("round trip: error %v, difference %s", err, cmp.Diff(block, decoded))
	}
	if header, err := ledger.VerifyHeader(encoded, chainID, testKey.PublicKey()); err != nil || header != block.Header {
		t.Fatalf("VerifyHeader returned %+v, %v", header, err)
	}
	for index := range encoded {
		corrupted := bytes.Clone(encoded)
		corrupted[index] ^= 1
		_, headerErr := ledger.VerifyHeader(corrupted, chainID, testKey.PublicKey())
		if _, err := ledger.DecodeBlock(corrupted); err == nil && headerErr == nil {
			t.Errorf("a block with byte %d changed is accepted", index)
		}
	}
}

func TestParseAddress(t *testing.T) {
	text := testKey.Address().String()
	for _, valid := range []string{text, strings.ToUpper(text)} {
		if address, err := ledger.ParseAddress(valid); err != nil || address != testKey.Address() {
			t.Errorf("ParseAddress(%q) = %s, %v", valid, address, err)
		}
	}
	for index := range text {
		for _, replacement := range []string{"", "q", "p", "1"} {
			mistyped := text[:index] + replacement + text[index+1:]
			if _, err := ledger.ParseAddress(mistyped); err == nil && mistyped != text {
				t.Errorf("ParseAddress accepts the mistyped %q", mistyped)
			}
		}
	}
}

func TestParseAddressReportsTheLengthInCharacters(t *testing.T) {
	_, err := ledger.ParseAddress(testKey.Address().String() + "\u00a0")
	if err == nil || !strings.Contains(err.Error(), "has 43 characters") {
		t.Errorf("ParseAddress with a trailing no-break space returned %v, expected a length of 43", err)
	}
	if _, err := ledger.ParseAddress(strings.Repeat("é", 42)); err == nil {
		t.Error("ParseAddress accepts 42 non-ASCII characters")
	}
}

func TestAuthorityValidate(t *testing.T) {
	first, second := ledger.WeightedKey{Key: ledger.PublicKey{1}, Weight: 2}, ledger.WeightedKey{Key: ledger.PublicKey{2}, Weight: 3}
	for _, test := range []struct {
		threshold uint64
		keys      []ledger.WeightedKey
		expected  string
	}{
		{5, []ledger.WeightedKey{first, second}, "<nil>"},
		{6, []ledger.WeightedKey{first, second}, "threshold is 6"},
		{0, []ledger.WeightedKey{first}, "threshold is 0"},
		{1, nil, "0 keys"},
		{1, []ledger.WeightedKey{first, first}, "duplicated"},
		{1, []ledger.WeightedKey{second, first}, "ascending"},
		{1, []ledger.WeightedKey{first, {Key: second.Key}}, "weight 0"},
		{1, []ledger.WeightedKey{first, {Key: second.Key, Weight: math.MaxUint64}}, "overflow"},
	} {
		authority := ledger.Authority{Threshold: test.threshold, Keys: test.keys}
		if actual := fmt.Sprint(authority.Validate()); !strings.Contains(actual, test.expected) {
			t.Errorf("Validate(%v) = %s, expected %q", authority, actual, test.expected)
		}
	}
}

// FuzzParseAddress uses its input both as the text and as the bytes of an address.
func FuzzParseAddress(f *testing.F) {
	valid := testKey.Address().String()
	otherPrefix, _ := bech32.Encode("kam", make([]byte, 32))
	for _, text := range []string{valid, strings.ToUpper(valid), "K" + valid[1:], "\u212a" + valid[1:40], otherPrefix} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		address, err := ledger.ParseAddress(text)
		if err == nil && text != address.String() && text != strings.ToUpper(address.String()) {
			t.Fatalf("%q formats again as %q", text, address)
		}
		copy(address[:], text)
		if actual, err := ledger.ParseAddress(address.String()); err != nil || actual != address {
			t.Fatalf("ParseAddress(%q) = %s, %v", address, actual, err)
		}
	})
}

func BenchmarkParseAddress(b *testing.B) {
	text := testKey.Address().String()
	for b.Loop() {
		if _, err := ledger.ParseAddress(text); err != nil {
			b.Fatal(err)
		}
	}
}

func FuzzDecodeSignedTransaction(f *testing.F) {
	f.Add(ledger.SignTransaction(chainID, newTimedTransaction(), testKey).Encode())
	f.Add(ledger.SignTransaction(chainID, newTransaction(), testKey).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if signed, err := ledger.DecodeSignedTransaction(encoded); err == nil && !bytes.Equal(signed.Encode(), encoded) {
			t.Fatalf("%x encodes again as %x", encoded, signed.Encode())
		}
	})
}

// FuzzDecodeBlock uses its input both as a block and as the body under a matching header, which
// takes it past the body hash check.
func FuzzDecodeBlock(f *testing.F) {
	f.Add(newBlockV2(1, 2).Sign(chainID, testKey))
	transaction := newTransaction()
	f.Add(newBlock().Sign(chainID, testKey))
	f.Add(append(transaction.AppendTo([]byte{1}), 1, 1))
	f.Fuzz(func(t *testing.T, input []byte) {
		empty := (&ledger.Block{Header: ledger.Header{BodyHash: sha256.Sum256(input)}}).Encode()
		for _, encoded := range [][]byte{input, codec.AppendBytes(empty[:len(empty)-2], input)} {
			if block, err := ledger.DecodeBlock(encoded); err == nil && !bytes.Equal(block.Encode(), encoded) {
				t.Fatalf("%x encodes again as %x", encoded, block.Encode())
			}
		}
	})
}
