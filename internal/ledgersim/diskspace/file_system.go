package diskspace

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const retryDelay = 100 * time.Millisecond

// ErrFull is the result of RunUntilStopped for a task that cannot end.
var ErrFull = errors.New("stopped while the disk was full; the next start recovers as after a crash")

// FileSystem repeats each write that fails for lack of space, until it succeeds. Pebble would end the process, so to its callers
// a full disk is a slow one. A sync is never repeated, because a failed one may have dropped the data. It is safe for concurrent use.
type FileSystem struct {
	vfs.FS
	logger       *slog.Logger
	waitingCount atomic.Int32
	// spaceErrors is set only by RunUntilFull.
	spaceErrors chan<- error
}

// NewFileSystem wraps base.
func NewFileSystem(base vfs.FS, logger *slog.Logger) *FileSystem {
	return &FileSystem{FS: base, logger: logger}
}

// IsFull reports whether a write waits for space.
func (f *FileSystem) IsFull() bool { return f.waitingCount.Load() > 0 }

// RunUntilStopped returns the result of task. If ctx has ended and a write waits for space, it abandons task and returns ErrFull.
func (f *FileSystem) RunUntilStopped(ctx context.Context, task func() error) error {
	result := make(chan error, 1)
	go func() { result <- task() }()
	for ticks := time.Tick(retryDelay); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
			if ctx.Err() != nil && f.IsFull() {
				return ErrFull
			}
		}
	}
}

// IsSpaceError reports whether err is a full disk or an exceeded quota.
func IsSpaceError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (f *FileSystem) retryWrite(write func() error) error {
	err := f.abortIfFull(write())
	if !IsSpaceError(err) {
		return err
	}
	if f.waitingCount.Add(1) == 1 {
		f.logger.Error("the disk is full; writes continue once it has space", "error", err)
	}
	for IsSpaceError(err) {
		time.Sleep(retryDelay)
		err = write()
	}
	if f.waitingCount.Add(-1) == 0 {
		f.logger.Info("the disk has space again")
	}
	return err
}

func (f *FileSystem) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	var opened vfs.File
	if err := f.retryWrite(func() (err error) {
		opened, err = open()
		return err
	}); err != nil {
		return nil, err
	}
	return &file{opened, f}, nil
}

// Create implements vfs.FS.
func (f *FileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (f *FileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (f *FileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

// Link implements vfs.FS.
func (f *FileSystem) Link(oldName, newName string) error {
	return f.retryWrite(func() error { return f.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (f *FileSystem) Rename(oldName, newName string) error {
	return f.retryWrite(func() error { return f.FS.Rename(oldName, newName) })
}

// MkdirAll implements vfs.FS.
func (f *FileSystem) MkdirAll(directory string, mode os.FileMode) error {
	return f.retryWrite(func() error { return f.FS.MkdirAll(directory, mode) })
}

// Unwrap implements vfs.FS.
func (f *FileSystem) Unwrap() vfs.FS { return f.FS }

// file leaves Preallocate as it is, since Pebble ignores its errors.
type file struct {
	vfs.File
	fileSystem *FileSystem
}

func (f *file) Write(content []byte) (writtenBytes int, err error) {
	err = f.fileSystem.retryWrite(func() error {
		count, err := f.File.Write(content[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}

func (f *file) WriteAt(content []byte, offset int64) (writtenBytes int, err error) {
	err = f.fileSystem.retryWrite(func() (err error) {
		writtenBytes, err = f.File.WriteAt(content, offset)
		return err
	})
	return writtenBytes, err
}
