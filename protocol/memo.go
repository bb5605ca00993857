package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// memoOrderIDMin is the smallest id of a memo order. The largest is below 2^53, so a JavaScript
// number holds it exactly.
const memoOrderIDMin = 1 << 52

// DepositMemo is the meaning of the memo of a transfer into custody. At most one field is set.
type DepositMemo struct {
	// Beneficiary is the trader to credit. The zero address stands for the sender.
	Beneficiary ledger.Address
	// Operation is the command to run after crediting the sender: a GTC limit PlaceOrder whose ID
	// is still 0, a CancelOrder, a CancelAll of all markets, or a Withdraw without a memo, in which
	// the zero address stands for the sender.
	Operation Operation
}

// ComputeMemoOrderID returns the id of the order that the memo of one ledger operation places.
func ComputeMemoOrderID(chainID ledger.ChainID, transactionID ledger.Hash, operationIndex int) uint64 {
	digest := ledger.ComputeDigest("kaldera/memo-order", chainID, transactionID[:], codec.AppendCount(nil, operationIndex))
	return memoOrderIDMin + binary.BigEndian.Uint64(digest[:])%memoOrderIDMin
}

// FormatDepositMemo returns the text that ParseDepositMemo reads as memo. The deposit that carries
// an order must be in the coin of the order's market.
func FormatDepositMemo(catalog *Catalog, memo DepositMemo) (string, error) {
	text, coin := formatMemoText(catalog, memo)
	if parsed, err := ParseDepositMemo(catalog, coin, text); err != nil || parsed != memo {
		return "", fmt.Errorf("a deposit memo cannot express %T%+v; send it as a data operation",
			memo.Operation, memo.Operation)
	}
	return text, nil
}

// formatMemoText ignores every field that the grammar cannot express.
func formatMemoText(catalog *Catalog, memo DepositMemo) (text string, coin AssetID) {
	switch operation := memo.Operation.(type) {
	case nil:
		text = "deposit"
		if !memo.Beneficiary.IsZero() {
			text += " " + memo.Beneficiary.String()
		}
	case PlaceOrder:
		if int(operation.Market) < len(catalog.Markets) {
			market := catalog.Markets[operation.Market]
			coin = market.Coin
			text = fmt.Sprintf("%s %s %s @ %s", operation.Side, catalog.FormatAmount(market.Token, operation.Quantity),
				catalog.Assets[market.Token].Symbol, catalog.FormatAmount(coin, operation.Price))
		}
	case CancelOrder:
		text = fmt.Sprintf("cancel %d", operation.ID)
	case CancelAll:
		text = "cancel all"
	case Withdraw:
		if catalog.IsCoin(operation.Asset) {
			text = fmt.Sprintf("withdraw %s %s",
				catalog.FormatAmount(operation.Asset, operation.Amount), catalog.Assets[operation.Asset].Symbol)
		}
		if !operation.To.IsZero() {
			text += " to " + operation.To.String()
		}
	}
	return text, coin
}
