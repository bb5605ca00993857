package service

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	indexWaitTimeout = 10 * time.Second
	// The delay before a rebuild grows, because a failure of the disk itself would repeat.
	rebuildDelayInitial = 10 * time.Millisecond
	rebuildDelayMax     = time.Minute
	// While the index lacks over indexLagBlocksMax blocks, at most rebuildWaitersMax requests wait for it, because each
	// may hold one of the query slots.
	indexLagBlocksMax = 8
	rebuildWaitersMax = httpapi.QuerySlotCount / 4
)

// indexer keeps a store.Index up to date as one more subscriber of the feed, so that indexing never
// delays a block. It rebuilds an index that fails.
type indexer struct {
	feed       *feed.Feed
	fileSystem vfs.FS
	directory  string
	// generationMs is store.Index.GenerationMs.
	generationMs uint64
	// index is nil while none is open. feed.CommitMutex guards the field.
	index *store.Index
	// indexedHeight is the height of the last indexed block. It falls during a fork or a rebuild.
	indexedHeight      wait.Value[uint64]
	rebuildWaiterCount atomic.Int32
	cancel             context.CancelFunc
	stopped            chan struct{}
}

func startIndexer(fileSystem vfs.FS, directory string, blocks *feed.Feed, generationMs uint64, logger *slog.Logger) *indexer {
	ctx, cancel := context.WithCancel(context.Background())
	started := &indexer{feed: blocks, fileSystem: fileSystem, directory: directory, generationMs: generationMs, cancel: cancel, stopped: make(chan struct{})}
	started.indexedHeight.Store(0)
	go started.maintainIndex(ctx, logger)
	return started
}

func (i *indexer) Close() {
	i.cancel()
	<-i.stopped
}

func (i *indexer) maintainIndex(ctx context.Context, logger *slog.Logger) {
	defer close(i.stopped)
	var delay time.Duration
	for wait.Sleep(ctx, delay) {
		err := i.runIndex(ctx)
		if ctx.Err() != nil {
			return
		}
		logger.Warn("rebuilding the index from the blocks", "directory", i.directory, "error", err)
		if err := os.RemoveAll(i.directory); err != nil {
			logger.Error("cannot delete the index", "error", err)
		}
		delay = backoff.ComputeNext(delay, rebuildDelayInitial, rebuildDelayMax)
	}
}

// runIndex opens the index and updates it until ctx ends, a write fails or any read finds corrupt data.
func (i *indexer) runIndex(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	index, err := store.OpenIndex(i.fileSystem, i.directory, i.feed.Chain, i.feed.ChainID, cancel)
	if err != nil {
		return err
	}
	defer index.Close()
	index.GenerationMs = i.generationMs
	i.setIndex(index)
	defer i.setIndex(nil)
	cancel(i.indexBlocks(ctx))
	return context.Cause(ctx)
}

func (i *indexer) setIndex(index *store.Index) {
	i.feed.CommitMutex.Lock()
	defer i.feed.CommitMutex.Unlock()
	i.index = index
	i.indexedHeight.Store(0)
}

func (i *indexer) indexBlocks(ctx context.Context) error {
	lastHeight, err := i.index.LoadHeight()
	if err != nil {
		return err
	}
	fromHeight := ledger.ComputeFinalHeight(lastHeight) + 1
	// An older index fails at its first pruned block, and is deleted.
	if firstHeight := i.feed.Chain.GetFirstHeight(); lastHeight == 0 && firstHeight > fromHeight {
		if fromHeight, err = firstHeight, i.index.Restart(firstHeight); err != nil {
			return err
		}
	}
	return i.feed.FollowBlocks(ctx, i.feed.StoredTip.Load, i.feed.LoadBlock, fromHeight, ledger.Hash{}, func(update ledger.BlockUpdate) error {
		if update.Encoded == nil {
			return nil
		}
		block, err := ledger.DecodeBlock(update.Encoded)
		if err != nil {
			return err
		}
		if err := i.index.SaveBlock(block); err != nil {
			return err
		}
		i.indexedHeight.Store(block.Height)
		return nil
	})
}

// readIndex calls read once the index holds every block that was published before the call.
func (i *indexer) readIndex(ctx context.Context, read func(index *store.Index, finalHeight uint64) error) error {
	ctx, cancel := context.WithTimeout(ctx, indexWaitTimeout)
	defer cancel()
	isRebuildWaiter := false
	for head := i.feed.GetTip().GetHead(); ; {
		i.feed.CommitMutex.RLock()
		// A fork invalidates indexed records, so the wait extends to its branch.
		if newHead := i.feed.GetTip().GetHead(); newHead.Branch != head.Branch {
			head = newHead
		}
		indexedHeight, advanced := i.indexedHeight.Load()
		if i.index != nil && indexedHeight >= head.Height {
			defer i.feed.CommitMutex.RUnlock()
			return read(i.index, ledger.ComputeFinalHeight(head.Height))
		}
		isRebuilding := i.index == nil || indexedHeight+indexLagBlocksMax < head.Height
		i.feed.CommitMutex.RUnlock()
		if isRebuilding && !isRebuildWaiter {
			isRebuildWaiter = true
			defer i.rebuildWaiterCount.Add(-1)
			if i.rebuildWaiterCount.Add(1) > rebuildWaitersMax {
				cancel()
			}
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return httpapi.NewStatusError(http.StatusServiceUnavailable, "the index is at block %d of %d; retry later",
				indexedHeight, head.Height)
		}
	}
}

// requireIndex waits like readIndex before it calls next, so that next holds no slot during a rebuild.
func (i *indexer) requireIndex(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := i.readIndex(request.Context(), func(*store.Index, uint64) error { return nil }); err != nil {
			httpapi.WriteError(writer, err)
			return
		}
		next.ServeHTTP(writer, request)
	}
}
