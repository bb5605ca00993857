package main

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// String names the report in a violation.
func (s *stageReport) String() string {
	return fmt.Sprintf("%q at %d ms and block %d: transaction %s is %q", s.Host, s.ReceivedMs, s.Height, s.ID, s.Stage)
}

// checkStages requires that each stage was true at the block that its line names. A fork excuses no final stage.
func (c *checker) checkStages(r *result) {
	for _, report := range c.stageReports {
		if report.LedgerState != "" {
			r.evidence["mempool_probes"]++
			r.require(report.LedgerState != ledgerapi.StateUnknown || c.canLoseMempool(report),
				"%s, but the ledger does not know it", report)
			continue
		}
		if report.Stage != api.StageFinal && (report.Height > c.lastHeight || c.isOrphan(report.Height, report.BlockHash) && report.Stage != "") {
			continue
		}
		if r.evidence[string(report.Stage)]++; report.IsStreamed {
			r.evidence["streamed"]++
		}
		final, found := c.transactions[report.ID]
		switch report.Stage {
		case api.StageUnknown, api.StageQueued, api.StageMempool, api.StageRefused:
			r.require(!found || final.height > report.Height, "%s, but block %d holds it", report, final.height)
		case api.StageIncluded, api.StagePaid, api.StageFinal:
			if !r.require(found && final.height == report.InclusionHeight, "%s, but block %d lacks it", report, report.InclusionHeight) {
				continue
			}
			lastHeight, heightMax := final.height, report.Height
			if report.Stage != api.StageIncluded {
				lastHeight = c.findSettlementHeight(report.ID)
			}
			if report.Stage == api.StageFinal {
				heightMax = report.FinalHeight
			}
			r.require(lastHeight <= heightMax, "%s, but that needs block %d, expected at most %d", report, lastHeight, heightMax)
		default:
			r.require(false, "%s, which is no stage", report)
		}
	}
}

// findSettlementHeight returns the last block that holds the final transaction id or one of its payments.
func (c *checker) findSettlementHeight(id ledger.Hash) uint64 {
	height := c.transactions[id].height
	for index := range c.transactions[id].Operations {
		for _, paid := range c.payments[protocol.ComputePayoutID(c.Genesis.ChainID, id, index)] {
			height = max(height, paid.height)
		}
	}
	return height
}

// canLoseMempool reports whether a fork, the loss of a replica or the sender's key rotation came between the block of report and
// the first block after its probe.
func (c *checker) canLoseMempool(report *stageReport) bool {
	nextHeight := report.Height + 1
	for _, block := range c.publications {
		if block.ReceivedMs <= report.ReceivedMs {
			nextHeight = max(nextHeight, block.Height+1)
		}
	}
	return c.hasLaterRotation(report, nextHeight) || slices.ContainsFunc(c.publications, func(block *publication) bool {
		return report.Height <= block.Height && block.Height <= nextHeight && (block.IsDisconnect || c.isForked(block.Height))
	})
}

// hasLaterRotation reports whether the sender replaced its key above the block of report, and at most at lastHeight. The ledger then
// drops the transaction, although report was true.
func (c *checker) hasLaterRotation(report *stageReport, lastHeight uint64) bool {
	for _, final := range c.transactions {
		if final.Sender == report.Sender && report.Height < final.height && final.height <= lastHeight &&
			slices.ContainsFunc(final.Operations, func(operation ledger.Operation) bool { return operation.Authority != nil }) {
			return true
		}
	}
	return false
}
