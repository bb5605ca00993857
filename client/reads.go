package client

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// GetStatus returns the status of the node that currently serves c.
func (c *Client) GetStatus(ctx context.Context) (*api.Status, error) {
	return readTarget[api.Status](ctx, c, nodepool.StatusPath)
}

// SelectLiveNode makes the first live node serve c and returns its status. A halted node answers reads
// from its frozen state, so nothing else makes c leave it. If no node is live, the result is the status
// of one that is stale, syncing or halted.
//
// A node that halted on a theft is selected like a live one: only a thief's node claims to be live then.
func (c *Client) SelectLiveNode(ctx context.Context) (*api.Status, error) {
	return nodepool.ReadPreferred(ctx, c.caller, nodepool.StatusPath, nodepool.IsSelectable)
}

// GetBlock returns the block at height and the state hash after it.
func (c *Client) GetBlock(ctx context.Context, height uint64) (*api.Block, error) {
	return readRecord[api.Block](ctx, c, fmt.Sprint("/v1/blocks/", height))
}

// ListMarkets returns every market.
func (c *Client) ListMarkets(ctx context.Context) (*api.Page[api.Market], error) {
	return readState[api.Page[api.Market]](ctx, c, "/v1/markets", url.Values{})
}

// ListTickers returns the last 24 hours of every market.
func (c *Client) ListTickers(ctx context.Context) (*api.Page[api.Ticker], error) {
	return readState[api.Page[api.Ticker]](ctx, c, "/v1/tickers", url.Values{})
}

// GetBook returns the best depth levels of each side of a market such as "KAL/COIN".
func (c *Client) GetBook(ctx context.Context, market string, depth int) (*api.Book, error) {
	return readState[api.Book](ctx, c, formatMarketPath(market, "book"), setQuery(url.Values{}, "depth", depth))
}

// ListTrades returns a market's trades, newest first.
func (c *Client) ListTrades(ctx context.Context, market string, page PageRequest) (*api.Page[api.Trade], error) {
	return readPage[api.Trade](ctx, c, formatMarketPath(market, "trades"), page.encodeQuery(), page.ancestor)
}

// ListCandles returns a market's candles of an interval such as "5m", newest first.
func (c *Client) ListCandles(ctx context.Context, market, interval string, page PageRequest) (*api.Page[api.Candle], error) {
	query := setQuery(page.encodeQuery(), "interval", interval)
	return readState[api.Page[api.Candle]](ctx, c, formatMarketPath(market, "candles"), query)
}

// GetBalances returns owner's balances on the exchange.
func (c *Client) GetBalances(ctx context.Context, owner ledger.Address) (*api.Balances, error) {
	return readState[api.Balances](ctx, c, formatAccountPath(owner, "balances"), url.Values{})
}

// GetControls returns owner's trade-only keys and its dead-man switch.
func (c *Client) GetControls(ctx context.Context, owner ledger.Address) (*api.Controls, error) {
	return readState[api.Controls](ctx, c, formatAccountPath(owner, "controls"), url.Values{})
}

// GetLedgerAccount returns an account on the base ledger.
func (c *Client) GetLedgerAccount(ctx context.Context, address ledger.Address) (*api.LedgerAccount, error) {
	return c.readLedgerAccount(ctx, address, false)
}

func (c *Client) readLedgerAccount(ctx context.Context, address ledger.Address, isFresh bool) (*api.LedgerAccount, error) {
	return readState[api.LedgerAccount](ctx, c, formatLedgerAccountPath(address), setQuery(url.Values{}, "fresh", isFresh))
}

// OrderFilter selects orders. The zero value selects the open orders of all markets.
type OrderFilter struct {
	Market string
	// IsClosed selects filled, cancelled and rejected orders.
	IsClosed bool
	// TradeKey, unless zero, omits the open orders that the node's history shows this key has not placed. Nodes of 0.5.0 refuse it.
	TradeKey ledger.Address
}

// ListOrders returns owner's orders.
func (c *Client) ListOrders(
	ctx context.Context, owner ledger.Address, filter OrderFilter, page PageRequest,
) (*api.Page[api.Order], error) {
	query := setQuery(page.encodeQuery(), "market", filter.Market)
	if filter.IsClosed {
		query.Set("status", "closed")
	}
	if !filter.TradeKey.IsZero() {
		query.Set("details", "true")
		query.Set("trade_key", filter.TradeKey.String())
	}
	return readPage[api.Order](ctx, c, formatAccountPath(owner, "orders"), query, page.ancestor)
}

// ListFills returns owner's side of its trades, newest first.
func (c *Client) ListFills(ctx context.Context, owner ledger.Address, page PageRequest) (*api.Page[api.Fill], error) {
	return readPage[api.Fill](ctx, c, formatAccountPath(owner, "fills"), page.encodeQuery(), page.ancestor)
}

// ListDeposits returns owner's deposits, newest first.
func (c *Client) ListDeposits(ctx context.Context, owner ledger.Address, page PageRequest) (*api.Page[api.Deposit], error) {
	return readPage[api.Deposit](ctx, c, formatAccountPath(owner, "deposits"), page.encodeQuery(), page.ancestor)
}

