package hugepage

import (
	"runtime"
	"testing"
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
