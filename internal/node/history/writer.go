package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	initialRetryDelay = 100 * time.Millisecond
	retryDelayMax     = 30 * time.Second
)

// superviseDatabase keeps a database open until ctx ends, and deletes one that is invalid.
func (s *Store) superviseDatabase(ctx context.Context) {
	for delay := initialRetryDelay; ; delay = min(2*delay, retryDelayMax) {
		err := s.runDatabase(ctx)
		if err != nil && !isEnvironmentError(err) {
			s.options.Logger.Error("history is invalid and will be rebuilt from the ledger",
				"directory", s.options.Directory, "error", err)
			err = s.options.fileSystem.RemoveAll(s.options.Directory)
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
// descriptors, of permission or of the directory's lock. A rebuild is slow and would not cure it.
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
	database, err := openDatabase(&s.options, s.options.Genesis.ComputeHash(), s.reportFailure)
	if err != nil {
		return fmt.Errorf("open database: %w", err)
	}
	writer := &writer{Store: s, database: database}
	s.replaceStored(database.pebble.NewSnapshot(), database.manifest)

	backfillCtx, stopBackfill := context.WithCancel(ctx)
	var backfill sync.WaitGroup
	backfill.Go(func() { writer.runBackfill(backfillCtx) })
	err = writer.runSaving(ctx)
	stopBackfill()
	backfill.Wait()
	s.replaceStored(nil, new(manifest))
	return errors.Join(err, database.pebble.Close())
}

// reportFailure makes runDatabase return err, unless it already has a failure to return.
func (s *Store) reportFailure(err error) {
	select {
	case s.failures <- err:
	default:
	}
}

// replaceStored publishes a snapshot and its manifest, and closes the previous snapshot.
func (s *Store) replaceStored(snapshot pebble.Reader, manifest *manifest) {
	s.storedMutex.Lock()
	previous := s.stored
	s.stored = snapshot
	s.manifest.Store(manifest)
	s.storedMutex.Unlock()
	if previous != nil {
		_ = previous.Close() // Closing a snapshot cannot fail.
	}
}

// writer serializes the writes of live and of backfilled blocks to one open database.
type writer struct {
	*Store
	databaseMutex sync.Mutex
	database      *database
}

// runSaving saves each block that becomes final, until ctx ends or a failure is reported.
func (w *writer) runSaving(ctx context.Context) error {
	for {
		recent := w.recent.Load()
		w.saveFinalBlocks(recent)
		select {
		case err := <-w.failures:
			return err
		case <-recent.replaced:
		case <-ctx.Done():
			w.saveFinalBlocks(w.recent.Load())
			return nil
		}
	}
}

func (w *writer) saveFinalBlocks(recent *recentBlocks) {
	for _, block := range recent.getFinalBlocks() {
		// A block that was saved before a rebuild is not in the manifest.
		if !block.isSaved.Load() || !w.manifest.Load().saved.contains(block.Height) {
			w.saveBlock(block)
		}
	}
}

func (w *writer) saveBlock(block *indexedBlock) {
	w.databaseMutex.Lock()
	defer w.databaseMutex.Unlock()
	if err := w.database.saveBlock(block); err != nil {
		w.reportFailure(fmt.Errorf("save block %d: %w", block.Height, err))
		return
	}
	w.replaceStored(w.database.pebble.NewSnapshot(), w.database.manifest)
	block.isSaved.Store(true)
}
