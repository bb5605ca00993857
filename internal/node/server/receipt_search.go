package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// outcomeRecordsPerCost prices the links and failures that an outcome proof reads.
const outcomeRecordsPerCost = 1000

// pendingError says why a part of a receipt does not exist yet.
type pendingError string

func (e pendingError) Error() string { return string(e) }

func newPendingError(format string, arguments ...any) error {
	return pendingError(fmt.Sprintf(format, arguments...))
}

// receiptSearch locates the parts of one receipt. A part that it has not found is nil.
type receiptSearch struct {
	*Server
	input  *receiptInput
	status NodeStatus
	// isUnknownToLedger is the ledger's last answer during the request.
	isUnknownToLedger bool
	// isUnincluded is set if no block had the transaction, or another with its sequence number.
	isUnincluded bool
	// searchedFrom is api.LedgerTransaction.SearchedFrom of that answer.
	searchedFrom uint64
	// until is input.Until, except that the outcome stands in for the payment of an operation that causes none.
	until                          api.ReceiptPart
	transaction, conflict, payment *prover.Location
	// outcomes is that of the transaction's block or, on an EVM chain, of the conflict's.
	outcomes   *prover.CommittedOutcomes
	evmPayment *api.EVMPayment
	// searchedFinalHeight is the final height of the history that findParts has searched, or 0.
	searchedFinalHeight uint64
}

// awaitsBatch reports whether a search that was pending would be so again, because only a later batch can bring its part.
func (r *receiptSearch) awaitsBatch() bool {
	batchHeight := r.batchHeight.Load()
	return r.options.Genesis.EVM == nil && r.transaction != nil && batchHeight != 0 && max(r.transaction.Height, batchHeight) <= r.searchedFinalHeight
}

// awaitsInclusion reports whether a search that found no block with the transaction or its sequence number would find none again.
func (r *receiptSearch) awaitsInclusion() bool {
	if !r.isUnincluded || r.gateway.Outcomes.FindHeight(r.input.ID) != 0 {
		return false
	}
	account, isKnown := r.gateway.Accounts.GetAccount(r.input.Sender)
	return r.input.Sender.IsZero() || (isKnown && account.Sequences[r.input.Lane] <= r.input.Sequence)
}

// findParts returns why the requested part is absent. That is a pendingError if a later block can bring it.
func (r *receiptSearch) findParts(ctx context.Context) error {
	r.until = r.input.Until
	isEVM := r.options.Genesis.EVM != nil
	if err := r.findTransaction(ctx); err != nil || (r.conflict != nil && !isEVM) {
		return err
	}
	if isEVM && (r.until == api.PartFinal || r.conflict != nil) { // Only the outcome chain authenticates a derived block.
		r.until = api.PartOutcome
	}
	source, err := r.selectHistory(ctx)
	if err != nil {
		return err
	}
	var outcomeErr, paymentErr error
	err = r.runOnWorker(ctx, r.lookupWorkers, func(ctx context.Context) error {
		if source.Read(func(view *history.View) {
			r.searchedFinalHeight, paymentErr, outcomeErr = view.FinalHeight(), r.findPayment(view), r.findOutcomes(ctx, view)
			r.work.chargeWork(getClient(ctx), view.CountReadRecords())
		}) != nil {
			r.payment, r.evmPayment, r.outcomes = nil, nil, nil
			return render.NewError(api.CodeHistoryUnavailable, "this node cannot read its history; retry or use another node")
		}
		return nil
	})
	if source != r.history {
		outcomeErr, paymentErr = convertPendingInPast(outcomeErr), convertPendingInPast(paymentErr)
	}
	switch {
	case r.until == api.PartFinal:
		return nil
	case err != nil:
		return err
	case r.until == api.PartOutcome:
		return outcomeErr
	default:
		return paymentErr
	}
}

// selectHistory replays the transaction's block if its records are pruned, the client has named it, and the receipt needs them.
func (r *receiptSearch) selectHistory(ctx context.Context) (*history.Store, error) {
	height := r.input.Height
	if r.until == api.PartFinal || r.transaction == nil || r.transaction.Height != height || height <= r.options.Genesis.Start.Height ||
		!isPruned(r.history.GetCoverage(), height) {
		return r.history, nil
	}
	return r.loadPastWindow(ctx, height)
}

// convertPendingInPast returns err unless that awaits a block after a pastWindow, which exists already.
func convertPendingInPast(err error) error {
	if _, isPending := errors.AsType[pendingError](err); isPending {
		return render.NewError(api.CodeNoReceipt, "that part of the receipt is not in the blocks that this node has replayed after the transaction's; use a node with a longer history")
	}
	return err
}

