package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// ErrMalformed is wrapped by every error that a Reader reports.
var ErrMalformed = errors.New("malformed encoding")

// malformedError formats its message only on demand. The state machine needs none, and a block can
// hold millions of malformed operations.
type malformedError struct {
	offset    int
	format    string
	arguments []any
}

func (e *malformedError) Error() string {
	return fmt.Sprintf("%v at byte %d: %s", ErrMalformed, e.offset, fmt.Sprintf(e.format, e.arguments...))
}

func (e *malformedError) Unwrap() error { return ErrMalformed }

// Reader decodes values from a byte slice. After the first error every read returns a zero value,
// so a decoder reads all its fields and checks Finish once.
type Reader struct {
	input  []byte
	offset int
	err    error
}

// NewReader returns a Reader over input. Byte slices that it returns alias input.
func NewReader(input []byte) *Reader {
	return &Reader{input: input}
}

// Failf records a decoding error, unless one is already recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = &malformedError{r.offset, format, slices.Clone(arguments)}
		r.offset = len(r.input)
	}
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.input) - r.offset }

// Finish returns the first error, or an error if input remains.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		r.Failf("%d trailing bytes", r.Len())
	}
	return r.err
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if r.offset >= len(r.input) {
		r.Failf("unexpected end of input")
		return 0
	}
	r.offset++
	return r.input[r.offset-1]
}

// ReadVersion reads the version byte of the named format and fails unless it equals supported.
func (r *Reader) ReadVersion(format string, supported uint8) {
	if version := r.ReadUint8(); version != supported && r.err == nil {
		r.Failf("%s format version %d is not supported, expected %d", format, version, supported)
	}
}

// ReadBool reads one byte that must be 0 or 1.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Failf("boolean has value %d", value)
	}
	return value == 1
}

// ReadUint reads a minimal unsigned varint.
func (r *Reader) ReadUint() uint64 {
	if r.offset < len(r.input) && r.input[r.offset] < 0x80 { // Most fields of a block take one byte.
		r.offset++
		return uint64(r.input[r.offset-1])
	}
	value, size := binary.Uvarint(r.input[r.offset:])
	if size <= 0 || (size > 1 && r.input[r.offset+size-1] == 0) {
		r.Failf("varint is truncated, too large or not minimal")
		return 0
	}
	r.offset += size
	return value
}

// ReadCount reads the number of elements in the named field. It fails if the count exceeds
// countMax or the remaining input, since each element takes at least one byte.
func (r *Reader) ReadCount(field string, countMax int) int {
	count := r.ReadUint()
	switch {
	case count > uint64(countMax):
		r.Failf("%s has length %d, the maximum is %d", field, count, countMax)
	case count > uint64(r.Len()):
		r.Failf("%s has length %d, but only %d bytes remain", field, count, r.Len())
	default:
		return int(count)
	}
	return 0
}

// ReadFixed fills destination.
func (r *Reader) ReadFixed(destination []byte) {
	if len(destination) > r.Len() {
		r.Failf("unexpected end of input")
		return
	}
	r.offset += copy(destination, r.input[r.offset:])
}

// ReadBytes reads a length-prefixed field of at most sizeMax bytes, without copying it.
func (r *Reader) ReadBytes(field string, sizeMax int) []byte {
	size := r.ReadCount(field, sizeMax)
	r.offset += size
	return r.input[r.offset-size : r.offset : r.offset]
}

// ReadString reads a length-prefixed UTF-8 field of at most sizeMax bytes.
func (r *Reader) ReadString(field string, sizeMax int) string {
	value := r.ReadBytes(field, sizeMax)
	if !utf8.Valid(value) {
		r.Failf("%s is not valid UTF-8", field)
		return ""
	}
	return string(value)
}

// ReadUints reads the result of AppendUints, with at most countMax values.
func (r *Reader) ReadUints(field string, countMax int) []uint64 {
	values := make([]uint64, r.ReadCount(field, countMax))
	for index := range values {
		values[index] = r.ReadUint()
	}
	return values
}
