package simulation

import (
	"runtime/debug"
	"testing"
)

// The live heap of a run is a few MiB, so by default the collector would run almost continuously.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}
