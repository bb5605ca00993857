package replication

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// runInBubble is synctest.Test on one thread. In Go 1.26, all timers of a bubble share one context of the race detector,
// which is corrupted if two threads fire timers at once. The tickers of several replicas expire at the same instant.
func runInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
