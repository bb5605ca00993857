package history

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const writeRetryInterval = 250 * time.Millisecond

// retryingFS repeats each failed write until it succeeds. Pebble ends the process when it cannot
// write its log or manifest, and a full disk must not stop a signer. With this file system a full
// disk only stalls the goroutines that write history.
//
// A repeated fsync may succeed after the kernel has discarded the pages. Pebble's checksums then
// report corruption, and the store is rebuilt.
type retryingFS struct {
	vfs.FS
	logger *slog.Logger
}

func (f retryingFS) retryWrite(write func() error) {
	err := write()
	if err == nil {
		return
	}
	f.logger.Error("history cannot write to disk and waits; signing is not affected", "error", err)
	for ; err != nil; err = write() {
		time.Sleep(writeRetryInterval)
	}
	f.logger.Info("history writes to disk again")
}

func (f retryingFS) retryOpen(open func() (vfs.File, error)) (vfs.File, error) {
	file := retryingFile{fileSystem: f}
	f.retryWrite(func() (err error) {
		file.File, err = open()
		return err
	})
	return file, nil
}

func (f retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.retryOpen(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// ReuseForWrite does not reuse the file, as vfs.FS permits, because that cannot be repeated after a partial failure.
func (f retryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.retryWrite(func() error { return f.RemoveAll(oldName) })
	return f.Create(newName, category)
}

func (f retryingFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return retryingFile{File: directory, fileSystem: f}, nil
}

func (f retryingFS) Unwrap() vfs.FS { return f.FS }

type retryingFile struct {
	vfs.File
	fileSystem retryingFS
}

func (f retryingFile) Write(data []byte) (int, error) {
	writtenBytes := 0
	f.fileSystem.retryWrite(func() error {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, nil
}

func (f retryingFile) Sync() error {
	f.fileSystem.retryWrite(f.File.Sync)
	return nil
}

func (f retryingFile) SyncData() error {
	f.fileSystem.retryWrite(f.File.SyncData)
	return nil
}

func (f retryingFile) SyncTo(length int64) (fullSync bool, _ error) {
	f.fileSystem.retryWrite(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, nil
}
