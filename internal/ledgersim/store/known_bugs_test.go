package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// flushDelayingFileSystem creates no table until flushAllowed is closed.
type flushDelayingFileSystem struct {
	vfs.FS
	flushAllowed chan struct{}
}

func (f flushDelayingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(name) == ".sst" {
		<-f.flushAllowed
	}
	return f.FS.Create(name, category)
}

func TestExpectedFailureUnflushedLogDoesNotReplaceADeletedOne(t *testing.T) {
	directory, killedDirectory := t.TempDir(), t.TempDir()
	fileSystem := flushDelayingFileSystem{vfs.Default, make(chan struct{})}
	database := require.Value(openDatabase(fileSystem, directory, nil))
	defer func() {
		close(fileSystem.flushAllowed)
		require.NoError(t, database.Close())
	}()
	require.NoError(t, database.Set([]byte{0}, nil, pebble.Sync))
	require.Value(database.AsyncFlush()) // It closes the first log.
	require.NoError(t, database.Set([]byte{1}, nil, pebble.Sync))
	require.NoError(t, os.CopyFS(killedDirectory, os.DirFS(directory)))
	require.Equal(t, false, require.Value(IsLogComplete(vfs.Default, killedDirectory)))

	paths := require.Value(filepath.Glob(filepath.Join(killedDirectory, "*.log")))
	require.Equal(t, 2, len(paths))
	require.NoError(t, os.Remove(slices.Max(paths)))
	require.ExpectedFailure(t, "TOOL-33", require.Value(IsLogComplete(vfs.Default, killedDirectory)))
}
