package client

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
)

// Holdings is an account's balances on the exchange and on the ledger.
type Holdings struct {
	api.Balances
	// LedgerBalances holds decimal amounts by coin symbol. While no node reaches the ledger it is nil, and Stale is set.
	LedgerBalances map[string]string `json:"ledger_balances"`
}

// GetHoldings returns owner's balances on the exchange and on the ledger.
func (c *Client) GetHoldings(ctx context.Context, owner ledger.Address) (*Holdings, error) {
	balances, err := c.GetBalances(ctx, owner)
	if err != nil {
		return nil, err
	}
	account, err := c.GetLedgerAccount(ctx, owner)
	if isLedgerUnavailable(err) {
		balances.Stale = true
		return &Holdings{Balances: *balances}, nil
	}
	if err != nil {
		return nil, err
	}
	return &Holdings{Balances: *balances, LedgerBalances: account.Balances}, nil
}

// isLedgerUnavailable reports whether every node has failed, and at least one because the ledger did not answer.
func isLedgerUnavailable(err error) bool {
	unavailable, isUnavailable := errors.AsType[*nodepool.UnavailableError](err)
	return isUnavailable && slices.ContainsFunc(unavailable.Failures, func(failure error) bool { return nodepool.HasCode(failure, api.CodeLedgerUnavailable) })
}

// Statement says where an account's funds are and what last moved them.
type Statement struct {
	*Holdings
	OpenOrders     *api.Page[api.Order]         `json:"open_orders"`
	Fills          *api.Page[api.Fill]          `json:"fills"`
	Deposits       *api.Page[api.Deposit]       `json:"deposits"`
	Payouts        *api.Page[api.Payout]        `json:"payouts"`
	TokenTransfers *api.Page[api.TokenTransfer] `json:"token_transfers"`
	Rejections     *api.Page[api.Rejection]     `json:"rejections"`
}

// GetStatement returns owner's holdings and the first itemCountMax items of each of its lists. It is stale if any of them is.
func (c *Client) GetStatement(ctx context.Context, owner ledger.Address, itemCountMax int) (*Statement, error) {
	holdings, err := c.GetHoldings(ctx, owner)
	if err != nil {
		return nil, err
	}
	s, view, page := &Statement{Holdings: holdings}, c.WithMinHeight(holdings.Height), PageRequest{Limit: itemCountMax}
	var group errgroup.Group
	group.Go(func() (err error) { s.OpenOrders, err = view.ListOrders(ctx, owner, OrderFilter{}, page); return err })
	group.Go(func() (err error) { s.Fills, err = view.ListFills(ctx, owner, page); return err })
	group.Go(func() (err error) { s.Deposits, err = view.ListDeposits(ctx, owner, page); return err })
	group.Go(func() (err error) { s.Payouts, err = view.ListPayouts(ctx, owner, page); return err })
	group.Go(func() (err error) { s.TokenTransfers, err = view.ListTokenTransfers(ctx, owner, page); return err })
	group.Go(func() (err error) { s.Rejections, err = view.ListRejections(ctx, owner, page); return err })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	s.Stale = s.Stale || s.OpenOrders.Stale || s.Fills.Stale || s.Deposits.Stale || s.Payouts.Stale || s.TokenTransfers.Stale || s.Rejections.Stale
	return s, nil
}
