package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"slices"
	"sort"

	"github.com/kaldera-market/kaldera/ledger"
)

// typicalEntryBytes lets one read return most entries whole.
const typicalEntryBytes = 512

// entryReader reads entries into one buffer, so each is valid until the next.
type entryReader struct{ buffer []byte }

func (r *entryReader) readEntry(log io.ReaderAt, offset int64) (stored entry, size int, err error) {
	encoded, err := r.readBytes(log, offset, typicalEntryBytes)
	if len(encoded) == typicalEntryBytes && binary.LittleEndian.Uint32(encoded) > typicalEntryBytes {
		encoded, err = r.readBytes(log, offset, int(min(binary.LittleEndian.Uint32(encoded), entryBytesMax)))
	}
	if err != nil {
		return entry{}, 0, err
	}
	return decodeEntry(encoded)
}

func (r *entryReader) readBytes(log io.ReaderAt, offset int64, sizeMax int) ([]byte, error) {
	r.buffer = slices.Grow(r.buffer[:0], sizeMax)
	count, err := log.ReadAt(r.buffer[:sizeMax], offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return r.buffer[:count], err
}

// lazyFile opens its file at the first read.
type lazyFile struct {
	path string
	file *os.File
}

// ReadAt implements io.ReaderAt.
func (f *lazyFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if f.file == nil {
		f.file, err = os.Open(f.path)
		if err != nil {
			return 0, err
		}
	}
	return f.file.ReadAt(buffer, offset)
}

// setPath closes the file and selects another.
func (f *lazyFile) setPath(path string) {
	if f.file != nil {
		_ = f.file.Close() // Nothing was written.
	}
	*f = lazyFile{path: path}
}

// segmentFiles holds the files of the segment that a view read last in one class, so that the many short
// scans of one response share them.
type segmentFiles struct {
	segment    *segment
	log, index lazyFile
	run        fileRun
}

func (v *View) selectSegment(selected *segment) *segmentFiles {
	if v.files[selected.class] == nil {
		v.files[selected.class] = new(segmentFiles)
	}
	files := v.files[selected.class]
	if files.segment != selected {
		files.segment = selected
		files.log.setPath(selected.getPath(v.options.Directory, logExtension))
		files.index.setPath(selected.getPath(v.options.Directory, indexExtension))
		files.run = fileRun{indexHeader: selected.index, file: &files.index}
	}
	return files
}

func (v *View) closeFiles() {
	for _, files := range v.files {
		if files != nil {
			files.log.setPath("")
			files.index.setPath("")
		}
	}
}

// span selects the records of one subject with lower <= position < upper.
type span struct {
	table        table
	subject      []byte
	lower, upper Position
	isAscending  bool
}

func (s span) overlapsHeights(firstHeight, lastHeight uint64) bool {
	return s.lower.Height <= lastHeight && Position{Height: firstHeight}.isBelow(s.upper)
}

func iterateInOrder[T any](list []T, isAscending bool) iter.Seq2[int, T] {
	if isAscending {
		return slices.All(list)
	}
	return slices.Backward(list)
}

// scanner passes the records of a span to yield. Its methods return false when the scan is over.
type scanner struct {
	*View
	span
	yield func(Position, []byte) bool
}

// scanSpan yields the position and value of each selected record. A value is valid until the next, and
// the loop's body must not read from v.
func (v *View) scanSpan(selected span) iter.Seq2[Position, []byte] {
	selected.lower = selected.lower.Max(Position{Height: v.getRetainedFrom(selected.table.getClass())})
	return func(yield func(Position, []byte) bool) {
		s := scanner{v, selected, yield}
		// Every recent block is above every block that is read from disk, so no merge is needed.
		scanFirst, scanSecond := s.scanRecent, s.scanStored
		if selected.isAscending {
			scanFirst, scanSecond = scanSecond, scanFirst
		}
		if v.err == nil && scanFirst() {
			scanSecond()
		}
	}
}

func (s scanner) scanRecent() bool {
	for _, block := range iterateInOrder(s.recent.blocks, s.isAscending) {
		if s.overlapsHeights(block.Height, block.Height) {
			frame := &block.frames[s.table.getClass()]
			if !s.scanRun(frame.keys, processSeed, frame.entries) {
				return false
			}
		}
	}
	return true
}

func (s scanner) scanStored() bool {
	s.upper = s.upper.Min(Position{Height: s.recent.getFirstHeight()})
	layout := &s.manifest.classes[s.table.getClass()]
	for _, segment := range iterateInOrder(layout.segments[layout.findSegment(s.lower.Height):], s.isAscending) {
		if s.lower.isBelow(s.upper) && s.overlapsHeights(segment.firstHeight, segment.lastHeight) && !s.scanSegment(segment) {
			return false
		}
	}
	return true
}

func (s scanner) scanSegment(selected *segment) bool {
	files := s.selectSegment(selected)
	if selected.isClosed() {
		continues := s.scanRun(&files.run, selected.index.seed, &files.log)
		s.err = cmp.Or(files.run.err, s.err) // A failed index read causes the other errors.
		return s.err == nil && continues
	}
	for _, keys := range iterateInOrder(selected.runs, s.isAscending) {
		if !s.scanRun(keys, processSeed, &files.log) {
			return false
		}
	}
	return true
}

// keyCursor iterates over the keys of one subject's hash, in the order of the scan.
type keyCursor struct{ index, remainingCount, step int }

func (c *keyCursor) advance(keyCount int) {
	c.index, c.remainingCount = c.index+keyCount*c.step, c.remainingCount-keyCount
}

func (s scanner) readEntry(keys run, index int, log io.ReaderAt) entry {
	stored, size, err := s.entries.readEntry(log, int64(keys.getKey(index)&offsetMask))
	s.readBytes += max(size, recordBytes)
	s.checkRead(err)
	return stored
}

// seekSpan returns a cursor at the first key from lowestKey on whose entry has reached the span.
func (s scanner) seekSpan(keys run, lowestKey indexKey, log io.ReaderAt) keyCursor {
	start, end := keys.searchKey(lowestKey), keys.searchKey(lowestKey|offsetMask)
	cursor := keyCursor{end - 1, end - start, -1}
	if s.isAscending {
		cursor = keyCursor{start, end - start, 1}
	}
	hasReachedSpan := func(keyCount int) bool {
		stored := s.readEntry(keys, cursor.index+keyCount*cursor.step, log)
		if s.isAscending {
			return !stored.getLastPosition().isBelow(s.lower)
		}
		return stored.position.isBelow(s.upper)
	}
	if start < end && !hasReachedSpan(0) {
		cursor.advance(sort.Search(end-start, hasReachedSpan))
	}
	return cursor
}

// scanRun merges the subject's own entries with the groups that may hold its order id. A log is in the order of positions.
func (s scanner) scanRun(keys run, seed uint64, log io.ReaderAt) bool {
	own, groups := s.seekSpan(keys, hashSubject(seed, s.table, s.subject), log), keyCursor{}
	if id, hasID := s.getOrderID(); hasID {
		groups = s.seekSpan(keys, hashSubject(seed, tableOrderGroups, encodeBucketSubject(ledger.Address(s.subject), id)), log)
	}
	for own.remainingCount+groups.remainingCount > 0 {
		next := &own
		if own.remainingCount == 0 ||
			(groups.remainingCount > 0 && (keys.getKey(groups.index)&offsetMask < keys.getKey(own.index)&offsetMask) == s.isAscending) {
			next = &groups
		}
		stored := s.readEntry(keys, next.index, log)
		next.advance(1)
		switch {
		case s.err != nil || stored.getLastPosition().isBelow(s.lower) || !stored.position.isBelow(s.upper):
			return s.err == nil
		case stored.table == tableOrderGroups && s.table == tableOrdersByOwner:
			if bytes.HasPrefix(s.subject, stored.subject) && !s.yieldGroup(&stored) {
				return false
			}
		case stored.table == s.table && bytes.HasPrefix(stored.subject, s.subject) && !s.yield(stored.position, stored.value):
			return false
		}
	}
	return s.err == nil
}
