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
	var last *Segment
	if series.Latest != nil {
		if last, err = FindSegment(ctx, store, chainID, series.Latest.LastHeight); err != nil {
			return nil, err
		}
	}
	// An outdated index can lack segments that hold the only copy of pruned blocks. They are listed again, and never replaced.
	for {
		if last != nil {
			head, _ := ledger.DecodeHeader(last.GetBlock(last.GetLastHeight())) // decodeSegment has decoded it.
			writer.Head = &head
		}
		exists, err := series.hasFile(ctx, writer.GetNextHeight())
		if !exists {
			return writer, err
		}
		next, err := LoadSegment(ctx, store, chainID, writer.GetNextHeight())
		if err == nil && last != nil {
			err = next.checkParent(last, chainID)
		}
		if err != nil {
			return nil, fmt.Errorf("%w; run kaldera archive verify --repair", err)
		}
		if err := series.Append(ctx, DescribeSegment(next.Blocks, series.Latest), EncodeSegment(next.Blocks)); err != nil {
			return nil, err
		}
		last = next
	}
}

// IsSegmentFull reports whether a segment must end after blockCount blocks of blockBytes bytes.
func IsSegmentFull(blockCount, blockBytes int) bool {
	return blockCount == segmentBlocksMax || blockBytes >= segmentBytesTarget
}

// DescribeSegment returns the entry of blocks, which are linked and not empty. previous is nil for the first segment.
func DescribeSegment(blocks [][]byte, previous *Entry) Entry {
	last, _ := ledger.DecodeHeader(blocks[len(blocks)-1]) // The check of the links has decoded it.
	entry := Entry{Height: last.Height + 1 - uint64(len(blocks)), LastHeight: last.Height, TimestampMs: last.TimestampMs}
	if previous != nil {
		entry.ChainBytes = previous.ChainBytes
	}
	for _, block := range blocks {
		entry.ChainBytes += uint64(len(block))
	}
	return entry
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
	isFull := IsSegmentFull(len(w.pending), w.pendingBytes) || (header.Height+1)%PageHeights == 0
	// The retired key is about to be destroyed, and a restore with the new one needs this block.
	isHandover := header.Handovers.Len() > 0 && header.Handovers.GetLast().Height == header.Height
	if !isFull && !isHandover && header.TimestampMs-w.pendingFirstTimestampMs < w.durationMs {
		return nil
	}
	return w.Flush(ctx)
}

// Flush saves the added blocks as a segment, however few they are.
func (w *SegmentWriter) Flush(ctx context.Context) error {
	if len(w.pending) == 0 {
		return nil
	}
	entry, content := DescribeSegment(w.pending, w.series.Latest), EncodeSegment(w.pending)
	w.pending, w.pendingBytes = nil, 0
	return w.series.Append(ctx, entry, content)
}
