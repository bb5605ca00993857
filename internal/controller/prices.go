package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/protocol"
)

// updateFeed gives the price feed the head block, and must precede the next block. To stay off the
// signing path, it normally runs in the pause after the signature exchange.
func (c *Controller) updateFeed() {
	block := c.unsampledBlock
	c.unsampledBlock = nil
	if block != nil && (c.state == Live || block.Height+pricefeed.WindowBlocks > c.ledgerHeight) {
		c.feed.AddBlock(block, c.chain.State(), c.heartbeat.priceOverrides)
	}
}

// GetCrossRates returns the state of the price feed that no recent block holds.
func (c *Controller) GetCrossRates() pricefeed.CrossRates { return c.feed.CrossRates() }

func (c *Controller) computePrices(operator *registry.Operator) []uint64 {
	c.updateFeed() // The feed measures the age of the previous report from its latest sample.
	previous := pricefeed.Report{Height: operator.FeedHeight}
	// An expiry moves the median to an earlier reporter, so a step from the previous report could follow the last one too soon.
	if !c.getRegistry().IsAnyFeedExpiring() {
		previous.Prices = operator.Feed
	}
	prices := c.feed.ComputePrices(c.getRegistry().Prices(), previous)
	for market := range prices {
		if price, found := c.heartbeat.priceOverrides[protocol.MarketID(market)]; found {
			prices[market] = price
		}
	}
	return prices
}
