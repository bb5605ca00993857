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
		if c.areCrossRatesOutdated() {
			c.feed.ResetCrossRates()
		}
		c.sampledHeight = max(c.sampledHeight, block.Height)
		if c.feed.IsStepDue(block.Exposure.Prices, c.heartbeat.priceOverrides) {
			c.priceStepHeight = block.Height + 1
		}
	}
	// While Syncing, a later block can hold a heartbeat from before the restart, which must be compared with the saved height.
	if c.state == Live {
		c.crossRatesHeight = max(c.crossRatesHeight, c.sampledHeight)
	}
}

// isPriceStepUnreported reports whether the head allows a price step that the last heartbeat attempt could not take.
func (c *Controller) isPriceStepUnreported() bool {
	return c.heartbeat.attemptHeight < c.priceStepHeight && c.priceStepHeight <= c.chain.Head().Height
}

// SampledCrossRates is the state of the price feed that no recent block holds. Height is the highest sampled block when last Live, or 0.
type SampledCrossRates struct {
	Height uint64               `json:"height"`
	Rates  pricefeed.CrossRates `json:"rates"`
}

// GetCrossRates returns the value for Config.CrossRates after a restart.
func (c *Controller) GetCrossRates() SampledCrossRates {
	return SampledCrossRates{Height: c.crossRatesHeight, Rates: c.feed.CrossRates()}
}

// areCrossRatesOutdated reports whether this operator sent a heartbeat over a window after the rates' last sample, as after
// a restore from a backup. Downtime alone keeps the rates: a price moves only while a quorum runs, and that quorum has the new rate.
func (c *Controller) areCrossRatesOutdated() bool {
	operator, _ := c.findOwnOperator()
	return operator != nil && c.crossRatesHeight != 0 && operator.HeartbeatHeight > c.crossRatesHeight+pricefeed.WindowBlocks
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
