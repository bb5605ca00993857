package main

import (
	"math"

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
// every coin, and the operators no more than the fees.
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
	unpaidFees := map[string]int64{}
	for _, account := range c.states[c.lastHeight].accounts {
		for _, fill := range account.Fills {
			unpaidFees[fill.FeeAsset] += parseUnits(fill.Fee)
		}
	}
	for id, owed := range c.debts {
		if owed.kind == protocol.ClosingPayout {
			r.evidence["closing_payouts"]++
			r.require(len(c.payments[id]) > 0 && c.payments[id][0].height <= ledger.ComputeFinalHeight(c.closedHeight),
				"the exchange was closed in block %d, before the payment to %s was final", c.closedHeight, owed.To)
			if owed.owner.IsZero() {
				unpaidFees[owed.Coin] -= int64(owed.Amount)
			}
		}
	}
	for coin, amount := range unpaidFees {
		r.require(amount >= 0, "the operators got %d units of %s more than the fees", -amount, coin)
	}
	for key, changes := range c.balanceChanges {
		if coin, err := c.Genesis.FindAsset(key.asset); err == nil && c.Genesis.IsCoin(coin) {
			r.require(sumChanges(changes, c.lastHeight) == 0, "%s has %d units of %s after the closing", key.owner, sumChanges(changes, c.lastHeight), key.asset)
		}
	}
}
