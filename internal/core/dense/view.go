package dense

// View reads one field of an Array's elements as it was when the View was created, without a copy of
// the Array. The caller must report the first modification of each element to RecordPrevious before the next ReadPart.
type View[T, Field any] struct {
	array              *Array[T]
	getField           func(*T) Field
	length, partLength int
	// overwritten holds the values of each part at the indexes in recorded.
	overwritten [][]indexedValue[Field]
	recorded    Bitmap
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

// NeedsRecord reports whether the element at index is part of the View and has had no call of RecordPrevious.
func (v *View[T, Field]) NeedsRecord(index int) bool {
	return index < v.length && !v.recorded.Has(index)
}

// RecordPrevious records the value that a modification of the element at index overwrote. NeedsRecord must be true.
func (v *View[T, Field]) RecordPrevious(index int, value Field) {
	part := index / v.partLength
	v.overwritten[part] = append(v.overwritten[part], indexedValue[Field]{index, value})
	v.recorded.Add(index)
}

// ReadPart returns the fields of one part. The next call overwrites them.
func (v *View[T, Field]) ReadPart(part int) []Field {
	first := part * v.partLength
	v.fields = v.fields[:0]
	for index := first; index < min(first+v.partLength, v.length); index++ {
		v.fields = append(v.fields, v.getField(v.array.At(index)))
	}
	for _, previous := range v.overwritten[part] {
		v.fields[previous.index-first] = previous.value
	}
	return v.fields
}
