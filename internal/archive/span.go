package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// Span is what an archive holds from one height on: a segment, or heights that it should have and cannot supply.
type Span struct {
	FirstHeight, LastHeight uint64
	// Segment is nil if Err, which names the file, is not.
	Segment *Segment
	Err     error
	// IsUnbounded means that nothing shows where the unreadable blocks end. LastHeight is then the most that one segment can reach.
	IsUnbounded bool
}

// LoadSpan returns the span at firstHeight, which is 0 or follows the previous span. found is false at the archive's end.
// checkSegment, which may be nil, can refuse a segment.
//
// The segments themselves decide what an archive holds. The index and latest.json only help to pass a damaged segment, and to
// tell a lost one from the end. So an outdated, damaged or missing index hides no block.
func LoadSpan(ctx context.Context, store Store, chainID ledger.ChainID, firstHeight uint64, checkSegment func(*Segment) error) (_ Span, found bool) {
	segment, err := LoadSegment(ctx, store, chainID, firstHeight)
	var endHeight uint64
	if errors.Is(err, fs.ErrNotExist) {
		var searchErr error
		if endHeight, searchErr = OpenBlocks(store).findSpanEnd(ctx, firstHeight); endHeight == 0 && searchErr == nil {
			return Span{}, false
		}
		segment, err = LoadSegment(ctx, store, chainID, firstHeight) // A running archiver may have added it meanwhile.
		if err != nil && searchErr != nil {
			err = searchErr
		}
	}
	if err == nil && segment.GetLastHeight() >= computePageEnd(firstHeight) {
		err = segment.NewFileError(fmt.Errorf("it ends at block %d, outside its page", segment.GetLastHeight()))
	}
	if err == nil && checkSegment != nil {
		err = checkSegment(segment)
	}
	if err == nil {
		return Span{FirstHeight: firstHeight, LastHeight: segment.GetLastHeight(), Segment: segment}, true
	}
	if endHeight == 0 {
		endHeight, _ = OpenBlocks(store).findSpanEnd(ctx, firstHeight) // After an error, the span is unbounded.
	}
	if endHeight == 0 {
		return Span{FirstHeight: firstHeight, LastHeight: computeSegmentEndMax(firstHeight) - 1, Err: err, IsUnbounded: true}, true
	}
	return Span{FirstHeight: firstHeight, LastHeight: endHeight - 1, Err: err}, true
}

func computePageEnd(height uint64) uint64 { return (height/PageHeights + 1) * PageHeights }

func computeSegmentEndMax(firstHeight uint64) uint64 {
	return min(firstHeight+segmentBlocksMax, computePageEnd(firstHeight))
}

// findSpanEnd returns the height after the span of the unusable segment at firstHeight, or 0 if no file shows a block from there on.
// It fails if it cannot tell whether a later segment exists.
func (s Series) findSpanEnd(ctx context.Context, firstHeight uint64) (uint64, error) {
	entries, _ := s.LoadPage(ctx, firstHeight/PageHeights) // The search for files replaces an unreadable index.
	if latest, err := s.LoadLatest(ctx); err == nil {
		// The previous segment is shorter than both files say. One alone could have a flipped digit.
		if latest.Height < firstHeight && firstHeight <= latest.LastHeight && slices.Contains(entries, latest) {
			return latest.LastHeight + 1, nil
		}
		entries = append(entries, latest)
	}
	index := slices.IndexFunc(entries, func(entry Entry) bool { return entry.Height >= firstHeight })
	if index >= 0 && entries[index].Height == firstHeight {
		return entries[index].LastHeight + 1, nil
	}
	// The search takes thousands of requests. A remote store is spared them at the end that its index names.
	_, isLocal := s.Store.(Directory)
	if isLocal || index >= 0 || !slices.ContainsFunc(entries, func(entry Entry) bool { return entry.LastHeight+1 == firstHeight }) {
		for height := firstHeight + 1; height <= computeSegmentEndMax(firstHeight); height++ {
			if exists, err := s.hasFile(ctx, height); err != nil {
				return 0, err
			} else if exists {
				return height, nil
			}
		}
	}
	pageEnd := computePageEnd(firstHeight)
	if index >= 0 {
		return min(entries[index].Height, pageEnd), nil
	}
	if exists, err := s.hasFile(ctx, pageEnd); !exists {
		return 0, err
	}
	return pageEnd, nil
}

func (s Series) hasFile(ctx context.Context, height uint64) (bool, error) {
	file, err := OpenFile(ctx, s.Store, s.GetFileName(height))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, file.Close()
}
