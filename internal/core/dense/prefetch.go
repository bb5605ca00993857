package dense

import "unsafe"

// prefetchQueueLength ranges are enough for any stage of one batch.
const prefetchQueueLength = 256

// PrefetchQueue collects the memory that Flush starts to load into the CPU cache. It has no other effect, so an invalid address or
// an overflow costs only time. The zero value is empty.
//
// A prefetch that misses the TLB blocks the processor until the page is found. Those page walks overlap only if few instructions
// separate the prefetches, so the addresses are computed first (journal/prefetch-queue.md).
type PrefetchQueue struct {
	count  uint
	ranges [prefetchQueueLength]memoryRange
}

type memoryRange struct{ start, size uintptr }

func (q *PrefetchQueue) add(start unsafe.Pointer, size uintptr) {
	q.ranges[q.count%prefetchQueueLength] = memoryRange{uintptr(start), size}
	q.count++
}

// Flush starts loading everything in q, empties it and returns at once.
func (q *PrefetchQueue) Flush() {
	if q.count > 0 {
		prefetchRanges(&q.ranges[0], min(q.count, prefetchQueueLength))
		q.count = 0
	}
}

// Prefetch adds value to queue.
func Prefetch[T any](queue *PrefetchQueue, value *T) {
	queue.add(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// PrefetchNow starts loading a single value of a few cache lines.
func PrefetchNow[T any](value *T) { prefetchLines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// PrefetchBoxed is Prefetch for the first 96 bytes of the value in an interface, whose second word is its address. They hold
// a protocol.ReplaceOrder.
func PrefetchBoxed(queue *PrefetchQueue, value any) {
	queue.add((*[2]unsafe.Pointer)(unsafe.Pointer(&value))[1], 96)
}

// PrefetchSlice is Prefetch for every element of values.
func PrefetchSlice[T any](queue *PrefetchQueue, values []T) {
	queue.add(unsafe.Pointer(unsafe.SliceData(values)), unsafe.Sizeof(values[0])*uintptr(len(values)))
}

// PrefetchRange is Prefetch for up to count elements from first on. It ignores those outside the array.
func (a *Array[T]) PrefetchRange(queue *PrefetchQueue, first, count int) {
	if first < a.length {
		rest := a.chunks[uint(first)/chunkLength][uint(first)%chunkLength:]
		PrefetchSlice(queue, rest[:min(count, len(rest))])
	}
}

// ProcessInStages calls each stage for the indexes from first to end, in ascending order and in batches. Each stage but
// the last adds to q what the next one reads, so the cache misses of a batch overlap.
func (q *PrefetchQueue) ProcessInStages(first, end int, stages ...func(index int)) {
	const batchLength = 32
	for ; first < end; first += batchLength {
		for _, stage := range stages {
			for index := first; index < min(first+batchLength, end); index++ {
				stage(index)
			}
			q.Flush()
		}
	}
}
