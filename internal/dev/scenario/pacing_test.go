package scenario

import (
	"testing"
	"time"
)

func TestSharedWorkNeedsTooFewCoresAndNeverExceedsARealInterval(t *testing.T) {
	for _, test := range []struct {
		eventCount, nodeCount, coreCount int
		expected                         time.Duration
	}{
		{40_000, 30, 32, 0},
		{200, 30, 2, 15 * time.Millisecond},
		{40_000, 100, 2, 3 * time.Second},
	} {
		if actual := estimateSharedWork(test.eventCount, test.nodeCount, test.coreCount); actual != test.expected {
			t.Errorf("%+v: estimate is %s", test, actual)
		}
	}
}
