package ledger_test

import (
	"math"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

var evmChainID = ledger.FormatEVMChainID(1337, ledger.Address{0xab})

func TestRecoverEVMKeyMatchesTheVectorsOfEIP2098(t *testing.T) {
	var expected ledger.Address
	require.NoError(t, ledger.DecodeHex("address", expected[:], []byte("2e988a386a799f506693793c6a5af6b54dfaabfb")))
	for digestText, signatureText := range map[string]string{
		"a1de988600a42c4b4ab089b619297c17d53cffae5d5120d82d8a92d0bb3b78f2": "68a020a209d3d56c46f38cc50a33f704f4a9a10a59377f8dd762ac66910e9b90" +
			"7e865ad05c4035ab5792787d4a0297a43617ae897930a6fe4d822b8faea52064",
		"ac33ec93c768b669bdb542a85baebaf7342d35fc9ad8fc0bbc1b852c6f8bf021": "9328da16089fcba9bececa81663203989f2df5fe1faa6291a45381c81bd17f76" +
			"939c6d6b623b42da56557e5e734a43dc83345ddfadec52cbe24d0cc64f550793",
	} {
		var digest ledger.Hash
		var signature ledger.Signature
		require.NoError(t, digest.UnmarshalText([]byte(digestText)))
		require.NoError(t, signature.UnmarshalText([]byte(signatureText)))
		key, _ := ledger.RecoverEVMKey(digest, signature)
		require.Equal(t, expected, key.Address())
	}
}

func TestEVMKeyAcceptsOnlyItsOwnSignature(t *testing.T) {
	stored := ledger.NewPrivateKey(ledger.Seed{1})
	require.Equal(t, stored.PublicKey(), stored.DeriveSigningKey("kaldera-1").PublicKey())
	key, digest := stored.DeriveSigningKey(evmChainID), ledger.Hash{7}
	require.Equal(t, ledger.NewEVMPublicKey(key.Address()), key.PublicKey())
	signature := key.Sign(digest)
	if !key.PublicKey().Verify(digest, signature) {
		t.Fatal("the key's own signature is invalid")
	}
	invalid := []ledger.Signature{{}, stored.Sign(digest), key.Sign(ledger.Hash{8}), ledger.NewEVMPrivateKey(ledger.Seed{2}).Sign(digest)}
	for bit := range 8 * len(signature) {
		invalid = append(invalid, signature)
		invalid[len(invalid)-1][bit/8] ^= 1 << (bit % 8)
	}
	for _, modified := range invalid {
		if key.PublicKey().Verify(digest, modified) || ledger.NewEVMPublicKey(ledger.Address{}).Verify(digest, modified) {
			t.Fatalf("signature %x is valid", modified)
		}
	}
}

func TestOnlyAnEVMChainHasDerivedHeaders(t *testing.T) {
	producer := ledger.NewPrivateKey(ledger.Seed{1})
	plain := ledger.Block{Header: ledger.Header{Height: math.MaxUint64, TimestampMs: math.MaxUint64, IntervalMs: math.MaxUint64}}
	derived := plain
	derived.Origin = ledger.Hash{9}
	encoded := ledger.CutSignedHeader(derived.Sign(evmChainID, producer))
	header := require.Value(ledger.VerifyHeader(encoded, evmChainID, producer.PublicKey()))
	require.Equal(t, derived.Header, header)
	require.Equal(t, derived.Origin, header.ComputeHash(evmChainID))
	// The hash does not cover the other fields, so the signature must.
	for index := range encoded {
		encoded[index] ^= 1
		if _, err := ledger.VerifyHeader(encoded, evmChainID, producer.PublicKey()); err == nil {
			t.Fatalf("header with a modified byte %d is valid", index)
		}
		encoded[index] ^= 1
	}
	// The simulator's producer could otherwise sign two bodies under one hash.
	_, err := ledger.VerifyHeader(derived.Sign("eip155-1", producer), "eip155-1", producer.PublicKey())
	require.ErrorContains(t, err, "is not signed by")
	_, err = ledger.VerifyHeader(plain.Sign(evmChainID, producer), evmChainID, producer.PublicKey())
	require.ErrorContains(t, err, "is not signed by")
}
