package backoff

import "testing"

func TestDelayDoublesUpToTheLimit(t *testing.T) {
	var delay uint64
	for _, expected := range []uint64{10, 20, 40, 50, 50} {
		delay = ComputeNext(delay, 10, 50)
		if delay != expected {
			t.Fatalf("delay is %d, expected %d", delay, expected)
		}
	}
}
