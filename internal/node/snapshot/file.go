package snapshot

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	formatVersion = 1
	// stateBytesMax bounds the size that a peer may offer.
	stateBytesMax = 2 << 30
)

var (
	fileMagic  = [7]byte{'K', 'A', 'L', 'S', 'N', 'A', 'P'}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// fileHeader precedes the encoded state in a snapshot file. Its integers are big-endian.
type fileHeader struct {
	Magic      [len(fileMagic)]byte
	Version    uint8
	Checkpoint protocol.Checkpoint
	StateBytes uint64
	// Checksum is the CRC-32C of the state. It finds a damaged file without decoding it.
	Checksum uint32
}

// readFileHeader reads the header of a file of fileBytes bytes.
func readFileHeader(reader io.Reader, fileBytes int64) (fileHeader, error) {
	var header fileHeader
	if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
		return fileHeader{}, fmt.Errorf("read header: %w", err)
	}
	if header.Magic != fileMagic || header.Version != formatVersion {
		return fileHeader{}, fmt.Errorf("format is %q version %d, expected %q version %d",
			header.Magic, header.Version, fileMagic, formatVersion)
	}
	if actual := uint64(fileBytes) - uint64(binary.Size(header)); actual != header.StateBytes {
		return fileHeader{}, fmt.Errorf("state has %d bytes, but the header names %d", actual, header.StateBytes)
	}
	return header, nil
}

// openFile returns a snapshot file, positioned at its state, and its header.
func openFile(path string) (*os.File, fileHeader, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fileHeader{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fileHeader{}, err
	}
	header, err := readFileHeader(file, info.Size())
	if err != nil {
		_ = file.Close()
		return nil, fileHeader{}, err
	}
	return file, header, nil
}

// LoadFile returns the chain whose head is the snapshot at path.
func LoadFile(path string, genesis *protocol.Genesis) (*replay.Chain, error) {
	file, header, err := openFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	state := make([]byte, header.StateBytes)
	if _, err := io.ReadFull(file, state); err != nil {
		return nil, err
	}
	if actual := crc32.Checksum(state, castagnoli); actual != header.Checksum {
		return nil, fmt.Errorf("state has checksum %08x, but the header names %08x", actual, header.Checksum)
	}
	return restoreChain(genesis, header.Checkpoint, state)
}

// saveChain writes a snapshot of the head of chain, which must not change meanwhile.
func saveChain(path string, chain *replay.Chain) error {
	return SaveCapture(path, chain.State().CaptureSnapshot(), new(sync.Mutex))
}

// SaveCapture writes a snapshot file for LoadFile. stateLock is that of exchange.Snapshot.EncodeTo.
func SaveCapture(path string, captured *exchange.Snapshot, stateLock sync.Locker) error {
	_, err := saveFile(path, captured.Checkpoint, func(output io.Writer) error { return captured.EncodeTo(output, stateLock) })
	return err
}

// restoreChain decodes state, which may be hostile, and checks that its content hashes to expected.
func restoreChain(genesis *protocol.Genesis, expected protocol.Checkpoint, state []byte) (*replay.Chain, error) {
	chain, err := replay.Restore(genesis, state)
	if err != nil {
		return nil, err
	}
	if actual := chain.Head(); actual != expected {
		return nil, fmt.Errorf("state has checkpoint %+v, expected %+v", actual, expected)
	}
	return chain, nil
}

// saveFile writes a snapshot file that appears complete or not at all, with the state that encode writes.
func saveFile(path string, checkpoint protocol.Checkpoint, encode func(io.Writer) error) (fileHeader, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return fileHeader{}, err
	}
	var header fileHeader
	err := fileio.SaveFile(path, 0o600, func(file *os.File) (err error) {
		header, err = writeSnapshot(file, checkpoint, encode)
		return err
	})
	return header, err
}

// writeSnapshot writes the header last, so an interrupted write leaves an invalid file.
func writeSnapshot(file io.WriterAt, checkpoint protocol.Checkpoint, encode func(io.Writer) error) (fileHeader, error) {
	header := fileHeader{Magic: fileMagic, Version: formatVersion, Checkpoint: checkpoint}
	state, checksum := io.NewOffsetWriter(file, int64(binary.Size(header))), crc32.New(castagnoli)
	if err := encode(io.MultiWriter(state, checksum)); err != nil {
		return header, err
	}
	stateBytes, err := state.Seek(0, io.SeekCurrent)
	if err != nil {
		return header, err
	}
	header.StateBytes, header.Checksum = uint64(stateBytes), checksum.Sum32()
	return header, binary.Write(io.NewOffsetWriter(file, 0), binary.BigEndian, header)
}
