package client

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// confirmationTimeout is how long one node's report on a payment waits for a second node's. It covers a restart.
const confirmationTimeout = 30 * time.Second

// claim is one node's statement of a transaction's outcome or refusal.
type claim struct {
	nodeIndex int
	// height is the node's head at the time.
	height uint64
	api.TransactionProgress
	// period and refusalProof describe a refusal.
	period refusalPeriod
	refusalProof
}

// claimSet is the progress toward two nodes' agreement on one transaction.
type claimSet struct {
	// claims holds the last claim of each node.
	claims []claim
	// claimDeadline is set while a claim about a payment has no confirmation.
	claimDeadline time.Time
}

// discardOutdated removes the claims that a node's admission of the transaction outdates: every refusal, and that node's
// own inclusion if it reports none now, as after a fork.
func (s *claimSet) discardOutdated(admission claim) {
	s.claims = slices.DeleteFunc(s.claims, func(c claim) bool {
		return c.Refusal != nil || (c.nodeIndex == admission.nodeIndex && admission.Outcome == nil)
	})
	if len(s.claims) == 0 {
		s.claimDeadline = time.Time{}
	}
}

// isPayment reports whether e deposits, withdraws or transfers, or decides whether such a transaction executes.
func isPayment(e *entry) bool {
	return e.decidesPayment || hasPayment(e.transaction.Operations)
}

func hasPayment(operations []ledger.Operation) bool {
	return slices.ContainsFunc(operations, func(operation ledger.Operation) bool {
		switch decoded, _ := protocol.DecodeOperation(operation.Data); decoded.(type) {
		case protocol.Withdraw, protocol.TransferToken:
			return true
		default:
			return operation.Transfer != nil
		}
	})
}

func (b *batch) needsSecondNode(e *entry) bool {
	return len(b.nodes) > 1 && (b.options.ConfirmOnSecondNode || isPayment(e))
}

// needsConfirmation reports whether a caller would act on progress, and may not take one node's word for it.
func (b *batch) needsConfirmation(e *entry, progress Progress) bool {
	switch isIncluded := progress.Outcome.Inclusion != nil; {
	case !b.needsSecondNode(e):
		return false
	case e.caller == callerWaiting:
		return progress.isSettled(e.confirmation) && (isIncluded || b.options.ConfirmOnSecondNode)
	case e.changed == nil:
		return isIncluded // It ends Submission.WaitIncluded.
	default:
		return progress.isFinal()
	}
}

// storeClaim reports whether no other node exists, or isSame accepts the last claim of one.
func (b *batch) storeClaim(e *entry, current claim, isSame func(claim) bool) (isConfirmed bool) {
	e.claims = slices.DeleteFunc(e.claims, func(c claim) bool { return c.nodeIndex == current.nodeIndex })
	isConfirmed = len(b.nodes) == 1 || slices.ContainsFunc(e.claims, isSame)
	e.claims = append(e.claims, current)
	if isConfirmed {
		e.claimDeadline = time.Time{}
	} else if e.claimDeadline.IsZero() && !b.options.ConfirmOnSecondNode && isPayment(e) {
		e.claimDeadline = time.Now().Add(confirmationTimeout)
	}
	return isConfirmed
}

func (b *batch) confirmOutcome(e *entry, current claim) bool {
	isConfirmed := b.storeClaim(e, current, func(other claim) bool {
		if current.Outcome == nil {
			return other.Refusal == nil // Both nodes report that the ledger has admitted the transaction.
		}
		return other.Outcome != nil && slices.Equal(b.describeResult(e, current.Outcome), b.describeResult(e, other.Outcome))
	})
	if !isConfirmed && e.progress.Outcome == nil && e.confirmation != ConfirmSubmitted {
		pending := api.TransactionProgress{ID: current.ID, Stage: api.StageMempool}
		e.publishProgress(Progress{Stage: pending.Stage, Outcome: newPendingOutcome(pending, api.AsOf{})})
	}
	return isConfirmed
}

// describeResult returns the comparable values on which two nodes must agree.
func (b *batch) describeResult(e *entry, outcome *api.TransactionLookup) []any {
	values := []any{outcome.Inclusion.Height, outcome.Inclusion.Final}
	for _, operation := range outcome.Operations {
		values = append(values, operation.Kind, operation.Status)
		if operation.Reason != nil {
			values = append(values, operation.Reason.Code)
		}
		if e.caller != callerWaiting {
			continue
		}
		if payout := operation.Payout; payout != nil {
			values = append(values, payout.ID, payout.To, payout.Asset, payout.Amount)
			if payout.Payment != nil {
				values = append(values, payout.Payment.Height, payout.BatchID)
			}
		}
		if order := operation.Order; order != nil && b.options.ConfirmOnSecondNode {
			values = append(values, order.ID, order.Status, order.Price, order.Quantity, order.Filled, order.Remaining)
		}
	}
	return values
}

