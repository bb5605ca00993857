package controller

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// The bounds keep timeouts above the scheduler's delays on a test ledger, and below an operator's reaction on a slow one.
	intervalMsMin = 100
	intervalMsMax = 5_000
	// timeoutBaseRoundTrips gives the repair of a block two round trips.
	timeoutBaseRoundTrips = 8
	// collectionBlocksPercent of the timeout base must pass before a missing batch counts as a failure of the collectors.
	collectionBlocksPercent = 50
	// A node is near the ledger's leader from a round trip of this share of the interval, until that has doubled.
	nearLeaderPercent = 10
)

// countBlocks converts a duration that the genesis's profile fixes, whatever the pace of the run.
func (c *Controller) countBlocks(durationMs uint64) uint64 {
	return c.config.Genesis.Profile().CountBlocks(durationMs)
}

// getIntervalMs returns the block interval. The producer signs it in each header, so no ledger endpoint and no clock can
// distort it. A header of version 1 stands for the default.
func (c *Controller) getIntervalMs() uint64 {
	return min(max(cmp.Or(c.highestHeads.GetLast().IntervalMs, ledger.DefaultIntervalMs), intervalMsMin), intervalMsMax)
}

// computeTimeoutMs returns percent of the timeout base: the interval or, if that is longer, some round trips to the peers.
// Slow peers cannot raise the base above the default interval, so they change no timeout of that interval.
func (c *Controller) computeTimeoutMs(percent uint64) uint64 {
	return max(c.getIntervalMs(), min(timeoutBaseRoundTrips*c.distances.GetRoundTripMs(), ledger.DefaultIntervalMs)) * percent / 100
}

// countCollectionBlocks returns how many blocks may miss a batch while its collectors work. Unless that is 0, a post
// could not reach the next block either.
func (c *Controller) countCollectionBlocks() uint64 {
	return c.computeTimeoutMs(collectionBlocksPercent) / c.getIntervalMs()
}

// SetLeaderRoundTrip reports the node's round trip to the ledger's leader, or math.MaxUint64 if that is unknown.
func (c *Controller) SetLeaderRoundTrip(roundTripMs uint64) {
	limitMs := c.getIntervalMs() * nearLeaderPercent / 100
	c.distances.SetNearLeader(c.state == Live && (roundTripMs <= limitMs || (c.distances.IsNearLeader() && roundTripMs <= 2*limitMs)))
}

// HandleDistanceMessage processes the payload of one of a peer's Output.DistanceMessages. It returns an error
// only if the payload is malformed.
func (c *Controller) HandleDistanceMessage(from ledger.PublicKey, payload []byte) error {
	return c.distances.HandleMessage(from, payload, c.nowMs)
}

func (c *Controller) isNearLeader(key ledger.PublicKey) bool {
	if c.hasKey(key) {
		return c.distances.IsNearLeader()
	}
	return c.distances.IsPeerNearLeader(key)
}

func (c *Controller) hasKey(key ledger.PublicKey) bool {
	return slices.ContainsFunc(c.config.Keys, func(own *ledger.PrivateKey) bool { return own.PublicKey() == key })
}
