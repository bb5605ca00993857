package service

import (
	"cmp"
	"log/slog"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
)

// A snapshot is due after the blocks of snapshotIntervalMs, or after the bytes of the full blocks of snapshotIntervalMsMin.
// That bounds the replay of a restart.
const (
	snapshotIntervalMs    = 3_072 * ledger.SecondMs
	snapshotIntervalMsMin = 48 * ledger.SecondMs
)

// snapshotWriter saves snapshots in the background. Its caller serializes the calls.
type snapshotWriter struct {
	chain   *store.Chain
	logger  *slog.Logger
	profile ledger.Profile
	// generationMs, unless 0, shortens the interval for a short retention, because no block after the snapshot is pruned.
	generationMs uint64
	// blockCount and blockBytes measure the chain since the last snapshot.
	blockCount int
	blockBytes int
	saving     sync.WaitGroup
}

func (w *snapshotWriter) countBlock(encoded []byte) {
	w.blockCount++
	w.blockBytes += len(encoded)
}

func (w *snapshotWriter) resetCounts() { w.blockCount, w.blockBytes = 0, 0 }

func (w *snapshotWriter) saveIfDue(source *ledgersim.Ledger) {
	intervalBytes := int(w.profile.CountBlocks(snapshotIntervalMsMin)) * w.profile.BlockBytesMax()
	intervalMs := min(snapshotIntervalMs, cmp.Or(w.generationMs, snapshotIntervalMs))
	if w.blockCount < int(w.profile.CountBlocks(intervalMs)) && w.blockBytes < intervalBytes {
		return
	}
	w.waitUntilSaved()
	w.resetCounts()
	snapshot := source.EncodeSnapshot()
	w.saving.Go(func() {
		if err := w.chain.SaveSnapshot(snapshot); err != nil {
			w.logger.Error("cannot save a snapshot; a restart will replay more blocks", "error", err)
		}
	})
}

func (w *snapshotWriter) waitUntilSaved() { w.saving.Wait() }
