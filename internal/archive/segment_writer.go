package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

// DefaultSegmentDuration bounds the ledger time for which final blocks stay outside the archive.
const DefaultSegmentDuration = 10 * time.Minute

// SegmentWriter appends final blocks to an archive. The segments depend only on the chain and on the duration, so two
// archives of one ledger have the same files. After an error, the caller opens a new one.
type SegmentWriter struct {
	series     *SeriesWriter
	chainID    ledger.ChainID
	durationMs uint64
	// Head is the last added block, or nil.
	Head *ledger.Header
	// pending holds the blocks that are not saved yet.
	pending                 [][]byte
	pendingBytes            int
	pendingFirstTimestampMs uint64
}

// OpenSegmentWriter continues after the last block of store.
func OpenSegmentWriter(ctx context.Context, store Store, chainID ledger.ChainID, duration time.Duration) (*SegmentWriter, error) {
	series, err := OpenBlocks(store).OpenWriter(ctx)
	if err != nil {
		return nil, err
	}
	writer := &SegmentWriter{series: series, chainID: chainID, durationMs: uint64(duration.Milliseconds())}
	if series.Latest == nil {
		return writer, nil
	}
	segment, err := FindSegment(ctx, store, chainID, series.Latest.LastHeight)
	if err != nil {
		return nil, err
	}
	head, err := ledger.DecodeHeader(segment.GetBlock(segment.GetLastHeight()))
	writer.Head = &head
	return writer, err
}

// GetLatest returns the newest saved segment, or nil.
func (w *SegmentWriter) GetLatest() *Entry { return w.series.Latest }

// GetNextHeight returns the height of the block that AddBlock expects.
func (w *SegmentWriter) GetNextHeight() uint64 {
	if w.Head == nil {
		return 0
	}
	return w.Head.Height + 1
}

// AddBlock takes the next final block, which the caller has verified, and saves the segment if that block ends it.
func (w *SegmentWriter) AddBlock(ctx context.Context, encoded []byte) error {
	header, err := ledger.DecodeHeader(encoded)
	if err != nil {
		return err
	}
	if header.Height != w.GetNextHeight() || (w.Head != nil && header.Parent != w.Head.ComputeHash(w.chainID)) {
		return fmt.Errorf("block %d does not continue the %d blocks of archive %s, which are of another ledger or of an abandoned branch",
			header.Height, w.GetNextHeight(), w.series.Store)
	}
	if len(w.pending) == 0 {
		w.pendingFirstTimestampMs = header.TimestampMs
	}
	w.Head, w.pending, w.pendingBytes = &header, append(w.pending, encoded), w.pendingBytes+len(encoded)
	isFull := w.pendingBytes >= segmentBytesTarget || len(w.pending) == segmentBlocksMax || (header.Height+1)%PageHeights == 0
	if !isFull && header.TimestampMs-w.pendingFirstTimestampMs < w.durationMs {
		return nil
	}
	return w.Flush(ctx)
}

// Flush saves the added blocks as a segment, however few they are.
func (w *SegmentWriter) Flush(ctx context.Context) error {
	if len(w.pending) == 0 {
		return nil
	}
	entry := Entry{
		Height: w.Head.Height + 1 - uint64(len(w.pending)), LastHeight: w.Head.Height, TimestampMs: w.Head.TimestampMs, ChainBytes: uint64(w.pendingBytes),
	}
	if w.series.Latest != nil {
		entry.ChainBytes += w.series.Latest.ChainBytes
	}
	content := EncodeSegment(w.pending)
	w.pending, w.pendingBytes = nil, 0
	return w.series.Append(ctx, entry, content)
}
