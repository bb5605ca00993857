package ledger

import "strings"

// This file decodes the one shape of Bech32 (BIP 173) that an address has. The library that encodes
// addresses takes several times as long, which was a third of a node's start with a million traders
// (journal/snapshots.md). FuzzParseAddress compares the two.

const (
	bech32Alphabet = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
	// bech32GroupBits is the number of bits in one character.
	bech32GroupBits = 5
)

// bech32Groups holds the index of each character in bech32Alphabet, or -1.
var bech32Groups = func() (groups [256]int8) {
	for character := range groups {
		groups[character] = int8(strings.IndexByte(bech32Alphabet, byte(character)))
	}
	return groups
}()

// bech32Checksum is the remainder of a polynomial division. It starts at 1, and is 1 after valid text.
type bech32Checksum uint32

func (c bech32Checksum) addGroup(group byte) bech32Checksum {
	next := c&0x1ffffff<<bech32GroupBits ^ bech32Checksum(group)
	for bit, generator := range [...]bech32Checksum{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
		next ^= generator * (c >> (25 + bit) & 1)
	}
	return next
}

var addressPrefixChecksum = computePrefixChecksum(addressPrefix)

func computePrefixChecksum(prefix string) bech32Checksum {
	checksum := bech32Checksum(1)
	for _, character := range []byte(prefix) {
		checksum = checksum.addGroup(character >> bech32GroupBits)
	}
	checksum = checksum.addGroup(0)
	for _, character := range []byte(prefix) {
		checksum = checksum.addGroup(character & (1<<bech32GroupBits - 1))
	}
	return checksum
}

// decodeAddressData decodes the lower-case characters that follow the separator of an address.
func decodeAddressData(data string) (address Address, isValid bool) {
	checksum, bits, bitCount, byteCount := addressPrefixChecksum, 0, 0, 0
	for index := range len(data) {
		group := int(bech32Groups[data[index]])
		if group < 0 {
			return Address{}, false
		}
		checksum = checksum.addGroup(byte(group))
		bits, bitCount = bits<<bech32GroupBits|group, bitCount+bech32GroupBits
		if bitCount >= 8 && byteCount < AddressSize {
			bitCount -= 8
			address[byteCount] = byte(bits >> bitCount)
			byteCount++
		}
	}
	return address, checksum == 1
}
