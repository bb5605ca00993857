package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// LogTail is the state of the end of Pebble's newest log. Pebble itself takes a truncation, and most invalid records,
// for an interrupted write, and silently omits every later record.
type LogTail int

const (
	// LogTailClosed means that every record is readable up to the trailer, which Close writes.
	LogTailClosed LogTail = iota
	// LogTailUnclosed means that the log has no trailer. A crash leaves the same bytes as a truncation, or as damage to the last record.
	LogTailUnclosed
	// LogTailDamaged means that a record is unreadable, although another record or the trailer follows it.
	LogTailDamaged
)

// A chunk of the log starts with a checksum (4 bytes), a length (2), a type (1) and the log's number (4). Except in a database's
// first log, a synced offset (8) follows. The trailer is a short header with the next log's number.
const (
	chunkLengthOffset = 4
	chunkTypeOffset   = 6
	chunkNumberOffset = 7
	shortHeaderBytes  = 11
	longHeaderBytes   = 19
	chunkTypeTrailer  = 5
)

// firstChunkHeaderBytes maps each type of chunk that starts a record to the size of its header.
var firstChunkHeaderBytes = [256]int{5: shortHeaderBytes, 6: shortHeaderBytes, 9: longHeaderBytes, 10: longHeaderBytes}

// InspectLogTail examines the database in directory, which no process may write.
func InspectLogTail(fileSystem vfs.FS, directory string) (LogTail, error) {
	logs, err := wal.Scan(wal.Dir{FS: fileSystem, Dirname: directory})
	if err != nil || len(logs) == 0 {
		return LogTailUnclosed, err
	}
	newest := logs[len(logs)-1]
	records := newest.OpenForRead()
	var end wal.Offset
	var readErr error
	for readErr == nil {
		_, end, readErr = records.NextRecord()
	}
	if err := records.Close(); err != nil || (!errors.Is(readErr, io.EOF) && !errors.Is(readErr, record.ErrUnexpectedEOF)) {
		return LogTailDamaged, errors.Join(readErr, err)
	}
	_, path := newest.SegmentLocation(0)
	file, err := fileSystem.Open(path)
	if err != nil {
		return LogTailDamaged, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return LogTailDamaged, err
	}
	unread, logNumber := content[min(end.Physical, int64(len(content))):], uint32(newest.Num)
	hasTrailer := bytes.Contains(unread, binary.LittleEndian.AppendUint32([]byte{chunkTypeOffset: chunkTypeTrailer}, logNumber+1))
	switch {
	case hasTrailer && errors.Is(readErr, io.EOF):
		return LogTailClosed, nil
	case hasTrailer, hasLaterRecord(unread, logNumber):
		return LogTailDamaged, nil
	}
	return LogTailUnclosed, nil
}

// hasLaterRecord reports whether an intact chunk starts a record after the first one of unread, which less than longHeaderBytes
// of padding can precede. The stale records of a reused file have another logNumber.
func hasLaterRecord(unread []byte, logNumber uint32) bool {
	for start := longHeaderBytes; start+shortHeaderBytes <= len(unread); start++ {
		chunk := unread[start:]
		headerBytes := firstChunkHeaderBytes[chunk[chunkTypeOffset]]
		if headerBytes == 0 || binary.LittleEndian.Uint32(chunk[chunkNumberOffset:]) != logNumber {
			continue
		}
		end := headerBytes + int(binary.LittleEndian.Uint16(chunk[chunkLengthOffset:]))
		if end <= len(chunk) && computeChecksum(chunk[chunkTypeOffset:end]) == binary.LittleEndian.Uint32(chunk) {
			return true
		}
	}
	return false
}
