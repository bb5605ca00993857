package exchange

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// outcomeChain is the hash chain of the blocks' failed operations, from which receipts prove an outcome.
//
// A batch carries the value of its sealing block's final height, never that of a later block. A receipt then holds
// although the batch's own block may still be replaced (journal/outcome-chain.md).
type outcomeChain struct {
	// recent holds the entry of each non-final height h at index h % FinalityDepth.
	recent [ledger.FinalityDepth]outcomeEntry
	// isBatchDue is set from the block that makes an awaited entry final until a batch is sealed.
	isBatchDue bool
}

type outcomeEntry struct {
	// value is that of the chain after the block, or zero before the rules had the chain.
	value ledger.Hash
	// isAwaited is set if the block has an operation whose sender waits for a receipt that no payout will bring.
	isAwaited bool
}

func (c *outcomeChain) appendTo(buffer []byte) []byte {
	for _, entry := range c.recent {
		buffer = codec.AppendBool(append(buffer, entry.value[:]...), entry.isAwaited)
	}
	return codec.AppendBool(buffer, c.isBatchDue)
}

func (c *outcomeChain) readFrom(reader *codec.Reader) {
	for index := range c.recent {
		reader.ReadFixed(c.recent[index].value[:])
		c.recent[index].isAwaited = reader.ReadBool()
	}
	c.isBatchDue = reader.ReadBool()
}

// isReceiptAwaited reports whether only the outcome chain can prove the result of operation, like that of a deposit: a token
// transfer or a rejected withdrawal. The proof of an accepted withdrawal is its payout.
func isReceiptAwaited(operation protocol.Operation, reason protocol.Reason) bool {
	switch operation.(type) {
	case protocol.TransferToken:
		return true
	case protocol.Withdraw:
		return reason != protocol.ReasonNone
	default:
		return false
	}
}

// extendOutcomeChain adds the block to the chain, and returns the value of the block that it makes final. That is
// zero if the chain began after that block.
func (x *executor) extendOutcomeChain() protocol.OutcomeCommitment {
	height, failures := x.checkpoint.Height, listFailures(x.events)
	contentHash := x.events.Source.ComputeContentHash(x.chainID, x.checkpoint.BlockHash)
	outcomes := &event.Outcomes{
		Previous: x.outcomes.recent[(height-1)%ledger.FinalityDepth].value,
		Link:     protocol.ComputeOutcomeLink(x.chainID, contentHash, len(x.events.Source.Transactions), failures),
		Failures: failures,
	}
	x.events.Outcomes = outcomes

	entry := &x.outcomes.recent[height%ledger.FinalityDepth]
	final := *entry
	*entry = outcomeEntry{value: protocol.ExtendOutcomeChain(x.chainID, outcomes.Previous, outcomes.Link), isAwaited: x.isReceiptAwaited}
	if final.value.IsZero() {
		return protocol.OutcomeCommitment{}
	}
	x.outcomes.isBatchDue = x.outcomes.isBatchDue || final.isAwaited
	return protocol.OutcomeCommitment{Height: height - ledger.FinalityDepth, Chain: final.value}
}

// listFailures merges the rejections with the refunded deposits, each of which is also a rejection.
func listFailures(block *event.Block) []protocol.Failure {
	failures, deposits := make([]protocol.Failure, len(block.Rejections)), block.Deposits
	for index, rejection := range block.Rejections {
		for len(deposits) > 0 && deposits[0].Cause.IsBefore(rejection.Cause) {
			deposits = deposits[1:]
		}
		failures[index] = protocol.Failure{
			TransactionIndex: int(rejection.Cause.TransactionIndex), OperationIndex: int(rejection.Cause.OperationIndex), Reason: rejection.Reason,
			IsRefunded: len(deposits) > 0 && deposits[0].Cause == rejection.Cause && deposits[0].RefundReason != protocol.ReasonNone,
		}
	}
	return failures
}
