package ledger

import "strings"

const (
	bech32Alphabet  = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
	bech32GroupBits = 5
	// bech32StateBits is the length of the checksum, and of the state that computes it.
	bech32StateBits = 30
)

// bech32Groups maps a character to its group, or to -1 outside the alphabet.
var bech32Groups = func() (groups [256]int8) {
	for character := range groups {
		groups[character] = int8(strings.IndexByte(bech32Alphabet, byte(character)))
	}
	return groups
}()

// bech32Remainders maps the top group of a checksum state to the sum of the BIP 173 generators that it selects.
var bech32Remainders = func() (remainders [1 << bech32GroupBits]uint32) {
	for group := range remainders {
		for bit, generator := range []uint32{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			remainders[group] ^= generator * uint32(group>>bit&1)
		}
	}
	return remainders
}()

// addressPrefixState is the checksum state after the expanded addressPrefix.
const addressPrefixState = 0x4dd1c95

// decodeLowerCaseAddress reports whether text is a valid address in lower case, and decodes it without allocating.
// The Bech32 library is 12 times slower, and took half of the time of loading a genesis.
func decodeLowerCaseAddress(text string) (address Address, isValid bool) {
	characters, hasPrefix := strings.CutPrefix(text, addressPrefix+"1")
	if !hasPrefix || len(text) != addressTextLength {
		return Address{}, false
	}
	state := uint32(addressPrefixState)
	var pendingBits, pendingBitCount, byteCount uint32
	for index := range len(characters) {
		group := bech32Groups[characters[index]]
		if group < 0 {
			return Address{}, false
		}
		remainder := bech32Remainders[state>>(bech32StateBits-bech32GroupBits)]
		state = (state<<bech32GroupBits|uint32(group))%(1<<bech32StateBits) ^ remainder
		pendingBits = pendingBits<<bech32GroupBits | uint32(group)
		pendingBitCount += bech32GroupBits
		if pendingBitCount >= 8 && byteCount < AddressSize {
			pendingBitCount -= 8
			address[byteCount] = byte(pendingBits >> pendingBitCount)
			byteCount++
		}
	}
	return address, state == 1
}
