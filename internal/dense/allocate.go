package dense

import "unsafe"

// hugePageBytes is the size of a transparent huge page on amd64 and on arm64 with 4 KiB pages.
const hugePageBytes = 2 << 20

// allocateElements returns count zero elements, in huge pages if they are many. With 4 KiB pages,
// nearly every random access to a large array also misses the TLB (journal/replay-pipeline.md).
func allocateElements[T any](count int) []T {
	elements := make([]T, count)
	if size := uintptr(count) * unsafe.Sizeof(elements[0]); size >= 2*hugePageBytes {
		adviseHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), size))
	}
	return elements
}
