package main

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// findClosing returns the block that closes all orders, and the first at which a node has called the exchange closed.
// Each is math.MaxUint64 if the record has none.
func (c *checker) findClosing() (startHeight, closedHeight uint64) {
	startHeight, closedHeight = math.MaxUint64, math.MaxUint64
	for _, status := range decodeResponses[api.Status](c.record, statusPath) {
		if closing := status.Settlement.Closing; closing.HasBegun() && c.hasBlock(status.Height, status.BlockHash) {
			if startHeight = closing.Height; closing.Stage == api.ClosingClosed {
				closedHeight = min(closedHeight, status.Height)
			}
		}
	}
	return startHeight, closedHeight
}

// addClosingDebts takes each trader's closing payouts from its stream, and the operators' from the ledger. checkClosing verifies both amounts.
func (c *checker) addClosingDebts(addDebt func(protocol.PayoutID, debt)) {
	for height, accounts := range c.accountEvents {
		for owner, events := range accounts {
			for _, payout := range events.Payouts {
				if coin, _ := c.Genesis.FindAsset(payout.Asset); payout.Kind == protocol.ClosingPayout.String() && payout.Status == api.PayoutQueued {
					transfer := ledger.Transfer{To: owner, Coin: payout.Asset, Amount: uint64(parseUnits(payout.Amount))}
					addDebt(c.computeClosingID(owner, coin), debt{transfer, protocol.ClosingPayout, owner, uint64(height)})
				}
			}
		}
	}
	for _, operator := range c.Genesis.Operators {
		for coin, asset := range c.Genesis.Assets {
			id := c.computeClosingID(operator.Owner, protocol.AssetID(coin))
			if paid := c.payments[id]; len(paid) > 0 && paid[0].height > c.closingHeight {
				// The debt has no owner, because no stream shows the fees that fund it.
				addDebt(id, debt{Transfer: ledger.Transfer{To: operator.Owner, Coin: asset.Symbol, Amount: paid[0].Amount}, kind: protocol.ClosingPayout, height: paid[0].height - 1})
			}
		}
	}
}

func (c *checker) computeClosingID(owner ledger.Address, coin protocol.AssetID) protocol.PayoutID {
	return protocol.ComputeClosingPayoutID(c.Genesis.ChainID, c.Genesis.Custody.Address, owner, coin)
}

// checkClosing requires that no order outlasts the start of a closing, and that a closed exchange has paid each trader's
// every coin, and each operator its share of the fees.
func (c *checker) checkClosing(r *result) {
	for height := c.closingHeight; height <= c.lastHeight; height++ {
		for order := range c.states[height].iterateOpenOrders() {
			r.require(false, "order %d of %s is open in block %d, after the closing has begun", order.ID, order.owner, height)
		}
		r.evidence["closed_orders"] += len(c.states[height].closed)
	}
	if c.closedHeight > c.lastHeight {
		return
	}
	for id, owed := range c.debts {
		if owed.kind == protocol.ClosingPayout {
			r.evidence["closing_payouts"]++
			r.require(len(c.payments[id]) > 0 && c.payments[id][0].height <= ledger.ComputeFinalHeight(c.closedHeight),
				"the exchange was closed in block %d, before the payment to %s was final", c.closedHeight, owed.To)
		}
	}
	c.checkOperatorPayouts(r)
	for key, changes := range c.balanceChanges {
		if coin, err := c.Genesis.FindAsset(key.asset); err == nil && c.Genesis.IsCoin(coin) {
			r.require(sumChanges(changes, c.lastHeight) == 0, "%s has %d units of %s after the closing", key.owner, sumChanges(changes, c.lastHeight), key.asset)
		}
	}
}

// checkOperatorPayouts compares the operators' closing payouts with the traders' fees, and with each report of the closed exchange's signers.
func (c *checker) checkOperatorPayouts(r *result) {
	totalFees := map[string]int64{}
	for _, account := range c.states[c.lastHeight].accounts {
		for _, fill := range account.Fills {
			totalFees[fill.FeeAsset] += parseUnits(fill.Fee)
		}
	}
	for _, signers := range decodeResponses[api.Signers](c.record, signersPath) {
		if signers.Height >= c.closedHeight && c.hasBlock(signers.Height, signers.BlockHash) {
			r.evidence["fee_reports"]++
			for index, asset := range c.Genesis.Assets {
				if coin := protocol.AssetID(index); c.Genesis.IsCoin(coin) {
					c.checkFeeShares(r, signers.Operators, coin, totalFees[asset.Symbol])
				}
			}
		}
	}
	r.require(r.evidence["fee_reports"] > 0, "no node has listed the operators after the closing")
}

// checkFeeShares requires that each operator was paid exactly its earned fees and its share, by elected weight, of what no distribution assigned.
// The payouts thus sum to totalFees. The elected weights must have been constant.
func (c *checker) checkFeeShares(r *result, operators []api.Operator, coin protocol.AssetID, totalFees int64) {
	symbol := c.Genesis.Assets[coin].Symbol
	getUnits := func(amounts map[string]string) int64 { return parseUnits(cmp.Or(amounts[symbol], "0")) }
	var distributedFees, totalWeight int64
	for _, operator := range operators {
		distributedFees += getUnits(operator.EarnedFees)
		totalWeight += parseUnits(operator.ElectedWeight)
	}
	remainder, remainingWeight := totalFees-distributedFees, totalWeight
	if remainder < 0 || totalWeight <= 0 {
		r.require(false, "operators with a weight of %d earned %d units of %s more than the fees", totalWeight, -remainder, symbol)
		return
	}
	// Each distribution rounds a share down by less than one unit. One occurs every minute, at each rotation and twice in a closing.
	roundingMax := int64(c.lastHeight/c.Genesis.Profile().CountBlocks(ledger.MinuteMs)) + int64(len(slices.Compact(slices.Clone(c.authorities)))) + 2
	// The remainder is divided in the order of the owners' addresses.
	for _, operator := range slices.SortedFunc(slices.Values(operators), func(a, b api.Operator) int { return bytes.Compare(a.Owner[:], b.Owner[:]) }) {
		weight, expected := parseUnits(operator.ElectedWeight), getUnits(operator.EarnedFees)
		shareMin := int64(protocol.MulDivFloor(uint64(distributedFees), uint64(weight), uint64(totalWeight))) - roundingMax
		r.require(expected+getUnits(operator.MissedFees) >= shareMin, "operator %s earned or missed less than the %d units of %s that its weight gives", operator.Owner, shareMin, symbol)
		if weight > 0 {
			share := int64(protocol.MulDivFloor(uint64(remainder), uint64(weight), uint64(remainingWeight)))
			expected, remainder, remainingWeight = expected+share, remainder-share, remainingWeight-weight
		}
		actual := int64(c.debts[c.computeClosingID(operator.Owner, coin)].Amount)
		r.require(actual == expected, "operator %s was paid %d units of %s, expected %d", operator.Owner, actual, symbol, expected)
	}
}
