package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// Generated order ids have ten digits: short enough to type, and unlikely to match an open order.
const generatedOrderIDMin = 1_000_000_000

// ErrFarPrice means that a limit price lies so far through the market that it is probably a typo.
var ErrFarPrice = errors.New("price is far through the market")

var marketSeparators = strings.NewReplacer("-", "/", "_", "/")

// normalizeMarket converts the forms that the HTTP API accepts, such as "kal-coin", to "KAL/COIN".
func normalizeMarket(market string) string { return strings.ToUpper(marketSeparators.Replace(market)) }

// Order describes a new order. Price and Quantity are decimal text.
type Order struct {
	// ID must differ from the ids of the trader's open orders; 0 generates one.
	ID          uint64
	Market      string
	Side        protocol.Side
	Type        protocol.OrderType
	TimeInForce protocol.TimeInForce
	// Price is in coins per token. A market order has none.
	Price    string
	Quantity string
	// ExpiryHeight is the last block in which the order can trade; 0 never expires.
	ExpiryHeight uint64
	// AllowFarPrice skips the check that returns ErrFarPrice.
	AllowFarPrice bool
}

// OrderChange describes a replacement. An empty Price or Quantity keeps the order's price, or the
// quantity that remains when the replacement executes.
type OrderChange struct {
	Price         string
	Quantity      string
	AllowFarPrice bool
}

// PlaceOrder checks order against the market's rules, its prices and the balance, and places it.
func (t *Trader) PlaceOrder(ctx context.Context, order Order) (*api.TransactionLookup, error) {
	order.ID = cmp.Or(order.ID, generatedOrderIDMin+rand.Uint64N(9*generatedOrderIDMin))
	operation, err := t.buildOrder(ctx, order)
	if err != nil {
		return nil, err
	}
	market := t.network.Catalog.Markets[operation.Market]
	asset, required := market.Token, operation.Quantity
	if operation.Side == protocol.Buy {
		asset, required = market.Coin, max(t.computeValue(operation), market.OrderValueMin)
	}
	if err := t.CheckAvailable(ctx, asset, required); err != nil {
		return nil, err
	}
	return t.Execute(ctx, operation)
}

// ReplaceOrder atomically changes the price or quantity of an open order. The order keeps its id and
// loses its time priority.
func (t *Trader) ReplaceOrder(ctx context.Context, id uint64, change OrderChange) (*api.TransactionLookup, error) {
	current, err := t.getOpenOrder(ctx, id)
	if err != nil {
		return nil, err
	}
	side, sideErr := protocol.ParseSide(current.Side)
	timeInForce, timeInForceErr := protocol.ParseTimeInForce(current.TimeInForce)
	if err := errors.Join(sideErr, timeInForceErr); err != nil {
		return nil, err
	}
	operation, err := t.buildOrder(ctx, Order{
		ID: id, Market: current.Market, Side: side, TimeInForce: timeInForce, ExpiryHeight: current.ExpiryHeight,
		Price: cmp.Or(change.Price, current.Price), Quantity: cmp.Or(change.Quantity, current.Remaining),
		AllowFarPrice: change.AllowFarPrice || change.Price == "",
	})
	if err != nil {
		return nil, err
	}
	if change.Quantity == "" {
		// A fill may precede the replacement, and the quantity read above would then trade twice.
		operation.Quantity = protocol.RemainingQuantity
	}
	return t.Execute(ctx, protocol.ReplaceOrder{ID: id, Order: operation})
}

// CancelOrder cancels an order. It makes no check first, so it also cancels an order that is still
// in the ledger's mempool.
func (t *Trader) CancelOrder(ctx context.Context, id uint64) (*api.TransactionLookup, error) {
	return t.Execute(ctx, protocol.CancelOrder{ID: id})
}

// CancelAll cancels the open orders in market, or in all markets if market is empty. The exchange
// rejects the operation if no order is open, which is no error here: none is open afterwards.
func (t *Trader) CancelAll(ctx context.Context, market string) (outcome *api.TransactionLookup, err error) {
	operation := protocol.CancelAll{Market: protocol.AllMarkets}
	if market != "" {
		if operation.Market, err = t.network.Catalog.FindMarket(normalizeMarket(market)); err != nil {
			return nil, err
		}
	}
	outcome, err = t.Execute(ctx, operation)
	if rejection, found := errors.AsType[*RejectedError](err); found && rejection.Reason.Code == protocol.ReasonUnknownOrder.String() {
		outcome.Summary = "No order was open."
		outcome.Operations[0].Summary = outcome.Summary
		return outcome, nil
	}
	return outcome, err
}

// ListTakerFills returns the trades that the orders of outcome made on arrival, in execution order.
func (t *Trader) ListTakerFills(ctx context.Context, outcome *api.TransactionLookup) ([]api.Fill, error) {
	fills := []api.Fill{}
	for request, hasMore := (PageRequest{}), outcome.Inclusion != nil; hasMore; {
		page, err := t.Client().ListFills(ctx, t.Address(), request)
		if err != nil {
			return nil, err
		}
		request, hasMore = PageRequest{Limit: pageSizeMax, Cursor: page.NextCursor}, page.NextCursor != ""
		for _, fill := range page.Items {
			if fill.TransactionID == outcome.ID {
				fills = append(fills, fill)
			}
			hasMore = hasMore && fill.Height >= outcome.Inclusion.Height
		}
	}
	slices.Reverse(fills)
	return fills, nil
}

