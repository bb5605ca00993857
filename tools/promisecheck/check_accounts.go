package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// closedOrderCountMin is how many closed orders the closures of a portfolio cover at least.
const closedOrderCountMin = 2000

var closureReasons = []protocol.Reason{
	protocol.ReasonEvicted, protocol.ReasonDisplaced, protocol.ReasonScheduledCancel, protocol.ReasonBookFull, protocol.ReasonTriggered,
	protocol.ReasonDelisted, protocol.ReasonMarketLimit, protocol.ReasonVenueClosed, protocol.ReasonSelfTrade,
}

// answer is a response or a snapshot, with the state of the block that it names.
type answer struct {
	*checker
	*result
	state  *streamedState
	source fmt.Stringer
}

func (a answer) compareValues(subject string, actual, expected any) bool {
	return a.requireEqual(a.source, subject, actual, expected)
}

// isWhole reports whether an answer with coverage has the records of every block.
func isWhole(coverage *api.Coverage) bool {
	return coverage == nil || coverage.Complete && !coverage.Pruned
}

// checkAccountEvents requires that the fills explain the orders' events, and that a subscriber who books deposits and payouts from
// the stream gets the balances that the ledger implies.
func (c *checker) checkAccountEvents(r *result) {
	r.violations = slices.Clone(c.contradictions.violations)
	totals := map[holding]int64{}
	c.visitStreamedChanges(func(_ uint64, owner ledger.Address, asset string, amount int64) {
		totals[holding{owner, asset}] += amount
	})
	for owner, account := range c.states[c.lastHeight].accounts {
		r.evidence["closed_orders"] += len(account.closed)
		for _, deposit := range account.Deposits {
			if deposit.Beneficiary == owner {
				totals[holding{owner, deposit.Asset}] += parseUnits(deposit.Amount)
			}
		}
		for _, payout := range account.Payouts {
			totals[holding{owner, payout.Asset}] -= parseUnits(payout.Amount)
			paid := c.resolvePayout(payout.ID, c.lastHeight).Payment
			r.require(slices.ContainsFunc(c.payments[payout.ID], func(actual payment) bool { return paid != nil && actual.height == paid.Height }) ||
				paid == nil && len(c.payments[payout.ID]) == 0, "payout %s was streamed with the payment %+v, unlike on the ledger", payout.ID, paid)
		}
		for _, asset := range c.Genesis.Assets {
			key := holding{owner, asset.Symbol}
			r.evidence["balances"]++
			actual, expected := sumChanges(c.balanceChanges[key], c.Genesis.Start.Height)+totals[key], sumChanges(c.balanceChanges[key], c.lastHeight)
			r.require(actual == expected, "the stream of %s gives %d units of %s, expected %d", owner, actual, asset.Symbol, expected)
		}
	}
}

// computeBalances returns the available, held and total units of each asset that owner has.
func (a answer) computeBalances(owner ledger.Address) map[string][3]int64 {
	held, balances := map[string]int64{}, map[string][3]int64{}
	for _, order := range a.state.accounts[owner].open {
		asset, _ := splitMarket(order.Market)
		amount := parseUnits(order.Remaining)
		if order.isBid() {
			asset, amount = a.computeHeld(order.Order)
		}
		held[asset] += amount
	}
	for _, asset := range a.Genesis.Assets {
		if total := sumChanges(a.balanceChanges[holding{owner, asset.Symbol}], a.state.Height); total != 0 {
			balances[asset.Symbol] = [3]int64{total - held[asset.Symbol], held[asset.Symbol], total}
		}
	}
	return balances
}

// compareBalances treats an absent asset as zero.
func (a answer) compareBalances(owner ledger.Address, served []api.Balance) {
	actual := map[string][3]int64{}
	for _, balance := range served {
		if amounts := [3]int64{parseUnits(balance.Available), parseUnits(balance.Held), parseUnits(balance.Total)}; amounts != [3]int64{} {
			actual[balance.Asset] = amounts
		}
	}
	a.compareValues("balances", actual, a.computeBalances(owner))
}

func removeDetails(order api.Order) api.Order {
	order.Placed, order.LastFill, order.FilledValue, order.AveragePrice, order.Fee, order.FeeAsset = nil, nil, "", "", "", ""
	return order
}

// compareOrders also compares the details that are present. With needsDetails, all must be.
func (a answer) compareOrders(subject string, actual []api.Order, expected []*streamedOrder, needsDetails bool) {
	if !a.compareValues(subject, convertList(actual, removeDetails), convertList(expected, func(order *streamedOrder) api.Order { return order.Order })) {
		return
	}
	for index, order := range actual {
		streamed := expected[index]
		if order.Status == api.OrderRejected {
			continue
		}
		a.require((order.Placed == nil || order.Placed.Height == streamed.placedHeight) && (order.LastFill == nil || order.LastFill.Height == streamed.lastFillHeight) &&
			(order.FilledValue == "" || parseUnits(order.FilledValue) == streamed.value && parseUnits(order.Fee) == streamed.fee),
			"%s: wrong details of order %d: placed %v, last fill %v, value %q and fee %q, expected block %d and %+v",
			a.source, order.ID, order.Placed, order.LastFill, order.FilledValue, order.Fee, streamed.placedHeight, streamed.fillTotals)
		a.require(!needsDetails || order.Placed != nil && (streamed.filled == 0 || order.FilledValue != "" && order.LastFill != nil),
			"%s: order %d lacks details, although the history is whole", a.source, order.ID)
	}
}

