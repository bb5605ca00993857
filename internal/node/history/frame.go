package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// An entry is one record in a log. Fixed-size integers are little-endian.
//
//	size of the entry (4), CRC-32C of the rest (4), table, subject size, subject, height, index, value
const (
	entryHeaderBytes = 8
	// entryBytesMax exceeds the entry of the largest transaction.
	entryBytesMax = 4 << 20
	// A frameBuilder copies its buffer at this length, so no block makes it copy or hold more at once.
	chunkBytesMin = 4 << 20
	// keptKeyCountMax keeps one large block from enlarging a frameBuilder permanently.
	keptKeyCountMax = 1 << 20
)

var (
	errDamagedEntry = errors.New("entry is truncated or has a wrong checksum")
	castagnoli      = crc32.MakeTable(crc32.Castagnoli)
	// processSeed keys the hashes that this process computes, so that no trader can choose order ids that
	// collide with another account's list. A closed index stores its seed.
	processSeed = rand.Uint64()
)

// entry is a decoded entry. Its slices alias the encoding.
type entry struct {
	table    table
	subject  []byte
	position Position
	value    []byte
}

// decodeEntry decodes the entry at the start of encoded and returns its size.
func decodeEntry(encoded []byte) (decoded entry, size int, err error) {
	if len(encoded) < entryHeaderBytes {
		return entry{}, 0, errDamagedEntry
	}
	size = int(binary.LittleEndian.Uint32(encoded))
	if size < entryHeaderBytes || size > len(encoded) ||
		crc32.Checksum(encoded[entryHeaderBytes:size], castagnoli) != binary.LittleEndian.Uint32(encoded[4:]) {
		return entry{}, 0, errDamagedEntry
	}
	reader := codec.NewReader(encoded[entryHeaderBytes:size])
	decoded.table = table(reader.ReadUint8())
	decoded.subject = reader.ReadBytes("subject", subjectBytesMax)
	decoded.position = Position{Height: reader.ReadUint(), Index: uint32(reader.ReadUint())}
	decoded.value = encoded[size-reader.Len() : size]
	return decoded, size, reader.Err()
}

// frame is the entries of one class and one block, which end with its commit, and their index.
type frame struct {
	entries chunkedLog
	keys    memoryRun
}

// chunkedLog is the concatenation of its chunks.
type chunkedLog [][]byte

func (l chunkedLog) countBytes() (byteCount int) {
	for _, chunk := range l {
		byteCount += len(chunk)
	}
	return byteCount
}

// ReadAt implements io.ReaderAt.
func (l chunkedLog) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for _, chunk := range l {
		skippedCount := min(offset, int64(len(chunk)))
		offset -= skippedCount
		if count += copy(buffer[count:], chunk[skippedCount:]); count == len(buffer) {
			return count, nil
		}
	}
	return count, io.EOF
}

func (l chunkedLog) writeTo(output io.Writer) (err error) {
	for index := 0; index < len(l) && err == nil; index++ {
		_, err = output.Write(l[index])
	}
	return err
}

// frameBuilder encodes a frame. The zero value is empty.
type frameBuilder struct {
	coder
	// chunks precede the coder's buffer, and have chunkedBytes bytes.
	chunks       chunkedLog
	chunkedBytes int
	keys         []indexKey
}

func (b *frameBuilder) addEntry(t table, subject []byte, position Position, value record) {
	if len(b.buffer) >= chunkBytesMin {
		b.finishChunk()
	}
	offset := b.chunkedBytes + len(b.buffer)
	b.buffer = append(binary.LittleEndian.AppendUint64(b.buffer, 0), byte(t), byte(len(subject)))
	b.buffer = append(b.buffer, subject...)
	b.buffer = codec.AppendUint(codec.AppendUint(b.buffer, position.Height), uint64(position.Index))
	value.codeFields(&b.coder)
	encoded := b.buffer[offset-b.chunkedBytes:]
	binary.LittleEndian.PutUint32(encoded, uint32(len(encoded)))
	binary.LittleEndian.PutUint32(encoded[4:], crc32.Checksum(encoded[entryHeaderBytes:], castagnoli))
	if group, isGroup := value.(*orderGroup); isGroup {
		b.keys = group.appendKeys(b.keys, offset)
	} else {
		b.keys = appendKeys(b.keys, t, subject, offset)
	}
}

func (b *frameBuilder) finishChunk() {
	b.chunks, b.chunkedBytes = append(b.chunks, slices.Clone(b.buffer)), b.chunkedBytes+len(b.buffer)
	b.buffer = b.buffer[:0]
}

// takeFrame returns a copy of the frame and empties b.
func (b *frameBuilder) takeFrame() frame {
	b.finishChunk()
	taken := frame{entries: b.chunks, keys: sortKeys(b.keys)}
	b.chunks, b.chunkedBytes, b.keys = nil, 0, b.keys[:0]
	if cap(b.keys) > keptKeyCountMax {
		b.keys = nil
	}
	return taken
}

// appendKeys appends the keys of the entry at offset. An order's records are also listed under its owner.
func appendKeys(keys []indexKey, t table, subject []byte, offset int) []indexKey {
	if len(subject) > ledger.AddressSize {
		keys = append(keys, hashSubject(processSeed, t, subject[:ledger.AddressSize])|indexKey(offset))
	}
	return append(keys, hashSubject(processSeed, t, subject)|indexKey(offset))
}

// hashSubject returns the lowest key of a subject's entries.
func hashSubject(seed uint64, t table, subject []byte) indexKey {
	preimage := binary.LittleEndian.AppendUint64(make([]byte, 0, 9+subjectBytesMax), seed)
	return indexKey(xxhash.Sum64(append(append(preimage, byte(t)), subject...))) &^ offsetMask
}

// encodeFile returns the content of a file that holds one record with a checksum.
func encodeFile(content record) []byte {
	var builder frameBuilder
	builder.addEntry(0, nil, Position{}, content)
	return builder.buffer
}

// loadFile decodes the result of encodeFile.
func loadFile(path string, destination record) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	stored, _, err := decodeEntry(encoded)
	if err == nil {
		err = decodeRecord(stored.value, destination)
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}
