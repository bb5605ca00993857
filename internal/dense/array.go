package dense

const chunkLength = 1 << 11

// Array is a growable array that never moves its elements: growth copies nothing, and a pointer to
// an element stays valid. The zero value is empty.
type Array[T any] struct {
	// Elements at or above length are zero. A chunk is a slice because the nil check of an array
	// pointer would load the chunk's first byte, which is a second cache miss for every access.
	chunks [][]T
	length int
	// reserve is allocated memory for further chunks.
	reserve []T
}

// Len returns the number of elements.
func (a *Array[T]) Len() int { return a.length }

// At returns the element at index, which must be less than Len.
func (a *Array[T]) At(index int) *T {
	return &a.chunks[uint(index)/chunkLength][uint(index)%chunkLength]
}

// Extend appends zero elements until Len is at least length.
func (a *Array[T]) Extend(length int) {
	for len(a.chunks)*chunkLength < length {
		if len(a.reserve) == 0 {
			a.reserve = allocateElements[T](chunkLength * (1 + len(a.chunks)/2))
		}
		a.chunks, a.reserve = append(a.chunks, a.reserve[:chunkLength]), a.reserve[chunkLength:]
	}
	a.length = max(a.length, length)
}

// Truncate removes the elements at or above length.
func (a *Array[T]) Truncate(length int) {
	var zero T
	for ; a.length > length; a.length-- {
		*a.At(a.length - 1) = zero
	}
}
