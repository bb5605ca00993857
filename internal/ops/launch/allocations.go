package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// anyAddress matches the forms of both kinds of ledger, but not the first digits of a 0x hash.
const anyAddress = `(?:kal1\w{38}|0x\w{40}\b)`

var (
	addressHeaderPattern = regexp.MustCompile(`(?i)^((owner|trader|wallet|account)[ _]?)?address$`)
	// labelHeaderPattern names the columns that may hold numbers without being a token's column.
	labelHeaderPattern = regexp.MustCompile(`(?i)^(#|no\.?|id|row|index|unnamed: 0)$`)
	leadingZeroPattern = regexp.MustCompile(`^0\d`)
	totalLabelPattern  = regexp.MustCompile(`(?i)^(totals?|sum|grand total):?$`)
	addressPattern     = regexp.MustCompile(`(?i)` + anyAddress)
	// enclosedRowPattern matches an address and a number with only a cell separator between them.
	enclosedRowPattern = regexp.MustCompile(`(?i)` + anyAddress + `[,;\t|]+\d|\d[,;\t|]+` + anyAddress)
)

// LoadAllocations reads token balances from a CSV file with a column "address" and one column for
// each token. decimalSeparator is "." or ","; if it is empty, the file's numbers must determine it.
func LoadAllocations(path string, chainID ledger.ChainID, catalog *protocol.Catalog, decimalSeparator string) ([]protocol.Allocation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load allocations: %w", err)
	}
	defer file.Close()
	allocations, err := decodeAllocations(file, chainID, catalog, decimalSeparator)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return allocations, nil
}

// allocationTable interprets the rows below one header.
type allocationTable struct {
	chainID       ledger.ChainID
	catalog       *protocol.Catalog
	header        row
	addressColumn int
	tokenColumns  []tokenColumn
	format        *numberFormat
	// isOwnerLine marks the line of each address that parseRows has given an allocation.
	isOwnerLine map[int]bool
}

type tokenColumn struct {
	index int
	asset protocol.AssetID
}

func decodeAllocations(input io.Reader, chainID ledger.ChainID, catalog *protocol.Catalog, decimalSeparator string) ([]protocol.Allocation, error) {
	text, header, rows, err := readSpreadsheet(input, func(cells []string) bool {
		return len(cells) > 1 && slices.ContainsFunc(cells, addressHeaderPattern.MatchString)
	})
	if errors.Is(err, errNoHeader) {
		return nil, fmt.Errorf("%w; expected a CSV file with a row such as address,%s",
			err, catalog.Assets[catalog.BondAsset].Symbol)
	}
	if err != nil {
		return nil, err
	}
	table, err := newAllocationTable(catalog, header)
	if err != nil {
		return nil, err
	}
	table.chainID = chainID
	// Files that were joined repeat the header.
	rows = slices.DeleteFunc(rows, func(r row) bool { return slices.EqualFunc(r.cells, header.cells, strings.EqualFold) })
	if err := table.selectFormat(rows, decimalSeparator); err != nil {
		return nil, err
	}
	allocations, err := table.parseRows(rows)
	if err != nil {
		return nil, err
	}
	return allocations, table.checkEveryAddressParsed(text)
}

// checkEveryAddressParsed requires an allocation from each line of text that holds an address. It does not depend on the
// CSV parser, so it finds a dropped holder whatever hid the row.
func (t *allocationTable) checkEveryAddressParsed(text string) error {
	lineNumber := 0
	for line := range strings.Lines(text) {
		lineNumber++
		if t.isOwnerLine[lineNumber] {
			continue
		}
		switch address := addressPattern.FindString(line); {
		case address == "":
		case lineNumber <= t.header.lineNumber:
			return fmt.Errorf("line %d has an address, but the header is on line %d; move the header above every address",
				lineNumber, t.header.lineNumber)
		default:
			return fmt.Errorf("line %d has the address %s, but is not a holder's row; "+
				"check that address, and remove any stray quotation mark on or above that line", lineNumber, address)
		}
	}
	return nil
}

