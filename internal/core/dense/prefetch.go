package dense

import "unsafe"

// Prefetch starts loading value into the CPU cache and returns at once. It has no other effect.
//
// A load from main memory takes over ten times longer when the next instruction needs its result
// than when many loads are in flight (journal/replay-pipeline.md).
func Prefetch[T any](value *T) {
	prefetchLines(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// PrefetchBoxed prefetches the first 96 bytes of the value in an interface, whose second word is its address. They hold
// a protocol.ReplaceOrder. A prefetch of an invalid address has no effect.
func PrefetchBoxed(value any) {
	prefetchLines((*[2]unsafe.Pointer)(unsafe.Pointer(&value))[1], 96)
}

// PrefetchSlice is Prefetch for every element of values.
func PrefetchSlice[T any](values []T) {
	prefetchLines(unsafe.Pointer(unsafe.SliceData(values)), unsafe.Sizeof(values[0])*uintptr(len(values)))
}

// PrefetchRange prefetches up to count elements from first on. It ignores those outside the array.
func (a *Array[T]) PrefetchRange(first, count int) {
	if first < a.length {
		rest := a.chunks[first/chunkLength][first%chunkLength:]
		PrefetchSlice(rest[:min(count, len(rest))])
	}
}

// ProcessInStages calls each stage for the indexes from first to end, in ascending order and in batches. Each stage but
// the last prefetches what the next one reads, so the cache misses of a batch overlap.
func ProcessInStages(first, end int, stages ...func(index int)) {
	const batchLength = 32
	for ; first < end; first += batchLength {
		for _, stage := range stages {
			for index := first; index < min(first+batchLength, end); index++ {
				stage(index)
			}
		}
	}
}
