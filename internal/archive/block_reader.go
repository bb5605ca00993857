package archive

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/ledger"
)

// The bounds of the segments that a BlockReader keeps in memory.
const (
	cachedBytesMax    = 96 << 20
	cachedSegmentsMax = 128
)

// BlockReader reads single blocks from archives of one ledger. It is safe for concurrent use; the caller bounds the concurrency.
type BlockReader struct {
	Stores  []Store
	ChainID ledger.ChainID

	mutex sync.Mutex
	// cached holds the most recently used segment last.
	cached []cachedSegment
}

type cachedSegment struct {
	*Segment
	sizeBytes int
}

// LoadBlock is Segment.VerifyBlock on the first archive that has an intact copy.
func (r *BlockReader) LoadBlock(ctx context.Context, height uint64, signedHeader []byte) (_ []byte, failures error) {
	if segment := r.findCached(height); segment != nil {
		if encoded, err := segment.VerifyBlock(height, signedHeader); err == nil {
			return slices.Clone(encoded), nil // A slow client must not retain the whole segment.
		}
	}
	for _, store := range r.Stores {
		segment, err := FindSegment(ctx, store, r.ChainID, height)
		if err == nil {
			_, err = segment.VerifyBlock(height, signedHeader)
		}
		if err == nil {
			r.addToCache(segment)
			return slices.Clone(segment.GetBlock(height)), nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (r *BlockReader) findCached(height uint64) *Segment {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, found := range slices.Backward(r.cached) {
		if found.GetBlock(height) != nil {
			r.cached = append(slices.Delete(r.cached, index, index+1), found)
			return found.Segment
		}
	}
	return nil
}

func (r *BlockReader) addToCache(segment *Segment) {
	added := cachedSegment{Segment: segment}
	for _, block := range segment.Blocks {
		added.sizeBytes += len(block)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cached = append(r.cached, added)
	firstKept, keptBytes := len(r.cached)-1, added.sizeBytes
	for ; firstKept > 0 && len(r.cached)-firstKept < cachedSegmentsMax; firstKept-- {
		if keptBytes += r.cached[firstKept-1].sizeBytes; keptBytes > cachedBytesMax {
			break
		}
	}
	r.cached = slices.Delete(r.cached, 0, firstKept)
}
