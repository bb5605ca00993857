package hugepage

import (
	"bytes"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"unsafe"
)

// The range is allocated in pieces, because Linux refuses one mapping that exceeds the machine's memory.
const (
	pieceBytes = 64 << 20
	pieceCount = 96
)

// pieceAddresses holds the start of each piece in ascending order, once AdviseHeap has returned. The runtime never unmaps its heap.
var pieceAddresses []uintptr

// AdviseHeap requests huge pages for the next 6 GiB of the heap, once for the process. It allocates that
// range without touching it, marks it and frees it, and the runtime reuses it for later allocations.
var AdviseHeap = sync.OnceFunc(func() {
	if isDisabled(os.Getenv("GODEBUG")) || !hasSetting("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]") || !isAddressSpaceFree() {
		return
	}
	pieces := make([][]byte, pieceCount)
	for index := range pieces {
		pieces[index] = make([]byte, pieceBytes)
		_ = syscall.Madvise(pieces[index], syscall.MADV_HUGEPAGE) // A failure costs only speed.
		pieceAddresses = append(pieceAddresses, uintptr(unsafe.Pointer(&pieces[index][0])))
	}
	slices.Sort(pieceAddresses)
	clear(pieces)
	debug.FreeOSMemory()
})

// isDisabled reports whether goDebug turns off huge pages for the heap. As in the runtime, the last setting wins.
func isDisabled(goDebug string) (isOff bool) {
	for setting := range strings.SplitSeq(goDebug, ",") {
		if value, found := strings.CutPrefix(setting, "disablethp="); found {
			isOff = value != "0"
		}
	}
	return isOff
}

// isAddressSpaceFree reports whether untouched memory counts toward no limit.
func isAddressSpaceFree() bool {
	for _, resource := range []int{syscall.RLIMIT_AS, syscall.RLIMIT_DATA} {
		var limit syscall.Rlimit
		if err := syscall.Getrlimit(resource, &limit); err != nil || limit.Cur != math.MaxUint64 {
			return false
		}
	}
	return !hasSetting("/proc/sys/vm/overcommit_memory", "2")
}

func hasSetting(path, value string) bool {
	content, err := os.ReadFile(path)
	return err == nil && bytes.Contains(content, []byte(value))
}
