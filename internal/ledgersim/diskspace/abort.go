package diskspace

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RunUntilFull returns the result of task, or syscall.ENOSPC once a write to task's file system, which wraps base, lacks space.
// Pebble would end the process on that error, so that write and every later one block for ever, and task keeps its locks.
// It suits only a command that then deletes its output and exits.
func RunUntilFull[T any](base vfs.FS, task func(vfs.FS) (T, error)) (result T, _ error) {
	var taskResult T
	full, done := make(chan struct{}), make(chan error, 1)
	go func() {
		var err error
		taskResult, err = task(vfs.OnDiskFull(base, func() {
			close(full)
			select {}
		}))
		done <- err
	}()
	select {
	case err := <-done:
		return taskResult, err
	case <-full:
		return result, syscall.ENOSPC
	}
}
