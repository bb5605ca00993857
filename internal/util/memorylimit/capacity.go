package memorylimit

import (
	"fmt"
	"math"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// CheckSecondState returns an error if a second copy of the exchange's state would exceed the memory of the machine or
// the limit of the process's control group. It ignores a limit that it cannot read.
func CheckSecondState() error {
	capacityBytes := uint64(math.MaxUint64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if limitBytes, err := readLimit(); err == nil {
			capacityBytes = min(capacityBytes, limitBytes)
		}
	}
	samples := []metrics.Sample{{Name: liveHeapMetric}}
	metrics.Read(samples)
	return checkCapacity(samples[0].Value.Uint64(), capacityBytes)
}

// checkCapacity counts all of liveBytes as state, because a large state is nearly the whole heap of an idle node.
func checkCapacity(liveBytes, capacityBytes uint64) error {
	const (
		overheadBytes = 256 << 20 // The binary, the runtime and the least garbage.
		// A node with a smaller heap needs less than overheadBytes, and a control group below that must not refuse its every backfill.
		uncheckedLiveBytesMax = 32 << 20
	)
	if neededBytes := 2*liveBytes + overheadBytes; liveBytes > uncheckedLiveBytesMax && neededBytes > capacityBytes {
		return fmt.Errorf("a second copy of the state needs about %d MiB of memory in total, but the machine or its control group allows %d MiB",
			neededBytes>>20, capacityBytes>>20)
	}
	return nil
}
