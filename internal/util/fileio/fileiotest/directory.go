package fileiotest

import (
	"os"
	"testing"
)

// memoryFileSystem is where Linux mounts a tmpfs.
const memoryFileSystem = "/dev/shm"

// NewMemoryDirectory is t.TempDir in memory, if the system has such a file system. It suits a test that creates, syncs or
// renames thousands of small files, which on a disk takes most of its time.
func NewMemoryDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp(memoryFileSystem, "kaldera-test-") //nolint:usetesting // t.TempDir takes no parent.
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
