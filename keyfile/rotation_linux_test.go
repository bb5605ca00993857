package keyfile_test

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
)

func TestMountedKeyFileGetsNoSuccessor(t *testing.T) {
	hostPath, account := saveOwnerKey(t)
	path := filepath.Join(t.TempDir(), "key.json")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	runtime.LockOSThread() // The thread, and its mount namespace, end with the test.
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		t.Skip("the test needs a mount namespace: ", err)
	}
	require.NoError(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	require.NoError(t, syscall.Mount(hostPath, path, "", syscall.MS_BIND, ""))
	defer func() { require.NoError(t, syscall.Unmount(path, 0)) }()
	_, err := keyfile.PrepareSuccessor(path, account)
	require.ErrorContains(t, err, "is a mount point")
	require.Equal(t, 1, len(require.Value(os.ReadDir(filepath.Dir(path)))))
}
