package main

import (
	"context"
	"time"
)

// comparisonTimeout bounds how long a renewal delays an update. It exceeds the client's 1.5 s wait for a silent node.
const comparisonTimeout = 2 * time.Second

// renewalClock supplies the height from which a renewal of the switch counts.
type renewalClock struct {
	// getComparedHeight compares the nodes, and waits while none is current.
	getComparedHeight func(context.Context) (uint64, error)
	// intervalMs is 0 if the ledger has no block interval.
	intervalMs     uint64
	comparedHeight uint64
	comparisonTime time.Time
}

func (c *renewalClock) compareNodes(ctx context.Context) error {
	height, err := c.getComparedHeight(ctx)
	if err == nil {
		c.comparedHeight, c.comparisonTime = height, time.Now()
	}
	return err
}

// getHeight returns the compared height. If the comparison fails or times out, it returns claimedHeight, but at most the
// last compared height plus the block intervals since then: a node that delays the comparison must not postpone the switch.
func (c *renewalClock) getHeight(ctx context.Context, claimedHeight uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	switch {
	case c.compareNodes(ctx) == nil:
		return c.comparedHeight
	case c.intervalMs == 0:
		return claimedHeight
	default:
		return min(claimedHeight, c.comparedHeight+uint64(time.Since(c.comparisonTime).Milliseconds())/c.intervalMs)
	}
}
