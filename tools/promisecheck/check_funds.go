package main

import (
	"cmp"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const beneficiaryMemoPrefix = "deposit "

type holding struct {
	owner ledger.Address
	asset string
}

type orderKey struct {
	owner ledger.Address
	id    uint64
}

type balanceChange struct {
	height uint64
	amount int64
}

// collectBalanceChanges takes deposits and bonds from the ledger, payouts from the debts, and fills and
// token transfers from the streams. A refunded deposit is a credit and a debt in the same block.
func (c *checker) collectBalanceChanges() map[holding][]balanceChange {
	changes := map[holding][]balanceChange{}
	addChange := func(height uint64, owner ledger.Address, asset string, amount int64) {
		changes[holding{owner, asset}] = append(changes[holding{owner, asset}], balanceChange{height, amount})
	}
	for _, allocation := range c.Genesis.Allocations {
		for asset, amount := range allocation.Balances {
			addChange(c.Genesis.Start.Height, allocation.Owner, c.Genesis.Assets[asset].Symbol, int64(amount))
		}
	}
	for _, final := range c.transactions {
		if deposit := final.Operations[0].Transfer; deposit != nil && deposit.To == c.Genesis.Custody.Address {
			beneficiary, err := ledger.ParseAddress(strings.TrimPrefix(deposit.Memo, beneficiaryMemoPrefix))
			if err != nil {
				beneficiary = final.Sender
			}
			addChange(final.height, beneficiary, deposit.Coin, int64(deposit.Amount))
		}
		for _, operation := range final.Operations {
			decoded, _ := protocol.DecodeOperation(operation.Data)
			if bond, isBond := decoded.(protocol.Bond); isBond {
				addChange(final.height, final.Sender, c.Genesis.Assets[c.Genesis.BondAsset].Symbol, -int64(bond.Amount))
			}
		}
	}
	for _, owed := range c.debts {
		if !owed.owner.IsZero() {
			addChange(owed.height, owed.owner, owed.Coin, -int64(owed.Amount))
		}
	}
	for vote := range c.listings {
		addChange(vote.ActivationHeight, vote.Token.Issuer, vote.Symbol, int64(vote.Token.InitialSupply))
	}
	c.visitStreamedChanges(addChange)
	return changes
}

// visitStreamedChanges passes the balance changes of all fills and token transfers to addChange.
func (c *checker) visitStreamedChanges(addChange func(height uint64, owner ledger.Address, asset string, amount int64)) {
	for height := range c.lastHeight + 1 {
		for owner, events := range c.accountEvents[height] {
			for _, fill := range events.Fills {
				token, coin := splitMarket(fill.Market)
				addChange(height, owner, token, getDirection(fill)*parseUnits(fill.Quantity))
				addChange(height, owner, coin, -getDirection(fill)*parseUnits(fill.Value))
				addChange(height, owner, fill.FeeAsset, -parseUnits(fill.Fee))
			}
			for _, transfer := range events.TokenTransfers {
				if transfer.From == owner {
					addChange(height, owner, transfer.Asset, -parseUnits(transfer.Amount))
					addChange(height, transfer.To, transfer.Asset, parseUnits(transfer.Amount))
				}
			}
		}
	}
}

// getDirection returns 1 for a purchase and -1 for a sale.
func getDirection(fill api.Fill) int64 {
	if fill.Side == protocol.Buy.String() {
		return 1
	}
	return -1
}

// checkBalances compares every balance that a node served for a final block with the sum of its
// changes, and each asset's total likewise, which covers the accounts that nobody read.
func (c *checker) checkBalances(r *result) {
	changes, totalChanges := c.balanceChanges, map[string]map[uint64]int64{}
	for key, list := range changes {
		if totalChanges[key.asset] == nil {
			totalChanges[key.asset] = map[uint64]int64{}
		}
		for _, change := range list {
			totalChanges[key.asset][change.height] += change.amount
			r.require(sumChanges(list, change.height) >= 0, "%s has negative %s in block %d",
				key.owner, key.asset, change.height)
		}
	}
	for received, body := range decodeResponses[api.Balances](c.record, "/balances") {
		if !c.hasBlock(body.Height, body.BlockHash) {
			continue
		}
		r.evidence["account_responses"]++
		for _, balance := range body.Balances {
			actual := parseUnits(balance.Available) + parseUnits(balance.Held)
			expected := sumChanges(changes[holding{body.Address, balance.Asset}], body.Height)
			r.require(actual == expected, "%s: %q is %d, expected %d", received, balance.Asset, actual, expected)
		}
	}
	for height, limit := range c.collectLimits() {
		if height >= c.closingHeight { // A closing credits the operators' fees and bonds, which no stream shows.
			continue
		}
		r.evidence["blocks_with_totals"]++
		for _, asset := range limit.Assets {
			actual, expected := parseUnits(asset.Idle)+parseUnits(asset.Held), int64(0)
			for earlier := range height + 1 {
				expected += totalChanges[asset.Asset][earlier]
			}
			r.require(actual == expected, "block %d: all %q is %d, expected %d", height, asset.Asset, actual, expected)
		}
	}
}

func sumChanges(changes []balanceChange, height uint64) (balance int64) {
	for _, change := range changes {
		if change.height <= height {
			balance += change.amount
		}
	}
	return balance
}

// collectLimits returns one response for each final block that has any. checkEqualResponses compares the others.
func (c *checker) collectLimits() map[uint64]*api.Limit {
	limits := map[uint64]*api.Limit{}
	for _, limit := range decodeResponses[api.Limit](c.record, limitPath) {
		if c.hasBlock(limit.Height, limit.BlockHash) {
			limits[limit.Height] = limit
		}
	}
	return limits
}

// computeHeld returns the coins that the remainder of bid holds.
func (c *checker) computeHeld(bid api.Order) (coin string, amount int64) {
	token, coin := splitMarket(bid.Market)
	return coin, divideCeil(parseUnits(bid.Remaining)*max(parseUnits(bid.Price), parseUnits(bid.StopLimitPrice)), c.getScale(token))
}

// convertToBondAsset values amount of coin at the prices of limit.
func (c *checker) convertToBondAsset(limit *api.Limit, coin string, amount int64) int64 {
	return divideCeil(amount*c.getScale(limit.BondAsset), max(parseUnits(limit.Prices[limit.BondAsset+"/"+coin]), 1))
}

// checkLimit values the open bids that the traders saw, and compares them with the collateral of the elected set.
func (c *checker) checkLimit(r *result) {
	for height, limit := range c.collectLimits() {
		collateral := computeCollateral(c.listElectedWeights(height))
		held, heldValue := map[string]int64{}, int64(0)
		for order := range c.states[height].iterateOpenOrders() {
			if coin, amount := c.computeHeld(order.Order); order.isBid() {
				held[coin] += amount
			}
		}
		for _, asset := range limit.Assets {
			if asset.IsCoin {
				heldValue += c.convertToBondAsset(limit, asset.Asset, held[asset.Asset])
				r.require(parseUnits(asset.Held) == held[asset.Asset],
					"block %d: held %q is %q, but open bids hold %d units",
					height, asset.Asset, asset.Held, held[asset.Asset])
			}
		}
		r.evidence["blocks"]++
		r.require(heldValue == parseUnits(limit.HeldValue), "block %d: held value is %q, but open bids hold %d units", height, limit.HeldValue, heldValue)
		r.recordMax("held_percent_max", int(100*heldValue/max(collateral, 1)))
		r.require(heldValue <= parseUnits(limit.Limit), "block %d: bids hold %d units, above limit %q",
			height, heldValue, limit.Limit)
		r.require(parseUnits(limit.Limit) <= collateral, "block %d: limit %q exceeds collateral %d",
			height, limit.Limit, collateral)
	}
}

// checkTrades requires two matching sides for each trade, within the price and quantity that each trader signed.
func (c *checker) checkTrades(r *result) {
	orders, filled, sideSums := c.collectOrders(), map[orderKey]int64{}, map[api.Trade]int64{}
	triggeredStops, isLinked := c.collectStops()
	r.evidence["triggered_stops"] = len(triggeredStops)
	c.checkSwaps(r)
	for _, accounts := range c.accountEvents {
		for owner, events := range accounts {
			for _, fill := range events.Fills {
				r.evidence["fills"]++
				fill.Final = false // The two sides may have been streamed at different times.
				sideSums[fill.Trade] += getDirection(fill)
				token, _ := splitMarket(fill.Market)
				key, price, quantity := orderKey{owner, fill.OrderID}, parseUnits(fill.Price), parseUnits(fill.Quantity)
				roundingError := parseUnits(fill.Value)*c.getScale(token) - price*quantity
				r.require(max(roundingError, -roundingError) < c.getScale(token), "trade %d has the wrong value %q",
					fill.ID, fill.Value)
				filled[key] += quantity
				// A memo order has no entry.
				if order, found := orders[key]; found {
					stop, isTriggered := triggeredStops[key]
					isTriggered = isTriggered && (fill.Height > stop.Closed.Height || (fill.Height == stop.Closed.Height && fill.TransactionID.IsZero()))
					if isTriggered { // A replacement may have kept the stop limit price of an earlier order.
						order.Price = cmp.Or(order.StopLimitPrice, uint64(parseUnits(stop.StopLimitPrice)), order.Price)
					}
					r.require(isTriggered || order.Type != protocol.StopOrder || isLinked[key],
						"trade %d precedes the trigger of order %+v", fill.ID, order)
					isWithinPrice := order.Type == protocol.MarketOrder || getDirection(fill)*(int64(order.Price)-price) >= 0
					r.require(isWithinPrice && fill.Side == order.Side.String() && filled[key] <= int64(order.Quantity) &&
						(order.ExpiryHeight == 0 || fill.Height <= order.ExpiryHeight), "trade %d violates order %+v",
						fill.ID, order)
				}
			}
		}
	}
	for trade, sum := range sideSums {
		r.require(sum == 0, "trade %d of block %d lacks a matching side", trade.ID, trade.Height)
	}
}

func (c *checker) collectOrders() map[orderKey]protocol.PlaceOrder {
	orders := map[orderKey]protocol.PlaceOrder{}
	for _, sent := range c.requests {
		for _, operation := range sent.Operations {
			switch owner, decoded := decodeForOwner(sent.Sender, operation); decoded := decoded.(type) {
			case protocol.PlaceOrder:
				orders[orderKey{owner, decoded.ID}] = decoded
			case protocol.ReplaceLadder:
				for index := range decoded.CountQuotes() {
					orders[orderKey{owner, decoded.FirstID + uint64(index)}] = decoded.GetOrder(index)
				}
			case protocol.ReplaceOrder:
				if decoded.Keeps == 0 { // An amendment stays within the terms of its order.
					orders[orderKey{owner, decoded.Order.ID}] = decoded.Order
				}
			}
		}
	}
	return orders
}
