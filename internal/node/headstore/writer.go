package headstore

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// syncPause bounds the syncs of a node that catches up.
	syncPause = 50 * time.Millisecond
	// retryDelay follows a failed read, write or sync. No further block may arrive to cause another attempt.
	retryDelay = 250 * time.Millisecond
)

// Writer keeps a File at the highest heads that it has read or was given. It is safe for concurrent use.
type Writer struct {
	file       File
	fileSystem vfs.FS
	// loaded is nil until every copy has been read.
	loaded atomic.Pointer[copies]
	heads  atomic.Pointer[resumption.Heads]
	// needsRewrite is set after a failure. The kernel may drop the pages of a failed sync, and report success for the next one.
	needsRewrite                        atomic.Bool
	writeSignal, syncSignal, slotSignal wait.Signal
}

// NewWriter returns a Writer that Run starts.
func NewWriter(file File, fileSystem vfs.FS) *Writer {
	w := &Writer{file: file, fileSystem: fileSystem, writeSignal: wait.NewSignal(), syncSignal: wait.NewSignal(), slotSignal: wait.NewSignal()}
	w.heads.Store(new(resumption.Heads))
	return w
}

// LoadHeads is File.Load. It reads the files only until that has succeeded.
func (w *Writer) LoadHeads() (resumption.Heads, error) {
	if loaded := w.loaded.Load(); loaded != nil {
		return loaded.getHighest(), nil
	}
	loaded, err := w.file.loadCopies()
	if err == nil {
		w.loaded.Store(&loaded)
	}
	return loaded.getHighest(), err
}

// CompleteView returns view with the saved heads, which the node lacks if a read has failed at its start.
func (w *Writer) CompleteView(view resumption.View) resumption.View {
	loaded := w.loaded.Load()
	if view.HasUnreadHeads = loaded == nil; loaded != nil {
		view.Heads = selectHigher(view.Heads, loaded.getHighest())
	}
	return view
}

// SetHeads does not wait for the disk.
func (w *Writer) SetHeads(heads resumption.Heads) {
	w.heads.Store(&heads)
	w.writeSignal.Send()
	w.slotSignal.Send()
}

// Run saves the heads whenever they are above the file's. It returns when ctx ends, after a last save.
// It changes nothing while a copy is unreadable.
func (w *Writer) Run(ctx context.Context, logger *slog.Logger) {
	readWarning, writeWarning := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Hour}
	for _, err := w.LoadHeads(); err != nil; _, err = w.LoadHeads() {
		readWarning.Do(func() {
			logger.Error("reading the ledger's signed heads failed; the node saves no heads and signs no report until the file is readable or removed", "error", err)
		})
		if !wait.Sleep(ctx, retryDelay) {
			return
		}
	}
	// retryAfterFailure sends signal again after a failure.
	retryAfterFailure := func(err error, signal wait.Signal) {
		if err != nil {
			writeWarning.Do(func() { logger.Warn("saving the ledger's signed heads failed", "error", err) })
			wait.Sleep(ctx, retryDelay)
			signal.Send()
		}
	}
	loaded := *w.loaded.Load()
	if loaded.isDamaged { // It may be longer than fileBytes.
		err := w.fileSystem.Rename(w.file.getPath(), w.file.getPath()+".damaged")
		logger.Warn("replacing signed heads that are damaged or of another ledger", "path", w.file.getPath(),
			"intact_height", loaded.getHighest().GetLast().Height, "rename_error", err)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { w.runSyncs(ctx, retryAfterFailure) })
	tasks.Go(func() { w.runSlots(ctx, loaded, retryAfterFailure) })
	isWritten := w.runWrites(ctx, loaded, retryAfterFailure)
	tasks.Wait()
	if isWritten && w.needsRewrite.Load() {
		retryAfterFailure(w.writeCopy(w.file.getPath(), 0, w.getHighest()), w.writeSignal)
	}
	if isWritten {
		retryAfterFailure(w.syncFile(w.file.getPath(), false), w.writeSignal)
	}
}

func (w *Writer) getHighest() resumption.Heads {
	return selectHigher(w.loaded.Load().getHighest(), *w.heads.Load())
}

// runWrites updates the primary copy without waiting for a sync, and reports whether that copy has headers.
// The first round rewrites it, because the previous process may have ended before its sync.
func (w *Writer) runWrites(ctx context.Context, loaded copies, retryAfterFailure func(error, wait.Signal)) (isWritten bool) {
	written := loaded.primary
	w.needsRewrite.Store(len(written.Headers) > 0)
	w.writeSignal.Send()
	for isRunning := true; isRunning; {
		isRunning = w.writeSignal.Receive(ctx)
		if heads := w.getHighest(); w.needsRewrite.Swap(false) || heads.IsAbove(written) {
			err := w.writeCopy(w.file.getPath(), 0, heads)
			if err == nil {
				written = heads
				w.syncSignal.Send()
			} else {
				w.needsRewrite.Store(true)
			}
			retryAfterFailure(err, w.writeSignal)
		}
	}
	return len(written.Headers) > 0
}

func (w *Writer) runSyncs(ctx context.Context, retryAfterFailure func(error, wait.Signal)) {
	for isNameDurable := false; w.syncSignal.Receive(ctx); wait.Sleep(ctx, syncPause) {
		err := w.syncFile(w.file.getPath(), isNameDurable)
		if isNameDurable = isNameDurable || err == nil; err != nil {
			w.needsRewrite.Store(true)
		}
		retryAfterFailure(err, w.writeSignal)
	}
}

// runSlots alternates between the slots, and leaves one only after its sync. So a power loss can tear at most one of them.
func (w *Writer) runSlots(ctx context.Context, loaded copies, retryAfterFailure func(error, wait.Signal)) {
	path, saved, index := w.file.getSlotsPath(), loaded.slots[0], 1
	if !saved.IsAbove(loaded.slots[1]) {
		saved, index = loaded.slots[1], 0
	}
	w.slotSignal.Send()
	for isRunning, hasSynced := true, false; isRunning; wait.Sleep(ctx, syncPause) {
		isRunning = w.slotSignal.Receive(ctx)
		heads := w.getHighest()
		if !heads.IsAbove(saved) {
			continue
		}
		var err error
		if !hasSynced { // The previous process may have ended before it synced the other slot.
			err = w.syncFile(path, false)
			hasSynced = err == nil
		}
		if err == nil {
			err = w.writeCopy(path, int64(index)*fileBytes, heads)
		}
		if err == nil {
			err = w.syncFile(path, true)
		}
		if err == nil {
			saved, index = heads, 1-index
		}
		retryAfterFailure(err, w.slotSignal)
	}
}

func (w *Writer) writeCopy(path string, offset int64, heads resumption.Heads) error {
	return w.useFile(path, func(file vfs.File) error {
		_, err := file.WriteAt(encodeHeads(heads), offset)
		return err
	})
}

func (w *Writer) syncFile(path string, isNameDurable bool) error {
	if err := w.useFile(path, vfs.File.SyncData); err != nil || isNameDurable {
		return err
	}
	return fileio.SyncDirectory(w.file.DataDirectory)
}

func (w *Writer) useFile(path string, use func(vfs.File) error) error {
	file, err := w.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}
