package archive

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

// The values that the zero fields of a StatePolicy stand for.
const (
	DefaultStateInterval   = 24 * time.Hour
	DefaultStateBlockBytes = 32 << 20
)

const (
	// blockBytesPerStateByte keeps the states of a large exchange from outgrowing its blocks.
	blockBytesPerStateByte = 2
	// stateAttemptsMax bounds the files that one search for a valid state downloads.
	stateAttemptsMax = 4
)

// StatePolicy bounds the replay from the nearest state to any block.
type StatePolicy struct {
	// A state is due in each Interval of ledger time, counted from 1970.
	Interval time.Duration
	// One is also due after BlockBytes of blocks, or twice the last state's size if that is more.
	BlockBytes uint64
}

// LoadNewest calls load with the newest entries that satisfy isEarly, until it returns true. It logs each refused file.
func (s Series) LoadNewest(ctx context.Context, logger *slog.Logger, isEarly func(Entry) bool, load func(Entry) (isDone bool, _ error)) {
	endHeight := uint64(heightMax)
	for range stateAttemptsMax {
		entry, found, err := s.FindLast(ctx, func(entry Entry) bool { return entry.Height < endHeight && isEarly(entry) })
		isDone := !found
		if found {
			isDone, err = load(entry)
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("refused a file of the archive; the replay starts from an earlier state", "error", err)
		}
		if endHeight = entry.Height; isDone {
			return
		}
	}
}

// StateWriter appends the states of one replay to a Series.
type StateWriter struct {
	*SeriesWriter
	Policy StatePolicy
	// head describes the replay's last block.
	head           Entry
	lastStateBytes int
}

// Resume makes the replay continue after the state of entry, which has stateBytes bytes.
func (w *StateWriter) Resume(entry Entry, stateBytes int) {
	w.head, w.lastStateBytes = entry, stateBytes
}

// CountBlock must follow each block of the replay. It returns the entry for the state after that block, and whether that state is due.
func (w *StateWriter) CountBlock(header *ledger.Header, encodedBytes int) (_ Entry, isDue bool) {
	w.head = Entry{Height: header.Height, LastHeight: header.Height, TimestampMs: header.TimestampMs, ChainBytes: w.head.ChainBytes + uint64(encodedBytes)}
	if w.Latest == nil {
		return w.head, true
	}
	intervalMs := uint64(max(1, cmp.Or(w.Policy.Interval, DefaultStateInterval).Milliseconds()))
	blockBytes := max(cmp.Or(w.Policy.BlockBytes, DefaultStateBlockBytes), blockBytesPerStateByte*uint64(w.lastStateBytes))
	return w.head, header.Height > w.Latest.Height &&
		(header.TimestampMs/intervalMs > w.Latest.TimestampMs/intervalMs || w.head.ChainBytes >= w.Latest.ChainBytes+blockBytes)
}

// AppendState is Append for a state of stateBytes bytes, which content may wrap.
func (w *StateWriter) AppendState(ctx context.Context, entry Entry, content []byte, stateBytes int) error {
	w.lastStateBytes = stateBytes
	return w.Append(ctx, entry, content)
}
