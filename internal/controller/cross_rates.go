package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// SampledCrossRates holds the cross rates of the node's last report, and its final height at that time. They are read only
// while the chain has none of this operator, as under rules versions 1 to 3.
type SampledCrossRates struct {
	Height uint64               `json:"height"`
	Rates  pricefeed.CrossRates `json:"rates"`
	// Unverified is indexed by market, and empty once the feed's window is full.
	Unverified [protocol.MarketsMax]UnverifiedCrossRate `json:"unverified,omitzero"`
}

// UnverifiedCrossRate is a backup's rate that did not reproduce ReferencePrice while the feed's window lacked samples, as after
// a snapshot load. An estimate applies instead until the samples show the quotes that hold ReferencePrice away from Rate.
type UnverifiedCrossRate struct {
	Rate           protocol.PricePair `json:"rate"`
	ReferencePrice uint64             `json:"reference_price"`
	// IsRecent is the argument of DiscardImplausibleRates.
	IsRecent bool `json:"is_recent"`
}

// GetCrossRates returns the value for Config.CrossRates after a restart.
func (c *Controller) GetCrossRates() SampledCrossRates {
	if c.reportedCrossRates != nil {
		return *c.reportedCrossRates
	}
	return c.config.CrossRates
}

// computeCrossRates replaces an outdated Config.CrossRates with the rates of operator's last report. Without those, it keeps the plausible ones.
func (c *Controller) computeCrossRates(operator *registry.Operator) SampledCrossRates {
	local, signers := c.GetCrossRates(), c.getRegistry()
	// A quorum that kept reporting during the node's downtime may have changed a rate of its last report.
	hasMissedReports := signers.HasFeedQuorumAfter(operator.FeedHeight + signers.Parameters()[protocol.HeartbeatIntervalBlocks])
	switch {
	case !c.lacksLastCrossRates(operator):
		c.recheckUnverifiedRates(operator, &local)
	case c.lastReport.feedHeight == operator.FeedHeight && c.lastReport.rates != nil && !hasMissedReports:
		local = SampledCrossRates{}
		copy(local.Rates[:], c.lastReport.rates)
	default:
		local = c.checkOutdatedRates(operator, local.Rates, computeReportedFinalHeight(operator) <= local.Height+pricefeed.WindowBlocks)
	}
	local.Height, local.Rates = c.chain.Final().Height, c.feed.ComputeCrossRates(signers, operator, local.Rates, c.heartbeat.priceOverrides)
	if c.feed.IsWindowFull() || signers.RecordsCrossRates() {
		clear(local.Unverified[:])
	}
	return local
}

// checkOutdatedRates returns the plausible rates of saved, and the others as unverified.
func (c *Controller) checkOutdatedRates(operator *registry.Operator, saved pricefeed.CrossRates, isRecent bool) SampledCrossRates {
	checked, references := SampledCrossRates{Rates: c.filterPlausibleRates(operator, saved, isRecent)}, c.getRegistry().Prices()
	for market, rate := range saved {
		if rate.Quoted != checked.Rates[market].Quoted && !rate.IsConfigured && !rate.IsClearing {
			checked.Unverified[market] = UnverifiedCrossRate{Rate: rate.Quoted, ReferencePrice: references[market], IsRecent: isRecent}
		}
	}
	return checked
}

// recheckUnverifiedRates moves each rate of local.Unverified that has become plausible to local.Rates. It drops a rate
// whose market has a configured price or a new reference price, because the quotes are then no evidence for the restore.
func (c *Controller) recheckUnverifiedRates(operator *registry.Operator, local *SampledCrossRates) {
	references := c.getRegistry().Prices()
	for market, unverified := range local.Unverified {
		if unverified.ReferencePrice == 0 || unverified.ReferencePrice != references[market] || local.Rates[market].IsConfigured {
			local.Unverified[market] = UnverifiedCrossRate{}
			continue
		}
		candidate := local.Rates
		candidate[market].PricePair, candidate[market].Quoted = unverified.Rate, unverified.Rate
		if c.filterPlausibleRates(operator, candidate, unverified.IsRecent)[market] == candidate[market] {
			local.Rates, local.Unverified[market] = candidate, UnverifiedCrossRate{}
		}
	}
}

func (c *Controller) filterPlausibleRates(operator *registry.Operator, rates pricefeed.CrossRates, isRecent bool) pricefeed.CrossRates {
	signers := c.getRegistry()
	continued := c.feed.ComputeCrossRates(signers, operator, rates, c.heartbeat.priceOverrides)
	c.feed.DiscardImplausibleRates(&rates, &continued, signers.Prices(), isRecent)
	return rates
}

// computeReportedFinalHeight returns operator's final height when it computed its latest prices on the chain, or 0.
func computeReportedFinalHeight(operator *registry.Operator) uint64 {
	// Naming a key also sets HeartbeatHeight. Without lag, a heartbeat is in the block after its sender's head.
	nextHeight := min(operator.FeedHeight, operator.HeartbeatHeight-operator.LagBlocks)
	return ledger.ComputeFinalHeight(max(nextHeight, 1) - 1)
}
