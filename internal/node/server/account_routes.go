package server

import (
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (s *Server) registerAccountRoutes() {
	const tag, prefix = "Accounts", "GET /v1/accounts/{address}/"
	registerOperation(s, tag, s.getBalances,
		operation{fromState, prefix + "balances", "get-balances", "Exchange balances"})
	registerOperation(s, tag, s.getControls,
		operation{fromState, prefix + "controls", "get-controls", "Trade-only keys and the dead-man switch"})
	registerOperation(s, tag, s.getPreflight,
		operation{fromState, prefix + "preflight", preflightOperationID, "What a client checks before it signs"})
	registerOperation(s, tag, s.getPortfolio,
		operation{fromHistory, prefix + "portfolio", "get-portfolio", "What a trading screen shows of the account"})
	s.registerStatementRoute(tag)
	registerOperation(s, tag, s.listOrders,
		operation{fromState, prefix + "orders", "list-orders", "Open or closed orders, newest first"})
	registerOperation(s, tag, s.listFills,
		operation{fromHistory, prefix + "fills", "list-fills", "The account's side of its trades"})
	registerOperation(s, tag, s.listDeposits,
		operation{fromHistory, prefix + "deposits", "list-deposits", "Deposits sent or received"})
	registerOperation(s, tag, s.listPayouts,
		operation{fromHistory, prefix + "payouts", "list-payouts", "Withdrawals and refunds"})
	registerOperation(s, tag, s.listTransfers,
		operation{fromHistory, prefix + "transfers", "list-transfers", "Token transfers sent or received"})
	registerOperation(s, tag, s.listRejections,
		operation{fromHistory, prefix + "rejections", "list-rejections", "Operations that had no effect"})
}

type accountInput struct {
	HeightInput
	AddressInput
}

func (s *Server) getBalances(_ context.Context, input *accountInput) (api.Balances, error) {
	account, asOf, err := readAccounts(s, input.MinHeight, func(state exchange.AccountReader) exchange.Account {
		return exchange.Account{Balances: state.GetBalances(input.Address)}
	})
	return api.Balances{
		AsOf: asOf, Address: input.Address, Balances: s.newRenderer(asOf).RenderBalances(account),
		IsCustody: input.Address == s.options.Genesis.Custody.Address,
	}, err
}

type ordersInput struct {
	ListInput
	AddressInput
	DetailsInput
	Market string `query:"market" doc:"Only this market. A page of closed orders may then be short without being the last."`
	Status string `query:"status" default:"open" enum:"open,closed" doc:"Closed means filled, cancelled or rejected."`
	// TradeKey is applied after Limit.
	TradeKey ledger.Address `query:"trade_key" doc:"With details, omit the open orders from blocks in which another trade-only key of the account acted and this one did not. An amended or triggered order stays. A page may then be short without being the last."`
}

func (o *ordersInput) getExtraCost() int {
	switch {
	case o.Details:
		return o.Limit/detailsPerCost + inlineCostMax
	case o.Status == api.OrderOpen:
		return o.PageInput.getExtraCost()
	default:
		return o.PageInput.getExtraCost() + inlineCostMax
	}
}

func (o *ordersInput) prepareReader(ctx context.Context, r *historyReader) {
	if r.chargeSearchesTo(ctx); o.Limit > deepOrdersMax {
		r.deepRecordCount = deepRecordsMax
	}
}

func (s *Server) listOrders(ctx context.Context, input *ordersInput) (api.Page[api.Order], error) {
	market, err := s.parseMarketFilter(input.Market)
	if err != nil {
		return api.Page[api.Order]{}, err
	}
	if !input.TradeKey.IsZero() && (input.Status != api.OrderOpen || !input.Details) {
		return api.Page[api.Order]{}, render.NewError(api.CodeInvalidRequest, "trade_key needs status=open and details=true")
	}
	if input.Status == api.OrderOpen {
		return s.listOpenOrders(ctx, input, market)
	}
	return readHistoryPage(ctx, s, &input.PageInput, func(r *historyReader) (api.Page[api.Order], error) {
		input.prepareReader(ctx, r)
		page := r.view.ListClosedOrders(input.Address, market, input.buildQuery(r.view, history.ClassOrders))
		items := render.MapList(page.Records, func(order history.Order) api.Order { return r.renderOrder(order, input.DetailsInput) })
		return newHistoryPage(r, history.ClassOrders, items, page.Next), nil
	})
}

func (s *Server) listOpenOrders(ctx context.Context, input *ordersInput, market protocol.MarketID) (api.Page[api.Order], error) {
	if input.FromMs > 0 || input.ToMs < timeMsMax || input.isAscending() {
		return api.Page[api.Order]{}, render.NewError(api.CodeInvalidRequest, "from_ms, to_ms and sort=oldest need status=closed")
	}
	var totalCount int
	var newest []exchange.Order
	orders, asOf, err := readAccounts(s, input.MinHeight, func(state exchange.AccountReader) []exchange.Order {
		totalCount = state.CountAccountOrders(input.Address, market)
		if input.Details {
			newest = state.ListOrders(input.Address, market, 0, 1)
		}
		return state.ListOrders(input.Address, market, input.Cursor.key, input.Limit+1)
	})
	if err == nil {
		err = s.checkStateCursor(input.Cursor, asOf)
	}
	page := api.Page[api.Order]{AsOf: asOf, TotalCount: &totalCount}
	if len(orders) > input.Limit {
		orders = orders[:input.Limit]
		page.NextCursor = formatHeadCursor(orders[input.Limit-1].Sequence, asOf)
	}
	if err != nil || !input.Details {
		page.Items = render.MapList(orders, s.newRenderer(asOf).RenderOpenOrder)
		return page, err
	}
	return readHistory(ctx, s, asOf.Height, func(r *historyReader) (api.Page[api.Order], error) {
		if r.asOf.BlockHash != asOf.BlockHash {
			return page, newBehindError(asOf.Height, r.asOf.Height)
		}
		input.prepareReader(ctx, r)
		if page.NextCursor != "" {
			page.NextCursor = r.formatOrderCursor(input.Address, orders[len(orders)-1].Sequence, newest[0].Sequence)
		}
		page.Items, page.History = render.MapList(orders, r.renderOpenOrderDetails), r.getIncompleteCoverage()
		if !input.TradeKey.IsZero() {
			page.Items = r.deleteOrdersOfOtherKeys(page.Items, input.Address, input.TradeKey)
		}
		return page, nil
	})
}

type fillsInput struct {
	ListInput
	AddressInput
	Market string `query:"market" doc:"Only this market. A page may then be short without being the last."`
}

func (s *Server) listFills(ctx context.Context, input *fillsInput) (api.Page[api.Fill], error) {
	market, err := s.parseMarketFilter(input.Market)
	if err != nil {
		return api.Page[api.Fill]{}, err
	}
	return listHistory(ctx, s, &input.ListInput, history.ClassTrades, render.Renderer.RenderFill,
		func(view *history.View, query history.PageQuery) history.Page[history.Fill] {
			return view.ListFills(input.Address, market, query)
		})
}

type accountPageInput struct {
	ListInput
	AddressInput
}

func (s *Server) listDeposits(ctx context.Context, input *accountPageInput) (api.Page[api.Deposit], error) {
	return listHistory(ctx, s, &input.ListInput, history.ClassFunds, render.Renderer.RenderDeposit,
		func(view *history.View, query history.PageQuery) history.Page[history.Deposit] {
			return view.ListDeposits(input.Address, query)
		})
}

func (s *Server) listTransfers(ctx context.Context, input *accountPageInput) (api.Page[api.TokenTransfer], error) {
	return listHistory(ctx, s, &input.ListInput, history.ClassFunds, render.Renderer.RenderTokenTransfer,
		func(view *history.View, query history.PageQuery) history.Page[history.TokenTransfer] {
			return view.ListTokenTransfers(input.Address, query)
		})
}

func (s *Server) listRejections(ctx context.Context, input *accountPageInput) (api.Page[api.Rejection], error) {
	return listHistory(ctx, s, &input.ListInput, history.ClassOrders, render.Renderer.RenderRejection,
		func(view *history.View, query history.PageQuery) history.Page[history.Rejection] {
			return view.ListRejections(input.Address, query)
		})
}

type payoutsInput struct {
	ListInput
	AddressInput
	Role string `query:"role" default:"owner" enum:"owner,recipient" doc:"Recipient lists what other accounts withdrew to the address."`
}

func (s *Server) listPayouts(ctx context.Context, input *payoutsInput) (api.Page[api.Payout], error) {
	return readHistoryPage(ctx, s, &input.PageInput, func(r *historyReader) (api.Page[api.Payout], error) {
		list := r.view.ListQueuedPayouts
		if input.Role == "recipient" {
			list = r.view.ListReceivedPayouts
		}
		page := list(input.Address, input.buildQuery(r.view, history.ClassFunds))
		return newHistoryPage(r, history.ClassFunds, render.MapList(page.Records, r.resolveQueuedPayout), page.Next), nil
	})
}
