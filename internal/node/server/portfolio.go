package server

import (
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// scannedOrdersMax bounds the closed orders in which one read searches for closures.
const scannedOrdersMax = 2000

var closureReasons = []protocol.Reason{
	protocol.ReasonEvicted, protocol.ReasonDisplaced, protocol.ReasonScheduledCancel, protocol.ReasonBookFull,
}

type portfolioInput struct {
	HeightInput
	AddressInput
}

func (*portfolioInput) getExtraCost() int { return costResume - costHistory }

func (s *Server) getPortfolio(ctx context.Context, input *portfolioInput) (api.PortfolioResponse, error) {
	return readHistory(s, input.MinHeight, func(r *historyReader) (api.PortfolioResponse, error) {
		r.sender = new(getClient(ctx))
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
	portfolio.Balances, portfolio.CancelAllHeight = r.RenderBalances(account), controls.CancelAllHeight
	portfolio.TradeKeys = renderTradeKeys(controls)
	portfolio.OpenOrders = render.MapList(orders, r.renderOpenOrderDetails)
	if len(orders) == api.RecordCountMax && portfolio.OpenOrderCount > len(orders) {
		portfolio.NextCursor = formatCursor(orders[len(orders)-1].Sequence, 0)
	}
	if isWalletKnown && wallet.BlockHash == r.asOf.BlockHash {
		portfolio.Wallet = &api.Wallet{Exists: wallet.Exists, Balances: r.server.renderWalletBalances(wallet)}
	}
	portfolio.Closures = r.listClosures(owner, cache)
	portfolio.Refunds = r.listRefunds(portfolio.Closures)
	portfolio.History = r.getIncompleteCoverage()
	return portfolio
}

func (r *historyReader) listClosures(owner ledger.Address, cache *closureCache) []api.Closure {
	query := history.PageQuery{From: history.Position{Height: cache.height + 1}, Before: history.Newest, CountMax: scannedOrdersMax}
	closures := []api.Closure{}
	for _, order := range r.view.ListClosedOrders(owner, protocol.AllMarkets, query).Records {
		if !order.IsRejected && slices.Contains(closureReasons, order.Reason) {
			closures = addToClosure(closures, r.RenderOrder(order))
		}
	}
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

func addToClosure(closures []api.Closure, order api.Order) []api.Closure {
	index := slices.IndexFunc(closures, func(closure api.Closure) bool {
		return closure.Height == order.Closed.Height && closure.Reason == order.Reason.Code
	})
	if index < 0 {
		block := api.Inclusion{Height: order.Closed.Height, TimestampMs: order.Closed.TimestampMs, Final: order.Closed.Final}
		index, closures = len(closures), append(closures, api.Closure{Inclusion: block, Reason: order.Reason.Code})
	}
	closure := &closures[index]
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
