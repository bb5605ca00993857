package controller_test

import (
	"slices"
	"testing"
)

func TestPayoutsWaitForSlowSignersBeyondTheSuspensionBudget(t *testing.T) {
	n := newWarmNetwork(t, 10)
	setBlockDelay(n.selectPercent(40), 150)
	latencies := n.measureLatencies(20)
	// At 1.5 intervals for each block, a slow signer is 10 blocks behind after 20.
	if !slices.IsSorted(latencies) || slices.Max(latencies) < 10 {
		t.Errorf("the latencies are %v, expected a rise to at least 10", latencies)
	}
}
