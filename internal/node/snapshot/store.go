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
	"strings"
	"sync"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/protocol"
)

// retainedCount is the number of snapshots kept, since any one may be damaged. The newest one with a
// certificate is kept too.
const retainedCount = 3

// fileNamePattern matches snapshots, their voided ballots, certificates, the temporary files of interrupted writes, and the
// attestations that earlier releases stored.
var fileNamePattern = regexp.MustCompile(`^(\.?[0-9]+\.(snapshot|certificate)|\.` + progressFileName + `|\.?attestations)`)

// Store is a directory of snapshots of final blocks. It is safe for concurrent use.
type Store struct {
	directory string
	genesis   *protocol.Genesis
	logger    *slog.Logger

	// mutex guards snapshots and is never held during I/O, so ListCheckpoints never waits for the disk.
	mutex     sync.Mutex
	snapshots map[uint64]api.Snapshot

	verification verification
}

// OpenStore indexes directory and removes incomplete files. A missing or unreadable directory gives an empty Store.
func OpenStore(directory string, genesis *protocol.Genesis, logger *slog.Logger) *Store {
	s := &Store{directory: directory, genesis: genesis, logger: logger, snapshots: map[uint64]api.Snapshot{}}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("listing snapshots failed", "error", err)
	}
	// In descending order of names, a snapshot precedes its certificate.
	for _, entry := range slices.Backward(entries) {
		if !fileNamePattern.MatchString(entry.Name()) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		if err := s.indexFile(path); isAccessError(err) {
			logger.Warn("skipping an unreadable file", "path", path, "error", err)
		} else if err != nil {
			logger.Warn("removing an invalid or obsolete file", "path", path, "error", err)
			s.removeFile(path)
		}
	}
	s.resumeVerification()
	return s
}

// isAccessError reports whether the system has refused to read a file that exists, which may be intact.
func isAccessError(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && !errors.Is(err, fs.ErrNotExist)
}

func (s *Store) indexFile(path string) error {
	if filepath.Ext(path) == certificateExtension {
		return s.indexCertificate(path)
	}
	if snapshotPath, isBallotsFile := strings.CutSuffix(path, ballotsSuffix); isBallotsFile {
		_, err := os.Stat(snapshotPath)
		return err
	}
	file, header, err := openFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if expected := s.getPath(header.Checkpoint.Height); path != expected {
		return fmt.Errorf("file name is not %s", filepath.Base(expected))
	}
	s.addSnapshot(header)
	return nil
}

// LoadChain returns the chain of the newest valid snapshot at or below heightMax, or else of genesis.
// It removes each invalid snapshot that it finds.
func (s *Store) LoadChain(heightMax uint64) (*replay.Chain, error) {
	return s.loadFirstValid(s.listSnapshots(), heightMax)
}

// LoadCertifiedChain is LoadChain for the snapshots on which the node's own replay and custody's signers agree.
// Neither a local corruption nor a lie of the signers can have caused those.
func (s *Store) LoadCertifiedChain(heightMax uint64) (*replay.Chain, error) {
	if s.CountUnverifiedBlocks() > 0 {
		return replay.New(s.genesis)
	}
	return s.loadFirstValid(s.listCertified(), heightMax)
}

func (s *Store) loadFirstValid(snapshots []api.Snapshot, heightMax uint64) (*replay.Chain, error) {
	for _, stored := range snapshots {
		if stored.Height > heightMax {
			continue
		}
		chain, err := s.loadWithVoidedBallots(s.getPath(stored.Height))
		if err == nil {
			return chain, nil
		}
		if isAccessError(err) {
			s.logger.Warn("skipping an unreadable snapshot", "height", stored.Height, "error", err)
			continue
		}
		s.logger.Warn("removing an invalid snapshot", "height", stored.Height, "error", err)
		s.removeSnapshot(stored.Height)
	}
	return replay.New(s.genesis)
}

// ListCheckpoints returns the checkpoint of each snapshot, newest first.
func (s *Store) ListCheckpoints() []protocol.Checkpoint {
	var checkpoints []protocol.Checkpoint
	for _, stored := range s.listSnapshots() {
		checkpoints = append(checkpoints, stored.Checkpoint)
	}
	return checkpoints
}

func (s *Store) listSnapshots() []api.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.snapshots), compareNewestFirst)
}

// GetStateBytesMax returns the size of the largest stored state, or 0 if there is none.
func (s *Store) GetStateBytesMax() (stateBytesMax uint64) {
	for _, stored := range s.listSnapshots() {
		stateBytesMax = max(stateBytesMax, stored.StateBytes)
	}
	return stateBytesMax
}

func compareNewestFirst(a, b api.Snapshot) int { return cmp.Compare(b.Height, a.Height) }

func (s *Store) saveSnapshot(checkpoint protocol.Checkpoint, encode func(io.Writer) error) (stateBytes uint64, err error) {
	if err := s.createProgressFile(); err != nil {
		return 0, err
	}
	header, err := saveFile(s.getPath(checkpoint.Height), checkpoint, encode)
	if err != nil {
		return 0, err
	}
	s.addSnapshot(header)
	s.pruneSnapshots()
	return header.StateBytes, nil
}

// addSnapshot keeps the certificate of a snapshot that a replay has saved again.
func (s *Store) addSnapshot(header fileHeader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height := header.Checkpoint.Height; s.snapshots[height].Checkpoint != header.Checkpoint {
		s.snapshots[height] = api.Snapshot{Checkpoint: header.Checkpoint, StateBytes: header.StateBytes}
	}
}

func (s *Store) pruneSnapshots() {
	snapshots := s.listSnapshots()
	certifiedIndex := slices.IndexFunc(snapshots, isCertified)
	for index, stored := range snapshots {
		if index >= retainedCount && index != certifiedIndex {
			s.removeSnapshot(stored.Height)
		}
	}
}

// removeConflicting removes a snapshot at final.Height that has other hashes. It was taken of a
// corrupt state, and a restart would bring that state back.
func (s *Store) removeConflicting(final protocol.Checkpoint) {
	s.mutex.Lock()
	stored, found := s.snapshots[final.Height]
	s.mutex.Unlock()
	if found && stored.Checkpoint != final {
		s.logger.Warn("removing a snapshot that conflicts with the replayed state", "height", final.Height)
		s.removeSnapshot(final.Height)
	}
}

func (s *Store) removeSnapshot(height uint64) {
	s.mutex.Lock()
	delete(s.snapshots, height)
	s.mutex.Unlock()
	s.removeFile(s.getPath(height))
	s.removeFile(s.getPath(height) + ballotsSuffix)
	s.removeFile(s.getCertificatePath(height))
}

func (s *Store) removeFile(path string) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("removing a snapshot failed", "error", err)
	}
}

func (s *Store) getPath(height uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%012d.snapshot", height))
}

func (s *Store) getCertificatePath(height uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%012d%s", height, certificateExtension))
}
