package service

import (
	"log/slog"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// A snapshot is due after this many blocks or block bytes, which bounds the replay of a restart.
const (
	snapshotIntervalBlocks = 1024
	snapshotIntervalBytes  = 64 << 20
)

// snapshotWriter saves snapshots in the background. Its caller serializes the calls.
type snapshotWriter struct {
	chain  *store.Chain
	logger *slog.Logger
	// blockCount and blockBytes measure the chain since the last snapshot.
	blockCount int
	blockBytes int
	saving     sync.WaitGroup
}

func (w *snapshotWriter) countBlock(encoded []byte) {
	w.blockCount++
	w.blockBytes += len(encoded)
}

func (w *snapshotWriter) saveIfDue(source *ledgersim.Ledger) {
	if w.blockCount < snapshotIntervalBlocks && w.blockBytes < snapshotIntervalBytes {
		return
	}
	w.waitUntilSaved()
	w.blockCount, w.blockBytes = 0, 0
	snapshot := source.EncodeSnapshot()
	w.saving.Go(func() {
		if err := w.chain.SaveSnapshot(snapshot); err != nil {
			w.logger.Error("cannot save a snapshot; a restart will replay more blocks", "error", err)
		}
	})
}

func (w *snapshotWriter) waitUntilSaved() { w.saving.Wait() }
