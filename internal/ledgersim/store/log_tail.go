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
// for an interrupted write, and silently omits every later record. A transaction's bytes can mislead the inspection,
// so it serves only for a directory without a current HeightFileName.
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
// first log, a synced offset (8) follows. The trailer is a short header with the next log's number. No chunk crosses a block's end.
const (
	chunkLengthOffset = 4
	chunkTypeOffset   = 6
	chunkNumberOffset = 7
	shortHeaderBytes  = 11
	longHeaderBytes   = 19
	chunkTypeTrailer  = 5
	logBlockBytes     = 32 << 10
)

var (
	headerBytesByType = [256]int{
		5: shortHeaderBytes, 6: shortHeaderBytes, 7: shortHeaderBytes, 8: shortHeaderBytes,
		9: longHeaderBytes, 10: longHeaderBytes, 11: longHeaderBytes, 12: longHeaderBytes,
	}
	startsRecordByType = [256]bool{5: true, 6: true, 9: true, 10: true}
)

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
	hasTrailer, hasLaterRecord := scanUnreadChunks(content, int(end.Physical), uint32(newest.Num))
	switch {
	case hasTrailer && errors.Is(readErr, io.EOF):
		return LogTailClosed, nil
	case hasTrailer, hasLaterRecord:
		return LogTailDamaged, nil
	}
	return LogTailUnclosed, nil
}

// scanUnreadChunks looks for the trailer of log logNumber, and for an intact chunk that starts a record after the one at offset start,
// which less than longHeaderBytes of padding can precede. A transaction can hold the bytes of either, so the scan omits
// the payloads of intact chunks. It searches all other bytes, because a damaged header looks like the stale data of a reused file.
func scanUnreadChunks(content []byte, start int, logNumber uint32) (hasTrailer, hasLaterRecord bool) {
	trailer := binary.LittleEndian.AppendUint32([]byte{chunkTypeOffset: chunkTypeTrailer}, logNumber+1)
	for offset := start; offset < len(content); {
		blockEnd := min(offset-offset%logBlockBytes+logBlockBytes, len(content))
		chunk := content[offset:blockEnd]
		if bytes.HasPrefix(chunk, trailer) {
			return true, hasLaterRecord
		}
		chunkBytes := measureIntactChunk(chunk)
		if chunkBytes > 0 && hasLogNumber(chunk, logNumber) && startsRecordByType[chunk[chunkTypeOffset]] && offset >= start+longHeaderBytes {
			hasLaterRecord = true
		}
		offset += max(1, chunkBytes)
	}
	return false, hasLaterRecord
}

func hasLogNumber(chunk []byte, logNumber uint32) bool {
	return len(chunk) >= shortHeaderBytes && binary.LittleEndian.Uint32(chunk[chunkNumberOffset:]) == logNumber
}

// measureIntactChunk returns the size of the chunk at the start of content, or 0 if it is incomplete or its checksum is wrong.
func measureIntactChunk(content []byte) int {
	if len(content) < shortHeaderBytes {
		return 0
	}
	headerBytes := headerBytesByType[content[chunkTypeOffset]]
	end := headerBytes + int(binary.LittleEndian.Uint16(content[chunkLengthOffset:]))
	if headerBytes == 0 || end > len(content) || computeChecksum(content[chunkTypeOffset:end]) != binary.LittleEndian.Uint32(content) {
		return 0
	}
	return end
}
