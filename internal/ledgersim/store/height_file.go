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

// The file holds the height, the result of findOptionsNumber, and a checksum.
const (
	heightBytes       = 8
	heightRecordBytes = heightBytes + 8
	heightFileBytes   = heightRecordBytes + crc32.Size
)

func encodeHeight(height, optionsNumber uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, height), optionsNumber)
	return binary.BigEndian.AppendUint32(encoded, computeChecksum(encoded))
}

// findOptionsNumber identifies the database's last writer, because Pebble creates a new OPTIONS file whenever it opens one for writing.
func findOptionsNumber(fileSystem vfs.FS, directory string) (newestNumber uint64, _ error) {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "OPTIONS-%d", &number); err == nil {
			newestNumber = max(newestNumber, number)
		}
	}
	return newestNumber, err
}

// LoadRecordedHeight returns the height in HeightFileName in the chain's directory, or 0 without that file. isCurrent is false
// if the database's last writer did not maintain the file, as in releases up to 699c950e. The chain may then have had later blocks.
func LoadRecordedHeight(fileSystem vfs.FS, directory string) (height uint64, isCurrent bool, _ error) {
	path := fileSystem.PathJoin(directory, HeightFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.LimitReader(file, heightFileBytes+1))
	if err != nil {
		return 0, false, err
	}
	if len(encoded) != heightFileBytes || computeChecksum(encoded[:heightRecordBytes]) != binary.BigEndian.Uint32(encoded[heightRecordBytes:]) {
		return 0, false, fmt.Errorf("%w: %s has an invalid length or checksum; delete it to accept the chain's present end", errCorrupt, path)
	}
	optionsNumber, err := findOptionsNumber(fileSystem, directory)
	return binary.BigEndian.Uint64(encoded), optionsNumber == binary.BigEndian.Uint64(encoded[heightBytes:]), err
}

// heightFile writes HeightFileName. It overwrites part of one sector, which is atomic, and syncs in the background, so that no block waits.
type heightFile struct {
	file          vfs.File
	optionsNumber uint64
	syncRequests  chan struct{}
	syncer        sync.WaitGroup

	mutex   sync.Mutex
	height  uint64
	syncErr error
}

// openHeightFile follows the opening of the database. It keeps the recorded height.
func openHeightFile(fileSystem vfs.FS, directory string) (*heightFile, error) {
	height, _, loadErr := LoadRecordedHeight(fileSystem, directory)
	optionsNumber, listErr := findOptionsNumber(fileSystem, directory)
	if err := cmp.Or(loadErr, listErr); err != nil {
		return nil, err
	}
	if err := createHeightFile(fileSystem, directory, encodeHeight(height, optionsNumber)); err != nil {
		return nil, err
	}
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, HeightFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	opened := &heightFile{file: file, optionsNumber: optionsNumber, height: height, syncRequests: make(chan struct{}, 1)}
	opened.syncer.Go(opened.runSyncs)
	return opened, nil
}

func createHeightFile(fileSystem vfs.FS, directory string, encoded []byte) error {
	path := fileSystem.PathJoin(directory, HeightFileName)
	pendingPath := path + ".pending"
	file, err := fileSystem.Create(pendingPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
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
	_, err := f.file.WriteAt(encodeHeight(height, f.optionsNumber), 0)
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
