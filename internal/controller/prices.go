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
	if block != nil {
		c.checkCrossRates(block)
	}
	if block != nil && (c.state == Live || block.Height+pricefeed.WindowBlocks > c.ledgerHeight) {
		c.feed.AddBlock(block, c.chain.State(), c.heartbeat.priceOverrides)
		if c.feed.IsStepDue(block.Exposure.Prices, c.heartbeat.priceOverrides) {
			c.priceStepHeight = block.Height + 1
		}
	}
	// While Syncing, a later block can hold a heartbeat from before the restart, which must be compared with the saved height.
	if c.state == Live {
		c.feed.ApplyConfiguration(c.getRegistry().Prices(), c.heartbeat.priceOverrides)
		c.finishCrossRatesCheck()
		c.crossRatesHeight = c.chain.Final().Height
	}
}

// isPriceStepUnreported reports whether the head allows a price step that the last heartbeat attempt could not take.
func (c *Controller) isPriceStepUnreported() bool {
	return c.heartbeat.attemptHeight < c.priceStepHeight && c.priceStepHeight <= c.chain.Head().Height
}

func (c *Controller) computePrices(operator *registry.Operator) []uint64 {
	c.updateFeed() // The feed's step bounds end at its latest sample.
	prices := c.feed.ComputePrices(c.getRegistry().Prices(), operator.FeedHeight)
	for market := range prices {
		if price, found := c.heartbeat.priceOverrides[protocol.MarketID(market)]; found {
			prices[market] = price
		}
	}
	return prices
}
