package audit

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestDelayIsAttributedToDeliveryOnlyRightAfterALargeBlock(t *testing.T) {
	for fillerCount, expected := range map[int]DelayCause{2: CauseBlockDelivery, 1: CauseUnexplained} {
		f := newFixture(t)
		var filler []ledger.IncludedTransaction
		for range fillerCount {
			transaction := f.NewOperations(bob)
			transaction.Operations = slices.Repeat([]ledger.Operation{{Data: make([]byte, ledger.DataBytesMax)}}, 32)
			filler = append(filler, transaction)
		}
		f.requestWithdrawal(filler...)
		f.produceBlock()
		f.settleBlocks(20)
		require.Equal(t, map[DelayCause]int{expected: ledger.TransfersPerBlockMax}, f.expectViolations(Conditions{}).Evidence.P6.UnusedSlotsByCause)
	}
}
