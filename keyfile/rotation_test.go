package keyfile_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func saveOwnerKey(t *testing.T) (path string, account ledger.Address) {
	path, key := filepath.Join(t.TempDir(), "key.json"), keyfile.Generate()
	require.NoError(t, keyfile.Save(path, key))
	return path, key.Address()
}

func TestRotationResumesAfterAnInterruptedCreationOfTheSuccessor(t *testing.T) {
	path, account := saveOwnerKey(t)
	require.NoError(t, os.WriteFile(path+keyfile.NextSuffix, nil, 0o600))
	successor := require.Value(keyfile.PrepareSuccessor(path, account))
	require.Equal(t, successor.Seed(), require.Value(keyfile.PrepareSuccessor(path, account)).Seed())
	require.Equal(t, 2, len(require.Value(os.ReadDir(filepath.Dir(path)))))
}

func TestRotationKeepsTheOwnerOfTheKeyFile(t *testing.T) {
	path, account := saveOwnerKey(t)
	const ownerID = 1234
	if err := os.Chown(path, ownerID, ownerID); err != nil {
		t.Skip("only root can give a file away: ", err)
	}
	require.Value(keyfile.PrepareSuccessor(path, account))
	for _, written := range []string{require.Value(keyfile.InstallSuccessor(path)), path} {
		require.Equal(t, ownerID, require.Value(os.Stat(written)).Sys().(*syscall.Stat_t).Uid)
	}
}
