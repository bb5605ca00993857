package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sort"

	"github.com/kaldera-market/kaldera/internal/util/compression"
)

const (
	// PageHeights is the number of heights that one page of an index covers. So a height names its page, and no
	// file grows with the chain.
	PageHeights = 1 << 16
	// heightMax bounds the pages that a false index can make a reader request. It is 130 years of 250 ms blocks.
	heightMax     = 1 << 34
	entryBytesMax = 256
)

// Entry describes one file of a Series. Nothing proves it.
type Entry struct {
	// Height names the file. It is a segment's first block, or the block after which a state was saved.
	Height uint64 `json:"height"`
	// LastHeight is a segment's last block, and equals Height for a state. TimestampMs is that block's.
	LastHeight  uint64 `json:"last_height"`
	TimestampMs uint64 `json:"timestamp_ms"`
	// ChainBytes is the size of the blocks that the writer had read at LastHeight. It measures the work between two entries.
	ChainBytes uint64 `json:"chain_bytes"`
}

// Series is a directory of compressed files in ascending order of height, with an index.
//
//	latest.json              the newest Entry, or null
//	PAGE/index.json          the entries of one page. Every page up to that of the newest entry exists.
//	PAGE/HEIGHT.zst          a file
//
// A writer saves the three in the opposite order, so an index never names a file that is not durable.
type Series struct {
	Store     Store
	Directory string
}

// GetFileName returns the name of the file at height.
func (s Series) GetFileName(height uint64) string {
	return fmt.Sprintf("%s/%06d/%012d.zst", s.Directory, height/PageHeights, height)
}

// GetPageName returns the name of a page of the index.
func (s Series) GetPageName(page uint64) string {
	return fmt.Sprintf("%s/%06d/index.json", s.Directory, page)
}

// GetLatestName returns the name of the file that holds the newest entry.
func (s Series) GetLatestName() string { return s.Directory + "/latest.json" }

// NewFileError blames err on the file at height. It returns nil if err is nil.
func (s Series) NewFileError(height uint64, err error) error {
	return NewFileError(s.Store, s.GetFileName(height), err)
}

// LoadFile returns the decompressed file at height, which the caller must verify.
func (s Series) LoadFile(ctx context.Context, height uint64, bytesMax int) ([]byte, error) {
	return loadCompressedFile(ctx, s.Store, s.GetFileName(height), bytesMax)
}

// LoadLatest returns the newest entry. The error for an empty series wraps fs.ErrNotExist.
func (s Series) LoadLatest(ctx context.Context) (latest Entry, err error) {
	encoded, err := LoadFile(ctx, s.Store, s.GetLatestName(), entryBytesMax)
	if err != nil {
		return latest, err
	}
	if string(encoded) == "null" { // A Store cannot delete a file.
		err = fs.ErrNotExist
	} else if err = json.Unmarshal(encoded, &latest); err == nil {
		err = checkEntries([]Entry{latest}, latest.Height/PageHeights)
	}
	return latest, NewFileError(s.Store, s.GetLatestName(), err)
}

// LoadPage returns the entries of a page in ascending order.
func (s Series) LoadPage(ctx context.Context, page uint64) ([]Entry, error) {
	encoded, err := LoadFile(ctx, s.Store, s.GetPageName(page), PageHeights*entryBytesMax)
	if err != nil {
		return nil, err
	}
	entries, err := decodePage(encoded, page)
	return entries, NewFileError(s.Store, s.GetPageName(page), err)
}

func decodePage(encoded []byte, page uint64) (entries []Entry, _ error) {
	if err := json.Unmarshal(encoded, &entries); err != nil {
		return nil, err
	}
	return entries, checkEntries(entries, page)
}

func checkEntries(entries []Entry, page uint64) error {
	heightMin := page * PageHeights
	for _, entry := range entries {
		if entry.Height < heightMin || entry.LastHeight < entry.Height || entry.LastHeight/PageHeights != page || entry.LastHeight >= heightMax {
			return fmt.Errorf("an entry has heights %d to %d, expected a part of page %d from height %d on", entry.Height, entry.LastHeight, page, heightMin)
		}
		heightMin = entry.LastHeight + 1
	}
	return nil
}

// SavePage replaces a page of the index.
func (s Series) SavePage(ctx context.Context, page uint64, entries []Entry) error {
	encoded, _ := json.Marshal(append([]Entry{}, entries...)) // No field can fail to encode.
	return SaveFile(ctx, s.Store, s.GetPageName(page), encoded)
}

// SaveLatest replaces the newest entry. It is nil for an empty series.
func (s Series) SaveLatest(ctx context.Context, latest *Entry) error {
	encoded, _ := json.Marshal(latest) // No field can fail to encode.
	return SaveFile(ctx, s.Store, s.GetLatestName(), encoded)
}

// SaveFile compresses and replaces the file at height, and leaves the index unchanged.
func (s Series) SaveFile(ctx context.Context, height uint64, content []byte) error {
	return SaveFile(ctx, s.Store, s.GetFileName(height), compression.Compress(content))
}

// FindLast returns the newest entry that satisfies isEarly, which must hold for a prefix of the series. It reads a
// logarithmic number of the pages that have entries.
func (s Series) FindLast(ctx context.Context, isEarly func(Entry) bool) (last Entry, found bool, _ error) {
	latest, err := s.LoadLatest(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return last, false, nil
	}
	if err != nil || isEarly(latest) {
		return latest, err == nil, err
	}
	for startPage, endPage := uint64(0), latest.Height/PageHeights+1; startPage < endPage; {
		middlePage := (startPage + endPage) / 2
		var entries []Entry
		for page := middlePage + 1; page > startPage && len(entries) == 0; page-- {
			if entries, err = s.LoadPage(ctx, page-1); err != nil {
				return last, false, err
			}
		}
		earlyCount := sort.Search(len(entries), func(index int) bool { return !isEarly(entries[index]) })
		if earlyCount > 0 {
			last, found = entries[earlyCount-1], true
		}
		switch {
		case earlyCount == len(entries):
			startPage = middlePage + 1
		case earlyCount == 0:
			endPage = middlePage
		default:
			return last, true, nil
		}
	}
	return last, found, nil
}

// ListEntries returns the entries whose Height is from firstHeight to lastHeight.
func (s Series) ListEntries(ctx context.Context, firstHeight, lastHeight uint64) (listed []Entry, _ error) {
	latest, err := s.LoadLatest(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for page := firstHeight / PageHeights; err == nil && page <= min(lastHeight, latest.Height)/PageHeights; page++ {
		var entries []Entry
		entries, err = s.LoadPage(ctx, page)
		for _, entry := range entries {
			if firstHeight <= entry.Height && entry.Height <= lastHeight {
				listed = append(listed, entry)
			}
		}
	}
	return listed, err
}
