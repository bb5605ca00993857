package controller

import (
	"maps"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// stepReportIntervalMs spaces the reports of price steps, which can be due in every block.
const stepReportIntervalMs = 3 * ledger.SecondMs

// stepCheckIntervalMs spaces the checks for a step, whose cross rates cost as much as the rest of an empty block's replay. Only the blocks
// before a step are all checked.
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
	operator, _ := c.findOwnOperator()
	checkBlocks := c.countBlocks(stepCheckIntervalMs)
	if operator == nil || (block.Height%checkBlocks != 0 && !c.isPriceStepNear) {
		return
	}
	configured := c.listConfiguredPrices(operator)
	rates := c.feed.ComputeCrossRates(c.getRegistry(), operator, configured)
	c.isPriceStepNear = c.feed.IsStepDue(&rates, block.Exposure.Prices, configured, checkBlocks-block.Height%checkBlocks)
	if c.isPriceStepNear && c.feed.IsStepDue(&rates, block.Exposure.Prices, configured, 1) {
		c.priceStepHeight = block.Height + 1
	}
}

// PriceSourceState says how much the node's price source has told it since the node started.
type PriceSourceState uint8

// The values of PriceSourceState.
const (
	// PriceSourceSettled means that the source has no price but those of SetPrices, or that there is no source.
	PriceSourceSettled PriceSourceState = iota
	// PriceSourceStarting means that it has answered, but that a missing price may be a passing failure.
	PriceSourceStarting
	// PriceSourceUnanswered means that it has not answered yet.
	PriceSourceUnanswered
)

// SetPriceSourceState completes SetPrices.
func (c *Controller) SetPriceSourceState(state PriceSourceState) { c.priceSourceState = state }

// listConfiguredPrices returns the prices that override the default feed. That feed can be far from a configured price and then
// evict bids, so it never stands in for a source that is not settled. The node repeats its last report instead, or abstains if that has expired.
func (c *Controller) listConfiguredPrices(operator *registry.Operator) map[protocol.MarketID]uint64 {
	if c.priceSourceState == PriceSourceSettled {
		return c.heartbeat.priceOverrides
	}
	prices, isFresh := map[protocol.MarketID]uint64{}, c.getRegistry().HasFreshFeed(operator)
	for market := range c.getRegistry().CountPrimaryMarkets() {
		wasConfigured := c.wasPriceConfigured[market] || (market < len(operator.CrossRates) && operator.CrossRates[market].IsConfigured)
		c.wasPriceConfigured[market] = c.wasPriceConfigured[market] || (wasConfigured && !isFresh)
		switch {
		case isFresh && (wasConfigured || (operator.Feed[market] == 0 && c.priceSourceState == PriceSourceUnanswered)):
			prices[protocol.MarketID(market)] = operator.Feed[market]
		case !isFresh && (wasConfigured || c.priceSourceState == PriceSourceUnanswered):
			prices[protocol.MarketID(market)] = 0
		}
	}
	for _, listed := range operator.ListedFeed {
		if prices[listed.Market] = 0; isFresh {
			prices[listed.Market] = listed.Price
		}
	}
	maps.Copy(prices, c.heartbeat.priceOverrides)
	return prices
}

// isPriceStepUnreported reports whether the head allows a price step that the last heartbeat attempt could not take.
func (c *Controller) isPriceStepUnreported() bool {
	attemptHeight := c.heartbeat.attemptHeight
	return attemptHeight < c.priceStepHeight && c.priceStepHeight <= c.chain.Head().Height &&
		c.ledgerHeight-attemptHeight >= c.getRegistry().Profile().CountBlocks(stepReportIntervalMs)
}

func (c *Controller) buildPriceReport(operator *registry.Operator) []protocol.Operation {
	c.updateFeed() // The feed's step bounds end at its latest sample.
	configured := c.listConfiguredPrices(operator)
	rates := c.feed.ComputeCrossRates(c.getRegistry(), operator, configured)
	prices := c.feed.ComputePrices(&rates, *c.getRegistry().Prices(), operator.FeedHeight)
	for market := range prices {
		if price, found := configured[protocol.MarketID(market)]; found {
			prices[market] = price
		}
	}
	report := []protocol.Operation{protocol.PriceFeed{Prices: prices}, protocol.SetCrossRates{Rates: rates[:len(prices)]}}
	if listed := c.feed.ComputeListedPrices(c.getRegistry().Prices(), configured, operator.FeedHeight); len(listed) > 0 {
		report = append(report, protocol.ListedPriceFeed{Prices: listed})
	}
	return report
}
