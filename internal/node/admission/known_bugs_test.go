package admission

import (
	"math"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestExpectedFailureCancelWaitsAtMostThreeBlocksAfterTheMakersShareFalls(t *testing.T) {
	require.ExpectedFailure(t, "STREAM-3", slices.Max(listCancelWaitBlocks()) > steadyCancelWaitBlocksMax)
}

// The limit on orders acts only after batches have missed blocks, so signers at half of their speed first fall behind.
func TestExpectedFailureSignersAtHalfSpeedPayWithinTwoBlocks(t *testing.T) {
	m := newSignerModel(ledger.ProfileFast)
	m.pendingLimits = slices.Repeat([]float64{math.Inf(1)}, 5)
	m.produceBlocks(20, 2)
	waitBlocks, _ := m.produceBlocks(50, 0.5)
	require.ExpectedFailure(t, "LOAD-2", waitBlocks > 2)
}
