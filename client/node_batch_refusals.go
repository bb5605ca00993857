package client

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// revocableCodes lists the refusals whose cause can end, through a transfer or a fork.
var revocableCodes = []ledger.SubmitCode{
	ledger.SubmitInsufficientFunds, ledger.SubmitUnknownAccount, ledger.SubmitSequenceConflict, ledger.SubmitSequenceConsumed,
}

// refusalProof is the progress toward the certainty that a refused transaction never executes.
type refusalProof struct {
	// holderIndexes lists the nodes that may have received the transaction, and have not refused it since.
	holderIndexes []int
	// shortfall is the refusal for which a no-op was sent, last at fillerHeight.
	shortfall    *api.Refusal
	fillerHeight uint64
	// consumedHeight is the height since which another transaction has had the sequence number, or 0.
	consumedHeight uint64
}

// acceptUnconfirmableRefusals believes one node's refusal if every other node is down. A busy node is asked again.
func (b *batch) acceptUnconfirmableRefusals() {
	for e, stored := range b.claims {
		isConfirmable := stored.Stage != api.StageRefused
		for index, node := range b.nodes {
			isConfirmable = isConfirmable || (index != stored.nodeIndex && (node.err == nil || isRefusedForLoad(node.err)))
		}
		if !isConfirmable {
			b.applyRefusal(e, stored)
		}
	}
}

// applyRefusal fails e, unless a node that is paused or cut off could still get it executed. The caller would sign
// again, so e then fails only once a final block has given its sequence number to another transaction.
func (b *batch) applyRefusal(e *entry, report claim) (hasFailed bool) {
	refusal := report.Refusal
	if len(e.holderIndexes) > 0 && slices.Contains(revocableCodes, refusal.Code) {
		if refusal.Code == ledger.SubmitInsufficientFunds {
			b.displaceEntry(e, report)
		}
		if refusal.Code != ledger.SubmitSequenceConsumed {
			e.consumedHeight = 0
			return false
		}
		// The other transaction may be in a block that the node had yet to apply.
		if e.consumedHeight = cmp.Or(e.consumedHeight, report.height); report.height <= e.consumedHeight+ledger.FinalityDepth {
			return false
		}
	}
	refusal = cmp.Or(e.shortfall, refusal)
	b.removeEntry(e)
	b.failEntry(e, &RefusedError{Code: refusal.Code, Message: refusal.Message})
	return true
}

// displaceEntry sends a no-op with the sequence number of e, at most once a block.
func (b *batch) displaceEntry(e *entry, report claim) {
	if e.key == nil || b.isClosed || (e.shortfall != nil && report.height <= e.fillerHeight) {
		return
	}
	e.shortfall, e.fillerHeight = report.Refusal, report.height
	fillers := []*ledger.SignedTransaction{b.signFiller(e, e.transaction.Sequence)}
	b.workers.Go(func() { b.submitTransactions(b.lifetime, fillers) })
}
