package ledger

import (
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

func compareWithLibrary(t *testing.T, text string) {
	t.Helper()
	prefix, _, version, err := bech32.DecodeGeneric(text)
	isExpectedValid := err == nil && version == bech32.Version0 && prefix == addressPrefix &&
		len(text) == addressTextLength && text == strings.ToLower(text)
	address, isValid := decodeLowerCaseAddress(text)
	if isValid != isExpectedValid || isValid && address.String() != text {
		t.Fatalf("decodeLowerCaseAddress(%q) = %s, %t, expected validity %t", text, address, isValid, isExpectedValid)
	}
}

func FuzzAddressDecoderAgreesWithTheLibrary(f *testing.F) {
	f.Add("kal1fnztqq8za6jtfxzkr4lt76dznvwtfgxlv3us4u", byte('q')) // The checksum is Bech32m.
	for character := range 256 {
		f.Add(Address{byte(character)}.String(), byte(character))
	}
	f.Fuzz(func(t *testing.T, text string, character byte) {
		compareWithLibrary(t, text)
		digest := ComputeDigest("test", "", []byte(text))
		valid := Address(digest[:AddressSize]).String()
		compareWithLibrary(t, valid)
		for index := range valid {
			compareWithLibrary(t, valid[:index]+string([]byte{character})+valid[index+1:])
		}
	})
}
