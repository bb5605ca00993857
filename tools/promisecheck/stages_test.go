package main

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestOnlyItsSendersRotationAboveTheReportExcusesALostTransaction(t *testing.T) {
	sender := ledger.Address{1}
	countViolations := func(rotatingAccount ledger.Address, rotationHeight uint64) int {
		rotation := new(ledger.IncludedTransaction)
		rotation.Sender, rotation.Operations = rotatingAccount, []ledger.Operation{{Authority: &ledger.Authority{}}}
		c := &checker{record: &record{}, finalChain: finalChain{transactions: map[ledger.Hash]finalTransaction{{2}: {rotation, rotationHeight}}}}
		c.stageReports = []*stageReport{
			{AsOf: api.AsOf{Height: 10}, Stage: api.StageMempool},
			{AsOf: api.AsOf{Height: 11}, Stage: api.StageMempool, LedgerState: ledgerapi.StateUnknown, Sender: sender},
		}
		checked := &result{evidence: map[string]int{}}
		c.checkStages(checked)
		return len(checked.violations)
	}
	require.Equal(t, []int{1, 1, 0, 1, 1}, []int{
		countViolations(sender, 10), countViolations(sender, 11), countViolations(sender, 12), countViolations(sender, 13),
		countViolations(ledger.Address{3}, 12),
	})
}

func FuzzDecodeUpdate(f *testing.F) {
	f.Add([]byte(`{"transactions":[{"stage":"included","outcome":{"inclusion":{"height":1}}}]}`))
	f.Add([]byte(`{"transactions":[{"stage":"included","outcome":{}}]}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		for _, progress := range decodeUpdate(line).Transactions {
			if progress.Outcome != nil && progress.Outcome.Inclusion == nil {
				t.Errorf("line %q yields an outcome without an inclusion", line)
			}
		}
	})
}