func newAllocationTable(catalog *protocol.Catalog, header row) (*allocationTable, error) {
	table := &allocationTable{catalog: catalog, header: header, isOwnerLine: map[int]bool{}}
	table.addressColumn = slices.IndexFunc(header.cells, addressHeaderPattern.MatchString)
	for index, name := range header.cells {
		asset, err := catalog.FindAsset(name)
		isRepeated := err == nil &&
			slices.ContainsFunc(table.tokenColumns, func(c tokenColumn) bool { return c.asset == asset })
		switch {
		case isRepeated || (index != table.addressColumn && addressHeaderPattern.MatchString(name)):
			return nil, fmt.Errorf("line %d: column %q appears twice", header.lineNumber, name)
		case err == nil && catalog.IsCoin(asset):
			return nil, fmt.Errorf("line %d: %s is a coin, which only a deposit can credit; remove the column",
				header.lineNumber, name)
		case err == nil:
			table.tokenColumns = append(table.tokenColumns, tokenColumn{index, asset})
		}
	}
	if len(table.tokenColumns) == 0 {
		return nil, fmt.Errorf("line %d: no column is named after a token, such as %s",
			header.lineNumber, catalog.Assets[catalog.BondAsset].Symbol)
	}
	return table, nil
}

func (t *allocationTable) selectFormat(rows []row, decimalSeparator string) (err error) {
	if decimalSeparator != "" {
		t.format, err = findNumberFormat(decimalSeparator)
		return err
	}
	var cells []numberCell
	for _, r := range rows {
		for _, column := range t.tokenColumns {
			if text := r.getCell(column.index); strings.ContainsAny(text, ".,") {
				cells = append(cells, numberCell{r.lineNumber, text})
			}
		}
	}
	t.format, err = inferNumberFormat(cells)
	return err
}

func (t *allocationTable) parseRows(rows []row) ([]protocol.Allocation, error) {
	var allocations []protocol.Allocation
	sums := make([]uint64, len(t.catalog.Assets))
	lineNumbersByOwner := make(map[ledger.Address]int, len(rows))
	for _, r := range rows {
		balances, err := t.parseBalances(r)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", r.lineNumber, err)
		}
		text := r.getCell(t.addressColumn)
		if !t.chainID.IsEVM() { // A spreadsheet may capitalize the first letter, and Bech32 forbids mixed case.
			text = strings.ToLower(text)
		}
		owner, err := t.chainID.ParseAddress(text)
		switch {
		case err != nil && slices.ContainsFunc(r.cells, totalLabelPattern.MatchString):
			err = t.checkTotals(r, balances, sums)
		case err == nil && lineNumbersByOwner[owner] != 0:
			err = fmt.Errorf("address %s is also on line %d; merge the rows or remove one", t.chainID.FormatAddress(owner), lineNumbersByOwner[owner])
		case err == nil:
			lineNumbersByOwner[owner] = r.lineNumber
			t.isOwnerLine[r.cellLineNumbers[t.addressColumn]] = true
			allocations = append(allocations, protocol.Allocation{Owner: owner, Balances: balances})
			for asset, amount := range balances {
				sums[asset] = addSaturating(sums[asset], amount)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", r.lineNumber, err)
		}
	}
	if len(allocations) == 0 {
		return nil, fmt.Errorf("no allocation follows the header on line %d", t.header.lineNumber)
	}
	return allocations, nil
}

