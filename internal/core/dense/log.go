package dense

import "iter"

const (
	logChunkLength = 1 << 9
	// retainedChunksMax chunks hold the entries of any block that is not exceptional.
	retainedChunksMax = 1 << 9
)

// Log is a list that grows and shrinks at its end. Growth copies nothing, so its cost is the same for every entry.
// The zero value is empty.
type Log[T any] struct {
	chunks [][]T
	length int
}

// Len returns the number of entries.
func (l *Log[T]) Len() int { return l.length }

// At returns the entry at index, which must be less than Len.
func (l *Log[T]) At(index int) *T {
	return &l.chunks[uint(index)/logChunkLength][uint(index)%logChunkLength]
}

// Append adds one entry and returns it. The caller must set all of its fields.
func (l *Log[T]) Append() *T {
	if l.length == len(l.chunks)*logChunkLength {
		l.addChunks(1 + len(l.chunks)/8)
	}
	// As in AppendElement, a store that misses the cache would delay the caller's next loads.
	const prefetchDistance = 16
	PrefetchNow(l.At(min(l.length+prefetchDistance, len(l.chunks)*logChunkLength-1)))
	l.length++
	return l.At(l.length - 1)
}

// Grow adds count entries. The caller must set all of their fields.
func (l *Log[T]) Grow(count int) {
	l.length += count
	if missingCount := (l.length+logChunkLength-1)/logChunkLength - len(l.chunks); missingCount > 0 {
		l.addChunks(missingCount)
	}
}

// addChunks divides the page faults of many chunks among the cores.
func (l *Log[T]) addChunks(count int) {
	const chunksPerTask = 16
	l.chunks = append(l.chunks, make([][]T, count)...)
	added := l.chunks[len(l.chunks)-count:]
	ProcessInParallel(count, chunksPerTask, func(first, end int) {
		for index := first; index < end; index++ {
			added[index] = make([]T, logChunkLength)
			clear(added[index])
		}
	})
}

// Truncate removes the entries at or above length, and keeps their memory.
func (l *Log[T]) Truncate(length int) { l.length = length }

// Reset removes all entries, and frees the memory that only an exceptional block can have needed.
func (l *Log[T]) Reset() {
	retainedCount := min(len(l.chunks), retainedChunksMax)
	clear(l.chunks[retainedCount:])
	l.chunks, l.length = l.chunks[:retainedCount], 0
}

// All iterates from the oldest entry to the newest.
func (l *Log[T]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for index := range l.length {
			if !yield(l.At(index)) {
				return
			}
		}
	}
}
