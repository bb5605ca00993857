package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// crossRatesCheckBlocksMax bounds crossRatesCheck, which cannot see the prices that were configured in the checked blocks.
const crossRatesCheckBlocksMax = ledger.FinalityDepth + pricefeed.WindowBlocks

// SampledCrossRates is the state of the price feed that no recent block holds. Height is the final height when last Live, or 0.
type SampledCrossRates struct {
	Height uint64               `json:"height"`
	Rates  pricefeed.CrossRates `json:"rates"`
	// ContradictionCounts holds Feed.CountContradictions of each market.
	ContradictionCounts [protocol.MarketsMax]int `json:"contradiction_counts,omitzero"`
}

// GetCrossRates returns the value for Config.CrossRates after a restart.
func (c *Controller) GetCrossRates() SampledCrossRates {
	sampled := c.config.CrossRates
	sampled.Height, sampled.Rates = c.crossRatesHeight, c.feed.CrossRates()
	if c.crossRatesCheck.isFinished {
		for market := range c.config.Genesis.Markets {
			sampled.ContradictionCounts[market] = c.feed.CountContradictions(market)
		}
	}
	return sampled
}

// crossRatesCheck finds the rates of Config.CrossRates that the node may have changed after it saved them, as before a restore
// from a backup.
type crossRatesCheck struct {
	// isUnchanged marks the saved rates that no checked block can have changed.
	isUnchanged pricefeed.MarketFlags
	// isChecked starts with the block after the saved height. A snapshot or a resume point skips blocks.
	isChecked  [crossRatesCheckBlocksMax]bool
	isFinished bool
}

func newCrossRatesCheck(saved SampledCrossRates) crossRatesCheck {
	var check crossRatesCheck
	for market, rate := range saved.Rates {
		check.isUnchanged[market] = rate.Price != 0
	}
	return check
}

func (c *Controller) checkCrossRates(block *event.Block) {
	check := &c.crossRatesCheck
	if !check.isFinished && block.Height > c.crossRatesHeight && block.Height <= c.crossRatesHeight+crossRatesCheckBlocksMax {
		c.feed.CheckCrossRates(block, c.chain.State(), &check.isUnchanged)
		check.isChecked[block.Height-c.crossRatesHeight-1] = true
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
	if reportedHeight > c.crossRatesHeight || c.config.CrossRates == (SampledCrossRates{}) {
		c.feed.ResetCrossRates(check.findUnchangedRates(&c.config.CrossRates, reportedHeight+ledger.FinalityDepth-c.crossRatesHeight))
	}
}

// findUnchangedRates marks the rates of saved that its next blockCount blocks cannot have changed. A change takes contradictions
// in a majority of the window, and each skipped block counts as one.
func (check *crossRatesCheck) findUnchangedRates(saved *SampledCrossRates, blockCount uint64) (isUnchanged pricefeed.MarketFlags) {
	if blockCount > crossRatesCheckBlocksMax {
		return isUnchanged
	}
	var skippedCount int
	for _, isChecked := range check.isChecked[:blockCount] {
		if !isChecked {
			skippedCount++
		}
	}
	for market, savedCount := range saved.ContradictionCounts {
		isUnchanged[market] = check.isUnchanged[market] && savedCount+skippedCount <= pricefeed.WindowBlocks/2
	}
	return isUnchanged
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
