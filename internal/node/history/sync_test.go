//go:build linux

package history

import (
	"os"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// Linux accepts writes to the null device but refuses its fsync, which makes that call observable.
func TestSegmentGetsNoIndexUnlessItsLogIsSynced(t *testing.T) {
	directory, open := t.TempDir(), &segment{firstHeight: 1, runs: []memoryRun{nil}}
	require.NoError(t, os.Symlink(os.DevNull, open.getPath(directory, logExtension)))
	_, err := open.saveIndex(directory)
	require.ErrorContains(t, err, "sync "+open.getPath(directory, logExtension))
	_, err = os.Stat(open.getPath(directory, indexExtension))
	require.Equal(t, true, os.IsNotExist(err))
}