// expireClaims ends as unconfirmed the payments on which no two nodes have agreed in time.
func (b *batch) expireClaims(now time.Time) {
	b.entries = slices.DeleteFunc(b.entries, func(e *entry) bool {
		if e.claimDeadline.IsZero() || now.Before(e.claimDeadline) {
			return false
		}
		last := e.claims[len(e.claims)-1]
		b.tracker.resolve(e, e.newUnconfirmedError(fmt.Errorf("%s has reported it as %s for %s, but %w",
			b.client.nodes.redactedURLs[last.nodeIndex], last.Stage, confirmationTimeout, errNoSecondNode)))
		return true
	})
}

// recordRefusal applies a refusal that a second node confirms. A node that forwards a transaction and calls it refused
// would otherwise make the caller repeat a request that executes.
func (b *batch) recordRefusal(e *entry, report claim, isStale bool) (hasEnded bool) {
	code := report.Refusal.Code
	if index := slices.IndexFunc(e.claims, func(c claim) bool { return c.nodeIndex == report.nodeIndex }); index >= 0 {
		report.period = e.claims[index].period
	}
	report.period.recordRefusal(code, report.height)
	report.refusalProof = report.period.evaluateRefusal(&e.transaction, report.height, report.Refusal.Final)
	if isStale && report.period.startHeight == report.height {
		report.period = refusalPeriod{} // The cause may be many blocks above the node's head.
	}
	if code == ledger.SubmitMempoolFull {
		return false
	}
	isSame := func(other claim) bool {
		if other.Refusal == nil || other.Refusal.Code != code {
			return false
		}
		if report.isIrrevocable {
			return other.isIrrevocable
		}
		return other.isOverdue || !report.isOverdue
	}
	isPermanent, isConfirmed := e.isRefusalPermanent(code, report.height), b.storeClaim(e, report, isSame)
	if isConfirmed && code == ledger.SubmitSequenceTooHigh {
		return b.abandonUnreachable(e)
	}
	return isPermanent && isConfirmed && b.applyClaimedRefusal(e, report)
}

// acceptUnconfirmableRefusals believes one node's refusal if every other node is down, unless it concerns a payment.
// A busy node is asked again.
func (b *batch) acceptUnconfirmableRefusals() {
	for _, e := range slices.Clone(b.entries) {
		if len(e.claims) == 0 {
			continue
		}
		last := e.claims[len(e.claims)-1]
		isConfirmable := last.Refusal == nil
		for index, node := range b.nodes {
			isConfirmable = isConfirmable || (index != last.nodeIndex && (node.err == nil || isRefusedForLoad(node.err)))
		}
		if isConfirmable || !e.isRefusalPermanent(last.Refusal.Code, last.height) {
			continue
		}
		if len(b.nodes) > 1 && isPayment(e) {
			last.isIrrevocable = false
		}
		b.applyClaimedRefusal(e, last)
	}
}

func (b *batch) applyClaimedRefusal(e *entry, report claim) (hasEnded bool) {
	refused := &RefusedError{Code: report.Refusal.Code, Message: report.Refusal.Message}
	if filler := b.applyRefusal(e, refused, report.height, report.refusalProof); filler != nil && !b.isClosed {
		request := call{http.MethodPost, transactionsPath, api.SubmitRequest{Transactions: [][]byte{filler.Encode()}}, new(rawBody)}
		// If this fails, a refusal in the next block sends the no-op again.
		b.workers.Go(func() { _ = b.client.callNode(b.lifetime, int64(report.nodeIndex), request) })
	}
	if b.tracker.entries[e] {
		return false
	}
	b.removeEntry(e)
	b.schedule(0, func() { b.fillFreedSequences(e) })
	return true
}

// abandonUnreachable ends e if a node has overstated its lane's sequence number by more than the ledger lets a sender fill.
// The next request reads the number again, from another node.
func (b *batch) abandonUnreachable(e *entry) (hasEnded bool) {
	if blocked := e.lane; !e.isUnreachable && blocked.finalSequence == 0 && blocked.entries[0] == e {
		for _, later := range blocked.entries {
			later.isUnreachable = true
		}
		blocked.nextSequence, blocked.freedSequences = 0, nil
		b.tracker.accounts[e.transaction.Sender].isStale = true
		b.client.nodes.skipNode(b.client.nodes.currentIndex.Load(), errNotPreferred)
	}
	if e.isUnreachable {
		b.removeEntry(e)
		b.tracker.resolve(e, e.newUnconfirmedError(fmt.Errorf("a node overstated its sequence number, %d", e.transaction.Sequence)))
	}
	return e.isUnreachable
}
