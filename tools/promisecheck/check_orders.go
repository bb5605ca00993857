package main

import (
	"cmp"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// collectStops returns the record of each stop's trigger, and the stops that were linked to a limit order.
func (c *checker) collectStops() (triggered map[orderKey]api.Order, isLinked map[orderKey]bool) {
	triggered, isLinked = map[orderKey]api.Order{}, map[orderKey]bool{}
	for _, accounts := range c.accountEvents {
		for owner, events := range accounts {
			for _, order := range events.Orders {
				if order.Reason != nil && order.Reason.Code == protocol.ReasonTriggered.String() {
					triggered[orderKey{owner, order.ID}] = order
				}
				if order.Type == protocol.OCOOrder.String() {
					isLinked[orderKey{owner, order.ID}] = true
				}
			}
		}
	}
	return triggered, isLinked
}

// checkSwaps requires that the streamed fills of a swap add up to its reported outcome, within its amount and minimum, and
// that a rejected swap has none.
func (c *checker) checkSwaps(r *result) {
	for _, sent := range c.requests {
		if !sent.hasOutcomes() || sent.Outcome.Inclusion.Height > c.lastHeight {
			continue
		}
		for index, outcome := range sent.Outcome.Operations {
			decoded, _ := protocol.DecodeOperation(sent.Operations[index].Data)
			swap, isSwap := decoded.(protocol.Swap)
			if !isSwap {
				continue
			}
			changes := sumSwapFills(swap, cmp.Or(c.accountEvents[sent.Outcome.Inclusion.Height][sent.Sender], new(api.AccountEvents)).Fills)
			if reported := outcome.Swap; reported == nil {
				r.evidence["rejected_swaps"]++
				r.require(len(changes) == 0 && outcome.Status == api.OperationRejected, "swap %+v has no result, but changed %v", swap, changes)
			} else {
				r.evidence["swaps"]++
				spent, received := parseUnits(reported.Spent), parseUnits(reported.Received)
				r.require(changes[reported.SpentAsset] == -spent && changes[reported.ReceivedAsset] == received &&
					changes[reported.RemainderAsset] == parseUnits(reported.Remainder) && spent <= int64(swap.Amount) && received >= int64(swap.Minimum),
					"swap %+v reports %+v, and its fills changed %v", swap, *reported, changes)
			}
		}
	}
}

// sumSwapFills returns what those of fills that belong to swap changed, by asset.
func sumSwapFills(swap protocol.Swap, fills []api.Fill) map[string]int64 {
	changes := map[string]int64{}
	for _, fill := range fills {
		if token, coin := splitMarket(fill.Market); fill.OrderID-swap.ID < uint64(len(swap.Markets)) {
			changes[token] += getDirection(fill) * parseUnits(fill.Quantity)
			changes[coin] -= getDirection(fill) * parseUnits(fill.Value)
			changes[fill.FeeAsset] -= parseUnits(fill.Fee)
		}
	}
	return changes
}
