package launch

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// numberFormat is one convention for writing decimal numbers.
type numberFormat struct {
	decimalSeparator string
	// pattern captures the whole part, with any group separators, the fraction and the exponent.
	pattern *regexp.Regexp
}

var (
	pointFormat = newNumberFormat(".", ",")
	commaFormat = newNumberFormat(",", ".")
)

// newNumberFormat accepts digit groups of three, or the Indian grouping 1,00,000, separated by
// groupSeparator, a space or an apostrophe.
func newNumberFormat(decimalSeparator, groupSeparator string) *numberFormat {
	separator := `[` + groupSeparator + `\p{Zs}'’]`
	whole := fmt.Sprintf(`\d*|[1-9]\d{0,2}(?:%[1]s\d{3})+|[1-9]\d?(?:%[1]s\d{2})+%[1]s\d{3}`, separator)
	pattern := fmt.Sprintf(`^\+?(%s)(?:[%s](\d*))?(?:[eE]([+-]?\d{1,2}))?$`, whole, decimalSeparator)
	return &numberFormat{decimalSeparator, regexp.MustCompile(pattern)}
}

func findNumberFormat(decimalSeparator string) (*numberFormat, error) {
	for _, format := range []*numberFormat{pointFormat, commaFormat} {
		if format.decimalSeparator == decimalSeparator {
			return format, nil
		}
	}
	return nil, fmt.Errorf(`decimal separator is %q, expected "." or ","`, decimalSeparator)
}

// normalize returns text as protocol.ParseAmount reads it, or "" if it is not a number in format f.
func (f *numberFormat) normalize(text string) string {
	match := f.pattern.FindStringSubmatch(text)
	if match == nil || match[1]+match[2] == "" {
		return ""
	}
	if exponent, err := strconv.Atoi(match[3]); err == nil {
		return expandExponent(match[1], match[2], exponent)
	}
	groups := strings.FieldsFunc(match[1], func(character rune) bool { return character < '0' || character > '9' })
	return strings.TrimSuffix(strings.Join(groups, "")+"."+match[2], ".")
}

// expandExponent returns "" unless the digits go beyond the whole part, because a spreadsheet
// saves a long number rounded, such as 123456.789 as 1.23457E+05.
func expandExponent(firstDigit, fraction string, exponent int) string {
	switch {
	case len(firstDigit) != 1 || exponent >= len(fraction):
		return ""
	case exponent < 0:
		return "0." + strings.Repeat("0", -exponent-1) + firstDigit + fraction
	default:
		return firstDigit + fraction[:exponent] + "." + fraction[exponent:]
	}
}

// numberCell is the text of a number and its position in a file.
type numberCell struct {
	lineNumber int
	text       string
}

// inferNumberFormat returns the format that the cells prove, such as pointFormat if one is "12.5".
// It never guesses: without proof, a cell such as "1,234" that has two readings is an error.
func inferNumberFormat(cells []numberCell) (*numberFormat, error) {
	var pointCell, commaCell, ambiguousCell numberCell
	for _, cell := range slices.Backward(cells) {
		switch asPoint, asComma := pointFormat.normalize(cell.text), commaFormat.normalize(cell.text); {
		case asPoint == asComma:
		case asComma == "":
			pointCell = cell
		case asPoint == "":
			commaCell = cell
		default:
			ambiguousCell = cell
		}
	}
	switch {
	case pointCell.text != "" && commaCell.text != "":
		return nil, fmt.Errorf("%.40q on line %d and %.40q on line %d use different decimal separators; use one throughout",
			pointCell.text, pointCell.lineNumber, commaCell.text, commaCell.lineNumber)
	case commaCell.text != "":
		return commaFormat, nil
	case pointCell.text == "" && ambiguousCell.text != "":
		return nil, fmt.Errorf("line %d: %q is ambiguous; pass --decimal-separator . "+
			"to read it as %s, or --decimal-separator , for %s",
			ambiguousCell.lineNumber, ambiguousCell.text, pointFormat.normalize(ambiguousCell.text),
			commaFormat.normalize(ambiguousCell.text))
	}
	return pointFormat, nil
}
