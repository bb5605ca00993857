package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
)

// SampledCrossRates holds the cross rates of the node's last report, and its final height at that time. They are read only
// while the chain has none of this operator, as under rules versions 1 to 3.
type SampledCrossRates struct {
	Height uint64               `json:"height"`
	Rates  pricefeed.CrossRates `json:"rates"`
}

// GetCrossRates returns the value for Config.CrossRates after a restart.
func (c *Controller) GetCrossRates() SampledCrossRates {
	if c.reportedCrossRates != nil {
		return *c.reportedCrossRates
	}
	return c.config.CrossRates
}

// computeCrossRates checks Config.CrossRates if operator has reported prices since, as before a restore from a backup.
func (c *Controller) computeCrossRates(operator *registry.Operator) pricefeed.CrossRates {
	local, signers := c.GetCrossRates(), c.getRegistry()
	if reportedHeight := computeReportedFinalHeight(operator); c.reportedCrossRates == nil && reportedHeight > local.Height {
		continued := c.feed.ComputeCrossRates(signers, operator, local.Rates, c.heartbeat.priceOverrides)
		c.feed.DiscardImplausibleRates(&local.Rates, &continued, signers.Prices(), reportedHeight <= local.Height+pricefeed.WindowBlocks)
	}
	return c.feed.ComputeCrossRates(signers, operator, local.Rates, c.heartbeat.priceOverrides)
}

// computeReportedFinalHeight returns operator's final height when it computed its latest prices on the chain, or 0.
func computeReportedFinalHeight(operator *registry.Operator) uint64 {
	// Naming a key also sets HeartbeatHeight. Without lag, a heartbeat is in the block after its sender's head.
	nextHeight := min(operator.FeedHeight, operator.HeartbeatHeight-operator.LagBlocks)
	return ledger.ComputeFinalHeight(max(nextHeight, 1) - 1)
}
