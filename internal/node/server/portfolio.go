package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The bounds on the closed orders and the reductions in which one read searches for closures.
const (
	scannedOrdersMax     = 2000
	scannedReductionsMax = 200
)

var closureReasons = []protocol.Reason{
	protocol.ReasonEvicted, protocol.ReasonDisplaced, protocol.ReasonScheduledCancel, protocol.ReasonBookFull, protocol.ReasonTriggered,
	protocol.ReasonDelisted, protocol.ReasonMarketLimit, protocol.ReasonVenueClosed, protocol.ReasonSelfTrade,
}

type portfolioInput struct {
	HeightInput
	AddressInput
}

func (*portfolioInput) getExtraCost() int { return costResume - costHistory }

func (s *Server) getPortfolio(ctx context.Context, input *portfolioInput) (api.PortfolioResponse, error) {
	return readHistory(ctx, s, input.MinHeight, func(r *historyReader) (api.PortfolioResponse, error) {
		r.chargeSearchesTo(ctx)
		return api.PortfolioResponse{AsOf: r.asOf, Portfolio: r.readPortfolio(input.Address, new(closureCache))}, nil
	})
}

// closureCache holds an account's closures in the final blocks up to height, so that each is searched only once.
type closureCache struct {
	height   uint64
	closures []api.Closure
}

// readPortfolio advances cache, which the caller must discard if readHistory fails.
func (r *historyReader) readPortfolio(owner ledger.Address, cache *closureCache) (portfolio api.Portfolio) {
	var account exchange.Account
	var controls exchange.Controls
	var orders []exchange.Order
	// The table gets a block after the state, so readState fails if the table has already left the view's block.
	wallet, isWalletKnown := r.server.gateway.Accounts.GetAccount(owner)
	r.readState(func(state *exchange.State) {
		account.Balances, controls = state.GetBalances(owner), state.GetControls(owner)
		orders = state.ListOrders(owner, protocol.AllMarkets, 0, api.RecordCountMax)
		portfolio.OpenOrderCount = state.CountAccountOrders(owner, protocol.AllMarkets)
	})
	portfolio.Balances = r.RenderBalances(account)
	portfolio.CancelAllHeight, portfolio.CancelAllTimeMs = controls.CancelAllHeight, controls.CancelAllTimeMs
	portfolio.TradeKeys = renderTradeKeys(controls)
	portfolio.OpenOrders = render.MapList(orders, r.renderOpenOrderDetails)
	if len(orders) == api.RecordCountMax && portfolio.OpenOrderCount > len(orders) {
		portfolio.NextCursor = r.formatOrderCursor(owner, orders[len(orders)-1].Sequence, orders[0].Sequence)
	}
	if isWalletKnown && wallet.BlockHash == r.asOf.BlockHash {
		portfolio.Wallet = &api.Wallet{Exists: wallet.Exists, Balances: r.server.renderWalletBalances(wallet)}
	}
	portfolio.Closures = []api.Closure{}
	for _, closure := range r.listClosures(owner, cache) {
		if closure.Reason == protocol.ReasonSelfTrade.String() {
			portfolio.SelfTrades = append(portfolio.SelfTrades, closure)
		} else {
			portfolio.Closures = append(portfolio.Closures, closure)
		}
	}
	portfolio.Refunds = r.listRefunds(portfolio.Closures)
	portfolio.History = r.getIncompleteCoverage()
	return portfolio
}

func (r *historyReader) listClosures(owner ledger.Address, cache *closureCache) []api.Closure {
	query := history.PageQuery{From: history.Position{Height: cache.height + 1}, Before: history.Newest, CountMax: scannedOrdersMax}
	closures := []api.Closure{}
	for _, order := range r.view.ListClosures(owner, query).Records {
		if !order.IsRejected && slices.Contains(closureReasons, order.Reason) {
			closures = r.addToClosure(closures, order, order.Reason.String())
		}
	}
	closures = r.addReductions(closures, owner, query)
	slices.SortStableFunc(closures, func(a, b api.Closure) int { return cmp.Compare(b.Height, a.Height) })
	closures = append(closures, cache.closures...)
	if r.view.GetCoverage(history.ClassOrders).Complete {
		final := closures
		for len(final) > 0 && !final[0].Final {
			final = final[1:]
		}
		*cache = closureCache{height: max(cache.height, r.FinalHeight), closures: slices.Clone(final[:min(len(final), api.RecordCountMax)])}
	}
	return closures[:min(len(closures), api.RecordCountMax)]
}

// addReductions counts a bid once in each block that reduced it.
func (r *historyReader) addReductions(closures []api.Closure, owner ledger.Address, query history.PageQuery) []api.Closure {
	query.CountMax = scannedReductionsMax
	isCounted := map[[2]uint64]bool{}
	for _, order := range r.view.ListReducedOrders(owner, query).Records {
		if key := [2]uint64{order.Height, order.Sequence}; !isCounted[key] {
			isCounted[key] = true
			closures = r.addToClosure(closures, order, api.ClosureReduced)
		}
	}
	return closures
}

func (r *historyReader) addToClosure(closures []api.Closure, record history.Order, reason string) []api.Closure {
	index := slices.IndexFunc(closures, func(closure api.Closure) bool {
		return closure.Height == record.Height && closure.Reason == reason
	})
	if index < 0 {
		block := r.RenderInclusion(history.Origin{Height: record.Height, TimestampMs: record.TimestampMs})
		index, closures = len(closures), append(closures, api.Closure{Inclusion: block, Reason: reason})
	}
	closure, order := &closures[index], r.RenderOrder(record)
	closure.OrderCount++
	if !slices.Contains(closure.Markets, order.Market) {
		closure.Markets = append(closure.Markets, order.Market)
	}
	if order.RefundID != (protocol.PayoutID{}) && !slices.Contains(closure.RefundIDs, order.RefundID) {
		closure.RefundIDs = append(closure.RefundIDs, order.RefundID)
	}
	return closures
}

func (r *historyReader) listRefunds(closures []api.Closure) []api.Refund {
	var ids []protocol.PayoutID
	for _, closure := range closures {
		ids = append(ids, closure.RefundIDs...)
	}
	refunds := []api.Refund{}
	for _, id := range ids[:min(len(ids), api.RefundCountMax)] {
		payout := r.findPayout(id)
		if payout == nil {
			continue
		}
		refund := api.Refund{ID: id, Asset: payout.Asset, Amount: payout.Amount, IsPaid: payout.Status == api.PayoutPaid, Payment: payout.Payment}
		if eviction := r.findEviction(payout); eviction != nil {
			refund.Cause = eviction.Cause
		}
		refunds = append(refunds, refund)
	}
	return refunds
}
