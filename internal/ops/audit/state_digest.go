package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"math"
	"reflect"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// computeDigest returns a hash of everything that encodeState saves. Unlike that encoding, it does not depend on the order of maps.
// So two auditors with one digest give the same report for any later blocks.
func (a *Auditor) computeDigest() ledger.Hash {
	return sha256.Sum256(appendCanonical(nil, reflect.ValueOf(&struct {
		Books *books
		Head  protocol.Checkpoint
	}{&a.books, a.chain.Head()})))
}

var gobEncoderType = reflect.TypeFor[gob.GobEncoder]()

// appendCanonical appends the parts of value that package gob encodes. Different values of one type give different bytes,
// except that a nil slice or map equals an empty one.
func appendCanonical(buffer []byte, value reflect.Value) []byte {
	switch kind := value.Kind(); {
	case value.CanUint():
		return binary.AppendUvarint(buffer, value.Uint())
	case value.CanInt():
		return binary.AppendVarint(buffer, value.Int())
	case value.CanFloat():
		return binary.AppendUvarint(buffer, math.Float64bits(value.Float()))
	case kind == reflect.Bool:
		return codec.AppendBool(buffer, value.Bool())
	case kind == reflect.String:
		return codec.AppendBytes(buffer, value.String())
	case kind == reflect.Pointer && value.IsNil():
		return append(buffer, 0)
	case kind == reflect.Pointer && value.Type().Implements(gobEncoderType):
		encoded, _ := value.Interface().(gob.GobEncoder).GobEncode() // encodeState would fail too.
		return codec.AppendBytes(append(buffer, 1), encoded)
	case kind == reflect.Pointer:
		return appendCanonical(append(buffer, 1), value.Elem())
	case kind == reflect.Slice || kind == reflect.Array:
		buffer = codec.AppendCount(buffer, value.Len())
		for index := range value.Len() {
			buffer = appendCanonical(buffer, value.Index(index))
		}
		return buffer
	case kind == reflect.Map:
		return appendCanonicalMap(buffer, value)
	case kind == reflect.Struct:
		return appendCanonicalStruct(buffer, value)
	default:
		panic("audit: no canonical form of " + value.Type().String())
	}
}

func appendCanonicalStruct(buffer []byte, value reflect.Value) []byte {
	if reflect.PointerTo(value.Type()).Implements(gobEncoderType) {
		copied := reflect.New(value.Type())
		copied.Elem().Set(value)
		return appendCanonical(buffer, copied)
	}
	for index := range value.NumField() {
		if field := value.Field(index); field.CanInterface() {
			buffer = appendCanonical(buffer, field)
		}
	}
	return buffer
}

func appendCanonicalMap(buffer []byte, value reflect.Value) []byte {
	hashes := make([]ledger.Hash, 0, value.Len())
	var entry []byte
	for iterator := value.MapRange(); iterator.Next(); {
		entry = appendCanonical(appendCanonical(entry[:0], iterator.Key()), iterator.Value())
		hashes = append(hashes, sha256.Sum256(entry))
	}
	slices.SortFunc(hashes, func(a, b ledger.Hash) int { return bytes.Compare(a[:], b[:]) })
	buffer = codec.AppendCount(buffer, len(hashes))
	for _, hash := range hashes {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}
