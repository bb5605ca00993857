package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// reportQueriesMax is the number of failed queries after which a heartbeat no longer waits for the block of the last report.
const reportQueriesMax = 3

// lastReport is the operator's last price report before this controller's first. Rules versions 1 to 3 reject its
// cross rates, so only the block at feedHeight has them.
type lastReport struct {
	feedHeight uint64
	// rates is nil if the block was unavailable, or has no rates from a key of this node.
	rates             []protocol.CrossRate
	isQueryInProgress bool
	failedQueryCount  int
	// retryHeight is the first ledger height at which a failed query is repeated.
	retryHeight uint64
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

// queryLastReport requests the block of operator's last report unless the replay has shown it. The result is true until
// the block arrives or reportQueriesMax queries have failed.
func (c *Controller) queryLastReport(operator *registry.Operator) (isPending bool) {
	report := &c.lastReport
	if report.isQueryInProgress || !c.lacksLastCrossRates(operator) || report.feedHeight == operator.FeedHeight {
		return report.isQueryInProgress
	}
	if c.ledgerHeight >= report.retryHeight {
		report.feedHeight, report.rates, report.isQueryInProgress = operator.FeedHeight, nil, true
		c.output.ReportQueryHeight = operator.FeedHeight
	}
	return true
}

// HandleReportBlock reports the ledger's answer to Output.ReportQueryHeight. The producer must have signed block, which is nil if there was no answer.
func (c *Controller) HandleReportBlock(block *ledger.Block) {
	c.lastReport.isQueryInProgress = false
	if block != nil {
		c.recordLastReport(block)
		return
	}
	c.lastReport.failedQueryCount++
	if c.lastReport.failedQueryCount < reportQueriesMax {
		c.lastReport.retryHeight = c.ledgerHeight + 1
		c.resetFailedReportQuery()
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
				if rates := pricefeed.FindReportedRates(transaction.Operations, operator.Feed); rates != nil {
					c.lastReport.rates = rates
				}
			}
		}
	}
}

// resetFailedReportQuery makes the next heartbeat attempt repeat a query that returned no rates.
func (c *Controller) resetFailedReportQuery() {
	if c.lastReport.rates == nil {
		c.lastReport.feedHeight = 0
	}
}
