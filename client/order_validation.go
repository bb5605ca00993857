package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrFarPrice means that a limit price lies so far through the market that it is probably a typo.
var ErrFarPrice = errors.New("price is far through the market")

// orderPurpose selects the checks of buildOrder.
type orderPurpose uint8

const (
	newOrder orderPurpose = iota
	// replacementOrder may use the funds of the order that it replaces, so the balance is not checked.
	replacementOrder
	// remainderOrder is a replacementOrder that keeps the remainder, which the exchange exempts from the lot size.
	// The exchange also decides whether the minimum value applies to it.
	remainderOrder
)

// buildOrder sets options.checkPrice if it has checked the price only against an old preflight.
func (t *Trader) buildOrder(ctx context.Context, order Order, purpose orderPurpose, options *sendOptions) (operation protocol.PlaceOrder, err error) {
	marketID, err := t.FindMarket(ctx, order.Market)
	if err != nil {
		return operation, err
	}
	check := func(state preflight) (err error) {
		operation, err = t.validateOrder(order, marketID, purpose, state)
		return err
	}
	if purpose == newOrder && t.key != nil {
		finishRead, err := t.waitForFirstOrder(ctx)
		if err != nil {
			return operation, err
		}
		defer finishRead()
	}
	// With a stream, the node judges the price of a new order, and any preflight can supply the balances.
	symbol, needsPrices := t.Catalog().FormatMarket(marketID), !order.AllowFarPrice
	if old := t.combinePreflights(symbol); old.Preflight != nil && purpose == newOrder && t.sender.hasLiveStream() &&
		check(old) == nil && t.canReusePreflight(old, operation, streamPreflightTime) {
		if built := operation; needsPrices {
			options.checkPrice = func(ctx context.Context) error {
				current, err := t.joinPreflight(ctx, symbol)
				if err != nil {
					return err
				}
				return t.checkPrice(built, current.Market, current.Market.PriceBandBasisPoints)
			}
		}
		return operation, nil
	}
	err = t.checkOrder(ctx, symbol, func(old preflight) bool { return !needsPrices && t.canReusePreflight(old, operation, liveStatusTime) }, check)
	return operation, err
}

// validateOrder uses the rules of the catalog, and checks no price, if state has no market.
func (t *Trader) validateOrder(order Order, marketID protocol.MarketID, purpose orderPurpose, state preflight) (operation protocol.PlaceOrder, err error) {
	market := t.Catalog().Markets[marketID]
	rules := protocol.MarketRules{TickSize: market.TickSize, LotSize: market.LotSize, OrderValueMin: market.OrderValueMin}
	if state.Market != nil {
		if rules, err = t.parseMarketRules(marketID, &state.Market.Market); err != nil {
			return operation, err
		}
		if err := checkMarketOpen(&state.Market.Market); err != nil {
			return operation, err
		}
	}
	switch purpose {
	case remainderOrder:
		rules.LotSize, rules.OrderValueMin = 1, 0
	case replacementOrder:
		rules = t.relaxRulesForReduction(order, marketID, rules)
	}
	operation, err = t.parseOrder(order, marketID, rules)
	if err == nil {
		err = t.parseStop(order, &operation, rules)
	}
	switch {
	case err != nil || order.AllowFarPrice || state.Market == nil:
	case operation.Type == protocol.LimitOrder:
		err = t.checkPrice(operation, state.Market, state.Market.PriceBandBasisPoints)
	case operation.Type.HasStop():
		err = t.checkStopPrices(operation, state.Market)
	}
	if err != nil || purpose != newOrder {
		return operation, err
	}
	asset, amount := t.computeRequiredFunds(operation)
	if operation.Side == protocol.Buy {
		amount = max(amount, rules.OrderValueMin)
	}
	return operation, state.checkAvailable(t.Catalog().Assets[asset], amount)
}

// computeRequiredFunds returns what order offers, without fees. The amount of a market order to buy is 0.
func (t *Trader) computeRequiredFunds(order protocol.PlaceOrder) (asset protocol.AssetID, amount uint64) {
	market := t.Catalog().Markets[order.Market]
	if order.Side == protocol.Buy {
		order.Price = max(order.Price, order.StopLimitPrice)
		return market.Coin, t.computeValue(order)
	}
	return market.Token, order.Quantity
}

