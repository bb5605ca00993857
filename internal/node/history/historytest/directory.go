package historytest

import (
	"os"
	"testing"
)

// memoryFileSystem is where Linux mounts a tmpfs.
const memoryFileSystem = "/dev/shm"

// NewDirectory is t.TempDir in memory, if the system has such a file system. A store with a small budget creates and
// syncs thousands of files, which on a disk takes half of a test's time.
func NewDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp(memoryFileSystem, "kaldera-history-") //nolint:usetesting // t.TempDir takes no parent.
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}
