package ledger

import (
	"bytes"
	"encoding/hex"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// PublicKey is an Ed25519 public key, or the result of NewEVMPublicKey. Its text form is lowercase hexadecimal.
type PublicKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 or secp256k1 signature of a digest. Its text form is lowercase hexadecimal.
type Signature [ed25519.SignatureSize]byte

// Seed is the secret from which a PrivateKey derives (RFC 8032).
type Seed [ed25519.SeedSize]byte

// PrivateKey signs digests. Formatting it prints its address, never the secret.
type PrivateKey struct {
	seed   Seed
	public PublicKey
	// account is zero unless the key has replaced the one from which that address derives.
	account Address
	// Exactly one of key and evmKey is set.
	key    ed25519.PrivateKey
	evmKey *secp256k1.PrivateKey
}

// NewPrivateKey derives the Ed25519 key of seed.
func NewPrivateKey(seed Seed) *PrivateKey {
	key := ed25519.NewKeyFromSeed(seed[:])
	return &PrivateKey{seed: seed, public: PublicKey(key[ed25519.SeedSize:]), key: key}
}

// Seed returns the secret.
func (k *PrivateKey) Seed() Seed { return k.seed }

// PublicKey returns the key that verifies k's signatures.
func (k *PrivateKey) PublicKey() PublicKey { return k.public }

// Address returns the account for which k signs: that of its public key, unless k is a result of WithAddress.
func (k *PrivateKey) Address() Address {
	if k.IsSuccessor() {
		return k.account
	}
	return k.PublicKey().Address()
}

// WithAddress returns k as the key of account, whose authority a set_authority operation gives to k.
func (k *PrivateKey) WithAddress(account Address) *PrivateKey {
	successor := *k
	successor.account = account
	return &successor
}

// IsSuccessor reports whether k is a result of WithAddress.
func (k *PrivateKey) IsSuccessor() bool { return !k.account.IsZero() }

// Sign signs a digest made by ComputeDigest.
func (k *PrivateKey) Sign(digest Hash) Signature {
	if k.evmKey != nil {
		return signWithEVMKey(k.evmKey, digest)
	}
	return Signature(ed25519.Sign(k.key, digest[:]))
}

func (k *PrivateKey) String() string { return "private key of " + k.Address().String() }

// Verify reports whether signature is k's signature of digest. For Ed25519 it uses the cofactored equation,
// so it accepts exactly the signatures that batch verification accepts.
func (k PublicKey) Verify(digest Hash, signature Signature) bool {
	if k.IsEVM() {
		recovered, found := RecoverEVMKey(digest, signature)
		return found && recovered == k
	}
	return ed25519.Verify(k[:], digest[:], signature[:])
}

// SignatureChecker is a PublicKey or its Verifier.
type SignatureChecker interface {
	Verify(digest Hash, signature Signature) bool
	String() string
}

// Verifier is an Ed25519 PublicKey with the precomputation that all its verifications share.
type Verifier struct {
	PublicKey
	expanded *ed25519.ExpandedPublicKey
}

// NewVerifier returns the verifier of key, or an error if key is not a point of the curve.
func NewVerifier(key PublicKey) (Verifier, error) {
	expanded, err := ed25519.NewExpandedPublicKey(key[:])
	return Verifier{key, expanded}, err
}

// Verify has the same result as PublicKey.Verify.
func (v Verifier) Verify(digest Hash, signature Signature) bool {
	return ed25519.VerifyExpanded(v.expanded, digest[:], signature[:])
}

// Compare orders keys by their bytes.
func (k PublicKey) Compare(other PublicKey) int { return bytes.Compare(k[:], other[:]) }

// IsZero reports whether k is the zero value, which stands for no key.
func (k PublicKey) IsZero() bool { return k == PublicKey{} }

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return DecodeHex("public key", k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return DecodeHex("signature", s[:], text) }
