package snapshot

import (
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

// progressFileName exists while the stored snapshots depend on blocks that the node skipped. It holds a snapshot of
// the node's own replay. If it is empty or damaged, that replay starts at genesis.
const progressFileName = "verification"

// verification is the progress of the replay of skipped blocks.
type verification struct {
	// target is the state that the replay must reproduce, or nil. targetSignal reports a new one.
	target       atomic.Pointer[protocol.Checkpoint]
	targetSignal wait.Signal
	height       atomic.Uint64
	// fileMutex orders the creation and the removal of the progress file.
	fileMutex sync.Mutex
}

func (v *verification) setTarget(target protocol.Checkpoint) {
	v.target.Store(&target)
	v.targetSignal.Send()
}

// CountUnverifiedBlocks returns the number of skipped blocks that the node has yet to replay.
func (s *Store) CountUnverifiedBlocks() uint64 {
	target := s.verification.target.Load()
	if target == nil {
		return 0
	}
	// The last block counts until it is final and compared.
	return target.Height - min(s.verification.height.Load(), target.Height-1)
}

func (s *Store) resumeVerification() {
	s.verification.targetSignal = wait.NewSignal()
	if _, err := os.Stat(s.getProgressPath()); err != nil {
		return
	}
	// No checksum covers a header's hashes. Loading removes the snapshots whose state does not have them.
	_, _ = s.LoadChain(math.MaxUint64) // It fails only for an invalid genesis, which the caller's own load reports.
	if checkpoints := s.ListCheckpoints(); len(checkpoints) > 0 {
		s.verification.setTarget(checkpoints[0])
	} else {
		s.removeFile(s.getProgressPath())
	}
}

// createProgressFile precedes each save. So when it creates the file, every stored snapshot is from the own replay.
func (s *Store) createProgressFile() error {
	s.verification.fileMutex.Lock()
	defer s.verification.fileMutex.Unlock()
	if _, err := os.Stat(s.getProgressPath()); err == nil || s.verification.target.Load() == nil {
		return nil
	}
	for _, checkpoint := range s.ListCheckpoints() {
		if err := os.Link(s.getPath(checkpoint.Height), s.getProgressPath()); err == nil {
			return fileio.SyncDirectory(s.directory)
		}
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	return s.resetProgress()
}

func (s *Store) resetProgress() error { return fileio.Save(s.getProgressPath(), nil, 0o600) }

func (s *Store) loadProgress() (*replay.Chain, error) {
	if err := s.createProgressFile(); err != nil {
		s.logger.Warn("saving the progress of the verification failed", "error", err)
	}
	if chain, err := LoadFile(s.getProgressPath(), s.genesis); err == nil {
		return chain, nil
	}
	return replay.New(s.genesis)
}

func (s *Store) saveProgress(chain *replay.Chain) {
	if err := saveChain(s.getProgressPath(), chain); err != nil {
		s.logger.Warn("saving the progress of the verification failed", "error", err)
	}
}

// finishVerification reports whether target was still the newest one.
func (s *Store) finishVerification(target *protocol.Checkpoint) bool {
	s.verification.fileMutex.Lock()
	defer s.verification.fileMutex.Unlock()
	isNewest := s.verification.target.CompareAndSwap(target, nil)
	if isNewest {
		s.removeFile(s.getProgressPath())
	}
	return isNewest
}

func (s *Store) getProgressPath() string { return filepath.Join(s.directory, progressFileName) }