func (t *Trader) getOpenOrder(ctx context.Context, id uint64) (*api.Order, error) {
	lookup, err := t.Client().LookupOrder(ctx, t.Address(), id)
	if err != nil {
		return nil, err
	}
	if lookup.Order.Status != api.OrderOpen {
		return nil, fmt.Errorf("order %d is %s, expected an open order", id, lookup.Order.Status)
	}
	return &lookup.Order, nil
}

func (t *Trader) buildOrder(ctx context.Context, order Order) (protocol.PlaceOrder, error) {
	operation, err := t.parseOrder(order)
	if err == nil && order.Type == protocol.LimitOrder && !order.AllowFarPrice {
		err = t.checkPrice(ctx, operation)
	}
	return operation, err
}

func (t *Trader) parseOrder(order Order) (operation protocol.PlaceOrder, err error) {
	operation = protocol.PlaceOrder{
		ID: order.ID, Side: order.Side, Type: order.Type, TimeInForce: order.TimeInForce, ExpiryHeight: order.ExpiryHeight,
	}
	if operation.Market, err = t.network.Catalog.FindMarket(normalizeMarket(order.Market)); err != nil {
		return operation, err
	}
	market := t.network.Catalog.Markets[operation.Market]
	if operation.Quantity, err = t.parseMultiple(market.Token, order.Quantity, market.LotSize); err != nil {
		return operation, fmt.Errorf("quantity: %w", err)
	}
	if order.Type == protocol.MarketOrder {
		if order.Price != "" || order.TimeInForce == protocol.PostOnly {
			return operation, errors.New("a market order has no price and cannot be POST_ONLY")
		}
		operation.TimeInForce = cmp.Or(order.TimeInForce, protocol.ImmediateOrCancel)
		return operation, nil
	}
	if operation.Price, err = t.parseMultiple(market.Coin, order.Price, market.TickSize); err != nil {
		return operation, fmt.Errorf("price: %w", err)
	}
	if value := t.computeValue(operation); value < market.OrderValueMin {
		return operation, fmt.Errorf("price times quantity is %s, below the minimum order value of %s",
			t.formatFunds(market.Coin, value), t.formatFunds(market.Coin, market.OrderValueMin))
	}
	return operation, nil
}

func (t *Trader) parseMultiple(asset protocol.AssetID, text string, increment uint64) (uint64, error) {
	amount, err := t.network.Catalog.ParseAmount(asset, text)
	if err == nil && (amount == 0 || amount%increment != 0) {
		return 0, fmt.Errorf("%s is not a positive multiple of %s", text, t.formatFunds(asset, increment))
	}
	return amount, err
}

// computeValue returns price times quantity in base units of the coin, rounded down.
func (t *Trader) computeValue(order protocol.PlaceOrder) uint64 {
	token := t.network.Catalog.Assets[t.network.Catalog.Markets[order.Market].Token]
	return protocol.MulDivFloor(order.Price, order.Quantity, protocol.ComputeScale(token.Decimals))
}

// checkPrice applies to a limit order the price band that the exchange applies to market orders.
func (t *Trader) checkPrice(ctx context.Context, order protocol.PlaceOrder) error {
	marketPriceText, err := t.getMarketPrice(ctx, t.network.Catalog.FormatMarket(order.Market), order.Side)
	if err != nil {
		return err
	}
	coin := t.network.Catalog.Markets[order.Market].Coin
	marketPrice, priceErr := t.network.Catalog.ParseAmount(coin, marketPriceText)
	bandBasisPoints, bandErr := t.getParameter(protocol.PriceBandBasisPoints)
	if err := errors.Join(priceErr, bandErr); err != nil {
		return err
	}
	band := protocol.MulDivCeil(marketPrice, bandBasisPoints, protocol.BasisPointsPerUnit)
	if (order.Side == protocol.Buy && order.Price > marketPrice+band) ||
		(order.Side == protocol.Sell && order.Price+band < marketPrice) {
		return fmt.Errorf("%w: the order would %s at %s while the market is at %s",
			ErrFarPrice, order.Side, t.formatFunds(coin, order.Price), t.formatFunds(coin, marketPrice))
	}
	return nil
}

// getMarketPrice returns the best price that side can trade at, or else the reference price.
func (t *Trader) getMarketPrice(ctx context.Context, market string, side protocol.Side) (string, error) {
	book, err := t.Client().GetBook(ctx, market, 1)
	if err != nil {
		return "", err
	}
	opposite := book.Asks
	if side == protocol.Sell {
		opposite = book.Bids
	}
	if len(opposite) > 0 {
		return opposite[0].Price(), nil
	}
	limit, err := t.Client().GetLimit(ctx)
	if err != nil {
		return "", err
	}
	return limit.Prices[market], nil
}

func (t *Trader) getParameter(parameter protocol.Parameter) (uint64, error) {
	value, err := strconv.ParseUint(t.network.Parameters[parameter.String()], 10, 64)
	if err != nil {
		return 0, fmt.Errorf("node returned an invalid %s: %w", parameter, err)
	}
	return value, nil
}
