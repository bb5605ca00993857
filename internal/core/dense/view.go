package dense

import "slices"

// View reads one field of an Array's elements as it was when the View was created, without a copy of
// the Array. The caller must report every later modification to RecordPrevious before the next ReadPart.
type View[T, Field any] struct {
	array              *Array[T]
	getField           func(*T) Field
	length, partLength int
	// overwritten holds the recorded values of each part, oldest first.
	overwritten [][]indexedValue[Field]
	fields      []Field
}

type indexedValue[Field any] struct {
	index int
	value Field
}

// NewView returns a View of the first length elements of array, in parts of partLength elements.
func NewView[T, Field any](array *Array[T], length, partLength int, getField func(*T) Field) *View[T, Field] {
	return &View[T, Field]{
		array: array, getField: getField, length: length, partLength: partLength,
		overwritten: make([][]indexedValue[Field], (length+partLength-1)/partLength),
	}
}

// Len returns the number of elements.
func (v *View[T, Field]) Len() int { return v.length }

// CountParts returns the number of parts.
func (v *View[T, Field]) CountParts() int { return len(v.overwritten) }

// RecordPrevious records the value that a modification of the element at index overwrote. The first
// record of an index is the one that counts.
func (v *View[T, Field]) RecordPrevious(index int, value Field) {
	if part := index / v.partLength; index < v.length {
		v.overwritten[part] = append(v.overwritten[part], indexedValue[Field]{index, value})
	}
}

// ReadPart returns the fields of one part. The next call overwrites them.
func (v *View[T, Field]) ReadPart(part int) []Field {
	first := part * v.partLength
	v.fields = v.fields[:0]
	for index := first; index < min(first+v.partLength, v.length); index++ {
		v.fields = append(v.fields, v.getField(v.array.At(index)))
	}
	for _, previous := range slices.Backward(v.overwritten[part]) {
		v.fields[previous.index-first] = previous.value
	}
	return v.fields
}