// ListPayouts returns owner's withdrawals and refunds, newest first.
func (c *Client) ListPayouts(ctx context.Context, owner ledger.Address, page PageRequest) (*api.Page[api.Payout], error) {
	return readPage[api.Payout](ctx, c, formatAccountPath(owner, "payouts"), page.encodeQuery(), page.ancestor)
}

// ListTokenTransfers returns the token transfers from and to owner, newest first.
func (c *Client) ListTokenTransfers(
	ctx context.Context, owner ledger.Address, page PageRequest,
) (*api.Page[api.TokenTransfer], error) {
	return readPage[api.TokenTransfer](ctx, c, formatAccountPath(owner, "transfers"), page.encodeQuery(), page.ancestor)
}

// ListRejections returns owner's rejected operations, newest first.
func (c *Client) ListRejections(
	ctx context.Context, owner ledger.Address, page PageRequest,
) (*api.Page[api.Rejection], error) {
	return readPage[api.Rejection](ctx, c, formatAccountPath(owner, "rejections"), page.encodeQuery(), page.ancestor)
}

// LookupOrder returns owner's newest order with the given id, open or closed.
func (c *Client) LookupOrder(ctx context.Context, owner ledger.Address, id uint64) (*api.OrderLookup, error) {
	return c.getPruningCheckClient().readOrder(ctx, owner, id)
}

func (c *Client) readOrder(ctx context.Context, owner ledger.Address, id uint64) (*api.OrderLookup, error) {
	return readRecord[api.OrderLookup](ctx, c, formatAccountPath(owner, fmt.Sprint("orders/", id)))
}

// LookupTransaction returns what a ledger transaction did on the exchange. That a node does not know a transaction
// does not prove that it will never execute. So one that a Trader of c has left unconfirmed counts as pending until it fails.
func (c *Client) LookupTransaction(ctx context.Context, id ledger.Hash) (*api.TransactionLookup, error) {
	lookup, err := readState[api.TransactionLookup](ctx, c.getPruningCheckClient(), transactionsPath+"/"+id.String(), url.Values{})
	if IsNotFound(err) && c.unconfirmedIDs.Contains(id) {
		return newPendingOutcome(id, api.StageUnknown, api.AsOf{Stale: true}), nil
	}
	return lookup, err
}

// LookupTransactionAt is LookupTransaction for a transaction in the block at height, which a statement lists. It also works after
// the node and the ledger have pruned their records, and may then take as long as a replay from the nearest snapshot.
func (c *Client) LookupTransactionAt(ctx context.Context, id ledger.Hash, height uint64) (*api.TransactionLookup, error) {
	view := *c
	view.caller.RetryBudget = traderRetryBudget
	return readState[api.TransactionLookup](ctx, &view, transactionsPath+"/"+id.String(), url.Values{"height": {fmt.Sprint(height)}})
}

// LookupPayout returns the state of a withdrawal or a refund.
func (c *Client) LookupPayout(ctx context.Context, id protocol.PayoutID) (*api.PayoutLookup, error) {
	return readRecord[api.PayoutLookup](ctx, c.getPruningCheckClient(), "/v1/payouts/"+id.String())
}

// GetLimit returns the collateral limit and the funds that it secures.
func (c *Client) GetLimit(ctx context.Context) (*api.Limit, error) {
	return readState[api.Limit](ctx, c, "/v1/limit", url.Values{})
}

// GetAccountLimit is GetLimit with the AccountHeldValue of account.
func (c *Client) GetAccountLimit(ctx context.Context, account ledger.Address) (*api.Limit, error) {
	return readState[api.Limit](ctx, c, "/v1/limit", url.Values{"account": {account.String()}})
}

// GetQueue returns the payouts that custody owes.
func (c *Client) GetQueue(ctx context.Context) (*api.Queue, error) {
	return readState[api.Queue](ctx, c, "/v1/queue", url.Values{})
}

// GetSigners returns the custody authority and every bonded operator.
func (c *Client) GetSigners(ctx context.Context) (*api.Signers, error) {
	return readState[api.Signers](ctx, c, "/v1/signers", url.Values{})
}

// LookupOperator returns the operator whose owner key or signing key has the given address.
func (c *Client) LookupOperator(ctx context.Context, address ledger.Address) (*api.OperatorLookup, error) {
	return readRecord[api.OperatorLookup](ctx, c, "/v1/operators/"+address.String())
}

// getPruningCheckClient returns a view of c for the lookup of a record that a node may have pruned.
func (c *Client) getPruningCheckClient() *Client {
	view := *c
	view.caller.ChecksPruning = true
	return &view
}

func formatMarketPath(market, resource string) string {
	return "/v1/markets/" + url.PathEscape(strings.ReplaceAll(market, "/", "-")) + "/" + resource
}

func formatLedgerAccountPath(address ledger.Address) string {
	return "/v1/ledger/accounts/" + address.String()
}

func formatAccountPath(owner ledger.Address, resource string) string {
	return "/v1/accounts/" + owner.String() + "/" + resource
}
