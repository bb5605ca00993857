package server

import (
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// outcomesPerCost prices the operations of a transaction, each of which takes a search.
const outcomesPerCost = 10

// recordsPerOutcome is the work of rendering the outcome of an operation.
const recordsPerOutcome = 4

func (s *Server) registerLookupRoutes() {
	const tag = "Where is my money?"
	registerOperation(s, tag, s.getTransaction,
		operation{fromLedger, "GET /v1/transactions/{id}", "get-transaction", "What each operation of a transaction did"})
	registerOperation(s, tag, s.getOrder,
		operation{fromState, "GET /v1/accounts/{address}/orders/{id}", "get-order", "An open, closed or rejected order"})
	registerOperation(s, tag, s.getPayout,
		operation{fromHistory, "GET /v1/payouts/{id}", "get-payout", "A payout's queue position or payment"})
}

// newAbsenceError says that subject was not found. That is a 404 only if no block remains to be backfilled.
func newAbsenceError(subject string, lookup api.Lookup) error {
	switch {
	case !lookup.History.Complete:
		return render.NewError(api.CodeHistoryUnavailable,
			"%s was not found, but this node is backfilling or does not keep that history; retry or use another node", subject)
	case lookup.History.Pruned:
		return render.NewError(api.CodeNotFound, "%s is not in blocks %d to %d, and this node has deleted older records",
			subject, lookup.History.RetainedFrom, lookup.Height)
	default:
		return render.NewError(api.CodeNotFound, "%s does not exist as of block %d", subject, lookup.Height)
	}
}

// newLocalAbsenceError is newAbsenceError for an absence that the ledger has not confirmed. A 404 cannot be marked as stale.
func newLocalAbsenceError(subject string, lookup api.Lookup) error {
	if lookup.Stale {
		return render.NewError(api.CodeHistoryUnavailable, "%s was not found as of block %d, but this node is stale; retry or use another node", subject, lookup.Height)
	}
	return newAbsenceError(subject, lookup)
}

type orderInput struct {
	HeightInput
	AddressInput
	DetailsInput
	ID uint64 `path:"id"`
}

func (*orderInput) getExtraCost() int { return costHistory - costState }

// getOrder answers for an open order from the state alone, without waiting for history or a worker.
func (s *Server) getOrder(ctx context.Context, input *orderInput) (lookup api.OrderLookup, err error) {
	var open exchange.Order
	isOpen, asOf, err := readAccounts(s, input.MinHeight, func(state exchange.AccountReader) (found bool) {
		open, found = state.GetOrder(input.Address, input.ID)
		return found
	})
	if isOpen && !input.Details {
		lookup.Order = s.newRenderer(asOf).RenderOpenOrder(open)
		lookup.Lookup = api.Lookup{
			AsOf:    asOf,
			Summary: api.SummarizeOrder(lookup.Order, nil),
			History: s.history.GetCoverage(),
		}
	} else if err == nil {
		err = s.runOnWorker(ctx, s.workers, func(context.Context) error {
			lookup, err = s.getOrderFromHistory(ctx, input)
			return err
		})
	}
	return lookup, err
}

func (s *Server) getOrderFromHistory(ctx context.Context, input *orderInput) (api.OrderLookup, error) {
	return readHistory(ctx, s, input.MinHeight, func(r *historyReader) (api.OrderLookup, error) {
		lookup := api.OrderLookup{Lookup: api.Lookup{AsOf: r.asOf, History: r.view.GetCoverage(history.ClassOrders)}}
		r.chargeSearchesTo(ctx)
		order, found := r.findLastOrder(input.Address, input.ID)
		if !found {
			return lookup, newLocalAbsenceError(fmt.Sprintf("order %d of %s", input.ID, input.Address), lookup.Lookup)
		}
		lookup.Order = r.renderOrder(order, input.DetailsInput)
		if lookup.Order.Status != api.OrderOpen && hasGapAbove(lookup.History, order.Height) {
			return lookup, newAbsenceError(fmt.Sprintf("the newest order %d of %s", input.ID, input.Address), lookup.Lookup)
		}
		lookup.Refund = r.findRefund(&lookup.Order)
		lookup.Eviction = r.findEviction(lookup.Refund)
		lookup.Summary = api.SummarizeOrder(lookup.Order, lookup.Refund)
		return lookup, nil
	})
}

type payoutInput struct {
	HeightInput
	ID protocol.PayoutID `path:"id"`
}

func (s *Server) getPayout(ctx context.Context, input *payoutInput) (api.PayoutLookup, error) {
	return readHistory(ctx, s, input.MinHeight, func(r *historyReader) (api.PayoutLookup, error) {
		lookup := api.PayoutLookup{Lookup: api.Lookup{AsOf: r.asOf, History: r.view.GetCoverage(history.ClassFunds)}}
		found := r.findPayout(input.ID)
		if found == nil {
			return lookup, newLocalAbsenceError("payout "+input.ID.String(), lookup.Lookup)
		}
		lookup.Payout, lookup.Summary = *found, api.SummarizePayout(*found)
		lookup.Eviction = r.findEviction(found)
		return lookup, nil
	})
}

type transactionInput struct {
	HeightInput
	ID       ledger.Hash       `path:"id"`
	Height   uint64            `query:"height" doc:"The block that includes the transaction. With it, the node also finds one whose records are pruned."`
	PayoutID protocol.PayoutID `query:"payout_id" doc:"List only the operation that queued or paid this payout."`
}

func (s *Server) summarizePending(id ledger.Hash) string {
	if s.gateway.Forwarder.FindState(id).Stage == api.StageQueued {
		return "This node has queued the transaction for the ledger."
	}
	return "The transaction waits in the ledger's mempool."
}

func (s *Server) getTransaction(ctx context.Context, input *transactionInput) (api.TransactionLookup, error) {
	// Most polls ask for a transaction that waits for its block, and they need no search of the history.
	head, _ := s.history.GetHead()
	status := s.getNodeStatus()
	if s.gateway.Forwarder.IsPending(input.ID) &&
		status.State == api.StateLive && head.Checkpoint == status.Head && head.Height >= input.MinHeight {
		lookup := api.Lookup{AsOf: status.newAsOf(status.Head, status.Final.Height), Summary: s.summarizePending(input.ID), History: s.history.GetCoverage()}
		return api.TransactionLookup{Lookup: lookup, ID: input.ID, Status: api.TransactionPending, Operations: []api.OperationOutcome{}}, nil
	}
	lookup, err := s.readTransaction(ctx, input)
	if err == nil && lookup.Inclusion == nil {
		err = s.completeFromLedger(ctx, input, &lookup)
	}
	return lookup, err
}

// readTransaction is findTransaction on a worker.
func (s *Server) readTransaction(ctx context.Context, input *transactionInput) (lookup api.TransactionLookup, err error) {
	err = s.runOnWorker(ctx, s.lookupWorkers, func(ctx context.Context) error {
		lookup, err = readHistory(ctx, s, input.MinHeight, func(r *historyReader) (api.TransactionLookup, error) {
			r.chargeSearchesTo(ctx)
			return r.findTransaction(getClient(ctx), input.ID, input.PayoutID)
		})
		return err
	})
	return lookup, err
}

// findTransaction leaves Inclusion nil if history does not have the transaction. A payoutID other than
// zero selects one operation.
func (r *historyReader) findTransaction(sender client, id ledger.Hash, payoutID protocol.PayoutID) (api.TransactionLookup, error) {
	coverage := r.view.GetCoverage(history.ClassFunds, history.ClassOrders)
	lookup := api.TransactionLookup{
		Lookup:     api.Lookup{AsOf: r.asOf, History: coverage},
		ID:         id,
		Operations: []api.OperationOutcome{},
	}
	transaction, found := r.listViews()[0].FindTransaction(id)
	if !found {
		return lookup, nil
	}
	if payoutID != (protocol.PayoutID{}) {
		transaction.Operations = slices.DeleteFunc(transaction.Operations, func(operation history.Operation) bool {
			return operation.Payout == nil || operation.Payout.ID != payoutID
		})
		if len(transaction.Operations) == 0 {
			return lookup, render.NewError(api.CodeNotFound, "transaction %s neither queues nor pays payout %s", id, payoutID)
		}
	}
	if err := r.server.limits.chargeClient(sender, len(transaction.Operations)/outcomesPerCost); err != nil {
		return lookup, err
	}
	r.renderedCount += transaction.CountOutcomes() * recordsPerOutcome
	resolveUsage := r.server.newUsageResolver(func() ledger.Address { return r.server.findIntendedAccount(r.view, transaction.Sender) })
	r.RenderTransaction(&lookup, &transaction, resolveUsage, func(index int, account ledger.Address) (*api.Order, *api.Payout) {
		return r.resolveEffect(id, &transaction, transaction.Operations[index], account)
	})
	return lookup, nil
}

// completeFromLedger explains why history does not have a transaction.
func (s *Server) completeFromLedger(ctx context.Context, input *transactionInput, lookup *api.TransactionLookup) error {
	theft, err := s.readTheft()
	if err != nil {
		return err
	}
	if theft != nil && theft.TransactionID == lookup.ID {
		lookup.Status, lookup.Inclusion, lookup.Sender = api.TransactionIncluded, &theft.Inclusion, s.options.Genesis.Custody.Address
		lookup.Theft, lookup.Summary = theft, api.SummarizeTheft(*theft)
		return nil
	}
	status, err := s.getLedgerTransaction(ctx, &ledgerTransactionInput{ID: lookup.ID, Height: input.Height})
	isReplayed := err == nil && status.Final && status.IncludedHeight == input.Height && isPruned(lookup.History, input.Height) && input.Height > s.options.Genesis.Start.Height
	if isReplayed {
		if found, err := s.completeFromPast(ctx, input, lookup); found || err != nil {
			return err
		}
	}
	if err == nil && theft != nil && status.IncludedHeight >= theft.Height {
		lookup.Theft = theft
	}
	switch height := status.IncludedHeight; {
	case err != nil:
		return err
	case status.Status == api.TransactionUnknown:
		lookup.Status = api.TransactionUnknown
		if status.SearchedFrom > 0 && lookup.History.Complete {
			return render.NewError(api.CodeNotFound, "transaction %s is not in blocks %d to %d; to find an older one, name its block with query.height",
				lookup.ID, status.SearchedFrom, lookup.Height)
		}
		if s.options.Genesis.ChainID.IsEVM() { // The ledger is the node's own deriver, which is behind whenever the node is.
			return newLocalAbsenceError("transaction "+lookup.ID.String(), lookup.Lookup)
		}
		return newAbsenceError("transaction "+lookup.ID.String(), lookup.Lookup)
	case status.Status == api.TransactionPending:
		lookup.Status, lookup.Summary = api.TransactionPending, s.summarizePending(lookup.ID)
	case height > lookup.FinalHeight:
		// Up to the node's head it may be in a branch that the node has yet to switch to.
		lookup.Status = api.TransactionPending
		lookup.Summary = explainAbsence(lookup.Theft, height,
			"The ledger has the transaction in block %d, and this node has seen no effect on the exchange yet.")
		if status.Final && s.getNodeStatus().State == api.StateHalted {
			return s.completeWalletTransfer(ctx, lookup, height)
		}
	case !lookup.History.HasHeight(height) && !isReplayed:
		return newAbsenceError(fmt.Sprintf("the outcome of transaction %s in block %d", lookup.ID, height), lookup.Lookup)
	default:
		lookup.Status, lookup.Inclusion = api.TransactionIncluded, &api.Inclusion{
			Height:        height,
			Final:         true,
			TransactionID: lookup.ID,
		}
		lookup.Summary = explainAbsence(lookup.Theft, height, "The transaction is in block %d (final) and had no effect on the exchange.")
	}
	return nil
}

// explainAbsence returns format with height, unless theft is why the transaction at height has no outcome.
func explainAbsence(theft *api.Theft, height uint64, format string) string {
	if theft != nil {
		return api.SummarizeIgnoredTransaction(height, *theft)
	}
	return fmt.Sprintf(format, height)
}

// completeWalletTransfer completes lookup from the ledger's final block at height, which a halted node never applies, if the
// transaction only transfers between wallets. The worker bounds the downloads of blocks.
func (s *Server) completeWalletTransfer(ctx context.Context, lookup *api.TransactionLookup, height uint64) error {
	if err := s.limits.chargeClient(getClient(ctx), costDownload); err != nil {
		return err
	}
	return s.runOnWorker(ctx, s.workers, func(ctx context.Context) error {
		block, err := callLedger(ctx, s.ledgerProxy, func() (*ledger.Block, error) {
			encoded, err := s.options.Ledger.GetBlock(ctx, height)
			if err != nil {
				return nil, err
			}
			return ledger.DecodeBlock(encoded)
		})
		if err != nil {
			return err
		}
		index := slices.IndexFunc(block.Transactions, func(included ledger.IncludedTransaction) bool {
			return included.ComputeID(s.options.Genesis.ChainID) == lookup.ID
		})
		if index < 0 || !s.isWalletTransfer(block.Transactions[index].Operations) {
			return nil
		}
		for operationIndex, operation := range block.Transactions[index].Operations {
			transfer := history.WalletTransfer{Index: operationIndex, To: operation.Transfer.To, Coin: operation.Transfer.Coin, Amount: operation.Transfer.Amount}
			lookup.WalletTransfers = append(lookup.WalletTransfers, s.newRenderer(lookup.AsOf).RenderWalletTransfer(transfer))
		}
		lookup.Status, lookup.Sender, lookup.Summary = api.TransactionIncluded, block.Transactions[index].Sender, walletTransferSummary
		lookup.Inclusion = &api.Inclusion{Height: height, TimestampMs: block.TimestampMs, Final: true, TransactionID: lookup.ID}
		return nil
	})
}

// isPruned reports whether retention has deleted records of the block at height.
func isPruned(coverage api.Coverage, height uint64) bool {
	return coverage.Pruned && height < coverage.RetainedFrom
}

// hasGapAbove reports whether a block above height remains to be backfilled.
func hasGapAbove(coverage api.Coverage, height uint64) bool {
	return slices.ContainsFunc(coverage.Missing, func(missing api.HeightRange) bool { return missing.To > height })
}
