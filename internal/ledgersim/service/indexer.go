package service

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
)

const indexWaitTimeout = 10 * time.Second

// indexer keeps a store.Index up to date as one more subscriber of the feed, so that indexing never
// delays a block.
type indexer struct {
	feed  *feed
	index *store.Index
	// indexedHeight is the height of the last indexed block. It falls during a fork.
	indexedHeight watchedValue[uint64]
	cancel        context.CancelFunc
	stopped       chan struct{}
}

func startIndexer(directory string, blocks *feed, logger *slog.Logger) (*indexer, error) {
	index, err := store.OpenIndex(vfs.Default, directory, blocks.chain, blocks.chainID)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &indexer{feed: blocks, index: index, cancel: cancel, stopped: make(chan struct{})}
	started.indexedHeight.Store(0)
	go func() {
		defer close(started.stopped)
		if err := started.indexBlocks(ctx); ctx.Err() == nil {
			logger.Error("indexing stopped; delete the index directory and restart to rebuild it",
				"directory", directory, "error", err)
		}
	}()
	return started, nil
}

func (i *indexer) Close() error {
	i.cancel()
	<-i.stopped
	return i.index.Close()
}

func (i *indexer) indexBlocks(ctx context.Context) error {
	lastHeight, err := i.index.LoadHeight()
	if err != nil {
		return err
	}
	return i.feed.followBlocks(ctx, ledger.ComputeFinalHeight(lastHeight)+1, func(update ledger.BlockUpdate) error {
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
	for head := i.feed.getTip().getHead(); ; {
		i.feed.commitMutex.RLock()
		// A fork invalidates indexed records, so the wait extends to its branch.
		if newHead := i.feed.getTip().getHead(); newHead.Branch != head.Branch {
			head = newHead
		}
		indexedHeight, advanced := i.indexedHeight.Load()
		if indexedHeight >= head.Height {
			defer i.feed.commitMutex.RUnlock()
			return read(i.index, ledger.ComputeFinalHeight(head.Height))
		}
		i.feed.commitMutex.RUnlock()
		select {
		case <-advanced:
		case <-ctx.Done():
			return newStatusError(http.StatusServiceUnavailable, "the index is at block %d of %d; retry later",
				indexedHeight, head.Height)
		}
	}
}
