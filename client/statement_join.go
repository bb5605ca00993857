package client

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
)

var (
	// statementOpening matches the header and the opening balances, which no memo can precede.
	statementOpening = regexp.MustCompile(`\A.*\n((?:[^,\n]*,\d+,opening_balance,[^,\n]*,,.*\n)+)`)
	// closingRow does not match the last line of a memo, which has a quotation mark.
	closingRow = regexp.MustCompile(`\A[^,"]*,\d+,closing_balance,[^,"]*,,[^"]*\z`)
)

// The columns of a statement's balance rows.
const (
	heightColumn  = 1
	assetColumn   = 3
	balanceColumn = 5
)

func splitRows(text []byte) (rows [][]string) {
	for line := range bytes.Lines(text) {
		rows = append(rows, strings.Split(strings.TrimSuffix(string(line), "\n"), ","))
	}
	return rows
}

// statementPart is a statement with its balance rows parsed.
type statementPart struct {
	// head is the header and the opening rows, and movements what follows up to the closing rows.
	head, movements  []byte
	opening, closing [][]string
}

func parseStatement(text []byte) (part statementPart, isValid bool) {
	match := statementOpening.FindSubmatch(text)
	if match == nil {
		return part, false
	}
	end := len(text)
	for end > len(match[0]) {
		start := bytes.LastIndexByte(text[:end-1], '\n') + 1
		if !closingRow.Match(text[start:end]) {
			break
		}
		end = start
	}
	part = statementPart{head: match[0], movements: text[len(match[0]):end], opening: splitRows(match[1]), closing: splitRows(text[end:])}
	return part, end < len(text)
}

// buildAbsentRows returns, with the time, height and type of template, those of rows whose asset others lack. Each must have
// a balance of zero, and every other one the height and balance that it has in others.
func buildAbsentRows(rows, others [][]string, template []string) (absent []byte, isConsistent bool) {
	for _, row := range rows {
		index := slices.IndexFunc(others, func(other []string) bool { return other[assetColumn] == row[assetColumn] })
		switch {
		case index >= 0 && others[index][heightColumn] == row[heightColumn] && others[index][balanceColumn] == row[balanceColumn]:
		case index < 0 && strings.Trim(row[balanceColumn], "0.") == "":
			absent = append(absent, strings.Join(slices.Concat(template[:assetColumn], row[assetColumn:]), ",")+"\n"...)
		default:
			return nil, false
		}
	}
	return absent, true
}

// appendStatement appends later to earlier, which may be nil, without the balances between them. Those must agree. A part
// omits the listed tokens that it does not use, so an absent balance is zero.
func appendStatement(earlier, later []byte) ([]byte, error) {
	if earlier == nil {
		return later, nil
	}
	first, isFirstValid := parseStatement(earlier)
	second, isSecondValid := parseStatement(later)
	if !isFirstValid || !isSecondValid {
		return nil, errors.New("a part of the statement has no opening balances or no closing balances")
	}
	addedOpening, opensConsistently := buildAbsentRows(second.opening, first.closing, first.opening[0])
	addedClosing, closesConsistently := buildAbsentRows(first.closing, second.opening, second.closing[0])
	if !opensConsistently || !closesConsistently {
		return nil, errors.New("a part of the statement does not open with the closing balances of the part before it")
	}
	joined := slices.Insert(earlier[:len(first.head)+len(first.movements)], len(first.head), addedOpening...)
	return append(append(joined, later[len(second.head):]...), addedClosing...), nil
}
