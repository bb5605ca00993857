package server

import (
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/node/server/stream"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// refreshIntervalMs is the age at which a value with a queue position, or from an incomplete history, is read again.
const refreshIntervalMs = ledger.MinuteMs

// newAccountValueReader returns the reader of a portfolio or history topic. It competes for a worker like a request.
func (s *Server) newAccountValueReader(subject stream.Subject) stream.ValueReader {
	var cache closureCache
	return func(ctx context.Context) (value stream.Value, err error) {
		nextCache := cache
		workers := s.workers
		if _, isCostly := s.work.getDelay(getClient(ctx)); isCostly {
			workers = s.work.costlyWorkers
		}
		// One read serves every subscriber of the topic, so all topics take their turns together. The client of ctx pays for the records.
		err = s.runOnWorker(context.WithValue(ctx, clientContextKey{}, client{key: "topics", isShared: true}), workers, func(context.Context) error {
			value, err = readHistory(ctx, s, 0, func(r *historyReader) (stream.Value, error) {
				var content api.StreamMessage
				if subject.Prefix == api.TopicPortfolioPrefix {
					s.gateway.Activate()
					content.Portfolio = new(r.readPortfolio(subject.Owner, &nextCache))
				} else {
					content.History = r.readAccountHistory(subject.Owner, subject.Selector)
				}
				return stream.Value{
					Content: content, AsOf: r.asOf, ExpiryHeight: r.computeExpiryHeight(&content), ExpiryTimeMs: findExpiryTime(content.Portfolio),
					FollowsQueue: hasUnpaidPayout(content.History),
				}, nil
			})
			return err
		})
		if err == nil {
			cache = nextCache
		}
		return value, err
	}
}

// findExpiryTime returns the stream.Value.ExpiryTimeMs of portfolio, which may be nil.
func findExpiryTime(portfolio *api.Portfolio) (timeMs uint64) {
	if portfolio == nil {
		return 0
	}
	timeMs = portfolio.CancelAllTimeMs
	for _, key := range portfolio.TradeKeys {
		if key.ExpiryTimeMs != 0 && (timeMs == 0 || key.ExpiryTimeMs < timeMs) {
			timeMs = key.ExpiryTimeMs
		}
	}
	return timeMs
}

// hasUnpaidPayout reports whether list, which may be nil, has a payout with a queue position.
func hasUnpaidPayout(list *api.AccountHistory) bool {
	return list != nil && slices.ContainsFunc(list.Payouts, func(owed api.Payout) bool {
		return owed.Status != api.PayoutPaid && owed.Status != api.PayoutRefused
	})
}

// computeExpiryHeight returns the stream.Value.ExpiryHeight of content.
func (r *historyReader) computeExpiryHeight(content *api.StreamMessage) uint64 {
	var heights []uint64
	isComplete := r.view.GetCoverage(history.ClassBlocks, history.ClassFunds, history.ClassTrades, history.ClassOrders).Complete
	if !isComplete || hasUnpaidPayout(content.History) {
		heights = append(heights, r.asOf.Height+r.server.options.Genesis.Profile().CountBlocks(refreshIntervalMs))
	}
	if portfolio := content.Portfolio; portfolio != nil {
		// The table may be loaded, or the node may reach its block, without a block that concerns the account.
		if portfolio.Wallet == nil && !r.server.gateway.Accounts.IsTruncated() {
			heights = append(heights, r.asOf.Height+1)
		}
		if portfolio.CancelAllHeight != 0 {
			heights = append(heights, portfolio.CancelAllHeight)
		}
		for _, key := range portfolio.TradeKeys {
			heights = append(heights, key.ExpiryHeight)
		}
	}
	if len(heights) == 0 {
		return 0
	}
	return max(slices.Min(heights), r.asOf.Height+1)
}

func (r *historyReader) readAccountHistory(owner ledger.Address, list string) *api.AccountHistory {
	query := history.PageQuery{Before: history.Newest, CountMax: api.RecordCountMax}
	result, class := new(api.AccountHistory), history.ClassFunds
	switch list {
	case api.ListOrders:
		renderDetails := func(order history.Order) api.Order { return r.renderOrder(order, DetailsInput{Details: true}) }
		result.Orders, class = renderPage(r, result, r.view.ListClosedOrders(owner, protocol.AllMarkets, query), renderDetails), history.ClassOrders
	case api.ListFills:
		result.Fills, class = renderPage(r, result, r.view.ListFills(owner, protocol.AllMarkets, query), r.RenderFill), history.ClassTrades
	case api.ListDeposits:
		result.Deposits = renderPage(r, result, r.view.ListDeposits(owner, query), r.RenderDeposit)
	case api.ListTokenTransfers:
		result.TokenTransfers = renderPage(r, result, r.view.ListTokenTransfers(owner, query), r.RenderTokenTransfer)
	case api.ListPayouts:
		result.Payouts = renderPage(r, result, r.view.ListQueuedPayouts(owner, query), r.resolveQueuedPayout)
	case api.ListRejections:
		result.Rejections, class = renderPage(r, result, r.view.ListRejections(owner, query), r.RenderRejection), history.ClassOrders
	}
	result.Coverage = r.view.GetCoverage(class)
	return result
}

// renderPage converts the records of page, and stores its cursor in result.
func renderPage[T, R any](r *historyReader, result *api.AccountHistory, page history.Page[T], convert func(T) R) []R {
	if page.Next != nil {
		result.NextCursor = r.formatHistoryCursor(*page.Next)
	}
	return render.MapList(page.Records, convert)
}

// visitParties calls visit, with repeats, for each address whose portfolio or history a block may have changed.
func visitParties(block history.Extraction, visit func(ledger.Address)) {
	visitOwners(block.Orders, visit, func(order *history.Order) ledger.Address { return order.Owner })
	visitOwners(block.Fills, visit, func(fill *history.Fill) ledger.Address { return fill.Owner })
	visitOwners(block.Deposits, visit, func(deposit *history.Deposit) ledger.Address { return deposit.Beneficiary })
	visitOwners(block.TokenTransfers, visit, func(transfer *history.TokenTransfer) ledger.Address { return transfer.To })
	visitOwners(block.Queued, visit, func(queued *history.Payout) ledger.Address { return queued.Owner })
	visitOwners(block.Paid, visit, func(paid *history.Payout) ledger.Address { return paid.Owner })
	visitOwners(block.Deferrals, visit, func(deferral *payout.Deferral) ledger.Address { return deferral.Owner })
	visitOwners(block.Rejections, visit, func(rejection *history.Rejection) ledger.Address { return rejection.Account })
	visitOwners(block.Adjustments, visit, func(adjustment *history.Adjustment) ledger.Address { return adjustment.Owner })
	// Wallets, trade-only keys and the dead-man switch change without a record.
	for index := range block.GetSource().Transactions {
		transaction := &block.GetSource().Transactions[index]
		visit(transaction.Sender)
		for _, operation := range transaction.Operations {
			if operation.Transfer != nil {
				visit(operation.Transfer.To)
				continue
			}
			decoded, _ := protocol.DecodeOperation(operation.Data) // A malformed operation concerns only its sender.
			if delegated, isDelegated := decoded.(protocol.Delegated); isDelegated {
				visit(delegated.Account)
			}
		}
	}
}

func visitOwners[T any](records []T, visit func(ledger.Address), getOwner func(*T) ledger.Address) {
	for index := range records {
		visit(getOwner(&records[index]))
	}
}
