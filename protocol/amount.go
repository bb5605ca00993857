package protocol

import (
	"cmp"
	"fmt"
	"math/bits"
	"strconv"
	"strings"
)

const (
	// AmountMax bounds every amount, price and total supply, so that a sum of up to 15 of them
	// cannot overflow 64 bits.
	AmountMax uint64 = 1 << 60
	// DecimalsMax bounds the decimals of an asset.
	DecimalsMax = 9
	// BasisPointsPerUnit is the denominator of every fraction in the parameters.
	BasisPointsPerUnit = 10_000
)

// ComputeScale returns the number of base units in one whole unit: 10^decimals.
func ComputeScale(decimals uint8) uint64 {
	scale := uint64(1)
	for range decimals {
		scale *= 10
	}
	return scale
}

// ParseAmount converts decimal text such as "12.5" to base units. It never rounds.
func ParseAmount(text string, decimals uint8) (uint64, error) {
	whole, fraction, _ := strings.Cut(text, ".")
	if digits := whole + fraction; digits == "" || strings.Trim(digits, "0123456789") != "" {
		return 0, fmt.Errorf("amount %.40q is not a decimal number such as 12.5", text)
	}
	fraction = strings.TrimRight(fraction, "0")
	if len(fraction) > int(decimals) {
		return 0, fmt.Errorf("amount %.40q has more than %d decimals", text, decimals)
	}
	amount, err := strconv.ParseUint("0"+whole+fraction+strings.Repeat("0", int(decimals)-len(fraction)), 10, 64)
	if err != nil || amount > AmountMax {
		return 0, fmt.Errorf("amount %.40q exceeds the maximum %s", text, FormatAmount(AmountMax, decimals))
	}
	return amount, nil
}

// CountDecimals returns the number of fractional digits of amount, at most DecimalsMax. It stands in
// for an asset's decimals where no catalog is available.
func CountDecimals(amount string) uint8 {
	_, fraction, _ := strings.Cut(amount, ".")
	return uint8(min(len(fraction), DecimalsMax))
}

// FormatAmount converts base units to decimal text with exactly decimals fractional digits.
func FormatAmount(amount uint64, decimals uint8) string {
	digits := strconv.FormatUint(amount, 10)
	if decimals == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, int(decimals)+1-len(digits))) + digits
	pointIndex := len(digits) - int(decimals)
	return digits[:pointIndex] + "." + digits[pointIndex:]
}

// MulDivFloor returns a*b/divisor rounded down, using a 128-bit product. A result above AmountMax
// saturates at AmountMax+1, which no balance can cover.
func MulDivFloor(a, b, divisor uint64) uint64 { return mulAddDiv(a, b, 0, divisor) }

// MulDivCeil is MulDivFloor rounded up.
func MulDivCeil(a, b, divisor uint64) uint64 { return mulAddDiv(a, b, divisor-1, divisor) }

func mulAddDiv(a, b, addend, divisor uint64) uint64 {
	high, low := bits.Mul64(a, b)
	low, carry := bits.Add64(low, addend, 0)
	high += carry
	if high >= divisor {
		return AmountMax + 1
	}
	quotient, _ := bits.Div64(high, low, divisor)
	return min(quotient, AmountMax+1)
}

// CompareRatios compares firstNumerator/firstDenominator with secondNumerator/secondDenominator exactly, like cmp.Compare.
func CompareRatios(firstNumerator, firstDenominator, secondNumerator, secondDenominator uint64) int {
	firstHigh, firstLow := bits.Mul64(firstNumerator, secondDenominator)
	secondHigh, secondLow := bits.Mul64(secondNumerator, firstDenominator)
	return cmp.Or(cmp.Compare(firstHigh, secondHigh), cmp.Compare(firstLow, secondLow))
}
