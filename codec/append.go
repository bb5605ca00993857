package codec

import "encoding/binary"

// AppendUint appends value as a minimal unsigned varint (LEB128).
func AppendUint(buffer []byte, value uint64) []byte {
	return binary.AppendUvarint(buffer, value)
}

// AppendCount appends a length or an element count.
func AppendCount(buffer []byte, count int) []byte {
	return AppendUint(buffer, uint64(count))
}

// AppendBool appends value as one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends value after its length.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(AppendCount(buffer, len(value)), value...)
}

// AppendUints appends the number of values and then each value.
func AppendUints(buffer []byte, values []uint64) []byte {
	buffer = AppendCount(buffer, len(values))
	for _, value := range values {
		buffer = AppendUint(buffer, value)
	}
	return buffer
}
