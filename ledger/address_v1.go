package ledger

import (
	"regexp"
	"strings"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// The flag "i" would also match non-ASCII letters, such as U+212A for "k".
var addressPatternV1 = regexp.MustCompile(`[kK][aA][lL]1[0-9A-Za-z]{38}`)

// NormalizeAddressesV1 replaces each Bech32m address in text by the Bech32 form of the same bytes, which has
// the same length. Rules version 1 accepts both checksums, so its memos and its genesis pass through here.
func NormalizeAddressesV1(text string) string {
	return addressPatternV1.ReplaceAllStringFunc(text, func(address string) string {
		prefix, groups, version, err := bech32.DecodeGeneric(strings.ToLower(address))
		if err != nil || version != bech32.VersionM {
			return address
		}
		normalized, _ := bech32.Encode(prefix, groups) // Decoded groups always encode.
		return normalized
	})
}
