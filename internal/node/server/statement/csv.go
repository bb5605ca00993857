package statement

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var columnNames = []string{
	"time", "height", "type", "asset", "amount", "balance", "market", "price", "counterparty", "reference", "transaction_id", "memo",
}

// EncodeCSV returns the opening balance of each asset, the movements and the closing balances. It omits the listed
// tokens that the account did not have in the period.
func (s *Statement) EncodeCSV(chainID ledger.ChainID, catalog *protocol.Catalog) []byte {
	var encoded bytes.Buffer
	writeRow := func(cells ...string) {
		encoded.WriteString(strings.Join(cells, ",") + strings.Repeat(",", len(columnNames)-len(cells)) + "\n")
	}
	var isUsed [protocol.AssetsMax]bool
	for asset, amount := range s.opening {
		isUsed[asset] = amount > 0
	}
	for index := range s.movements {
		isUsed[s.movements[index].asset] = true
	}
	writeBalances := func(kind string, timeMs, height uint64, totals Totals) {
		for asset := range protocol.AssetID(len(catalog.Assets)) {
			if catalog.Assets[asset].IsListed() && !isUsed[asset] {
				continue
			}
			writeRow(formatTime(timeMs), strconv.FormatUint(height, 10), kind, catalog.Assets[asset].Symbol, "",
				catalog.FormatAmount(asset, totals[asset]))
		}
	}
	writeRow(columnNames...)
	writeBalances("opening_balance", s.FromMs, s.openingHeight, s.opening)
	for index := range s.movements {
		writeRow(s.movements[index].formatCells(chainID, catalog)...)
	}
	writeBalances("closing_balance", s.ToMs, s.closingHeight, s.closing)
	return encoded.Bytes()
}

func (m *movement) formatCells(chainID ledger.ChainID, catalog *protocol.Catalog) []string {
	amount := catalog.FormatAmount(m.asset, m.amount)
	if m.isDebit {
		amount = "-" + amount
	}
	var market, price, counterparty, reference, transactionID, memo string
	if m.fill != nil {
		market = catalog.FormatMarket(m.fill.Market)
		price = catalog.FormatAmount(catalog.Markets[m.fill.Market].Coin, m.fill.Price)
		// A spreadsheet would round a bare id of more than 15 digits.
		reference = fmt.Sprintf("trade %d order %d", m.fill.Sequence, m.fill.OrderID)
	}
	if m.payout != nil {
		reference = "payout " + m.payout.ID.String()
	}
	if m.payout != nil && m.payout.Memo != "" {
		memo = encodeTextCell(protocol.PayoutMemo{Kind: m.payout.Kind, ID: m.payout.ID, Text: m.payout.Memo}.String())
	}
	if !m.counterparty.IsZero() {
		counterparty = chainID.FormatAddress(m.counterparty)
	}
	if !m.TransactionID.IsZero() {
		transactionID = m.TransactionID.String()
	}
	return []string{
		formatTime(m.TimestampMs), strconv.FormatUint(m.Height, 10), m.kind, catalog.Assets[m.asset].Symbol, amount, "",
		market, price, counterparty, reference, transactionID, memo,
	}
}

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format("2006-01-02T15:04:05.000Z")
}

// formulaAfterSeparator matches where an import that splits on another separator than the comma would start a formula.
var formulaAfterSeparator = regexp.MustCompile(`([;|\t\r\n])([ "]*[-+=@])`)

// encodeTextCell encodes the only cell that holds a user's text. The leading apostrophe keeps a spreadsheet from reading
// a formula, a number or a date. encoding/csv would quote neither semicolons nor tabs, on which many imports also split.
// An import that splits only on those ignores the quotes, so a formula after one gets an apostrophe too.
func encodeTextCell(text string) string {
	return `"'` + strings.ReplaceAll(formulaAfterSeparator.ReplaceAllString(text, "$1'$2"), `"`, `""`) + `"`
}
