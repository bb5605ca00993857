package ledger

import (
	"bytes"
	"fmt"
	"unicode/utf8"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

const (
	// AddressSize is the length of an address in bytes.
	AddressSize = 20

	addressPrefix     = "kal"
	addressTextLength = 42
)

// Address identifies an account. Its text form is Bech32 (BIP 173) with the prefix "kal".
type Address [AddressSize]byte

// Address returns the address that k controls until the account sets another authority.
// It is the same on every chain.
func (k PublicKey) Address() Address {
	if k.IsEVM() {
		return Address(k[len(evmKeyPrefix):])
	}
	digest := ComputeDigest("ledger/address", "", k[:])
	return Address(digest[:AddressSize])
}

// ParseAddress decodes the text form of an address and verifies its checksum.
func ParseAddress(text string) (Address, error) {
	if address, isValid := decodeLowerCaseAddress(text); isValid {
		return address, nil
	}
	if length := utf8.RuneCountInString(text); length != addressTextLength {
		return Address{}, fmt.Errorf("address %.64q has %d characters, expected %d", text, length, addressTextLength)
	}
	// Four typos can turn a Bech32 checksum into a valid Bech32m checksum, which the library also accepts.
	prefix, groups, version, err := bech32.DecodeGeneric(text)
	if err != nil || version != bech32.Version0 {
		// The library's message suggests the checksum that would make a mistyped address valid.
		return Address{}, fmt.Errorf("address %q has an invalid character or checksum", text)
	}
	if prefix != addressPrefix {
		return Address{}, fmt.Errorf("address %q has prefix %q, expected %q", text, prefix, addressPrefix)
	}
	decoded, err := bech32.ConvertBits(groups, 5, 8, false)
	if err != nil {
		return Address{}, fmt.Errorf("address %q: %w", text, err)
	}
	return Address(decoded), nil
}

// Compare orders addresses by their bytes.
func (a Address) Compare(other Address) int { return bytes.Compare(a[:], other[:]) }

// IsZero reports whether a is the zero value, which stands for no address.
func (a Address) IsZero() bool { return a == Address{} }

func (a Address) String() string {
	text, _ := a.MarshalText() // Encoding fails only for group sizes other than the constants below.
	return string(text)
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) {
	groups, err := bech32.ConvertBits(a[:], 8, 5, true)
	if err != nil {
		return nil, err
	}
	text, err := bech32.Encode(addressPrefix, groups)
	return []byte(text), err
}

// UnmarshalText implements encoding.TextUnmarshaler. It also takes the 0x form, which the API of an EVM network returns.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAnyAddress(string(text))
	return err
}
