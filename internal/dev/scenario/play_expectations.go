package scenario

import (
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/internal/ops/audit"
)

// auditIntervalBlocks separates the audits that wait for a played trace's last payouts.
const auditIntervalBlocks = 5

// evaluateExpectations audits the chain once the payouts are final, or after drainBlocksMax blocks.
func (p *player) evaluateExpectations(ctx context.Context, drainBlocksMax uint64) error {
	if len(p.report.Expectations) == 0 {
		return nil
	}
	audited, err := p.auditDrainedChain(ctx, drainBlocksMax)
	if err != nil {
		return err
	}
	report, records := &Report{Report: *audited}, make([]blockRecord, audited.FinalHeight+1)
	for _, expectation := range p.report.Expectations {
		expectation.measure(report, records, p.report.FirstHeight-1)
	}
	return nil
}

func (p *player) auditDrainedChain(ctx context.Context, drainBlocksMax uint64) (*audit.Report, error) {
	isUnpaid := func(payout audit.PayoutRecord) bool { return payout.PaidHeight == 0 }
	for {
		if err := p.waitForHeight(ctx, p.height+auditIntervalBlocks); err != nil {
			return nil, err
		}
		audited, err := audit.AuditNetwork(ctx, audit.Network{LedgerURL: p.ledger.GetActiveURL(), KeepsAllRecords: true})
		if err != nil || !slices.ContainsFunc(audited.Payouts, isUnpaid) || p.height > p.report.LastHeight+drainBlocksMax {
			return audited, err
		}
	}
}
