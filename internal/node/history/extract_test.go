package history

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestFeesThatNoOperationClaimedAreNoBondRelease(t *testing.T) {
	network := historytest.NewNetwork(t)
	block := network.ApplyBlock()
	block.OperatorChanges = []event.OperatorChange{{Cause: event.NoCause, Amount: 1, IsFee: true}, {Cause: event.NoCause, Amount: 2}}
	adjustments := ExtractRecords(network.Genesis, block).Adjustments
	require.Equal(t, []AdjustmentKind{AdjustmentFeeClaim, AdjustmentBondRelease}, []AdjustmentKind{adjustments[0].Kind, adjustments[1].Kind})
}
