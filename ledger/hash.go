package ledger

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
)

// ChainID names one ledger. Every digest includes it, so a signature is valid on one chain only.
type ChainID string

// Hash is a SHA-256 digest. Its text form is lowercase hexadecimal.
type Hash [sha256.Size]byte

// ComputeDigest hashes a message kind, a chain id and fields, each prefixed with its length.
// Keys sign nothing but such digests, so a signature of one kind is never valid as another.
func ComputeDigest(kind string, chainID ChainID, fields ...[]byte) Hash {
	preimage := codec.AppendBytes(make([]byte, 0, 256), kind)
	preimage = codec.AppendBytes(preimage, chainID)
	hasher := sha256.New()
	for _, field := range fields {
		if preimage = codec.AppendCount(preimage, len(field)); len(field) <= cap(preimage)-len(preimage) {
			preimage = append(preimage, field...)
		} else { // A copy of a long field would cost as much as hashing it.
			hasher.Write(preimage)
			hasher.Write(field)
			preimage = preimage[:0]
		}
	}
	hasher.Write(preimage)
	var digest Hash
	hasher.Sum(digest[:0])
	return digest
}

// IsZero reports whether h is the zero value, which stands for no hash.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return DecodeHex("hash", h[:], text) }

// DecodeHex fills destination from hexadecimal text of exactly that size. Errors name field.
func DecodeHex(field string, destination, text []byte) error {
	if expected := hex.EncodedLen(len(destination)); len(text) != expected {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", field, len(text), expected)
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s is not hexadecimal: %w", field, err)
	}
	return nil
}
