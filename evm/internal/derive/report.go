package derive

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// convertIndex returns an index that no valid report has for a value that the contract never logs.
func convertIndex(value *big.Int) int {
	if value.Cmp(big.NewInt(ledger.TransfersPerBlockMax)) > 0 {
		return ledger.TransfersPerBlockMax + 1
	}
	return int(value.Int64())
}

func (b *builder) applyRefusal(event *contracts.PaymentRefused) {
	if len(b.refusedIndexes) <= ledger.TransfersPerBlockMax {
		b.refusedIndexes = append(b.refusedIndexes, convertIndex(event.Index))
	}
}

func (b *builder) applyTransfers(event *contracts.TransfersProcessed) {
	b.includeReport(protocol.TransferReport{
		Sequence: event.Sequence.Uint64(), FirstIndex: convertIndex(event.FirstIndex), EndIndex: convertIndex(event.EndIndex), RefusedIndexes: b.refusedIndexes,
	})
	b.refusedIndexes = nil
}

func (b *builder) applyClaim(event *contracts.PaymentClaimed) {
	for _, coin := range b.Coins {
		if coin.Token == event.Token {
			b.includeReport(protocol.ClaimReport{Coin: coin.Symbol, Recipient: ledger.Address(event.Recipient)})
		}
	}
}

// includeRelayReport uses the budget of operations, so that bundles cannot crowd out the report of a payment.
func (b *builder) includeRelayReport(relay common.Address, transactionCount int) {
	transaction := protocol.NewReportTransaction(b.logSequence, protocol.RelayReport{Relay: ledger.Address(relay), TransactionCount: uint64(transactionCount)})
	if transactionCount > 0 && b.isWallet(ledger.Address(relay)) && reserveBudget(&b.operationBytes, ComputeCost(&transaction), OperationBytesMax) {
		b.includeTransaction(transaction)
	}
}

func (b *builder) includeReport(report protocol.PaymentReport) {
	if transaction := protocol.NewReportTransaction(b.logSequence, report); reserveBudget(&b.reportBytes, ComputeCost(&transaction), reportBytesMax) {
		b.includeTransaction(transaction)
	}
}
