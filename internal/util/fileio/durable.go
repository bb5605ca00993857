package fileio

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// Save replaces the file at path with content. After a crash the path holds the old or the new content,
// and once Save has returned nil it holds the new content. An existing file keeps its mode and, as by CopyOwner, its owner.
func Save(path string, content []byte, permissions os.FileMode) error {
	return SaveStream(path, permissions, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// SavePublic is Save for content that everyone may read, whatever the umask and the file's earlier mode. Otherwise a command
// that root runs once would leave a file that its regular user cannot read.
func SavePublic(path string, content []byte) error {
	const permissions = 0o644
	return SaveFile(path, permissions, func(file *os.File) error {
		_, err := file.Write(content)
		return errors.Join(err, file.Chmod(permissions))
	})
}

// SaveStream is Save for the content that write produces. If write fails, the file at path is unchanged.
func SaveStream(path string, permissions os.FileMode, write func(output io.Writer) error) error {
	return SaveFile(path, permissions, func(file *os.File) error { return write(file) })
}

// SaveFile is SaveStream for content that is not written in order. write must not close file.
func SaveFile(path string, permissions os.FileMode, write func(file *os.File) error) error {
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(permissions),
		renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // A leftover temporary file loses no data.
	if err := write(file.File); err != nil {
		return err
	}
	if err := CopyOwner(file.File, path); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// CopyOwner gives file the user and the group of the file at sourcePath, if that exists and this process may. Only root may give
// a file away, and only root could have read another user's private file.
func CopyOwner(file *os.File, sourcePath string) error {
	source, err := os.Stat(sourcePath)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	owner := source.Sys().(*syscall.Stat_t)
	err = file.Chown(int(owner.Uid), int(owner.Gid))
	// EINVAL names an id that this user namespace does not map.
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// SyncDirectory makes the entries of directory durable. Syncing a file does not cover its name.
func SyncDirectory(directory string) error {
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}
