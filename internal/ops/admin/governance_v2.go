package admin

import (
	"cmp"

	"github.com/kaldera-market/kaldera/api"
)

// listMarketBallotsV2 returns one vote on all of a market's rules, which is the only kind in rules version 2.
func listMarketBallotsV2(current *api.Market, change MarketChange) []api.MarketChange {
	ballot := newSizesBallot(current, change)
	ballot.Halted = *cmp.Or(change.IsHalted, &current.Halted)
	return []api.MarketChange{ballot}
}
