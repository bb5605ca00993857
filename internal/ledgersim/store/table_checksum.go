package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// verifiedReadBytesMin exceeds a table's footer, which is the only read of a local table that is not exactly one block with its trailer.
	verifiedReadBytesMin = 16 << 10
	// Pebble stores a CRC-32C rotated right by checksumRotationBits, plus checksumDelta.
	checksumRotationBits = 15
	checksumDelta        = 0xa282ead8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum is Pebble's checksum of a table's block or of a log's chunk.
func computeChecksum(content []byte) uint32 {
	return bits.RotateLeft32(crc32.Checksum(content, castagnoliTable), -checksumRotationBits) + checksumDelta
}

// verifyingFileSystem checks the checksum of each large block of a table before Pebble does. After a mismatch, Pebble would compute up to
// 327,680 more checksums to name the flipped bit, which takes over a minute for 4 MB, and which no option disables.
type verifyingFileSystem struct{ vfs.FS }

func (f verifyingFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return verifyingTable{file}, nil
}

func (f verifyingFileSystem) Unwrap() vfs.FS { return f.FS }

type verifyingTable struct{ vfs.File }

func (t verifyingTable) ReadAt(block []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(block, offset)
	if err != nil || count < verifiedReadBytesMin {
		return count, err
	}
	end := count - crc32.Size
	actual := computeChecksum(block[:end])
	if expected := binary.LittleEndian.Uint32(block[end:]); actual != expected {
		return 0, fmt.Errorf("%w: the %d bytes at offset %d have checksum %x, expected %x", pebble.ErrCorruption, count, offset, actual, expected)
	}
	return count, nil
}
