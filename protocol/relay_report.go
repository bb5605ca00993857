package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	kindRelayReport = 68
	// relayUnitBytes is the size of one delegated order with its transaction and its signature.
	relayUnitBytes = 150
	// A batch costs the gas of batchBaseUnits transfers, and of one more for each seatsPerUnit seats.
	batchBaseUnits = 2
	seatsPerUnit   = 8
)

// RelayReport says that Relay has paid the gas for the TransactionCount transactions before the report: those of
// one bundle, or one batch.
type RelayReport struct {
	Relay            ledger.Address
	TransactionCount uint64
}

func (r RelayReport) appendReport(buffer []byte) []byte {
	return codec.AppendUint(append(append(buffer, kindRelayReport), r.Relay[:]...), r.TransactionCount)
}

// ListRelayed returns the relay that the transaction at index reports, and the transactions that it has paid for. Those are
// none unless the transaction is a valid RelayReport.
func ListRelayed(transactions []ledger.IncludedTransaction, index int) (ledger.Address, []ledger.IncludedTransaction) {
	report, _ := DecodePaymentReport(&transactions[index].Transaction).(RelayReport)
	firstIndex := index
	for firstIndex > 0 && uint64(index-firstIndex) < report.TransactionCount && !IsReportTransaction(&transactions[firstIndex-1].Transaction) {
		firstIndex--
	}
	return report.Relay, transactions[firstIndex:index]
}

// RelayedOperation is what the reimbursement of a relay needs to know of one operation.
type RelayedOperation struct {
	// Payer is the account that a delegated operation names, and otherwise the sender.
	Payer ledger.Address
	// TradeKey is the sender if that is not Payer, and otherwise zero.
	TradeKey ledger.Address
	// FeeCount is the number of times that the operation costs OperationFee. It follows the gas: 1 for an order.
	FeeCount uint64
	// Operation is without its delegation, and nil if it is malformed.
	Operation Operation
	// ExchangeID is that of the operation's conditions.
	ExchangeID ExchangeID
}

// DescribeRelayed is Rules.DescribeRelayed under the newest rules.
func DescribeRelayed(sender ledger.Address, payload []byte) RelayedOperation {
	return GetRules(SupportedRulesVersion).DescribeRelayed(sender, payload)
}

// DescribeRelayed does not check that sender is a trade key of the payer.
func (r *Rules) DescribeRelayed(sender ledger.Address, payload []byte) RelayedOperation {
	paidBytes := max(len(payload), ComputeWeight(payload)*ledger.OperationBytesMin)
	relayed := RelayedOperation{Payer: sender, FeeCount: uint64(paidBytes+relayUnitBytes-1) / relayUnitBytes}
	if operation, conditions, _ := DecodeWithConditions(payload); r.HasConditions || conditions.IsZero() {
		relayed.Operation, relayed.ExchangeID = operation, conditions.ExchangeID
	}
	if delegated, isDelegated := relayed.Operation.(Delegated); isDelegated {
		relayed.Payer, relayed.Operation = delegated.Account, delegated.Operation
	}
	if relayed.Payer != sender {
		relayed.TradeKey = sender
	}
	return relayed
}

// CountBatchFees returns the number of times that a batch earns WithdrawalFee apart from its transfers. A rotation also stores every seat.
func CountBatchFees(seatCount int, isRotation bool) uint64 {
	if isRotation {
		seatCount *= 2
	}
	return uint64(batchBaseUnits + seatCount/seatsPerUnit)
}
