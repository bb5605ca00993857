package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestUnpaidRefundCountsAgainstTheStakeAtTheLowerOfItsTwoValues(t *testing.T) {
	for _, test := range []struct {
		name string
		// The values are in quarters of the stake.
		evictionValue, currentValue uint64
		expectedViolationCount      int
	}{
		{"unchanged price", 8, 8, 1},
		{"small rise of the bond asset", 16, 8, 1},
		{"large rise of the bond asset", 8, 2, 0},
		{"fall of the bond asset", 2, 8, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			auditor := require.Value(New(replaytest.NewGenesis(operatorCount, 0)))
			quarter, coin := auditor.Custody.getActiveSet().computeStakeMin()/4, auditor.genesis.Markets[0].Coin
			auditor.Prices.ByCoin[coin] = auditor.getBondScale()
			refund := &PayoutRecord{Asset: coin, Amount: test.currentValue * quarter}
			paidRefund := &PayoutRecord{Asset: coin, Amount: 8 * quarter, CoveredValue: 8 * quarter, PaidHeight: 1}
			auditor.Payouts.Records = append(auditor.Payouts.Records, refund, paidRefund)
			auditor.Payouts.addCoveredValue(refund, test.evictionValue*quarter)
			auditor.checkStake()
			require.Equal(t, test.expectedViolationCount, len(auditor.Log.Violations))
		})
	}
}
