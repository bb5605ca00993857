package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// These are not the kinds of an Operation: only a deriver writes a report.
const (
	kindTransferReport = 66
	kindClaimReport    = 67
)

// PaymentReport says what was paid on an EVM chain: transfers in a TransferReport or a ClaimReport, and gas in
// a RelayReport. A deriver puts it into a block as a transaction of the zero address, which has no key.
type PaymentReport interface {
	appendReport(buffer []byte) []byte
}

// TransferReport covers one call that has attempted the transfers from FirstIndex to EndIndex-1 of the batch with Sequence.
type TransferReport struct {
	Sequence             uint64
	FirstIndex, EndIndex int
	// RefusedIndexes lists, in ascending order, those that the token has refused. The others are paid.
	RefusedIndexes []int
}

// ClaimReport says that every refused transfer of Coin to Recipient is now paid.
type ClaimReport struct {
	Coin      string
	Recipient ledger.Address
}

func (r TransferReport) appendReport(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, kindTransferReport), r.Sequence)
	buffer = codec.AppendCount(codec.AppendCount(codec.AppendCount(buffer, r.FirstIndex), r.EndIndex), len(r.RefusedIndexes))
	for _, index := range r.RefusedIndexes {
		buffer = codec.AppendCount(buffer, index)
	}
	return buffer
}

func (r ClaimReport) appendReport(buffer []byte) []byte {
	return append(codec.AppendBytes(append(buffer, kindClaimReport), r.Coin), r.Recipient[:]...)
}

// NewReportTransaction returns the transaction that carries report. sequence makes its id unique.
func NewReportTransaction(sequence uint64, report PaymentReport) ledger.Transaction {
	return ledger.Transaction{Sequence: sequence, Operations: []ledger.Operation{{Data: report.appendReport([]byte{OperationFormatVersion})}}}
}

// IsReportTransaction reports whether a deriver, and no account, is the source of transaction.
func IsReportTransaction(transaction *ledger.Transaction) bool {
	// Comparing a whole address is a call, and every transaction is checked twice.
	return transaction.Sender[0] == 0 && transaction.Sender.IsZero()
}

// DecodePaymentReport returns the report in transaction, or nil.
func DecodePaymentReport(transaction *ledger.Transaction) (report PaymentReport) {
	if !IsReportTransaction(transaction) || len(transaction.Operations) != 1 {
		return nil
	}
	reader := codec.NewReader(transaction.Operations[0].Data)
	switch version, kind := reader.ReadUint8(), reader.ReadUint8(); {
	case version != OperationFormatVersion:
	case kind == kindTransferReport:
		report = readTransferReport(reader)
	case kind == kindClaimReport:
		claim := ClaimReport{Coin: reader.ReadString("coin", ledger.CoinBytesMax)}
		reader.ReadFixed(claim.Recipient[:])
		report = claim
	case kind == kindRelayReport:
		var relayed RelayReport
		reader.ReadFixed(relayed.Relay[:])
		relayed.TransactionCount = reader.ReadUint()
		report = relayed
	}
	if reader.Finish() != nil {
		return nil
	}
	return report
}

func readTransferReport(reader *codec.Reader) TransferReport {
	readIndex := func(name string) int {
		index := reader.ReadUint()
		if index > ledger.TransfersPerBlockMax {
			reader.Failf("%s is %d, the maximum is %d", name, index, ledger.TransfersPerBlockMax)
			return 0
		}
		return int(index)
	}
	report := TransferReport{Sequence: reader.ReadUint(), FirstIndex: readIndex("first index"), EndIndex: readIndex("end index")}
	if report.FirstIndex > report.EndIndex {
		reader.Failf("first index %d exceeds end index %d", report.FirstIndex, report.EndIndex)
	}
	for count, indexMin := readIndex("refused count"), report.FirstIndex; count > 0 && reader.Err() == nil; count-- {
		index := readIndex("refused index")
		if index < indexMin || index >= report.EndIndex {
			reader.Failf("refused index is %d, expected %d to %d", index, indexMin, report.EndIndex-1)
		}
		report.RefusedIndexes, indexMin = append(report.RefusedIndexes, index), index+1
	}
	return report
}
