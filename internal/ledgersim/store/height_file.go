package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// HeightFileName is the file in a Chain's directory that holds the highest head that the Chain has synced. Pebble takes a damaged,
// truncated or deleted log for an interrupted write, so only a record outside the database shows that blocks are missing.
// It is written after the blocks' sync, so no crash leaves it above the head.
const HeightFileName = "height"

const (
	heightBytes     = 8
	heightFileBytes = heightBytes + crc32.Size
)

func encodeHeight(height uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, height)
	return binary.BigEndian.AppendUint32(encoded, computeChecksum(encoded))
}

// LoadRecordedHeight returns the value of HeightFileName in the chain's directory. The error wraps fs.ErrNotExist
// if only releases up to 699c950e have written the directory.
func LoadRecordedHeight(fileSystem vfs.FS, directory string) (uint64, error) {
	path := fileSystem.PathJoin(directory, HeightFileName)
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.LimitReader(file, heightFileBytes+1))
	if err != nil {
		return 0, err
	}
	if len(encoded) != heightFileBytes || computeChecksum(encoded[:heightBytes]) != binary.BigEndian.Uint32(encoded[heightBytes:]) {
		return 0, fmt.Errorf("%w: %s has an invalid length or checksum; delete it to accept the chain's present end", errCorrupt, path)
	}
	return binary.BigEndian.Uint64(encoded), nil
}

// heightFile writes HeightFileName. It overwrites part of one sector, which is atomic, and syncs in the background, so that no block waits.
type heightFile struct {
	file         vfs.File
	syncRequests chan struct{}
	syncer       sync.WaitGroup

	mutex   sync.Mutex
	height  uint64
	syncErr error
}

// openHeightFile creates the file with height 0 if it is absent.
func openHeightFile(fileSystem vfs.FS, directory string) (*heightFile, error) {
	height, err := LoadRecordedHeight(fileSystem, directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = createHeightFile(fileSystem, directory)
	}
	if err != nil {
		return nil, err
	}
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, HeightFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	opened := &heightFile{file: file, height: height, syncRequests: make(chan struct{}, 1)}
	opened.syncer.Go(opened.runSyncs)
	return opened, nil
}

func createHeightFile(fileSystem vfs.FS, directory string) error {
	path := fileSystem.PathJoin(directory, HeightFileName)
	pendingPath := path + ".pending"
	file, err := fileSystem.Create(pendingPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeHeight(0))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(pendingPath, path); err != nil {
		return err
	}
	parent, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (f *heightFile) runSyncs() {
	for range f.syncRequests {
		err := f.file.SyncData()
		f.mutex.Lock()
		f.syncErr = cmp.Or(f.syncErr, err)
		f.mutex.Unlock()
	}
}

// raiseHeight keeps a greater recorded height, which shows a loss until the chain has reached it again.
func (f *heightFile) raiseHeight(height uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if height <= f.height {
		return nil
	}
	return f.writeHeight(height)
}

// writeHeight needs the mutex. It also returns the error of an earlier sync.
func (f *heightFile) writeHeight(height uint64) error {
	_, err := f.file.WriteAt(encodeHeight(height), 0)
	if err = cmp.Or(err, f.syncErr); err != nil {
		return fmt.Errorf("record height %d: %w", height, err)
	}
	f.height = height
	select {
	case f.syncRequests <- struct{}{}:
	default:
	}
	return nil
}

// Close syncs the last height. f may be nil.
func (f *heightFile) Close() error {
	if f == nil {
		return nil
	}
	close(f.syncRequests)
	f.syncer.Wait()
	return errors.Join(f.syncErr, f.file.Close())
}

// recordHead raises the recorded height to the head, which must be synced.
func (c *Chain) recordHead() error {
	headHeight, err := c.LoadHeadHeight()
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return c.heightFile.raiseHeight(headHeight)
}

// ResetRecordedHeight sets the recorded height to the head's, once an operator has abandoned the blocks above it.
func (c *Chain) ResetRecordedHeight() error {
	headHeight, err := c.LoadHeadHeight()
	if err != nil {
		return err
	}
	c.heightFile.mutex.Lock()
	defer c.heightFile.mutex.Unlock()
	return c.heightFile.writeHeight(headHeight)
}
