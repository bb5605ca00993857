package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrFarPrice means that a limit price lies so far through the market that it is probably a typo.
var ErrFarPrice = errors.New("price is far through the market")

// buildOrder exempts the quantity from the lot size if isRemainder, as the exchange does for a replaced order.
func (t *Trader) buildOrder(ctx context.Context, order Order, isRemainder bool) (protocol.PlaceOrder, protocol.MarketRules, error) {
	marketID, err := t.network.Catalog.FindMarket(normalizeMarket(order.Market))
	if err != nil {
		return protocol.PlaceOrder{}, protocol.MarketRules{}, err
	}
	rules, err := t.GetMarketRules(ctx, marketID)
	if err != nil {
		return protocol.PlaceOrder{}, rules, err
	}
	if isRemainder {
		rules.LotSize = 1
	}
	operation, err := t.parseOrder(order, marketID, rules)
	if err == nil && order.Type == protocol.LimitOrder && !order.AllowFarPrice {
		err = t.checkPrice(ctx, operation)
	}
	return operation, rules, err
}

func (t *Trader) parseOrder(
	order Order, marketID protocol.MarketID, rules protocol.MarketRules,
) (operation protocol.PlaceOrder, err error) {
	operation = protocol.PlaceOrder{
		ID: order.ID, Market: marketID, Side: order.Side, Type: order.Type,
		TimeInForce: order.TimeInForce, ExpiryHeight: order.ExpiryHeight,
	}
	if rules.IsHalted {
		return operation, fmt.Errorf("%w %s", ErrMarketHalted, t.network.Catalog.FormatMarket(marketID))
	}
	market := t.network.Catalog.Markets[marketID]
	operation.Quantity, err = t.parseMultiple(market.Token, order.Quantity, rules.LotSize)
	if err != nil {
		return operation, fmt.Errorf("quantity: %w", err)
	}
	if order.Type == protocol.MarketOrder {
		if order.Price != "" || order.TimeInForce == protocol.PostOnly {
			return operation, errors.New("a market order has no price and cannot be POST_ONLY")
		}
		operation.TimeInForce = cmp.Or(order.TimeInForce, protocol.ImmediateOrCancel)
		return operation, nil
	}
	operation.Price, err = t.parseMultiple(market.Coin, order.Price, rules.TickSize)
	if err != nil {
		return operation, fmt.Errorf("price: %w", err)
	}
	if value := t.computeValue(operation); value < rules.OrderValueMin {
		return operation, fmt.Errorf("price times quantity is %s, below the minimum order value of %s",
			t.formatFunds(market.Coin, value), t.formatFunds(market.Coin, rules.OrderValueMin))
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
	// A vote may have changed the band since the Trader connected.
	network, err := t.client.GetNetwork(ctx)
	if err != nil {
		return err
	}
	coin := t.network.Catalog.Markets[order.Market].Coin
	marketPrice, priceErr := t.network.Catalog.ParseAmount(coin, marketPriceText)
	bandBasisPoints, bandErr := parseParameter(network, protocol.PriceBandBasisPoints)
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

func parseParameter(network *api.Network, parameter protocol.Parameter) (uint64, error) {
	value, err := strconv.ParseUint(network.Parameters[parameter.String()], 10, 64)
	if err != nil {
		return 0, fmt.Errorf("node returned an invalid %s: %w", parameter, err)
	}
	return value, nil
}
