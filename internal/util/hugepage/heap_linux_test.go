package hugepage

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestAdvisedRangeIsMarkedAndFree(t *testing.T) {
	if !hasSetting("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]") || !isAddressSpaceFree() {
		t.Skip("this system needs or allows no advice")
	}
	AdviseHeap()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	if isMarked := hasSetting("/proc/self/smaps", " hg"); !isMarked || memory.HeapAlloc >= pieceBytes {
		t.Errorf("a range is marked: %t, and %d bytes remain allocated", isMarked, memory.HeapAlloc)
	}
}

func TestGoDebugDisablesTheAdvice(t *testing.T) {
	for goDebug, expected := range map[string]bool{
		"": false, "disablethp=1": true, "gctrace=1,disablethp=1": true, "disablethp=1,disablethp=0": false,
	} {
		if isDisabled(goDebug) != expected {
			t.Errorf("GODEBUG=%s disables the advice: %t, expected %t", goDebug, !expected, expected)
		}
	}
}

func TestPopulateStopsAtItsTargetAndKeepsTheContent(t *testing.T) {
	memory := require.Value(unix.Mmap(-1, 0, 2*pieceBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // It fails only on a kernel without huge pages.
	pieces := newResidentRange([]uintptr{uintptr(unsafe.Pointer(&memory[0])), uintptr(unsafe.Pointer(&memory[pieceBytes]))})
	copy(memory[pieceBytes:], bytes.Repeat([]byte{1}, prefaultStepBytes))
	memory[0] = 2
	for range 2 {
		err := pieces.populate(t.Context(), 3*prefaultStepBytes)
		if errors.Is(err, unix.EINVAL) {
			t.Skip("this kernel lacks MADV_POPULATE_WRITE")
		}
		require.NoError(t, err)
		for index, expectedBytes := range []int{2 * prefaultStepBytes, prefaultStepBytes} {
			require.NoError(t, pieces.readResidency(pieces.addresses[index]))
			require.Equal(t, expectedBytes, bytes.IndexByte(pieces.residency, 0)*os.Getpagesize())
		}
	}
	require.Equal(t, []byte{2, 1}, []byte{memory[0], memory[pieceBytes]})
}

func TestOnlyALargeHeapIsPrefaulted(t *testing.T) {
	memory := require.Value(unix.Mmap(-1, 0, pieceBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	piece := newResidentRange([]uintptr{uintptr(unsafe.Pointer(&memory[0]))})
	measureAbsentBytes := func(goalBytes int) int {
		err := piece.prefaultGoal(t.Context(), goalBytes)
		if errors.Is(err, unix.EINVAL) {
			t.Skip("this kernel lacks MADV_POPULATE_WRITE")
		}
		require.NoError(t, err)
		require.NoError(t, piece.readResidency(piece.addresses[0]))
		return countAbsentPages(piece.residency) * os.Getpagesize()
	}
	const oneClientGoalBytes = 275 << 20 // The goal of a small gateway at which one client has its 1,024 requests in progress.
	require.Equal(t, pieceBytes, measureAbsentBytes(oneClientGoalBytes))
	require.Equal(t, pieceBytes, measureAbsentBytes(prefaultGoalBytesMin-1))
	require.Equal(t, 0, measureAbsentBytes(prefaultGoalBytesMin))
}
