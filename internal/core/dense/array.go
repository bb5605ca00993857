package dense

import "slices"

const chunkLength = 1 << 11

// Array is a growable array that never moves its elements: growth copies nothing, and a pointer to
// an element stays valid. The zero value is empty.
type Array[T any] struct {
	// Elements at or above length are zero. A chunk is a slice because the nil check of an array
	// pointer would load the chunk's first byte, which is a second cache miss for every access.
	chunks [][]T
	length int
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
		a.chunks = append(a.chunks, make([]T, chunkLength))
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

// Reserve returns list with capacity for one more element. It doubles a full list, where append adds only a
// quarter to a long one and so copies five times as much.
func Reserve[List ~[]T, T any](list List) List {
	if len(list) == cap(list) {
		return slices.Grow(list, len(list)+1)
	}
	return list
}

// Grow returns a copy of list with capacity for addedCount more elements. It multiplies the capacity by 8 up to a quarter of
// likelyLengthMax, then takes that length, and multiplies by 1.25 beyond. So all copies together move few elements.
//
// Every core writes a part of the new memory, because its page faults can take longer than computing the elements.
func Grow[T any](list []T, addedCount, likelyLengthMax int) []T {
	const elementsPerTask = 1 << 14
	length := len(list)
	capacity := 8 * length
	if 4*capacity > likelyLengthMax {
		capacity = likelyLengthMax
	}
	grown := make([]T, max(length+addedCount, length+length/4, capacity))
	ProcessInParallel(len(grown), elementsPerTask, func(first, end int) {
		copiedCount := copy(grown[first:end], list[min(first, length):])
		clear(grown[first+copiedCount : end])
	})
	return grown[:length]
}

// AppendElement extends list by one element and returns it. The caller must set all of its fields.
//
// Appending a composite literal builds it on the stack and copies it with wider loads, which wait until all
// earlier stores have reached the cache. Later elements are prefetched so that those stores do not miss.
func AppendElement[List ~[]T, T any](list *List) *T {
	const prefetchDistance = 8
	index := len(*list)
	if index == cap(*list) {
		*list = Reserve(*list)
	}
	if elements := (*list)[:cap(*list)]; index+prefetchDistance < len(elements) {
		PrefetchNow(&elements[index+prefetchDistance])
	}
	*list = (*list)[:index+1]
	return &(*list)[index]
}
