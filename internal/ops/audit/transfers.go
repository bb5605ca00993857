package audit

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// transferLine is one line of transfers.jsonl. An account without an explicit authority has a
// signed weight and a threshold of 1.
type transferLine struct {
	Height           uint64         `json:"height"`
	TransactionID    ledger.Hash    `json:"transaction_id"`
	Sequence         uint64         `json:"sequence"`
	AuthorityVersion uint64         `json:"authority_version"`
	SignedWeight     uint64         `json:"signed_weight"`
	Threshold        uint64         `json:"threshold"`
	From             ledger.Address `json:"from"`
	To               ledger.Address `json:"to"`
	Asset            string         `json:"asset"`
	Amount           string         `json:"amount"`
	Memo             string         `json:"memo"`
}

// transferWriter writes every transfer of a chain as JSON Lines. It must be given all blocks from
// height 1, from which it follows the accounts' authorities.
type transferWriter struct {
	output      *bufio.Writer
	chainID     ledger.ChainID
	decimals    map[string]uint8
	authorities map[ledger.Address]*ledger.Authority
}

func newTransferWriter(output io.Writer, details ledgerapi.Details) *transferWriter {
	writer := &transferWriter{
		output:      bufio.NewWriter(output),
		chainID:     details.ChainID,
		decimals:    map[string]uint8{},
		authorities: map[ledger.Address]*ledger.Authority{},
	}
	maps.Copy(writer.authorities, details.GenesisAuthorities)
	for _, coin := range details.Coins {
		writer.decimals[coin.Symbol] = coin.Decimals
	}
	return writer
}

func (w *transferWriter) writeBlock(block *ledger.Block) error {
	for index := range block.Transactions {
		if err := w.writeTransaction(block.Height, &block.Transactions[index]); err != nil {
			return fmt.Errorf("write the transfers of block %d: %w", block.Height, err)
		}
	}
	return w.output.Flush()
}

func (w *transferWriter) writeTransaction(height uint64, transaction *ledger.IncludedTransaction) error {
	line := transferLine{
		Height: height, Sequence: transaction.Sequence, AuthorityVersion: transaction.AuthorityVersion,
		SignedWeight: 1, Threshold: 1, From: transaction.Sender,
	}
	if authority := w.authorities[transaction.Sender]; authority != nil {
		line.SignedWeight, line.Threshold = authority.SumWeight(transaction.Signers), authority.Threshold
	}
	if transaction.CountTransfers() > 0 {
		line.TransactionID = transaction.ComputeID(w.chainID)
	}
	for _, operation := range transaction.Operations {
		if operation.Authority != nil {
			w.authorities[transaction.Sender] = operation.Authority
		}
		if transfer := operation.Transfer; transfer != nil {
			line.To, line.Asset, line.Memo = transfer.To, transfer.Coin, transfer.Memo
			line.Amount = protocol.FormatAmount(transfer.Amount, w.decimals[transfer.Coin])
			if err := json.NewEncoder(w.output).Encode(line); err != nil {
				return err
			}
		}
	}
	return nil
}
