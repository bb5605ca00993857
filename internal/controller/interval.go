package controller

import (
	"cmp"

	"github.com/kaldera-market/kaldera/ledger"
)

// The bounds keep timeouts above a round trip on a test ledger, and below an operator's reaction on a slow one.
const (
	intervalMsMin = 100
	intervalMsMax = 5_000
)

// computeIntervalShareMs returns percent of the block interval. The producer signs that in each header, so no ledger endpoint
// and no clock can distort it. A header of version 1 stands for the default.
func (c *Controller) computeIntervalShareMs(percent uint64) uint64 {
	intervalMs := cmp.Or(c.highestHeads.GetLast().IntervalMs, ledger.DefaultIntervalMs)
	return min(max(intervalMs, intervalMsMin), intervalMsMax) * percent / 100
}
