package store

import (
	"encoding/json"
	"fmt"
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
			if err := putJSON(w.batch, buildKey(prefixTransfer, address[:], position), record); err != nil {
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
	iterator, err := i.database.NewIter(&pebble.IterOptions{
		LowerBound: buildKey(prefixTransfer, address[:], 0),
		UpperBound: buildKey(prefixTransfer, address[:], endPosition),
	})
	if err != nil {
		return page, err
	}
	defer iterator.Close()
	pageBytes := 0
	for iterator.Last(); iterator.Valid(); iterator.Prev() {
		var record transferRecord
		if err := json.Unmarshal(iterator.Value(), &record); err != nil {
			return page, fmt.Errorf("decode a transfer of %s: %w", address, err)
		}
		switch isCurrent, err := i.chain.isCurrent(record.Height, record.Branch); {
		case err != nil:
			return page, err
		case !isCurrent:
		case len(page.Transfers) == countMax || pageBytes >= pageBytesMax:
			page.NextCursor = strconv.FormatUint(parseKeyNumber(iterator.Key())+1, 10)
			return page, nil
		default:
			page.Transfers = append(page.Transfers, record.Transfer)
			pageBytes += len(iterator.Value())
		}
	}
	return page, iterator.Error()
}
