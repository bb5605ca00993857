package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
)

// crossRatesCheckBlocksMax bounds crossRatesCheck, which cannot see the prices that were configured in the checked blocks.
const crossRatesCheckBlocksMax = ledger.FinalityDepth + pricefeed.WindowBlocks

// SampledCrossRates is the state of the price feed that no recent block holds. Height is the final height when last Live, or 0.
type SampledCrossRates struct {
	Height uint64               `json:"height"`
	Rates  pricefeed.CrossRates `json:"rates"`
}

// GetCrossRates returns the value for Config.CrossRates after a restart.
func (c *Controller) GetCrossRates() SampledCrossRates {
	return SampledCrossRates{Height: c.crossRatesHeight, Rates: c.feed.CrossRates()}
}

// crossRatesCheck finds the rates of Config.CrossRates that the node may have changed after it saved them, as before a restore
// from a backup.
type crossRatesCheck struct {
	// isUnchanged marks the saved rates that no block after the saved height, up to height, can have changed.
	isUnchanged pricefeed.MarketFlags
	height      uint64
	isFinished  bool
}

func newCrossRatesCheck(saved SampledCrossRates) crossRatesCheck {
	check := crossRatesCheck{height: saved.Height}
	for market, rate := range saved.Rates {
		check.isUnchanged[market] = rate.Price != 0
	}
	return check
}

func (c *Controller) checkCrossRates(block *event.Block) {
	check := &c.crossRatesCheck
	if !check.isFinished && block.Height > c.crossRatesHeight && block.Height <= min(check.height+1, c.crossRatesHeight+crossRatesCheckBlocksMax) {
		c.feed.CheckCrossRates(block, c.chain.State(), &check.isUnchanged)
		check.height = block.Height
	}
}

// finishCrossRatesCheck resets the rates, once, if none were saved or this operator reported prices after they were.
// Downtime alone keeps them: a price moves only while a quorum runs, and that quorum has the new rate.
func (c *Controller) finishCrossRatesCheck() {
	check := &c.crossRatesCheck
	if check.isFinished {
		return
	}
	check.isFinished = true
	reportedHeight := c.computeReportedFinalHeight()
	if reportedHeight+ledger.FinalityDepth > check.height {
		check.isUnchanged = pricefeed.MarketFlags{}
	}
	if reportedHeight > c.crossRatesHeight || c.config.CrossRates == (SampledCrossRates{}) {
		c.feed.ResetCrossRates(check.isUnchanged)
	}
}

// computeReportedFinalHeight returns this operator's final height when it computed its latest prices on the chain, or 0.
func (c *Controller) computeReportedFinalHeight() uint64 {
	for _, key := range c.config.Keys {
		if operator, found := c.getRegistry().FindOperatorByKey(key.PublicKey()); found {
			// Naming a key also sets HeartbeatHeight. Without lag, a heartbeat is in the block after its sender's head.
			nextHeight := min(operator.FeedHeight, operator.HeartbeatHeight-operator.LagBlocks)
			return ledger.ComputeFinalHeight(max(nextHeight, 1) - 1)
		}
	}
	return 0
}
