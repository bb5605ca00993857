package priority

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// probeInterval is the mean time between two probes. Each is random, so that it cannot keep step with a throttle.
	probeInterval = 150 * time.Millisecond
	// A probe is denied if it wakes denialThreshold late although the process has used under a quarter of a core.
	denialThreshold = 30 * time.Millisecond
	// The process is starved from starvedProbesMin denied probes among the last 8, until 4 in a row succeed.
	starvedProbesMin = 4
	recoveryMask     = 0b1111
	// pauseThreshold without a probe counts as a pause of the process or of its machine.
	pauseThreshold = 750 * time.Millisecond
)

// Run probes whether the process gets the processor when it asks for it, until ctx ends. It calls handleResume
// after each pause.
func (g *Gate) Run(ctx context.Context, handleResume func()) {
	var pauseCount uint64
	// deniedProbes has one bit for each probe, the newest lowest.
	var deniedProbes uint8
	for ctx.Err() == nil {
		startTime, startCPUTime := time.Now(), readCPUTime()
		g.RecordProbe(startTime)
		if count := g.CountPauses(startTime); count != pauseCount {
			pauseCount = count
			handleResume()
		}
		interval := probeInterval/2 + rand.N(probeInterval)
		wait.Sleep(ctx, interval)
		deniedProbes = g.updateStarvation(deniedProbes, interval, time.Since(startTime), readCPUTime()-startCPUTime)
	}
}

// probe is a moment at which the process ran.
type probe struct {
	// timeMs is the wall clock's, since the monotonic clock stops in a suspended machine.
	timeMs     int64
	pauseCount uint64
}

// RecordProbe notes that the process runs at the time now. Run calls it.
func (g *Gate) RecordProbe(now time.Time) {
	g.lastProbe.Store(&probe{timeMs: now.UnixMilli(), pauseCount: g.CountPauses(now)})
}

// updateStarvation adds one probe to deniedProbes, sets isStarved from the result and returns it. The probe was a
// sleep of interval that took elapsed, during which the process used cpuTime.
func (g *Gate) updateStarvation(deniedProbes uint8, interval, elapsed, cpuTime time.Duration) uint8 {
	deniedProbes <<= 1
	if elapsed-interval >= denialThreshold && cpuTime < elapsed/4 {
		deniedProbes |= 1
	}
	g.update(func() {
		wasStarved := g.isStarved.Load() || bits.OnesCount8(deniedProbes) >= starvedProbesMin
		g.isStarved.Store(!g.IgnoresStarvation && wasStarved && deniedProbes&recoveryMask != 0)
	})
	return deniedProbes
}

// IsStarved reports whether the process is repeatedly denied the processor, or has not caught up for overloadDuration.
func (g *Gate) IsStarved() bool { return g.isStarved.Load() || g.isOverloaded.Load() }

// CountPauses returns how often the process has been paused. It counts a pause even before Run has woken from it.
func (g *Gate) CountPauses(now time.Time) uint64 {
	switch last := g.lastProbe.Load(); {
	case last == nil:
		return 0
	case now.UnixMilli()-last.timeMs >= pauseThreshold.Milliseconds():
		return last.pauseCount + 1
	default:
		return last.pauseCount
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
