package diskspace

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// RunUntilFull returns the result of task, or the error of the first write to task's file system, which wraps base, that lacks space.
// Pebble would end the process on that error, so each such write blocks for ever, and task keeps its locks.
// It suits only a command that then deletes its output and exits.
func RunUntilFull[T any](base vfs.FS, task func(vfs.FS) (T, error)) (result T, _ error) {
	var taskResult T
	full, done := make(chan error, 1), make(chan error, 1)
	go func() {
		var err error
		taskResult, err = task(&FileSystem{FS: base, spaceErrors: full})
		done <- err
	}()
	select {
	case err := <-done:
		return taskResult, err
	case err := <-full:
		return result, err
	}
}

// abortIfFull returns err, unless it is a lack of space within RunUntilFull.
func (f *FileSystem) abortIfFull(err error) error {
	if f.spaceErrors != nil && IsSpaceError(err) {
		f.spaceErrors <- err
		select {}
	}
	return err
}

func (f *file) Sync() error { return f.fileSystem.abortIfFull(f.File.Sync()) }

func (f *file) SyncData() error { return f.fileSystem.abortIfFull(f.File.SyncData()) }

func (f *file) SyncTo(length int64) (isFullSync bool, _ error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.fileSystem.abortIfFull(err)
}
