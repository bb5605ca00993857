package dense

import "unsafe"

// Prefetch starts loading value into the CPU cache and returns at once. It has no other effect.
//
// A load from main memory takes over ten times longer when the next instruction needs its result
// than when many loads are in flight (journal/replay-pipeline.md).
func Prefetch[T any](value *T) {
	prefetchLines(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// PrefetchRange prefetches up to count elements from first on. It ignores those outside the array.
func (a *Array[T]) PrefetchRange(first, count int) {
	if first < a.length {
		start := a.At(first)
		prefetchLines(unsafe.Pointer(start), unsafe.Sizeof(*start)*uintptr(min(count, chunkLength-first%chunkLength)))
	}
}
