package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/protocol"
)

// retainedCount is the number of snapshots kept. The newest may not have a majority's attestations
// yet, and the one before it may be damaged.
const retainedCount = 3

// fileNamePattern matches snapshot files and the temporary files of interrupted writes.
var fileNamePattern = regexp.MustCompile(`^\.?[0-9]+\.snapshot`)

// Store is a directory of snapshots of final blocks. It is safe for concurrent use, and holds no lock
// during I/O, so ListCheckpoints never waits for the disk.
type Store struct {
	directory string
	genesis   *protocol.Genesis
	logger    *slog.Logger

	mutex   sync.Mutex
	headers map[uint64]fileHeader
}

// OpenStore indexes directory and removes incomplete files. A missing or unreadable directory gives an empty Store.
func OpenStore(directory string, genesis *protocol.Genesis, logger *slog.Logger) *Store {
	s := &Store{directory: directory, genesis: genesis, logger: logger, headers: map[uint64]fileHeader{}}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("listing snapshots failed", "error", err)
	}
	for _, entry := range entries {
		if !fileNamePattern.MatchString(entry.Name()) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		if err := s.indexFile(path); err != nil {
			logger.Warn("removing an invalid snapshot", "path", path, "error", err)
			s.removeFile(path)
		}
	}
	return s
}

func (s *Store) indexFile(path string) error {
	file, header, err := openFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if expected := s.getPath(header.Checkpoint.Height); path != expected {
		return fmt.Errorf("file name is not %s", filepath.Base(expected))
	}
	s.headers[header.Checkpoint.Height] = header
	return nil
}

// LoadChain returns the chain of the newest valid snapshot at or below heightMax, or else of genesis.
// It removes each invalid snapshot that it finds.
func (s *Store) LoadChain(heightMax uint64) (*replay.Chain, error) {
	for _, checkpoint := range s.ListCheckpoints() {
		if checkpoint.Height > heightMax {
			continue
		}
		chain, err := loadFile(s.getPath(checkpoint.Height), s.genesis)
		if err == nil {
			return chain, nil
		}
		s.logger.Warn("removing an invalid snapshot", "height", checkpoint.Height, "error", err)
		s.removeSnapshot(checkpoint.Height)
	}
	return replay.New(s.genesis)
}

// ListCheckpoints returns the checkpoint of each snapshot, newest first.
func (s *Store) ListCheckpoints() []protocol.Checkpoint {
	var checkpoints []protocol.Checkpoint
	for _, header := range s.listHeaders() {
		checkpoints = append(checkpoints, header.Checkpoint)
	}
	return checkpoints
}

func (s *Store) listHeaders() []fileHeader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.headers), func(a, b fileHeader) int {
		return cmp.Compare(b.Checkpoint.Height, a.Checkpoint.Height)
	})
}

// saveSnapshot adds a snapshot and removes the oldest ones above retainedCount.
func (s *Store) saveSnapshot(checkpoint protocol.Checkpoint, encode func(io.Writer) error) (stateBytes uint64, err error) {
	header, err := saveFile(s.getPath(checkpoint.Height), checkpoint, encode)
	if err != nil {
		return 0, err
	}
	s.mutex.Lock()
	s.headers[checkpoint.Height] = header
	s.mutex.Unlock()
	for index, stored := range s.ListCheckpoints() {
		if index >= retainedCount {
			s.removeSnapshot(stored.Height)
		}
	}
	return header.StateBytes, nil
}

// removeConflicting removes a snapshot at final.Height that has other hashes. It was taken of a
// corrupt state, and a restart would bring that state back.
func (s *Store) removeConflicting(final protocol.Checkpoint) {
	s.mutex.Lock()
	header, found := s.headers[final.Height]
	s.mutex.Unlock()
	if found && header.Checkpoint != final {
		s.logger.Warn("removing a snapshot that conflicts with the replayed state", "height", final.Height)
		s.removeSnapshot(final.Height)
	}
}

func (s *Store) removeSnapshot(height uint64) {
	s.mutex.Lock()
	delete(s.headers, height)
	s.mutex.Unlock()
	s.removeFile(s.getPath(height))
}

func (s *Store) removeFile(path string) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("removing a snapshot failed", "error", err)
	}
}

func (s *Store) getPath(height uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%012d.snapshot", height))
}
