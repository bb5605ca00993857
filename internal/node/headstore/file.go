package headstore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	fileName = "ledger-heads.json"
	// fileBytes exceeds the JSON of ledgerapi.SignedHeadsMax headers of ledger.SignedHeaderBytesMax.
	fileBytes = 8192
	// syncPause bounds the syncs of a node that catches up.
	syncPause = 50 * time.Millisecond
)

// File is the headers' file in a node's data directory.
type File struct {
	DataDirectory string
	ChainID       ledger.ChainID
	// ProducerKey learns the handovers in the file from Load.
	ProducerKey ledger.Producer
}

func (f File) getPath() string { return filepath.Join(f.DataDirectory, fileName) }

// Load returns no header if the file is absent, damaged or from another ledger.
func (f File) Load() resumption.Heads {
	var signed ledgerapi.SignedHeads
	encoded, err := os.ReadFile(f.getPath())
	if err != nil || json.Unmarshal(encoded, &signed) != nil {
		return resumption.Heads{}
	}
	heads, _ := resumption.VerifyHeads(signed, f.ChainID, f.ProducerKey)
	return heads
}

// Writer keeps a File at the heads that it was last given. It is safe for concurrent use.
type Writer struct {
	file                    File
	fileSystem              vfs.FS
	heads                   atomic.Pointer[resumption.Heads]
	writeSignal, syncSignal wait.Signal
}

// NewWriter returns a Writer that Run starts.
func NewWriter(file File, fileSystem vfs.FS) *Writer {
	w := &Writer{file: file, fileSystem: fileSystem, writeSignal: wait.NewSignal(), syncSignal: wait.NewSignal()}
	w.heads.Store(new(resumption.Heads))
	return w
}

// SetHeads does not wait for the disk.
func (w *Writer) SetHeads(heads resumption.Heads) {
	w.heads.Store(&heads)
	w.writeSignal.Send()
}

// Run saves the heads whenever they are above the file's. It returns when ctx ends, after a last save.
func (w *Writer) Run(ctx context.Context, logger *slog.Logger) {
	warning := rate.Sometimes{Interval: time.Hour}
	logFailure := func(err error) {
		if err != nil {
			warning.Do(func() { logger.Warn("saving the ledger's signed heads failed", "error", err) })
		}
	}
	var syncs sync.WaitGroup
	syncs.Go(func() {
		for isNameDurable := false; w.syncSignal.Receive(ctx); wait.Sleep(ctx, syncPause) {
			err := w.syncFile(isNameDurable)
			isNameDurable = isNameDurable || err == nil
			logFailure(err)
		}
	})
	saved := w.file.Load()
	if len(saved.Headers) == 0 { // A damaged file may be longer than fileBytes.
		_ = w.fileSystem.Remove(w.file.getPath())
	}
	for isRunning := true; isRunning; {
		isRunning = w.writeSignal.Receive(ctx)
		if heads := *w.heads.Load(); heads.IsAbove(saved) {
			err := w.writeFile(heads)
			if logFailure(err); err == nil {
				saved = heads
				w.syncSignal.Send()
			}
		}
	}
	syncs.Wait()
	if len(saved.Headers) > 0 {
		logFailure(w.syncFile(false))
	}
}

// writeFile overwrites the whole file, of which only headers with many handovers use more than one page. That needs no free space and no
// rename, whose sync would wait for the file system's
// journal. A page that a power loss tears fails verification, and a report without headers supports no proposal.
func (w *Writer) writeFile(heads resumption.Heads) error {
	page := bytes.Repeat([]byte{' '}, fileBytes)
	encoded, _ := json.Marshal(heads.SignedHeads) // No field can fail to encode.
	copy(page, encoded)
	return w.useFile(func(file vfs.File) error {
		_, err := file.WriteAt(page, 0)
		return err
	})
}

func (w *Writer) syncFile(isNameDurable bool) error {
	if err := w.useFile(vfs.File.SyncData); err != nil || isNameDurable {
		return err
	}
	return fileio.SyncDirectory(w.file.DataDirectory)
}

func (w *Writer) useFile(use func(vfs.File) error) error {
	file, err := w.fileSystem.OpenReadWrite(w.file.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}
