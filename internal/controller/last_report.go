package controller

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// lastReport is the operator's last price report before this controller's first. Rules versions 1 to 3 reject its
// cross rates, so only the block at feedHeight has them.
type lastReport struct {
	feedHeight uint64
	// rates is nil if the block was unavailable, or has no rates from a key of this node.
	rates             []protocol.CrossRate
	isQueryInProgress bool
}

// lacksLastCrossRates reports whether neither the state nor Config.CrossRates has the rates of operator's last report,
// as after a restore from a backup.
func (c *Controller) lacksLastCrossRates(operator *registry.Operator) bool {
	if c.reportedCrossRates != nil || operator.FeedHeight == 0 || len(operator.CrossRates) > 0 {
		return false
	}
	// The heights alone would miss an absent file after a report in the chain's first blocks, whose final height is 0.
	saved := &c.config.CrossRates
	return computeReportedFinalHeight(operator) > saved.Height || *saved == SampledCrossRates{}
}

// queryLastReport requests the block of operator's last report unless the replay has shown it. The result is true until the answer arrives.
func (c *Controller) queryLastReport(operator *registry.Operator) (isInProgress bool) {
	if !c.lastReport.isQueryInProgress && c.lacksLastCrossRates(operator) && c.lastReport.feedHeight != operator.FeedHeight {
		c.lastReport = lastReport{feedHeight: operator.FeedHeight, isQueryInProgress: true}
		c.output.ReportQueryHeight = operator.FeedHeight
	}
	return c.lastReport.isQueryInProgress
}

// HandleReportBlock reports the ledger's answer to Output.ReportQueryHeight. The producer must have signed block, which is nil if there was no answer.
func (c *Controller) HandleReportBlock(block *ledger.Block) {
	c.lastReport.isQueryInProgress = false
	if block != nil {
		c.recordLastReport(block)
	}
}

// recordLastReport ignores a block that is not at the operator's FeedHeight.
func (c *Controller) recordLastReport(block *ledger.Block) {
	operator, _ := c.findOwnOperator()
	if operator == nil || operator.FeedHeight != block.Height || !c.lacksLastCrossRates(operator) {
		return
	}
	c.lastReport.feedHeight, c.lastReport.rates = block.Height, nil
	for _, key := range c.config.Keys {
		address := key.Address()
		for index := range block.Transactions {
			if transaction := &block.Transactions[index]; transaction.Sender == address {
				if rates := findReportedRates(transaction.Operations, operator.Feed); rates != nil {
					c.lastReport.rates = rates
				}
			}
		}
	}
}

// findReportedRates returns the cross rates that follow a price feed of prices in operations, or nil.
func findReportedRates(operations []ledger.Operation, prices []uint64) []protocol.CrossRate {
	hasPrices := false
	for _, operation := range operations {
		switch decoded, _ := protocol.DecodeOperation(operation.Data); decoded := decoded.(type) {
		case protocol.PriceFeed:
			hasPrices = slices.Equal(decoded.Prices, prices)
		case protocol.SetCrossRates:
			if hasPrices && len(decoded.Rates) == len(prices) {
				return decoded.Rates
			}
		}
	}
	return nil
}

// resetFailedReportQuery makes the next heartbeat attempt repeat a query that returned no rates.
func (c *Controller) resetFailedReportQuery() {
	if c.lastReport.rates == nil {
		c.lastReport.feedHeight = 0
	}
}
