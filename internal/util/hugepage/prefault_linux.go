package hugepage

import (
	"bytes"
	"context"
	"os"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	prefaultInterval = time.Second
	// prefaultStepBytes is one huge page. The kernel holds the lock of the address space during a step.
	prefaultStepBytes = 2 << 20
	// A heap whose goal is below prefaultGoalBytesMin takes few faults, and one machine may run many such nodes. A gateway's goal is
	// five times its live data, so the bound must exceed five times what one client's incomplete requests hold.
	prefaultGoalBytesMin = 384 << 20
)

// PrefaultHeap keeps as much of the range of AdviseHeap resident as the heap will use before its next collection, until ctx ends.
//
// In a virtual machine whose host backs memory on demand, the first write to a huge page can take 30 ms. When the load
// rises, the goroutines that replay and answer would otherwise take hundreds of those faults (journal/page-faults.md).
// It returns early without that range, and before Linux 5.14.
func PrefaultHeap(ctx context.Context) {
	AdviseHeap()
	heap := newResidentRange(pieceAddresses)
	for len(pieceAddresses) > 0 && wait.Sleep(ctx, prefaultInterval) {
		if heap.prefaultGoal(ctx, computeHeapGoalBytes()) != nil {
			return
		}
	}
}

// computeHeapGoalBytes returns the size of the heap's spans at the end of the next collection. The runtime's memory limit bounds it.
func computeHeapGoalBytes() (goalBytes int) {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	for _, sample := range samples {
		goalBytes += int(min(sample.Value.Uint64(), pieceCount*pieceBytes))
	}
	return goalBytes
}

// residentRange is mapped memory in pieces of pieceBytes.
type residentRange struct {
	addresses []uintptr
	// residency is the result of mincore for one piece: a byte for each page, which is 0 unless that is resident.
	residency []byte
}

func newResidentRange(addresses []uintptr) residentRange {
	return residentRange{addresses, make([]byte, pieceBytes/os.Getpagesize())}
}

// prefaultGoal is populate for a heap with goalBytes. It does nothing below prefaultGoalBytesMin.
func (r residentRange) prefaultGoal(ctx context.Context, goalBytes int) error {
	if goalBytes < prefaultGoalBytesMin {
		return nil
	}
	return r.populate(ctx, goalBytes)
}

// populate makes pages resident until targetBytes are, without changing their content. It starts at the lowest address, as the runtime's allocator does.
func (r residentRange) populate(ctx context.Context, targetBytes int) error {
	pageBytes := os.Getpagesize()
	missingBytes := targetBytes
	for index := 0; index < len(r.addresses) && missingBytes > 0; index++ {
		if err := r.readResidency(r.addresses[index]); err != nil {
			return err
		}
		missingBytes -= pieceBytes - countAbsentPages(r.residency)*pageBytes
	}
	for index := 0; index < len(r.addresses) && missingBytes > 0; index++ {
		if err := r.readResidency(r.addresses[index]); err != nil {
			return err
		}
		for offset := 0; offset < pieceBytes && missingBytes > 0 && ctx.Err() == nil; offset += prefaultStepBytes {
			absentCount := countAbsentPages(r.residency[offset/pageBytes:][:prefaultStepBytes/pageBytes])
			if absentCount == 0 {
				continue
			}
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, r.addresses[index]+uintptr(offset), prefaultStepBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
				return errno
			}
			missingBytes -= absentCount * pageBytes
		}
	}
	return nil
}

func (r residentRange) readResidency(address uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, pieceBytes, uintptr(unsafe.Pointer(&r.residency[0]))); errno != 0 {
		return errno
	}
	return nil
}

func countAbsentPages(residency []byte) int { return bytes.Count(residency, []byte{0}) }
