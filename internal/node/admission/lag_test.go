package admission

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestLagIsTheAgeOfTheOldestWaitingBlockBeyondOneInterval(t *testing.T) {
	var meter LagMeter
	startTime := time.Unix(1000, 0)
	for _, step := range []struct {
		second, headHeight, ledgerHeight uint64
		expected                         time.Duration
	}{
		{0, 5, 5, 0},
		{1, 3, 6, 0}, // A fork.
		{2, 6, 7, 0},
		{3, 6, 8, 0},
		{5, 6, 9, 2 * time.Second},
		{6, 7, 9, 2 * time.Second},
		{7, 7, 7, 0}, // The ledger has resumed from an older block.
	} {
		now := startTime.Add(time.Duration(step.second) * time.Second)
		require.Equal(t, step.expected, meter.Measure(now, step.headHeight, step.ledgerHeight, time.Second))
		require.Equal(t, step.second >= 5, meter.HasLagged(now))
	}
	if meter.HasLagged(startTime.Add(6*time.Second + lagMemory)) {
		t.Errorf("the meter reports a lag after %s", lagMemory)
	}
}

func TestWindowGrowsWithTheRoomThatBlocksLeave(t *testing.T) {
	for fill, expectedPercent := range map[float64]int{0.49: 200, 0.5: 163, 0.75: 131, 1: 112} {
		window := NewWindow(ledger.ProfileFast)
		initialBytes := window.GetRoom(0)
		window.RecordBlock(1, initialBytes, 0, fill)
		require.Equal(t, expectedPercent, 100*window.GetRoom(0)/initialBytes)
	}
}
