package store_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// fullFileSystem has no space for a table.
type fullFileSystem struct{ vfs.FS }

func (f fullFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return nil, &os.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
	}
	return f.FS.Create(name, category)
}

func TestOpeningOnAFullDiskEndsTheProcess(t *testing.T) {
	const childVariable = "KALDERA_TEST_FULL_DISK"
	if os.Getenv(childVariable) != "" {
		fileSystem := vfs.NewMem()
		log := require.Value(store.OpenRaftLog(fileSystem, "raft"))
		require.NoError(t, log.SaveState())
		require.NoError(t, log.Close())
		require.Value(store.OpenRaftLog(fullFileSystem{fileSystem}, "raft"))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name(), "-test.timeout", "30s")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if err == nil || strings.Count(string(output), "no space left") != 1 || !strings.Contains(string(output), "cannot write") {
		t.Errorf("the process ended with error %v and output %.500s, expected one message about the disk", err, output)
	}
}