func (a answer) comparePortfolio(owner ledger.Address, portfolio *api.Portfolio) {
	account := a.state.accounts[owner]
	a.compareBalances(owner, portfolio.Balances)
	a.compareValues("order_counts", portfolio.OpenOrderCount, len(account.open))
	a.compareOrders("open_orders", portfolio.OpenOrders, truncateList(account.listOpenOrders(), api.RecordCountMax), portfolio.History == nil)
	for _, refund := range portfolio.Refunds {
		a.compareValues("refunds", refund.IsPaid, a.resolvePayout(refund.ID, a.state.Height).Payment != nil)
	}
	if portfolio.History != nil {
		return
	}
	// Blocks up to partialHeight may have closures that the portfolio omits.
	partialHeight, actual, expected := uint64(0), map[string]int{}, map[string]int{}
	if omittedCount := len(account.closed) - closedOrderCountMin; omittedCount > 0 {
		partialHeight = getClosing(account.closed[omittedCount-1].Order).Height
	}
	closures := slices.Concat(portfolio.Closures, portfolio.SelfTrades)
	if len(closures) >= api.RecordCountMax {
		partialHeight = max(partialHeight, slices.MinFunc(closures, func(a, b api.Closure) int { return cmp.Compare(a.Height, b.Height) }).Height)
	}
	for _, closure := range closures {
		if closure.Height > partialHeight && closure.Reason != api.ClosureReduced {
			actual[fmt.Sprint(closure.Height, " ", closure.Reason)] += closure.OrderCount
		}
	}
	for _, order := range account.closed {
		if height := getClosing(order.Order).Height; height > partialHeight && order.Status == api.OrderCancelled && hasReason(order.Reason, closureReasons...) {
			expected[fmt.Sprint(height, " ", order.Reason.Code)]++
		}
	}
	a.compareValues("closures", actual, expected)
}

// getClosing returns zero for an open order.
func getClosing(order api.Order) api.Inclusion { return *cmp.Or(order.Closed, new(api.Inclusion)) }

// listHistory returns the content of the topic history:owner:list, without the details of orders.
func (a answer) listHistory(owner ledger.Address, list string) (history api.AccountEvents, orders []*streamedOrder) {
	switch account := a.state.accounts[owner]; list {
	case api.ListOrders:
		orders = listNewest(account.listClosedOrders(), api.RecordCountMax)
	case api.ListFills:
		history.Fills = listNewest(account.Fills, api.RecordCountMax)
	case api.ListDeposits:
		history.Deposits = listNewest(account.Deposits, api.RecordCountMax)
	case api.ListTokenTransfers:
		history.TokenTransfers = listNewest(account.TokenTransfers, api.RecordCountMax)
	case api.ListRejections:
		history.Rejections = listNewest(account.Rejections, api.RecordCountMax)
	case api.ListPayouts:
		history.Payouts = convertList(listNewest(account.Payouts, api.RecordCountMax), a.getCurrentPayout)
	}
	return history, orders
}

func (a answer) getCurrentPayout(payout api.Payout) api.Payout {
	return a.resolvePayout(payout.ID, a.state.Height)
}

func (a answer) compareHistory(owner ledger.Address, list string, actual api.AccountEvents) {
	expected, orders := a.listHistory(owner, list)
	a.compareOrders("histories", actual.Orders, orders, true)
	actual.Orders, actual.Payouts = nil, convertList(actual.Payouts, removeQueueState)
	a.compareValues("histories", actual, expected)
}

// compareOutcomes requires that each rejection of lookup was streamed, and that each of its orders was so at some block up to the one that it names.
func (a answer) compareOutcomes(sender ledger.Address, lookup *api.TransactionLookup) {
	formatOrder := func(order api.Order) string {
		return fmt.Sprintln(order.Market, order.Side, order.Type, order.Price, order.Quantity, order.Filled, order.Remaining, order.Status, cmp.Or(order.Reason, new(api.Reason)).Code)
	}
	final, found := a.transactions[lookup.ID]
	if !found || lookup.Inclusion == nil || final.height > a.state.Height {
		return // checkRequests and checkLookups compare the inclusion.
	}
	for _, outcome := range lookup.Operations {
		if outcome.Index >= len(final.Operations) || final.Operations[outcome.Index].Transfer != nil {
			continue
		}
		a.evidence["outcomes"]++
		owner, _ := decodeForOwner(sender, final.Operations[outcome.Index])
		if hasReason(outcome.Reason, protocol.ReasonNotAuthorized, protocol.ReasonMalformedOperation) && owner != sender {
			continue // The rejection belongs to the trade-only key, whose stream nobody follows.
		}
		var streamed api.Reason
		for _, rejection := range cmp.Or(a.accountEvents[final.height][owner], new(api.AccountEvents)).Rejections {
			if rejection.TransactionID == lookup.ID && rejection.OperationIndex == outcome.Index {
				streamed = rejection.Reason
			}
		}
		isRejected := outcome.Status == api.OperationRejected
		a.require(isRejected == (streamed.Code != "") && (!isRejected || outcome.Reason != nil && outcome.Reason.Code == streamed.Code),
			"%s: operation %d is %s with %v, and its streamed rejection is %q", a.source, outcome.Index, outcome.Status, outcome.Reason, streamed.Code)
		if isRejected || outcome.Order == nil || lookup.BlockHash.IsZero() {
			continue
		}
		account := a.state.accounts[owner]
		candidates := slices.Concat(account.closed[len(a.states[final.height-1].accounts[owner].closed):],
			[]*streamedOrder{account.open[outcome.Order.ID], a.states[final.height].accounts[owner].open[outcome.Order.ID]})
		a.require(slices.ContainsFunc(candidates, func(order *streamedOrder) bool {
			return order != nil && order.ID == outcome.Order.ID && formatOrder(order.Order) == formatOrder(*outcome.Order)
		}), "%s: order %d of %s was never streamed as %q", a.source, outcome.Order.ID, owner, formatOrder(*outcome.Order))
	}
}
