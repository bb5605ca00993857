package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/bits"
	"os"
	"slices"
	"sort"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

// indexKey is the hash of a table and a subject in the high 32 bits, and the offset of an entry in the low
// ones. Offsets ascend with positions, so sorted keys list each subject's entries in order. Hashes collide,
// so a reader compares the subject of each entry.
type indexKey uint64

const (
	offsetMask indexKey = 1<<32 - 1
	// An index file is a sequence of pages, each of keysPerPage keys (the last of fewer) and their CRC-32C.
	keysPerPage = 511
	pageBytes   = 8*keysPerPage + 4
)

// run is a sorted list of keys.
type run interface {
	// searchKey returns the number of keys below key.
	searchKey(key indexKey) int
	getKey(index int) indexKey
}

// memoryRun is an immutable run.
type memoryRun []indexKey

func (r memoryRun) getKey(index int) indexKey { return r[index] }

func (r memoryRun) searchKey(key indexKey) int {
	index, _ := slices.BinarySearch(r, key)
	return index
}

// sortKeys returns a sorted copy of unsorted, which it overwrites. The offsets already ascend, so a stable
// radix sort of the hashes suffices.
func sortKeys(unsorted []indexKey) memoryRun {
	keys, sorted := slices.Clone(unsorted), unsorted
	for shift := 32; shift < 64; shift += 8 {
		var starts [256]int32
		for _, key := range keys {
			starts[uint8(key>>shift)]++
		}
		var start int32
		for digit, count := range &starts {
			starts[digit] = start
			start += count
		}
		for _, key := range keys {
			sorted[starts[uint8(key>>shift)]] = key
			starts[uint8(key>>shift)]++
		}
		keys, sorted = sorted, keys
	}
	return keys
}

// appendRun returns runs, which it does not modify, with the keys of a frame at frameOffset. Each run stays
// more than twice as long as the next, so their number is logarithmic.
func appendRun(runs []memoryRun, frameKeys memoryRun, frameOffset uint64) []memoryRun {
	added := make(memoryRun, len(frameKeys))
	for index, key := range frameKeys {
		added[index] = key + indexKey(frameOffset)
	}
	for len(runs) > 0 && len(runs[len(runs)-1]) <= 2*len(added) {
		added = mergeRuns(runs[len(runs)-1], added)
		runs = runs[:len(runs)-1]
	}
	return append(slices.Clip(runs), added)
}

func mergeRuns(first, second memoryRun) memoryRun {
	merged := make(memoryRun, len(first)+len(second))
	var firstIndex, secondIndex uint64
	for firstIndex < uint64(len(first)) && secondIndex < uint64(len(second)) {
		// Hashes are random, so a branch here would be mispredicted half of the time.
		_, isFirstLower := bits.Sub64(uint64(first[firstIndex]), uint64(second[secondIndex]), 0)
		merged[firstIndex+secondIndex] = min(first[firstIndex], second[secondIndex])
		firstIndex += isFirstLower
		secondIndex += 1 - isFirstLower
	}
	copy(merged[firstIndex+secondIndex:], first[firstIndex:])
	copy(merged[firstIndex+secondIndex:], second[secondIndex:])
	return merged
}

// indexHeader starts an index file.
type indexHeader struct {
	seed     uint64
	keyCount int
	// firstKeys holds the first key of each page.
	firstKeys memoryRun
	// sizeBytes is the offset of the first page. It is not encoded.
	sizeBytes int
}

func (h *indexHeader) codeFields(c *coder) {
	c.codeUints(&h.seed)
	c.codeCounts(&h.keyCount)
	codeLength(c, (*[]indexKey)(&h.firstKeys), math.MaxInt32)
	for index := range h.firstKeys {
		c.codeUints((*uint64)(&h.firstKeys[index]))
	}
}

// saveIndex durably writes the keys of runs as one index file.
func saveIndex(path string, runs []memoryRun) (*indexHeader, error) {
	var keys memoryRun
	for _, older := range slices.Backward(runs) {
		keys = mergeRuns(older, keys)
	}
	header := &indexHeader{seed: processSeed, keyCount: len(keys)}
	for page := range slices.Chunk(keys, keysPerPage) {
		header.firstKeys = append(header.firstKeys, page[0])
	}
	content := encodeFile(header)
	header.sizeBytes = len(content)
	content = slices.Grow(content, len(header.firstKeys)*pageBytes)
	for page := range slices.Chunk(keys, keysPerPage) {
		start := len(content)
		for _, key := range page {
			content = binary.LittleEndian.AppendUint64(content, uint64(key))
		}
		content = binary.LittleEndian.AppendUint32(content, crc32.Checksum(content[start:], castagnoli))
	}
	return header, fileio.Save(path, content, filePermissions)
}

func loadIndexHeader(path string) (*indexHeader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored, size, err := new(entryReader).readEntry(file, 0)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	header := &indexHeader{sizeBytes: size}
	return header, decodeRecord(stored.value, header)
}

// fileRun is the run of an index file. After a failure err is set and its results mean nothing.
type fileRun struct {
	*indexHeader
	file io.ReaderAt
	err  error
	// page holds the page with the index pageNumber-1, or none if that is 0.
	page       [pageBytes]byte
	pageNumber int
}

func (r *fileRun) searchKey(key indexKey) int {
	start := max(r.firstKeys.searchKey(key)-1, 0) * keysPerPage
	return start + sort.Search(min(keysPerPage, r.keyCount-start), func(index int) bool { return r.getKey(start+index) >= key })
}

func (r *fileRun) getKey(index int) indexKey {
	if pageIndex := index / keysPerPage; pageIndex+1 != r.pageNumber && r.err == nil {
		r.pageNumber = pageIndex + 1
		r.err = r.loadPage(pageIndex)
	}
	return indexKey(binary.LittleEndian.Uint64(r.page[index%keysPerPage*8:]))
}

func (r *fileRun) loadPage(pageIndex int) error {
	keyBytes := 8 * min(keysPerPage, r.keyCount-pageIndex*keysPerPage)
	if _, err := r.file.ReadAt(r.page[:keyBytes+4], int64(r.sizeBytes+pageIndex*pageBytes)); err != nil {
		return err
	}
	if crc32.Checksum(r.page[:keyBytes], castagnoli) != binary.LittleEndian.Uint32(r.page[keyBytes:]) {
		return fmt.Errorf("index page %d has a wrong checksum", pageIndex)
	}
	return nil
}
