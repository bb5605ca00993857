package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// extendOutcomeChain computes the chain from the rejections and refunds that the audit books, not from event.Outcomes.
// A receipt that differs from those books would prove an outcome that did not happen.
func (a *Auditor) extendOutcomeChain(events *event.Block) {
	if !a.getRegistry().Rules().HasOutcomeChain {
		return
	}
	isRefunded := map[event.Cause]bool{}
	for _, deposit := range events.Deposits {
		if deposit.RefundReason != protocol.ReasonNone {
			isRefunded[deposit.Cause] = true
		}
	}
	failures := make([]protocol.Failure, len(events.Rejections))
	for index, rejection := range events.Rejections {
		failures[index] = protocol.Failure{
			TransactionIndex: int(rejection.Cause.TransactionIndex), OperationIndex: int(rejection.Cause.OperationIndex),
			Reason: rejection.Reason, IsRefunded: isRefunded[rejection.Cause],
		}
		delete(isRefunded, rejection.Cause)
	}
	if len(isRefunded) > 0 {
		a.addViolation(PromiseDeposits, "the outcome pages lack %d refunded deposits, so their receipts would show a credit", len(isRefunded))
	}
	contentHash := events.Source.ComputeContentHash(a.genesis.ChainID, events.BlockHash)
	link := protocol.ComputeOutcomeLink(a.genesis.ChainID, contentHash, len(events.Source.Transactions), failures)
	chains := &a.OutcomeChains
	a.getHead().FinalOutcomeChain = chains[0]
	chains[0], chains[1] = chains[1], protocol.ExtendOutcomeChain(a.genesis.ChainID, chains[1], link)
}

// checkOutcomeCommitment checks that a batch vouches for the outcomes up to the final height of the block that sealed it.
// It returns the batch's other operations.
func (a *Auditor) checkOutcomeCommitment(id ledger.Hash, operations []ledger.Operation, sealedHeight uint64) []ledger.Operation {
	expected := protocol.OutcomeCommitment{Height: sealedHeight - ledger.FinalityDepth, Chain: a.findBlock(sealedHeight).FinalOutcomeChain}
	if expected.Chain.IsZero() {
		return operations
	}
	index := len(operations) - 2 // The checkpoint is last.
	if index < 0 || !slices.Equal(operations[index].Data, protocol.EncodeOutcomeData(expected)) {
		a.addViolation(PromiseCustody, "custody transaction %s does not publish the outcome chain %s of block %d", id, expected.Chain, expected.Height)
	}
	return slices.Concat(operations[:max(0, index)], operations[index+1:])
}
