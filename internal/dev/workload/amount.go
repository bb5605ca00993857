package workload

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// Decimals is the precision of every asset of a trace.
	Decimals = 3
	// Unit is the number of base units in one whole unit.
	Unit = 1_000

	// invalidAmount stands for a number that is negative, too precise or too large.
	invalidAmount = protocol.AmountMax + 1
)

var decimalPattern = regexp.MustCompile(`^-?[0-9]*\.?[0-9]+$`)

// Amount is a number of base units whose JSON form is a decimal string.
type Amount uint64

// String returns the shortest decimal form of a.
func (a Amount) String() string {
	return strings.TrimSuffix(strings.TrimRight(protocol.FormatAmount(uint64(a), Decimals), "0"), ".")
}

// MarshalJSON implements json.Marshaler.
func (a Amount) MarshalJSON() ([]byte, error) { return strconv.AppendQuote(nil, a.String()), nil }

// UnmarshalJSON implements json.Unmarshaler. It accepts a decimal number with or without quotes.
// A number that is not an amount decodes to a value above protocol.AmountMax.
func (a *Amount) UnmarshalJSON(encoded []byte) error {
	text := strings.Trim(string(encoded), `"`)
	amount, err := protocol.ParseAmount(text, Decimals)
	if err != nil && decimalPattern.MatchString(text) {
		amount, err = invalidAmount, nil
	}
	*a = Amount(amount)
	return err
}
