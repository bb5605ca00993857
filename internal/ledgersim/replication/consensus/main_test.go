package consensus_test

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// A simulated cluster runs on one goroutine and has a live heap of a few MiB. With the default settings,
// garbage collection and thread wake-ups take half of the CPU time.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(800)
	m.Run()
}
