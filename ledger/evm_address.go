package ledger

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/sha3"
)

const evmAddressPrefix = "0x"

// ComputeKeccak returns the hash that the EVM uses.
func ComputeKeccak(input []byte) Hash {
	hasher := sha3.NewLegacyKeccak256()
	hasher.Write(input)
	return Hash(hasher.Sum(nil))
}

// FormatEVM returns the 0x form of a, whose letter case is the checksum of EIP-55.
func (a Address) FormatEVM() string {
	digits := hex.AppendEncode(nil, a[:])
	checksum := ComputeKeccak(digits)
	for index, digit := range digits {
		if digit >= 'a' && checksum[index/2]<<(4*(index%2))&0x80 != 0 {
			digits[index] -= 'a' - 'A'
		}
	}
	return evmAddressPrefix + string(digits)
}

// ParseEVMAddress decodes the 0x form. Text with an upper-case letter must have the checksum of EIP-55.
func ParseEVMAddress(text string) (Address, error) {
	// This error omits text, because api.FormatAccounts would show it as a valid 0x recipient, which no EVM key controls.
	if ledgerAddressPattern.MatchString(text) {
		return Address{}, errors.New("address has the kal form of an Ed25519 key, expected the 0x address of a wallet, which an EVM chain requires")
	}
	digits, hasPrefix := strings.CutPrefix(text, evmAddressPrefix)
	decoded, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(decoded) != AddressSize {
		return Address{}, fmt.Errorf("address %.64q is not 0x and %d hexadecimal digits, which an EVM chain requires", text, 2*AddressSize)
	}
	address := Address(decoded)
	if text != strings.ToLower(text) && text != address.FormatEVM() {
		return Address{}, fmt.Errorf("address %q has an invalid checksum", text)
	}
	return address, nil
}

// ParseAnyAddress decodes the kal form or the 0x form. Use ChainID.ParseRecipient for a recipient.
func ParseAnyAddress(text string) (Address, error) {
	if strings.HasPrefix(text, evmAddressPrefix) {
		return ParseEVMAddress(text)
	}
	return ParseAddress(text)
}

// ParseAddress decodes only the form that the wallets of c show. An address in the other form belongs to another kind of key,
// which cannot spend a payment on c.
func (c ChainID) ParseAddress(text string) (Address, error) {
	if c.IsEVM() {
		return ParseEVMAddress(text)
	}
	return ParseAddress(text)
}

// FormatAddress returns the form that the wallets of c show.
func (c ChainID) FormatAddress(address Address) string {
	if c.IsEVM() {
		return address.FormatEVM()
	}
	return address.String()
}
