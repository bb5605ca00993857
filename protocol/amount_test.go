package protocol_test

import (
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/protocol"
)

func TestParseAmount(t *testing.T) {
	for text, expected := range map[string]uint64{"0": 0, "1.005": 1005, ".5": 500, "7.": 7000, "002.50000": 2500} {
		if amount, err := protocol.ParseAmount(text, 3); err != nil || amount != expected {
			t.Errorf("ParseAmount(%q) = %d, %v, expected %d", text, amount, err, expected)
		}
	}
	for expected, texts := range map[string][]string{
		"not a decimal number": {"", ".", "-1", "+1", "1e3", "1,5", "1.2.3", " 1", "1_0"},
		"more than 3 decimals": {"1.0005"},
		"exceeds the maximum":  {"1152921504606846.977", strings.Repeat("9", 30)},
	} {
		for _, text := range texts {
			if _, err := protocol.ParseAmount(text, 3); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("ParseAmount(%q) returned %v, expected %q", text, err, expected)
			}
		}
	}
}

func FuzzParseAmount(f *testing.F) {
	f.Add("12.050", uint8(3))
	f.Fuzz(func(t *testing.T, text string, decimals uint8) {
		decimals %= protocol.DecimalsMax + 1
		amount, err := protocol.ParseAmount(text, decimals)
		if err != nil {
			return
		}
		expected, _ := new(big.Rat).SetString(text)
		if actual, _ := new(big.Rat).SetString(protocol.FormatAmount(amount, decimals)); actual.Cmp(expected) != 0 {
			t.Fatalf("%q with %d decimals parses as %s", text, decimals, actual)
		}
	})
}

func TestMulDivAgreesWithBigIntegers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, divisor := rapid.Uint64().Draw(t, "a"), rapid.Uint64().Draw(t, "b"), rapid.Uint64Min(1).Draw(t, "divisor")
		newInt := func(value uint64) *big.Int { return new(big.Int).SetUint64(value) }
		floor, remainder := new(big.Int).QuoRem(new(big.Int).Mul(newInt(a), newInt(b)), newInt(divisor), new(big.Int))
		ceiling := new(big.Int).Add(floor, big.NewInt(int64(remainder.Sign())))
		for expected, actual := range map[*big.Int]uint64{
			floor: protocol.MulDivFloor(a, b, divisor), ceiling: protocol.MulDivCeil(a, b, divisor),
		} {
			if expected.Cmp(newInt(protocol.AmountMax)) > 0 {
				expected = newInt(protocol.AmountMax + 1)
			}
			if actual != expected.Uint64() {
				t.Fatalf("result is %d, expected %s", actual, expected)
			}
		}
	})
}