func (t *Trader) parseOrder(
	order Order, marketID protocol.MarketID, rules protocol.MarketRules,
) (operation protocol.PlaceOrder, err error) {
	operation = protocol.PlaceOrder{
		ID: order.ID, Market: marketID, Side: order.Side, Type: order.Type,
		TimeInForce: order.TimeInForce, ExpiryHeight: order.ExpiryHeight,
	}
	if rules.IsHalted {
		return operation, fmt.Errorf("%w %s", ErrMarketHalted, t.Catalog().FormatMarket(marketID))
	}
	market := t.Catalog().Markets[marketID]
	operation.Quantity, err = t.parseMultiple(market.Token, order.Quantity, rules.LotSize)
	if err != nil {
		return operation, fmt.Errorf("quantity: %w", err)
	}
	if order.Type == protocol.MarketOrder {
		if order.TriggerPrice != "" {
			return operation, errors.New("a stop needs a limit price, and so cannot be a market order")
		}
		if order.Price != "" || order.TimeInForce == protocol.PostOnly {
			return operation, errors.New("a market order has no price and cannot be POST_ONLY")
		}
		operation.TimeInForce = cmp.Or(order.TimeInForce, protocol.ImmediateOrCancel)
		return operation, nil
	}
	operation.Price, err = t.parsePrice(market.Coin, order.Price, rules.TickSize, order.replaced)
	if err != nil {
		return operation, fmt.Errorf("price: %w", err)
	}
	if value := t.computeValue(operation); value < rules.OrderValueMin {
		return operation, fmt.Errorf("price times quantity is %s, below the minimum order value of %s",
			t.formatFunds(market.Coin, value), t.formatFunds(market.Coin, rules.OrderValueMin))
	}
	return operation, nil
}

// relaxRulesForReduction removes from rules the lot size and the minimum that order.replaced misses, if order only lowers its quantity.
func (t *Trader) relaxRulesForReduction(order Order, marketID protocol.MarketID, rules protocol.MarketRules) protocol.MarketRules {
	parseTerms := func(price, quantity string) (protocol.PlaceOrder, error) {
		return t.parseOrder(Order{Price: price, Quantity: quantity}, marketID, protocol.MarketRules{TickSize: 1, LotSize: 1})
	}
	changed, changedErr := parseTerms(order.Price, order.Quantity)
	replaced, replacedErr := parseTerms(order.replaced.Price, order.replaced.Remaining)
	if changedErr != nil || replacedErr != nil || changed.Price != replaced.Price || changed.Quantity > replaced.Quantity {
		return rules
	}
	if replaced.Quantity%rules.LotSize != 0 {
		rules.LotSize = 1
	}
	if t.computeValue(replaced) < rules.OrderValueMin {
		rules.OrderValueMin = 0
	}
	return rules
}

// parsePrice leaves it to the exchange whether tickSize applies to a price that replaced, which may be nil, already has.
func (t *Trader) parsePrice(coin protocol.AssetID, text string, tickSize uint64, replaced *api.Order) (uint64, error) {
	if replaced != nil {
		price, err := t.parseMultiple(coin, text, 1)
		if err == nil && slices.Contains([]string{replaced.Price, replaced.TriggerPrice, replaced.StopLimitPrice}, t.Catalog().FormatAmount(coin, price)) {
			return price, nil
		}
	}
	return t.parseMultiple(coin, text, tickSize)
}

func (t *Trader) parseMultiple(asset protocol.AssetID, text string, increment uint64) (uint64, error) {
	amount, err := t.Catalog().ParseAmount(asset, text)
	if err == nil && (amount == 0 || amount%increment != 0) {
		return 0, fmt.Errorf("%s is not a positive multiple of %s", text, t.formatFunds(asset, increment))
	}
	return amount, err
}

// computeValue returns price times quantity in base units of the coin, rounded down.
func (t *Trader) computeValue(order protocol.PlaceOrder) uint64 {
	token := t.Catalog().Assets[t.Catalog().Markets[order.Market].Token]
	return protocol.MulDivFloor(order.Price, order.Quantity, protocol.ComputeScale(token.Decimals))
}

// checkPrice returns ErrFarPrice if a limit order goes more than bandBasisPoints through the market.
func (t *Trader) checkPrice(order protocol.PlaceOrder, quote *api.MarketQuote, bandBasisPoints uint64) error {
	oppositePrice := quote.Ask
	if order.Side == protocol.Sell {
		oppositePrice = quote.Bid
	}
	coin := t.Catalog().Markets[order.Market].Coin
	marketPrice, err := t.Catalog().ParseAmount(coin, cmp.Or(oppositePrice, quote.ReferencePrice))
	if err != nil {
		return fmt.Errorf("node returned an invalid price: %w", err)
	}
	if isBeyondBand(order.Side, order.Price, marketPrice, bandBasisPoints) {
		return fmt.Errorf("%w: the order would %s at %s while the market is at %s",
			ErrFarPrice, order.Side, t.formatFunds(coin, order.Price), t.formatFunds(coin, marketPrice))
	}
	return nil
}

// isBeyondBand reports whether price is more than bandBasisPoints worse for side than basePrice.
func isBeyondBand(side protocol.Side, price, basePrice, bandBasisPoints uint64) bool {
	band := protocol.MulDivCeil(basePrice, min(bandBasisPoints, protocol.BasisPointsPerUnit), protocol.BasisPointsPerUnit)
	return (side == protocol.Buy && price > basePrice+band) || (side == protocol.Sell && price+band < basePrice)
}