func (r *receiptSearch) findTransaction(ctx context.Context) error {
	if r.transaction != nil {
		return nil
	}
	if height := r.findFinalHeight(r.input.ID); height != 0 {
		r.transaction = &prover.Location{Height: height, ID: r.input.ID}
		return nil
	}
	// The account comes first: if its sequence number is consumed, a later answer of the ledger includes the consumer.
	var account ledger.Account
	var accountErr error
	if !r.input.Sender.IsZero() {
		account, accountErr = r.readLedgerAccount(ctx, &ledgerAccountInput{AddressInput: AddressInput{Address: r.input.Sender}})
		ctx = ledgerapi.WithSequence(ctx, ledgerapi.SequenceRef{Sender: r.input.Sender, Lane: r.input.Lane, Sequence: r.input.Sequence})
	}
	found, err := r.locateTransaction(ctx)
	switch {
	case err != nil:
		return err
	case found.Final:
		r.transaction = &prover.Location{Height: found.IncludedHeight, ID: r.input.ID}
		return nil
	case found.Status == api.TransactionIncluded:
		return newPendingError("block %d holds the transaction, and is not final", found.IncludedHeight)
	case accountErr == nil && account.Sequences[r.input.Lane] > r.input.Sequence:
		return r.runOnWorker(ctx, r.lookupWorkers, func(context.Context) error { return r.findConflict(account.Height) })
	case r.searchedFrom > 0:
		r.isUnincluded = true
		return newPendingError("no block from %d on holds the transaction; to find an older one, name its block with query.height", r.searchedFrom)
	default:
		r.isUnincluded = true
		return newPendingError("no block holds the transaction")
	}
}

// locateTransaction asks the ledger about an unknown transaction only once, if the node's own blocks would show its arrival.
func (r *receiptSearch) locateTransaction(ctx context.Context) (api.LedgerTransaction, error) {
	if r.isUnknownToLedger && r.status.isCurrent() && r.gateway.Outcomes.FindHeight(r.input.ID) == 0 {
		return api.LedgerTransaction{Status: api.TransactionUnknown}, nil
	}
	found, err := r.getLedgerTransaction(ctx, &ledgerTransactionInput{ID: r.input.ID, Height: r.input.Height})
	r.isUnknownToLedger, r.searchedFrom = found.Status == api.TransactionUnknown, found.SearchedFrom
	return found, err
}

// findConflict looks for the transaction that has consumed the sequence number by the block at consumedHeight.
func (r *receiptSearch) findConflict(consumedHeight uint64) error {
	branch := r.recentBlocks.GetBranch()
	consumer, height := branch.FindSequence(r.input.Sender, r.input.Lane, r.input.Sequence)
	if consumer != nil && branch.GetBlock(height+ledger.FinalityDepth) != nil {
		location := &prover.Location{Height: height, ID: consumer.ComputeID(r.options.Genesis.ChainID)}
		if location.ID == r.input.ID {
			r.transaction = location
		} else {
			r.conflict = location
		}
		return nil
	}
	searchedHeight := r.status.Head.Height
	if head := branch.GetHead(); head != nil {
		searchedHeight = head.Height
	}
	isTooOld := consumer == nil && searchedHeight >= consumedHeight
	if r.searchedFrom > 0 && isTooOld {
		return render.NewError(api.CodeNoReceipt, "this or another transaction has used sequence number %d of lane %d below block %d; name its block with query.height",
			r.input.Sequence, r.input.Lane, r.searchedFrom)
	}
	if r.isUnknownToLedger && (isTooOld || r.status.State == api.StateHalted) {
		return render.NewError(api.CodeNoReceipt, "another transaction has sequence number %d of lane %d, but this node lacks its block",
			r.input.Sequence, r.input.Lane)
	}
	return newPendingError("sequence number %d of lane %d is used in a block that is not final", r.input.Sequence, r.input.Lane)
}

func (r *receiptSearch) findPayment(view *history.View) error {
	if r.transaction == nil {
		return nil
	}
	height, coverage := r.transaction.Height, view.GetCoverage(history.ClassFunds)
	id := protocol.ComputePayoutID(r.options.Genesis.ChainID, r.input.ID, r.input.OperationIndex)
	if view.FinalHeight() < height {
		return r.explainFuture("this node has not indexed block %d", height)
	}
	if coverage.HasHeight(height) {
		if _, isQueued := view.FindQueuedPayout(id, height); !isQueued {
			if r.until == api.PartPayment {
				r.until = api.PartOutcome
			}
			return nil
		}
	}
	paid, isPaid := view.FindPaidPayout(id, height)
	isFinal := isPaid && paid.Height <= view.FinalHeight()
	if r.options.Genesis.EVM != nil {
		if result, found := r.findEVMResult(view, id, paid, isFinal); found {
			return r.setEVMPayment(view, result)
		}
	}
	switch {
	case isFinal:
		r.payment = &prover.Location{Height: paid.Height, ID: paid.TransactionID}
		return nil
	case !isPaid && (!coverage.HasHeight(height) || hasGapAbove(coverage, height)):
		return explainGap("payout "+id.String(), coverage, height)
	default:
		return r.explainFuture("no final block pays payout %s", id)
	}
}

func (r *receiptSearch) findOutcomes(ctx context.Context, view *history.View) error {
	height := cmp.Or(r.transaction, r.conflict).Height
	if view.FinalHeight() < height {
		return r.explainFuture("this node has not indexed block %d", height)
	}
	own, err := findOutcomeLink(view, height)
	if err != nil {
		return err
	}
	outcomes, err := r.findCommitment(view, height)
	if err != nil {
		return err
	}
	if err := r.limits.chargeClient(getClient(ctx), (len(outcomes.Links)+own.FailureCount)/outcomeRecordsPerCost); err != nil {
		return err
	}
	var failures []protocol.Failure
	if own.FailureCount > 0 {
		var found bool
		if failures, found = view.FindFailures(height); !found {
			return explainGap(fmt.Sprint("the outcomes of block ", height), view.GetCoverage(history.ClassOrders), height)
		}
	}
	outcomes.Previous, outcomes.Pages = own.Previous, protocol.EncodeOutcomePages(own.TransactionCount, failures)
	r.outcomes = outcomes
	return nil
}

// findCommitment returns the first batch that commits to the block at height, and the links up to its commitment.
func (r *receiptSearch) findCommitment(view *history.View, height uint64) (*prover.CommittedOutcomes, error) {
	links := []ledger.Hash{}
	lastHeight := view.Head().Height
	if r.options.Genesis.EVM != nil { // A verifier reads only finalized logs.
		lastHeight = view.FinalHeight()
	}
	if batchHeight := r.batchHeight.Load(); batchHeight != 0 && lastHeight < height+api.OutcomeLinksMax {
		lastHeight = min(lastHeight, batchHeight)
	}
	for next := height + 1; next <= lastHeight; next++ {
		if len(links) == api.OutcomeLinksMax {
			return nil, render.NewError(api.CodeNoReceipt, "no batch committed to block %d within %d blocks", height, api.OutcomeLinksMax)
		}
		link, err := findOutcomeLink(view, next)
		if err != nil {
			return nil, err
		}
		if link.CommittedHeight >= height {
			batch := prover.Location{Height: next, ID: link.BatchID}
			return &prover.CommittedOutcomes{Links: links[:link.CommittedHeight-height], Batch: batch}, nil
		}
		links = append(links, link.Link)
	}
	return nil, r.explainFuture("no batch has committed to the outcomes of block %d", height)
}

func findOutcomeLink(view *history.View, height uint64) (history.OutcomeLink, error) {
	link, found := view.FindOutcomeLink(height)
	if found {
		return link, nil
	}
	if coverage := view.GetCoverage(history.ClassBlocks); !coverage.HasHeight(height) {
		return link, explainGap(fmt.Sprint("the outcomes of block ", height), coverage, height)
	}
	return link, render.NewError(api.CodeNoReceipt, "block %d has no outcome chain: it precedes rules version 5, or follows a theft", height)
}

// explainGap says why a history that lacks a block from height on cannot find subject.
func explainGap(subject string, coverage api.Coverage, height uint64) error {
	if height < coverage.RetainedFrom {
		return render.NewError(api.CodeNoReceipt, "this node cannot prove %s, because its records start at block %d; use another node",
			subject, coverage.RetainedFrom)
	}
	return render.NewError(api.CodeHistoryUnavailable, "this node is still backfilling %s; retry or use another node", subject)
}

// explainFuture returns the error for a part that needs a later block, which a halted node never applies.
func (r *receiptSearch) explainFuture(format string, arguments ...any) error {
	reason := fmt.Sprintf(format, arguments...)
	if r.status.State == api.StateHalted && r.getHistoryHeight() >= r.status.Head.Height {
		return render.NewError(api.CodeNoReceipt, "%s, and this node has halted", reason)
	}
	return pendingError(reason)
}
