//go:build unix

package history

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

// Closing a segment saves its index, its candles and the manifest. Each case makes one of these saves fail
// with a directory at the destination of its rename.
func TestFailedSaveDuringSegmentCloseStallsOnlyWrites(t *testing.T) {
	t.Parallel() // The writer sleeps while it holds a mutex, which would stop a virtual clock.
	t.Run("index", func(t *testing.T) {
		h := newSaveFailureHarness(t)
		segments := h.store.manifest.Load().classes[ClassTrades].segments
		path := segments[len(segments)-1].getPath(h.options.Directory, indexExtension)
		require.NoError(t, os.Mkdir(path, 0o700))
		h.publishBlocks(segmentCloseBlockCount)
		h.expectFailedSave(path)
		require.NoError(t, os.Remove(path))
		h.expectRecovery()
	})
	t.Run("manifest", func(t *testing.T) {
		h := newSaveFailureHarness(t)
		path := filepath.Join(h.options.Directory, manifestFileName)
		require.NoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
		h.publishBlocks(segmentCloseBlockCount)
		h.expectFailedSave(path)
		require.NoError(t, os.Remove(path))
		h.expectRecovery()
	})
	t.Run("candles", func(t *testing.T) {
		h := newSaveFailureHarness(t)
		// The preceding series are saved before the failure, so the retry must not count their trades twice.
		lastSeries := series(len(intervalLengths) - 1)
		numbers := h.store.manifest.Load().candleFiles[lastSeries]
		path := lastSeries.getPath(h.options.Directory, numbers[len(numbers)-1])
		content := require.Value(os.ReadFile(path))

		// saveCandles reads path before it saves. A FIFO serves that read and blocks it until path is a directory.
		require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, filePermissions)))
		h.publishBlocks(segmentCloseBlockCount)
		var fifo *os.File
		waittest.WaitUntil(t, "saveCandles opens the FIFO", func() bool {
			var err error
			fifo, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			return err == nil
		})
		_, writeErr := fifo.Write(content)
		require.NoError(t, errors.Join(writeErr, os.Remove(path), os.Mkdir(path, 0o700), fifo.Close()))
		h.expectFailedSave(path)
		require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, content, filePermissions)))
		h.expectRecovery()
	})
}

// segmentCloseBlockCount blocks close at least one segment of ClassTrades in a saveFailureHarness.
const segmentCloseBlockCount = 45

// saveFailureHarness blocks the writer in the logging of its error, so that no retry races with the repair.
type saveFailureHarness struct {
	*harness
	loggedError atomic.Pointer[error]
	repaired    chan struct{}
}

func newSaveFailureHarness(t *testing.T) *saveFailureHarness {
	h := &saveFailureHarness{harness: newHarness(t, 14), repaired: make(chan struct{})}
	h.options.BytesMax = 1 << 20
	h.options.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: h.interceptError}))
	h.startStore()
	h.publishBlocks(segmentCloseBlockCount)
	h.waitUntilSaved()
	h.backfillCount.Store(0)
	return h
}

func (h *saveFailureHarness) interceptError(_ []string, attribute slog.Attr) slog.Attr {
	if err, isError := attribute.Value.Any().(error); isError {
		h.loggedError.Store(&err)
		select {
		case <-h.repaired:
		case <-h.t.Context().Done():
		}
	}
	return attribute
}

// expectFailedSave requires that the rename to path fails, and that every block remains readable.
func (h *saveFailureHarness) expectFailedSave(path string) {
	h.t.Helper()
	waittest.WaitUntil(h.t, "the store logs an error", func() bool { return h.loggedError.Load() != nil })
	err := *h.loggedError.Swap(nil)
	if renameErr, isRename := errors.AsType[*os.LinkError](err); !isRename || renameErr.New != path {
		h.t.Fatalf("the store logged %q, expected a failed rename to %s", err, path)
	}
	h.publishBlocks(1)
	h.readView(func(view *View) {
		for height := uint64(1); height <= h.Height(); height++ {
			if _, found := view.FindBlock(height); !found {
				h.t.Errorf("block %d is missing while writes are stalled", height)
			}
		}
	})
}

// expectRecovery requires a complete history without a backfill, and again after a restart.
func (h *saveFailureHarness) expectRecovery() {
	h.t.Helper()
	close(h.repaired)
	h.waitUntilSaved()
	h.expectCompleteHistory()
	if count := h.backfillCount.Load(); count != 0 {
		h.t.Errorf("backfillCount is %d after the retry, expected 0", count)
	}
	h.stop()
	h.startStore()
	h.publishBlocks(3)
	h.expectCompleteHistory()
	if err := h.loggedError.Load(); err != nil {
		h.t.Errorf("the store logged %q after the repair, expected no error", *err)
	}
}
