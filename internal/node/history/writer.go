package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	initialRetryDelay  = 100 * time.Millisecond
	retryDelayMax      = 30 * time.Second
	writeRetryInterval = 250 * time.Millisecond
)

func computeRetryDelay(previous time.Duration) time.Duration {
	return backoff.ComputeNext(previous, initialRetryDelay, retryDelayMax)
}

// superviseDatabase keeps a database open until ctx ends, and deletes one that is invalid.
func (s *Store) superviseDatabase(ctx context.Context) {
	for delay := initialRetryDelay; ; delay = computeRetryDelay(delay) {
		err := panics.Catch(func() error { return s.runDatabase(ctx) })
		if err != nil && !isEnvironmentError(err) {
			level := slog.LevelError
			if errors.Is(err, errOlderFormat) {
				level = slog.LevelWarn
			}
			s.options.Logger.Log(ctx, level, "history cannot be read and will be rebuilt from the ledger",
				"directory", s.options.Directory, "error", err)
			err = os.RemoveAll(s.options.Directory)
		}
		if err != nil {
			s.options.Logger.Error("history cannot use its directory and will try again",
				"directory", s.options.Directory, "error", err)
		}
		if !wait.Sleep(ctx, delay) {
			return
		}
	}
}

// isEnvironmentError reports whether err says nothing about the stored data, such as a lack of file
// descriptors, of permission or of disk space. A rebuild is slow and would not cure it.
func isEnvironmentError(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && errno != syscall.EIO && !errors.Is(errno, fs.ErrNotExist)
}

// runDatabase opens the database and writes to it until ctx ends or it fails.
func (s *Store) runDatabase(ctx context.Context) error {
	select {
	case stale := <-s.failures:
		s.options.Logger.Debug("history ignores a further failure of the previous database", "error", stale)
	default:
	}
	database, err := openDatabase(&s.options)
	if err != nil {
		return fmt.Errorf("open database: %w", err)
	}
	writer := &writer{Store: s, database: database}
	s.manifest.Store(database.manifest)

	backfillCtx, stopBackfill := context.WithCancel(ctx)
	var backfill sync.WaitGroup
	backfill.Go(func() { writer.runBackfill(backfillCtx) })
	err = panics.Catch(func() error { return writer.runSaving(ctx) })
	stopBackfill()
	backfill.Wait()
	s.manifest.Store(closedManifest)
	s.waitForViews()
	return err
}

// reportFailure makes runDatabase return err, unless it already has a failure to return.
func (s *Store) reportFailure(err error) {
	select {
	case s.failures <- err:
	default:
	}
}

// waitForViews returns once no view has an older manifest than the published one.
func (s *Store) waitForViews() {
	s.filesMutex.Lock()
	defer s.filesMutex.Unlock()
}

// writer serializes the writes of live and of backfilled blocks to one open database.
type writer struct {
	*Store
	databaseMutex   sync.Mutex
	database        *database
	backfillBuilder indexBuilder
}

// runSaving saves each block that becomes final, until ctx ends or a failure is reported.
func (w *writer) runSaving(ctx context.Context) error {
	for {
		recent := w.recent.Load()
		w.saveFinalBlocks(ctx, recent)
		select {
		case err := <-w.failures:
			return err
		case <-recent.replaced:
		case <-ctx.Done():
			w.saveFinalBlocks(ctx, w.recent.Load())
			return nil
		}
	}
}

func (w *writer) saveFinalBlocks(ctx context.Context, recent *recentBlocks) {
	for _, block := range recent.getFinalBlocks() {
		// A block that was saved before a rebuild is not in the manifest.
		if !block.isSaved.Load() || !w.manifest.Load().saved.contains(block.Height) {
			w.saveBlock(ctx, block)
		}
	}
}

// saveBlock repeats a write that the environment refuses until ctx ends, so a full disk stalls only its caller.
func (w *writer) saveBlock(ctx context.Context, block *indexedBlock) {
	w.databaseMutex.Lock()
	defer w.databaseMutex.Unlock()
	err := w.database.saveBlock(block)
	if isEnvironmentError(err) {
		w.options.Logger.Error("history cannot write to disk and waits; signing is not affected", "error", err)
		for isEnvironmentError(err) && wait.Sleep(ctx, writeRetryInterval) {
			err = w.database.saveBlock(block)
		}
		if err == nil {
			w.options.Logger.Info("history writes to disk again")
		}
	}
	if err != nil {
		w.reportFailure(fmt.Errorf("save block %d: %w", block.Height, err))
		return
	}
	w.manifest.Store(w.database.manifest)
	block.isSaved.Store(true)
	if len(w.database.expiredPaths) > 0 {
		w.waitForViews()
		if err := w.database.removeExpired(); err != nil {
			w.options.Logger.Warn("history cannot remove an expired file", "error", err)
		}
	}
}
