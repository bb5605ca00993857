package history

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kaldera-market/kaldera/api"
)

const (
	logExtension   = ".entries"
	indexExtension = ".index"

	filePermissions = 0o600
)

// segment is the log of one class's frames of consecutive heights. While it is open its index is in memory,
// and closing moves that to a file. A published segment is immutable.
type segment struct {
	class                   Class
	firstHeight, lastHeight uint64
	lastTimestampMs         uint64
	logBytes, keyCount      uint64

	// index is nil while the segment is open.
	index *indexHeader
	// runs, oldest first, and candles are empty once it is closed.
	runs    []memoryRun
	candles openCandles
	// isClosing is set if an earlier process began to close the segment, which therefore may not grow.
	isClosing bool
}

// codeFields codes what the manifest says of a closed segment.
func (s *segment) codeFields(c *coder) {
	c.codeUint8s((*uint8)(&s.class))
	c.codeUints(&s.firstHeight, &s.lastHeight, &s.lastTimestampMs, &s.logBytes, &s.keyCount)
}

func (s *segment) isClosed() bool       { return s.index != nil }
func (s *segment) getSizeBytes() uint64 { return s.logBytes + 8*s.keyCount }

func (s *segment) getHeights() api.HeightRange {
	return api.HeightRange{From: s.firstHeight, To: s.lastHeight}
}

func (s *segment) getPath(directory, extension string) string {
	return filepath.Join(directory, classNames[s.class]+"-"+strconv.FormatUint(s.firstHeight, 10)+extension)
}

// appendBlock writes the frame of the next height and returns the longer segment. It does not sync: a crash
// loses the end of the log, and the backfill restores it. After a failure it may be repeated.
func (s *segment) appendBlock(options *Options, block *indexedBlock) (*segment, error) {
	added := block.frames[s.class]
	file, err := options.openFile(s.getPath(options.Directory, logExtension), os.O_WRONLY|os.O_CREATE, filePermissions)
	if err != nil {
		return nil, err
	}
	writeErr := added.entries.writeTo(io.NewOffsetWriter(file, int64(s.logBytes)))
	if err := cmp.Or(writeErr, file.Close()); err != nil {
		return nil, err
	}
	next := *s
	next.lastHeight, next.lastTimestampMs = block.Height, block.TimestampMs
	next.runs = appendRun(s.runs, added.keys, s.logBytes)
	next.logBytes += uint64(added.entries.countBytes())
	next.keyCount += uint64(len(added.keys))
	if s.class == ClassTrades {
		next.candles = s.candles.addBlock(block.TimestampMs, block.candles)
	}
	return &next, nil
}

// saveIndex makes the log durable, writes its index and returns the closed segment.
func (s *segment) saveIndex(directory string) (*segment, error) {
	file, err := os.OpenFile(s.getPath(directory, logExtension), os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	closed := *s
	closed.runs, closed.candles = nil, nil
	closed.index, err = saveIndex(s.getPath(directory, indexExtension), s.runs)
	return &closed, err
}

// loadIndex completes a segment that the manifest lists.
func (s *segment) loadIndex(directory string) error {
	info, err := os.Stat(s.getPath(directory, logExtension))
	if err != nil {
		return err
	}
	if uint64(info.Size()) < s.logBytes {
		return fmt.Errorf("%s has %d bytes, expected %d", info.Name(), info.Size(), s.logBytes)
	}
	s.index, err = loadIndexHeader(s.getPath(directory, indexExtension))
	return err
}

// recoverLog indexes the log of an open segment, and truncates it after its last intact frame.
func (s *segment) recoverLog(directory string) error {
	path := s.getPath(directory, logExtension)
	log, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	s.indexLog(log)
	_, err = os.Stat(s.getPath(directory, indexExtension))
	s.isClosing = err == nil
	return os.Truncate(path, int64(s.logBytes))
}

// indexLog adds the intact frames at the start of log to an empty segment.
func (s *segment) indexLog(log []byte) {
	var keys []indexKey
	var trades []Trade
	for offset, height := 0, s.firstHeight; ; {
		stored, size, err := decodeEntry(log[offset:])
		if err != nil || stored.position.Height != height {
			break
		}
		if group := new(orderGroup); stored.table != tableOrderGroups {
			keys = appendKeys(keys, stored.table, stored.subject, offset)
		} else if decodeRecord(stored.value, group) == nil {
			keys = group.appendKeys(keys, offset)
		} else {
			break
		}
		offset += size
		if stored.table == tableTradesByMarket {
			trades = append(trades, Trade{})
			if decodeRecord(stored.value, &trades[len(trades)-1]) != nil {
				break
			}
		}
		if stored.table == s.class.getCommitTable() {
			var end commit
			if decodeRecord(stored.value, &end) != nil {
				break
			}
			s.lastHeight, s.lastTimestampMs = height, end.timestampMs
			s.logBytes, s.keyCount = uint64(offset), uint64(len(keys))
			s.candles = s.candles.addBlock(end.timestampMs, summarizeTrades(trades))
			trades = trades[:0]
			height++
		}
	}
	s.runs = []memoryRun{sortKeys(keys[:s.keyCount])}
}