func (t *allocationTable) parseBalances(r row) ([]uint64, error) {
	if err := cmp.Or(t.checkIgnoredCells(r), t.checkSplitNumbers(r)); err != nil {
		return nil, err
	}
	balances := make([]uint64, len(t.catalog.Assets))
	for _, column := range t.tokenColumns {
		text := r.getCell(column.index)
		if text == "" || text == "-" { // The accounting format shows zero as a dash.
			continue
		}
		normalized := t.format.normalize(text)
		if normalized == "" {
			return nil, fmt.Errorf("%s is %.40q, expected a non-negative number with all of its digits, such as 1234%s5",
				t.header.cells[column.index], text, t.format.decimalSeparator)
		}
		var err error
		balances[column.asset], err = t.catalog.ParseAmount(column.asset, normalized)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", t.header.cells[column.index], err)
		}
	}
	return balances, nil
}

// checkIgnoredCells refuses a number outside the tokens' columns. It is probably an amount under a
// misspelled symbol, or the rest of a number that an unquoted comma split. It also refuses a cell in which
// two stray quotation marks enclose other rows.
func (t *allocationTable) checkIgnoredCells(r row) error {
	if len(r.cells) > len(t.header.cells) {
		return fmt.Errorf("cell %.40q is beyond the header's %d columns; "+
			"name its column, or quote a number that contains the separator",
			r.cells[len(r.cells)-1], len(t.header.cells))
	}
	for index, text := range r.cells {
		name := t.header.cells[index]
		isKnown := index == t.addressColumn || (index == 0 && name == "") ||
			slices.ContainsFunc(t.tokenColumns, func(c tokenColumn) bool { return c.index == index }) ||
			labelHeaderPattern.MatchString(name)
		if !isKnown && t.isAmount(text) {
			return fmt.Errorf("column %.40q holds the number %.40q but is not a token; correct its name or remove it",
				name, text)
		}
		if enclosedRowPattern.MatchString(text) {
			return fmt.Errorf("the quoted cell in column %.40q contains another row; close or remove its quotation mark", name)
		}
	}
	return nil
}

// isAmount reports whether text is a number, alone or followed by an asset's symbol.
func (t *allocationTable) isAmount(text string) bool {
	if index := strings.LastIndexByte(text, ' '); index > 0 {
		if _, err := t.catalog.FindAsset(text[index+1:]); err == nil {
			text = text[:index]
		}
	}
	return pointFormat.normalize(text)+commaFormat.normalize(text) != ""
}

// checkSplitNumbers refuses adjacent cells that are probably one number with an unquoted comma: they form
// a number together, and the second has a leading zero or the row's width differs from the header's.
func (t *allocationTable) checkSplitNumbers(r row) error {
	for _, column := range t.tokenColumns {
		first, second := r.getCell(column.index), r.getCell(column.index+1)
		if r.commaCount == 0 || first == "" || second == "" {
			continue
		}
		joined := first + "," + second
		isNumber := pointFormat.normalize(joined)+commaFormat.normalize(joined) != ""
		isSplit := isNumber && (leadingZeroPattern.MatchString(second) || r.commaCount > t.header.commaCount)
		// A short row is common, so it counts only if the number is in the file's own format.
		if isSplit || r.commaCount < t.header.commaCount && t.format.normalize(joined) != "" {
			return fmt.Errorf("%.40q may be one number or two cells; quote a number that contains a comma, "+
				"or write all %d cells without leading zeros", joined, t.header.commaCount+1)
		}
		if name := t.header.getCell(column.index + 1); labelHeaderPattern.MatchString(name) && t.format.normalize(joined) != "" {
			return fmt.Errorf("%.40q may be one number or two cells; move column %q to the left of the amounts", joined, name)
		}
	}
	return nil
}

func (t *allocationTable) checkTotals(r row, totals, sums []uint64) error {
	for _, column := range t.tokenColumns {
		if asset := column.asset; r.getCell(column.index) != "" && totals[asset] != sums[asset] {
			return fmt.Errorf("the total of %s is %s, but the rows above it sum to %s", t.header.cells[column.index],
				t.catalog.FormatAmount(asset, totals[asset]), t.catalog.FormatAmount(asset, sums[asset]))
		}
	}
	return nil
}
