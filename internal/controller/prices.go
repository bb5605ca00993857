package controller

import (
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// stepReportIntervalMs spaces the reports of price steps, which can be due in every block.
const stepReportIntervalMs = 3 * ledger.SecondMs

// stepCheckIntervalMs spaces the checks for a step, whose cross rates cost as much as the rest of an empty block's replay.
const stepCheckIntervalMs = ledger.SecondMs

// updateFeed gives the price feed the head block, and must precede the next block. To stay off the
// signing path, it normally runs in the pause after the signature exchange.
func (c *Controller) updateFeed() {
	block := c.unsampledBlock
	c.unsampledBlock = nil
	if block == nil || (c.state != Live && block.Height+c.feed.CountWindowBlocks() <= c.ledgerHeight) {
		return
	}
	c.feed.AddBlock(block, c.chain.State())
	if operator, _ := c.findOwnOperator(); operator != nil && block.Height%c.countBlocks(stepCheckIntervalMs) == 0 {
		rates := c.feed.ComputeCrossRates(c.getRegistry(), operator, c.heartbeat.priceOverrides)
		if c.feed.IsStepDue(&rates, block.Exposure.Prices, c.heartbeat.priceOverrides) {
			c.priceStepHeight = block.Height + 1
		}
	}
}

// isPriceStepUnreported reports whether the head allows a price step that the last heartbeat attempt could not take.
func (c *Controller) isPriceStepUnreported() bool {
	attemptHeight := c.heartbeat.attemptHeight
	return attemptHeight < c.priceStepHeight && c.priceStepHeight <= c.chain.Head().Height &&
		c.ledgerHeight-attemptHeight >= c.getRegistry().Profile().CountBlocks(stepReportIntervalMs)
}

func (c *Controller) buildPriceReport(operator *registry.Operator) []protocol.Operation {
	c.updateFeed() // The feed's step bounds end at its latest sample.
	rates := c.feed.ComputeCrossRates(c.getRegistry(), operator, c.heartbeat.priceOverrides)
	prices := c.feed.ComputePrices(&rates, *c.getRegistry().Prices(), operator.FeedHeight)
	for market := range prices {
		if price, found := c.heartbeat.priceOverrides[protocol.MarketID(market)]; found {
			prices[market] = price
		}
	}
	report := []protocol.Operation{protocol.PriceFeed{Prices: prices}, protocol.SetCrossRates{Rates: rates[:len(prices)]}}
	if listed := c.feed.ComputeListedPrices(c.getRegistry().Prices(), c.heartbeat.priceOverrides, operator.FeedHeight); len(listed) > 0 {
		report = append(report, protocol.ListedPriceFeed{Prices: listed})
	}
	return report
}
