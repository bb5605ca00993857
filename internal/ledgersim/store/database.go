package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const memTableBytes = 32 << 20

// ErrNotFound is wrapped by the error of a lookup that finds nothing.
var ErrNotFound = errors.New("not found")

var diskErrors = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EIO}

// quietLogger drops Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// handleBackgroundError ends the process if the disk refuses a flush or a compaction. Pebble does that itself for
// its log, but repeats these writes without delay and without end, even inside Open.
func handleBackgroundError(err error) {
	if errno, found := errors.AsType[syscall.Errno](err); found && slices.Contains(diskErrors, errno) {
		pebble.DefaultLogger.Fatalf("cannot write the ledger's database: %v", err)
	}
	pebble.DefaultLogger.Errorf("background error in the ledger's database: %v", err)
}

// openDatabase calls onCorruption whenever a read finds corrupt data. If it is nil, Pebble ends the process.
func openDatabase(fileSystem vfs.FS, directory string, onCorruption func(error)) (*pebble.DB, error) {
	if err := verifyManifestMarker(fileSystem, directory); err != nil {
		return nil, fmt.Errorf("open database %s: %w", directory, err)
	}
	return openWithOptions(directory, newOptions(fileSystem, onCorruption))
}

// optionsHidingFileSystem lists no OPTIONS file. Pebble refuses a database with a damaged one, although it needs none.
type optionsHidingFileSystem struct{ vfs.FS }

func (f optionsHidingFileSystem) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }), err
}

func (f optionsHidingFileSystem) Unwrap() vfs.FS { return f.FS }

// openReadOnlyDatabase returns a database whose reads of corrupt data return an error.
func openReadOnlyDatabase(fileSystem vfs.FS, directory string) (*pebble.DB, error) {
	options := newOptions(optionsHidingFileSystem{fileSystem}, func(error) {})
	options.ReadOnly = true
	return openWithOptions(directory, options)
}

func openWithOptions(directory string, options *pebble.Options) (*pebble.DB, error) {
	database, err := pebble.Open(directory, options)
	// Pebble has no error value for most of the damage that it finds, such as a truncated table. So every error is
	// corruption unless the system refused an access.
	if _, isSystemError := errors.AsType[syscall.Errno](err); errors.Is(err, fs.ErrNotExist) || (err != nil && !isSystemError) {
		err = fmt.Errorf("%w: %w", errCorrupt, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open database %s: %w", directory, err)
	}
	return database, nil
}

func newOptions(fileSystem vfs.FS, onCorruption func(error)) *pebble.Options {
	options := &pebble.Options{
		FS: verifyingFileSystem{fileSystem},
		// From this format on, recovery tells a torn tail of the log from corruption of synced data.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		MemTableSize:       memTableBytes,
		CacheSize:          3 * memTableBytes, // Pebble charges its two memtables to the cache.
		EventListener:      &pebble.EventListener{BackgroundError: handleBackgroundError},
		Logger:             quietLogger{pebble.DefaultLogger},
	}
	if onCorruption != nil {
		options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
			onCorruption(fmt.Errorf("%w: file %s cannot be read", errCorrupt, info.Path))
		}
	}
	return options
}

// buildKey returns prefix, subject and number, so that the keys of one subject sort by number.
func buildKey(prefix byte, subject []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{prefix}, subject...), number)
}

func loadBytes(database pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, ErrNotFound
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return slices.Clone(value), nil
}

func loadJSON(database pebble.Reader, key []byte, value any) error {
	encoded, err := loadBytes(database, key)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return nil
}

func putJSON(writer pebble.Writer, key []byte, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writer.Set(key, encoded, pebble.Sync) // A batch ignores the option until its commit.
}

// parseKeyNumber returns the number in a result of buildKey.
func parseKeyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }
