package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/gateway/outcomes"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// findProgress returns the state of the transaction of current, and sets current.isPolled. It returns nil if the
// state that it returned last has to stand for now.
func (s *Server) findProgress(ctx context.Context, current *transactionWait) (*api.TransactionProgress, error) {
	// The forwarder learns of a block after the index, so it is read first.
	var state forwarder.State
	if current.receipt != nil {
		state = current.receipt.GetState()
	} else {
		state = s.gateway.Forwarder.FindState(current.id)
	}
	current.isPolled = false
	// This precedes the search of the index, which shows whether the transaction itself has consumed its number since the refusal.
	isRefusalFinal := state.Stage == api.StageRefused && s.isRefusalFinal(ctx, current, state.Result.Code)
	if state.Stage != api.StageRefused && s.isTransferOnHaltedNode(current) {
		current.isPolled = true
		if progress := s.pollProgressOnLedger(ctx, current, state.Stage); progress == nil || progress.Stage != api.StageQueued {
			return progress, nil
		}
		return s.findQueuedProgress(ctx, current)
	}
	if count := s.gateway.Outcomes.CountOperations(current.id); count > 0 && !s.limits.chargeOutcomes(getClient(ctx), count) {
		return postponeOutcome(current), nil
	}
	if outcome, found := s.gateway.Outcomes.Find(current.id); found {
		if progress := s.renderIndexedProgress(current.id, &outcome); progress != nil {
			return progress, nil
		}
		return s.findProgressInHistory(ctx, current, outcome.Height)
	}
	progress := &api.TransactionProgress{ID: current.id, Stage: state.Stage}
	switch state.Stage {
	case api.StageQueued:
		return s.findQueuedProgress(ctx, current)
	case api.StageMempool:
		return progress, nil
	case api.StageRefused:
		progress.Refusal = &api.Refusal{Code: state.Result.Code, Message: state.Result.Message, Final: isRefusalFinal}
		return progress, nil
	}
	progress, err := s.findProgressInHistory(ctx, current, state.IncludedHeight)
	// Stage unknown would make the client repeat the transaction for ever, although no block can include it any more.
	if progress != nil && progress.Stage == api.StageUnknown && state.Result.Code == ledger.SubmitSequenceConsumed {
		return nil, render.NewError(api.CodeHistoryUnavailable,
			"transaction %s or another one has consumed its sequence number in a block that the ledger has pruned; use another node", current.id)
	}
	return progress, err
}

// renderIndexedProgress returns nil if only the history can describe outcome as of one block.
func (s *Server) renderIndexedProgress(id ledger.Hash, outcome *outcomes.Outcome) *api.TransactionProgress {
	if genesis := s.options.Genesis; genesis.EVM != nil && outcome.Sender == genesis.Custody.Address {
		return nil // The index does not follow a batch's deferred payments.
	}
	if outcome.IsOrderOutdated() {
		outcome.Head, outcome.FinalHeight = outcome.Including, min(outcome.FinalHeight, outcome.Height)
	}
	return newIncludedProgress(s.renderOutcome(id, outcome))
}

// findOutcomeLine implements session.Client.FindOutcome.
func (s *Server) findOutcomeLine(id ledger.Hash) *api.SubmissionUpdate {
	outcome, found := s.gateway.Outcomes.Find(id)
	if !found {
		return nil
	}
	status := s.getNodeStatus()
	line := &api.SubmissionUpdate{AsOf: status.newAsOf(outcome.Head, outcome.FinalHeight), Head: s.getSignedHead()}
	progress := s.renderIndexedProgress(id, &outcome)
	if progress == nil {
		return nil
	}
	progress.Done = hasReached(progress, api.StageFinal)
	line.Transactions = []api.TransactionProgress{*progress}
	return line
}

// findFinalHeight implements forwarder.Options.FindFinalHeight.
func (s *Server) findFinalHeight(id ledger.Hash) (height uint64) {
	err := s.history.Read(func(view *history.View) {
		if transaction, found := view.FindTransaction(id); found && transaction.Height <= view.FinalHeight() {
			height = transaction.Height
		}
	})
	if err != nil {
		return 0
	}
	return height
}

// isRefusalFinal reports whether a final block holds the cause of the refusal of current with code.
func (s *Server) isRefusalFinal(ctx context.Context, current *transactionWait, code ledger.SubmitCode) bool {
	if current.receipt == nil || (code != ledger.SubmitSequenceConsumed && code != ledger.SubmitWrongAuthority) {
		return false
	}
	transaction := &current.receipt.GetTransaction().Signed.Transaction
	sequence, authorityVersion := s.gateway.Accounts.GetFinalCounters(transaction.Sender, transaction.Lane)
	if code == ledger.SubmitSequenceConsumed {
		_, isInTable := s.gateway.Accounts.GetAccount(transaction.Sender)
		return sequence > transaction.Sequence || (!isInTable && s.isSequenceFinal(ctx, transaction))
	}
	return sequence <= transaction.Sequence && authorityVersion > transaction.AuthorityVersion
}

// sequenceReadTimeout lets the first update of a wait be in time. A client repeats a transaction whose refusal is not final.
const sequenceReadTimeout = api.FirstUpdateMsMax * time.Millisecond / 2

// isSequenceFinal reports whether a final block has consumed the sequence number of transaction. It needs no account table,
// which lacks the accounts of an EVM chain and those beyond its capacity.
func (s *Server) isSequenceFinal(ctx context.Context, transaction *ledger.Transaction) bool {
	branch := s.recentBlocks.GetBranch()
	if consumer, height := branch.FindSequence(transaction.Sender, transaction.Lane, transaction.Sequence); consumer != nil {
		return branch.GetBlock(height+ledger.FinalityDepth) != nil
	}
	ctx, cancel := context.WithTimeout(ctx, sequenceReadTimeout)
	defer cancel()
	account, err := s.readLedgerAccount(ctx, &ledgerAccountInput{AddressInput: AddressInput{Address: transaction.Sender}})
	branch = s.recentBlocks.GetBranch()
	if block := branch.GetBlock(account.Height); err != nil || block == nil || block.Hash != account.BlockHash || len(branch) < ledger.FinalityDepth {
		return false
	}
	consumer, _ := branch[len(branch)-ledger.FinalityDepth:].FindSequence(transaction.Sender, transaction.Lane, transaction.Sequence)
	return consumer == nil && account.Sequences[transaction.Lane] > transaction.Sequence
}

// findQueuedProgress is findProgress for a queued transaction, which may repeat one of a block that the index lacks.
// A first update reports stage queued only if the account table, a whole history or the ledger excludes that.
func (s *Server) findQueuedProgress(ctx context.Context, current *transactionWait) (*api.TransactionProgress, error) {
	queued := &api.TransactionProgress{ID: current.id, Stage: api.StageQueued}
	isPending, needsSearch := s.classifyQueuedTransaction(current)
	if isPending {
		return queued, nil
	}
	if needsSearch {
		coverage := s.history.GetCoverage() // It precedes the search, during which a backfill may end.
		found, err := s.findProgressInHistory(ctx, &transactionWait{id: current.id}, 0)
		switch {
		case err != nil:
		case found.Outcome != nil:
			current.isPolled = true
			return found, nil
		case coverage.Complete && !coverage.Pruned && isIndexedKind(current):
			return queued, nil
		}
	}
	switch {
	case current.isInclusionFinal:
		return postponeOutcome(current), nil
	case s.gateway.Forwarder.WasAbsentOnLedger(current.id):
		return queued, nil
	case slices.Contains(awaitableStages, current.sentState.stage):
		return queued, nil // A fork or a failover revokes the stage that was sent.
	case current.receipt == nil:
		current.isPolled = true
		return &api.TransactionProgress{ID: current.id, Stage: api.StageUnknown}, nil
	case current.isFirstUpdateDue:
		return nil, errors.New("the ledger has not answered, and this node cannot tell whether an old block includes a transaction")
	default:
		return nil, nil
	}
}

// classifyQueuedTransaction reports whether no block of the node includes the transaction of current, and otherwise
// whether to search the history now.
func (s *Server) classifyQueuedTransaction(current *transactionWait) (isPending, needsSearch bool) {
	if current.receipt == nil {
		return s.gateway.Forwarder.IsPending(current.id), true
	}
	transaction := &current.receipt.GetTransaction().Signed.Transaction
	account, isKnown := s.gateway.Accounts.GetAccount(transaction.Sender)
	if !isKnown {
		return false, !current.outcomeBlockHash.IsZero() || time.Now().Before(current.searchDeadline)
	}
	return transaction.Sequence >= account.Sequences[transaction.Lane], true
}

// isIndexedKind reports whether the transaction of current is known to be of a kind that the history records.
func isIndexedKind(current *transactionWait) bool {
	return current.receipt != nil && slices.ContainsFunc(current.receipt.GetTransaction().Signed.Transaction.Operations, func(operation ledger.Operation) bool {
		return operation.Authority == nil && operation.Substitute == nil
	})
}

// postponeOutcome is findProgress for a transaction whose outcome has to wait for the client's rate limit or the history.
func postponeOutcome(current *transactionWait) *api.TransactionProgress {
	current.isPolled = true
	if current.stage != "" {
		return nil
	}
	return &api.TransactionProgress{ID: current.id, Stage: api.StageMempool}
}

// historyOutcomeCost is what an outcome from the history takes from clientLimits.waitOutcomeRate, in operations.
const historyOutcomeCost = 5

// findProgressInHistory is findProgress for a transaction that is neither being delivered nor in the index.
// includedHeight is where the ledger has it, or 0 if that is unknown.
func (s *Server) findProgressInHistory(ctx context.Context, current *transactionWait, includedHeight uint64) (*api.TransactionProgress, error) {
	current.isPolled = true
	inMempool := &api.TransactionProgress{ID: current.id, Stage: api.StageMempool}
	if includedHeight > s.getHistoryHeight() {
		return inMempool, nil
	}
	// Only a submission makes the node ask the ledger why the history lacks the transaction, and not once the node has dropped it.
	read := s.readTransaction
	if current.receipt != nil && (includedHeight != 0 || current.stage == "") {
		read = s.getTransaction
	}
	var lookup api.TransactionLookup
	cost := costHistory
	// A client that reconnects repeats thousands of final transactions. Their outcomes must not exhaust its request rate.
	if current.receipt != nil && includedHeight != 0 && s.limits.waitOutcomeRate.tryCharge(getClient(ctx), historyOutcomeCost) && s.findFinalHeight(current.id) != 0 {
		cost = costAdmission
	}
	err := s.executeOperation(ctx, fromLedger, cost, func(ctx context.Context) (err error) {
		lookup, err = read(ctx, &transactionInput{ID: current.id})
		return err
	})
	head, _ := s.gateway.Outcomes.GetHead()
	switch {
	case includedHeight == 0 && lookup.Status == api.TransactionUnknown:
		return &api.TransactionProgress{ID: current.id, Stage: api.StageUnknown}, nil
	case (current.stage != "" || includedHeight != 0) && (hasCode(err, api.CodeOverloaded) || hasCode(err, api.CodeRateLimited)):
		return postponeOutcome(current), nil
	case hasCode(err, api.CodeNotFound) && 0 < includedHeight && includedHeight < min(lookup.History.RetainedFrom, lookup.FinalHeight):
		// A page that was closed before finality resumes its wait weeks later, and must be able to end it.
		lookup.Status = api.TransactionIncluded
		lookup.Inclusion = &api.Inclusion{Height: includedHeight, Final: true, TransactionID: current.id}
		lookup.Summary = fmt.Sprintf("The transaction is in block %d (final), but this node has deleted its outcome.", includedHeight)
		return newIncludedProgress(&lookup), nil
	case hasCode(err, api.CodeNotFound):
		return nil, render.NewError(api.CodeHistoryUnavailable, "%v; retry or use another node", err)
	case err != nil:
		return nil, err
	case lookup.Inclusion != nil && !lookup.Inclusion.Final && !head.IsZero() && head.BlockHash != lookup.BlockHash:
		return postponeOutcome(current), nil // The history may still be on a branch that the index has left.
	case lookup.Inclusion != nil:
		return newIncludedProgress(&lookup), nil
	case lookup.Status == api.TransactionPending:
		return inMempool, nil
	default:
		current.isPolled = !lookup.History.Complete
		return &api.TransactionProgress{ID: current.id, Stage: api.StageUnknown}, nil
	}
}

// isTransferOnHaltedNode reports whether current waits for transfers between wallets on a node that applies no more
// blocks. The ledger still executes them, and traders need them to move their coins.
func (s *Server) isTransferOnHaltedNode(current *transactionWait) bool {
	return current.receipt != nil && s.isWalletTransfer(current.receipt.GetTransaction().Signed.Transaction.Operations) &&
		s.getNodeStatus().State == api.StateHalted
}

const walletTransferSummary = "The coins were transferred on the ledger."

func (s *Server) isWalletTransfer(operations []ledger.Operation) bool {
	return !slices.ContainsFunc(operations, func(operation ledger.Operation) bool {
		return operation.Transfer == nil || operation.Transfer.To == s.options.Genesis.Custody.Address
	})
}

// ledgerPollInterval is the time between two queries of pollProgressOnLedger for one transaction.
const ledgerPollInterval = 3 * time.Second

// pollProgressOnLedger is findProgress on a halted node. It never waits for the ledger, which would delay the heartbeats.
func (s *Server) pollProgressOnLedger(ctx context.Context, current *transactionWait, stage api.Stage) *api.TransactionProgress {
	// The forwarder sees no blocks, so it may queue an included transaction again.
	isQueued := stage == api.StageQueued && current.stage != api.StageIncluded
	// The ledger normally answers the submission before the first update is sent.
	if current.ledgerProgress == nil && (!isQueued || current.sentState.stage != "") {
		s.startLedgerQuery(ctx, current, 0)
	}
	current.wasQueuedDuringQuery = current.wasQueuedDuringQuery || isQueued
	select {
	case progress := <-current.ledgerProgress:
		mayPrecedeSubmission := current.wasQueuedDuringQuery
		current.wasQueuedDuringQuery = isQueued
		s.startLedgerQuery(ctx, current, ledgerPollInterval)
		if progress != nil && (progress.Outcome != nil || !mayPrecedeSubmission || current.stage == api.StageIncluded) {
			return progress
		}
	default:
	}
	if isQueued || (current.stage == api.StageQueued && stage == api.StageMempool) {
		return &api.TransactionProgress{ID: current.id, Stage: stage}
	}
	return postponeOutcome(current)
}

// startLedgerQuery sends one result of findProgressOnLedger to a new current.ledgerProgress, after delay.
func (s *Server) startLedgerQuery(ctx context.Context, current *transactionWait, delay time.Duration) {
	id, reportChange, results := current.id, current.reportChange, make(chan *api.TransactionProgress, 1)
	current.ledgerProgress = results
	go func() {
		if !wait.Sleep(ctx, delay) {
			return
		}
		var progress *api.TransactionProgress
		panics.CatchAndLog(s.options.Logger, "query a transaction on the ledger", func() { progress = s.findProgressOnLedger(ctx, id) })
		results <- progress
		reportChange()
	}()
}

// findProgressOnLedger returns nil if the query fails.
func (s *Server) findProgressOnLedger(ctx context.Context, id ledger.Hash) *api.TransactionProgress {
	status, err := s.getLedgerTransaction(ctx, &ledgerTransactionInput{ID: id})
	switch {
	case err != nil:
		return nil
	case status.Status == api.TransactionUnknown:
		return &api.TransactionProgress{ID: id, Stage: api.StageUnknown}
	case status.Status != api.TransactionIncluded:
		return &api.TransactionProgress{ID: id, Stage: api.StageMempool}
	}
	asOf := api.AsOf{Height: status.Height, FinalHeight: ledger.ComputeFinalHeight(status.Height)}
	return newIncludedProgress(&api.TransactionLookup{
		Lookup: api.Lookup{AsOf: asOf, Summary: walletTransferSummary},
		ID:     id, Status: api.TransactionIncluded, Operations: []api.OperationOutcome{},
		Inclusion: &api.Inclusion{Height: status.IncludedHeight, Final: status.Final, TransactionID: id},
	})
}

func newIncludedProgress(lookup *api.TransactionLookup) *api.TransactionProgress {
	progress := &api.TransactionProgress{ID: lookup.ID, Stage: api.StageIncluded, Outcome: lookup}
	isFinal := lookup.Inclusion.Final
	for _, operation := range lookup.Operations {
		switch owed := operation.Payout; {
		case owed == nil:
		case owed.Status != api.PayoutPaid:
			progress.Stage = api.StageIncluded
			return progress
		default:
			// A payment that the history lacks is in an old block, which is final.
			progress.Stage, isFinal = api.StagePaid, isFinal && (owed.Payment == nil || owed.Payment.Final)
		}
	}
	if isFinal {
		progress.Stage = api.StageFinal
	}
	return progress
}

func (s *Server) renderOutcome(id ledger.Hash, outcome *outcomes.Outcome) *api.TransactionLookup {
	asOf := api.AsOf{Height: outcome.Head.Height, BlockHash: outcome.Head.BlockHash, FinalHeight: outcome.FinalHeight}
	asOf.Final = asOf.Height <= asOf.FinalHeight
	renderer := s.newRenderer(asOf)
	lookup := &api.TransactionLookup{Lookup: api.Lookup{AsOf: asOf, History: s.history.GetCoverage()}, ID: id}
	resolveUsage := s.newUsageResolver(func() ledger.Address { return s.readTradedAccount(outcome.Sender) })
	renderer.RenderTransaction(lookup, &outcome.Transaction, resolveUsage, func(index int, _ ledger.Address) (order *api.Order, owed *api.Payout) {
		effect, paid := outcome.Effects[index], outcome.Operations[index].Payout
		if effect.Order != nil {
			order = new(renderer.RenderOrder(*effect.Order))
			if effect.LastFill != nil {
				order.LastFill = new(renderer.RenderInclusion(*effect.LastFill))
			}
		}
		switch {
		case effect.Payment != nil:
			owed = new(renderer.RenderPaidPayout(*effect.Queued, effect.Payment))
		case effect.Queued != nil:
			owed = new(s.renderUnpaidPayout(renderer, asOf.BlockHash, effect))
		case paid != nil: // The transaction is a custody batch.
			owed = new(renderer.RenderPaidPayout(render.AttachCauseHeight(paid.Payout), &paid.Origin))
		}
		return order, owed
	})
	return lookup
}

// renderUnpaidPayout omits the position unless the state is at the block with blockHash.
func (s *Server) renderUnpaidPayout(renderer render.Renderer, blockHash ledger.Hash, effect outcomes.Effect) api.Payout {
	var location payout.Location
	found, asOf, _ := readState(s, 0, func(state *exchange.State) (found bool) {
		location, found = state.Payouts().Find(effect.Queued.ID)
		return found
	})
	if !found || asOf.BlockHash != blockHash {
		return renderer.RenderQueuedPayout(*effect.Queued)
	}
	return renderer.RenderUnpaidPayout(*effect.Queued, location)
}
