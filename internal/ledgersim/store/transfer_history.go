package store

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// pageBytesMax ends a page of long memos early. A full page without memos is smaller.
const pageBytesMax = 512 << 10

// transferRecord is stored under each of the two addresses and the transfer's position on the chain,
// which is its height times the transfer cap plus its index among the block's transfers.
type transferRecord struct {
	ledgerapi.Transfer
	Branch uint64 `json:"branch"`
}

// transferWriter adds the transfers of one block to a batch.
type transferWriter struct {
	batch         *pebble.Batch
	header        ledger.Header
	generation    generation
	transferCount uint64
}

func (w *transferWriter) putTransaction(id ledger.Hash, transaction *ledger.Transaction) error {
	for operationIndex, operation := range transaction.Operations {
		transfer := operation.Transfer
		if transfer == nil {
			continue
		}
		record := transferRecord{Branch: w.header.Branch, Transfer: ledgerapi.Transfer{
			Height: w.header.Height, TransactionID: id, OperationIndex: operationIndex,
			From: transaction.Sender, To: transfer.To, Coin: transfer.Coin, Amount: transfer.Amount, Memo: transfer.Memo,
		}}
		position := w.header.Height*ledger.TransfersPerBlockMax + w.transferCount
		w.transferCount++
		for _, address := range []ledger.Address{record.From, record.To} {
			if err := putJSON(w.batch, w.generation.buildKey(prefixTransfer, address[:], position), record); err != nil {
				return err
			}
		}
	}
	return nil
}

// LoadTransfers returns up to countMax transfers from or to address whose positions are below
// endPosition, newest first. NextCursor is the decimal endPosition of the next page. IsFinal is not set.
func (i *Index) LoadTransfers(address ledger.Address, endPosition uint64, countMax int) (ledgerapi.TransferPage, error) {
	page := ledgerapi.TransferPage{Transfers: []ledgerapi.Transfer{}}
	i.generationsMutex.RLock()
	defer i.generationsMutex.RUnlock()
	pageBytes := 0
	for _, searched := range slices.Backward(i.generations) {
		firstPosition := searched.FirstHeight * ledger.TransfersPerBlockMax
		if firstPosition >= endPosition {
			continue
		}
		bounds := &pebble.IterOptions{
			LowerBound: searched.buildKey(prefixTransfer, address[:], firstPosition), UpperBound: searched.buildKey(prefixTransfer, address[:], endPosition),
		}
		if err := i.appendTransfers(&page, &pageBytes, bounds, countMax); err != nil || page.NextCursor != "" {
			return page, err
		}
		endPosition = firstPosition
	}
	page.SearchedFrom = i.generations[0].FirstHeight
	return page, nil
}

// appendTransfers adds the transfers within bounds to page, and sets its NextCursor if one does not fit.
func (i *Index) appendTransfers(page *ledgerapi.TransferPage, pageBytes *int, bounds *pebble.IterOptions, countMax int) error {
	iterator, err := i.database.NewIter(bounds)
	if err != nil {
		return err
	}
	defer iterator.Close()
	for iterator.Last(); iterator.Valid(); iterator.Prev() {
		var record transferRecord
		if err := json.Unmarshal(iterator.Value(), &record); err != nil {
			return fmt.Errorf("decode an indexed transfer: %w", err)
		}
		switch isCurrent, err := i.chain.isCurrent(record.Height, record.Branch); {
		case err != nil:
			return err
		case !isCurrent:
		case len(page.Transfers) == countMax || *pageBytes >= pageBytesMax:
			page.NextCursor = strconv.FormatUint(parseKeyNumber(iterator.Key())+1, 10)
			return nil
		default:
			page.Transfers = append(page.Transfers, record.Transfer)
			*pageBytes += len(iterator.Value())
		}
	}
	return iterator.Error()
}
