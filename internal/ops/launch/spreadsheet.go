package launch

import (
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

const (
	spreadsheetBytesMax = 256 << 20
	titleLinesMax       = 50
	fieldSeparators     = ",;\t|"
)

var (
	errNoHeader = errors.New("found no header row")
	lineEndings = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// row is one non-empty record of a CSV file. Its cells are trimmed, and the last one is not empty.
type row struct {
	lineNumber int
	cells      []string
	// cellLineNumbers holds the line on which each cell begins.
	cellLineNumbers []int
	// commaCount is the number of commas that separate cells, including empty ones at the end.
	commaCount int
}

func (r row) getCell(index int) string {
	if index >= len(r.cells) {
		return ""
	}
	return r.cells[index]
}

// readSpreadsheet reads CSV as spreadsheets save it. The header is the first row that isHeader
// accepts, which also determines the field separator. It skips the titles above that. text is the whole file.
func readSpreadsheet(input io.Reader, isHeader func(cells []string) bool) (text string, header row, rows []row, err error) {
	encoded, err := fileio.ReadBoundedText(input, spreadsheetBytesMax)
	if err != nil {
		return "", row{}, nil, err
	}
	text = lineEndings.Replace(string(encoded))
	for _, separator := range fieldSeparators {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord = separator, -1
		// With tabs, trimming leading space would swallow empty cells.
		reader.TrimLeadingSpace = separator != '\t'
		header, err = findHeader(reader, isHeader)
		if err == nil {
			rows, err = readRemainingRows(reader)
			return text, header, rows, err
		}
	}
	return "", row{}, nil, errNoHeader
}

func findHeader(reader *csv.Reader, isHeader func(cells []string) bool) (header row, err error) {
	// A title may hold a stray quote. In a data row one could hide the rows below it.
	reader.LazyQuotes = true
	defer func() { reader.LazyQuotes = false }()
	for range titleLinesMax {
		header, err = readRow(reader)
		if err != nil || isHeader(header.cells) {
			return header, err
		}
	}
	return row{}, errNoHeader
}

func readRemainingRows(reader *csv.Reader) (rows []row, err error) {
	for {
		next, err := readRow(reader)
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if err != nil {
			return nil, err
		}
		rows = append(rows, next)
	}
}

func readRow(reader *csv.Reader) (row, error) {
	for {
		cells, err := reader.Read()
		if err != nil {
			return row{}, err
		}
		cellCount := 0
		for index, cell := range cells {
			cells[index] = strings.TrimFunc(cell, isInvisible)
			if cells[index] != "" {
				cellCount = index + 1
			}
		}
		if cellCount > 0 {
			lineNumber, _ := reader.FieldPos(0)
			next := row{lineNumber: lineNumber, cells: slices.Clip(cells[:cellCount])}
			for index := range cellCount {
				cellLineNumber, _ := reader.FieldPos(index)
				next.cellLineNumbers = append(next.cellLineNumbers, cellLineNumber)
			}
			if reader.Comma == ',' {
				next.commaCount = len(cells) - 1
			}
			return next, nil
		}
	}
}

func isInvisible(character rune) bool { return unicode.In(character, unicode.White_Space, unicode.Cf) }
