package fileio_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestReplacedFileKeepsItsOwner(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, fileio.Save(path, nil, 0o600))
	if err := os.Chown(path, 1234, 5678); err != nil {
		t.Skip("only root can give a file away: ", err)
	}
	require.NoError(t, fileio.Save(path, []byte("new"), 0o600))
	owner := require.Value(os.Stat(path)).Sys().(*syscall.Stat_t)
	require.Equal(t, []uint32{1234, 5678}, []uint32{owner.Uid, owner.Gid})
}
