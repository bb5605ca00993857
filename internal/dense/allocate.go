package dense

import "unsafe"

// hugePageBytes is the size of a transparent huge page on amd64 and on arm64 with 4 KiB pages.
const hugePageBytes = 2 << 20

// allocateElements returns count zero elements, in huge pages if they are many. With 4 KiB pages,
// nearly every random access to a large array also misses the TLB (journal/replay-pipeline.md).
func allocateElements[T any](count int) []T {
	elements := make([]T, count)
	start := unsafe.Pointer(unsafe.SliceData(elements))
	if size := uintptr(count) * unsafe.Sizeof(elements[0]); size >= 2*hugePageBytes {
		aligned := unsafe.Slice((*byte)(start), size)[-uintptr(start)%hugePageBytes:]
		adviseHugePages(aligned[:len(aligned)-len(aligned)%hugePageBytes])
	}
	return elements
}
