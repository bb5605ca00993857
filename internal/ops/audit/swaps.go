package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// auditSwaps checks each swap that traded or claims to have against the amount and the minimum on the ledger.
func (a *Auditor) auditSwaps(events *event.Block) {
	isChecked := make(map[event.Cause]bool, len(events.Swaps))
	for trades := events.Trades; len(trades) > 0; {
		cause, count := trades[0].Cause, 1
		for count < len(trades) && trades[count].Cause == cause {
			count++
		}
		if swap, isSwap := decodeCause(events, cause).(protocol.Swap); isSwap {
			isChecked[cause] = true
			a.checkSwap(swap, trades[:count])
		}
		trades = trades[count:]
	}
	for _, result := range events.Swaps {
		if !isChecked[result.Cause] {
			a.addViolation(PromiseDeposits, "a swap of %s was accepted without a trade", result.Owner)
		}
	}
}

func (a *Auditor) checkSwap(swap protocol.Swap, trades []event.Trade) {
	legs, reason := a.chain.State().Catalog().ResolveRoute(nil, swap.Asset, swap.Markets)
	// amounts has what each leg may spend, and then what the last one received.
	amounts, isValid := append([]uint64{swap.Amount}, make([]uint64, len(legs))...), reason == protocol.ReasonNone
	for _, trade := range trades {
		index := slices.IndexFunc(legs, func(leg protocol.SwapLeg) bool { return leg.Market == trade.Market && leg.Side == trade.TakerSide })
		spent, received := trade.Value, trade.Quantity
		if trade.TakerSide == protocol.Sell {
			spent, received = received, spent
		}
		if isValid = isValid && index >= 0 && spent <= amounts[index]; !isValid {
			break
		}
		amounts[index] -= spent
		amounts[index+1] += received - trade.Taker.Fee
	}
	if !isValid || amounts[len(legs)] < swap.Minimum {
		a.addViolation(PromiseDeposits, "a swap of %s left its route, spent more than its amount %d, or received less than its minimum %d",
			trades[0].Taker.Owner, swap.Amount, swap.Minimum)
	}
}
