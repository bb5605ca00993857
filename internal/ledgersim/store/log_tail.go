package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// A chunk of the log starts with a checksum (4 bytes), a length (2), a type (1) and the log's number (4). The trailer, which Close writes,
// is such a header with the next log's number. Less than paddingBytesEnd zeros can precede a chunk.
const (
	chunkTypeOffset  = 6
	chunkTypeTrailer = 5
	paddingBytesEnd  = 19
)

// An edit in Pebble's manifest starts with these optional fields: the comparer's name, and the oldest log that is in no table.
const (
	editTagComparer     = 1
	editTagUnflushedLog = 2
)

// IsLogComplete reports whether the database in directory, which no process may write, was closed and has every record of its newest log.
// Pebble itself takes a truncation, a deletion and most invalid records for an interrupted write, and silently omits every later record.
// A crash leaves the same bytes as a truncation, so the result is false for both.
func IsLogComplete(fileSystem vfs.FS, directory string) (bool, error) {
	logs, err := wal.Scan(wal.Dir{FS: fileSystem, Dirname: directory})
	if err != nil || len(logs) == 0 {
		return false, err
	}
	newest := logs[len(logs)-1]
	if number, err := loadUnflushedLogNumber(fileSystem, directory); err != nil || uint64(newest.Num) < number {
		return false, err // Pebble keeps flushed logs for reuse, and their trailers show nothing.
	}
	records := newest.OpenForRead()
	var end wal.Offset
	var readErr error
	for readErr == nil {
		_, end, readErr = records.NextRecord()
	}
	if err := records.Close(); err != nil || !errors.Is(readErr, io.EOF) {
		return false, err
	}
	_, path := newest.SegmentLocation(0)
	file, err := fileSystem.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	trailer := binary.LittleEndian.AppendUint32([]byte{chunkTypeOffset: chunkTypeTrailer}, uint32(newest.Num)+1)
	tail, err := io.ReadAll(io.NewSectionReader(file, end.Physical, int64(paddingBytesEnd+len(trailer))))
	return bytes.Contains(tail, trailer), err
}

// loadUnflushedLogNumber returns the number of the oldest log that the database needs.
func loadUnflushedLogNumber(fileSystem vfs.FS, directory string) (number uint64, _ error) {
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil {
		return 0, err
	}
	file, err := fileSystem.Open(description.ManifestFilename)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for edits := record.NewReader(file, 0); ; {
		reader, err := edits.Next()
		if errors.Is(err, io.EOF) {
			return number, nil
		} else if err != nil {
			return 0, err
		}
		edit, err := io.ReadAll(reader)
		if err != nil {
			return 0, err
		}
		if len(edit) > 1 && edit[0] == editTagComparer { // Its name is shorter than 128 bytes.
			edit = edit[min(len(edit), 2+int(edit[1])):]
		}
		if len(edit) > 1 && edit[0] == editTagUnflushedLog {
			number, _ = binary.Uvarint(edit[1:])
		}
	}
}
