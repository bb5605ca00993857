package client

import (
	"slices"
	"time"
)

// heightToleranceBlocks is the lag above which an honest node marks its answers as stale.
const heightToleranceBlocks = 3

// standardIntervalMs is the block interval for which the exchange is designed.
const standardIntervalMs = 3000

// clockReading is one node's head and block interval. An intervalMs of 0 is unknown.
type clockReading struct {
	height, intervalMs uint64
	receiptTime        time.Time
}

// computeHeight adds the blocks since the receipt of r, so that a wait for other nodes shortens no period.
func (r clockReading) computeHeight(now time.Time, intervalMs uint64) uint64 {
	height := min(r.height, saltHeightMin) // A deadline must not overflow to 0, which means none.
	if intervalMs != 0 {
		height += uint64(now.Sub(r.receiptTime).Milliseconds()) / intervalMs
	}
	return height
}

// currentLagMsMax is how far a node behind a lagging mirror can fall behind before it is stale.
const currentLagMsMax = 10_000

// needsLedgerHead reports whether r, the head of a current node, may confirm or contradict claimedHeight only because that node lags.
// A difference that no lag explains counts without the ledger, which may be electing a leader.
func (r clockReading) needsLedgerHead(claimedHeight uint64) bool {
	if r.height > min(claimedHeight, saltHeightMin)+heightToleranceBlocks {
		return false
	}
	lagBlocks := claimedHeight - min(r.height, claimedHeight)
	if r.intervalMs == 0 { // A node behind a lagging mirror may fail to read the interval.
		return lagBlocks > heightToleranceBlocks
	}
	return lagBlocks <= heightToleranceBlocks+currentLagMsMax/r.intervalMs && (r.intervalMs < standardIntervalMs || lagBlocks > heightToleranceBlocks)
}

// contradictsHeight reports whether no delay explains the difference between r and height, which was requested after startTime
// and received before r was requested.
func (r clockReading) contradictsHeight(height uint64, startTime time.Time) bool {
	if r.height <= height {
		return height-r.height > heightToleranceBlocks
	}
	// A ledger without an interval can produce any number of blocks meanwhile.
	return r.intervalMs != 0 && r.height-height > heightToleranceBlocks+1+uint64(r.receiptTime.Sub(startTime).Milliseconds())/r.intervalMs
}

// clockValue is a height or a block interval. It is confirmed if no single node can have falsified it.
type clockValue struct {
	value       uint64
	isConfirmed bool
	// dissentCount is the number of votes that contradict the selected node's claim.
	dissentCount int
}

// decideClock returns the height at now and the block interval from which a deadline is computed. claim is the selected node's
// reading, and votes holds at most one reading of each node, including the selected one.
//
// If at most one node lies, a confirmed interval is an honest node's. A confirmed height is at least one honest node's, and at
// most heightToleranceBlocks above one's. Any other value is the claim.
func decideClock(claim clockReading, votes []clockReading, now time.Time) (height, intervalMs clockValue) {
	var intervals []uint64
	for _, vote := range votes {
		if vote.intervalMs != 0 {
			intervals = append(intervals, vote.intervalMs)
		}
	}
	longestMs := slices.Max(append(intervals, claim.intervalMs))
	if claim.intervalMs == 0 {
		claim.intervalMs = longestMs
	}
	intervalMs = decideValue(claim.intervalMs, intervals, 0)

	commonMs := intervalMs.value
	if !intervalMs.isConfirmed {
		// A false interval must not advance an honest vote, also on a ledger that is stepped manually.
		if commonMs = longestMs; len(intervals) < len(votes) {
			commonMs = 0
		}
	}
	heights := make([]uint64, len(votes))
	for index, vote := range votes {
		heights[index] = vote.computeHeight(now, commonMs)
	}
	height = decideValue(claim.computeHeight(now, commonMs), heights, heightToleranceBlocks)
	if !height.isConfirmed {
		height.value = min(claim.computeHeight(now, intervalMs.value), claim.computeHeight(now, 0)+heightMarginBlocks)
	}
	return height, intervalMs
}

// decideValue confirms the higher of two votes that differ by at most tolerance, or else the median of at least three. It sorts votes.
func decideValue(claim uint64, votes []uint64, tolerance uint64) clockValue {
	slices.Sort(votes)
	for index := len(votes) - 1; index > 0; index-- {
		if low, high := votes[index-1], votes[index]; high-low <= tolerance {
			if claim > high && claim-low <= tolerance {
				high = claim // It reflects the Trader's own transactions.
			}
			return clockValue{value: high, isConfirmed: true}
		}
	}
	if len(votes) > 2 {
		return clockValue{value: votes[(len(votes)-1)/2], isConfirmed: true}
	}
	result := clockValue{value: claim}
	for _, vote := range votes {
		if max(vote, claim)-min(vote, claim) > tolerance {
			result.dissentCount++
		}
	}
	return result
}
