package snapshot

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	resumeIntervalMs = 6 * ledger.SecondMs
	// resumePauseFactor times the duration of a save passes before the next one.
	resumePauseFactor = 50
	// resumePauseMax matters after a save that has waited for settlement.
	resumePauseMax = 2 * time.Minute
)

// ResumePoints keeps a private snapshot of a very recent block, so that a node that replays slowly does not
// fall back to its last regular snapshot when it restarts.
//
// Each is a new file that is never synced and is soon removed, so it need not leave the page cache.
// It survives the end of the process. After a power loss it may fail its checksum.
type ResumePoints struct {
	*captureQueue
	store     *Store
	directory string
	// pauseEnd is the time before which Run saves nothing.
	pauseEnd time.Time
}

// NewResumePoints returns the resume points in directory. chainLock is as in Options.
func NewResumePoints(directory string, store *Store, chainLock sync.Locker) *ResumePoints {
	return &ResumePoints{captureQueue: newCaptureQueue(chainLock), store: store, directory: directory}
}

// ObserveBlock must follow each block, which is the head of chain, on one goroutine. A state that depends on
// a fetched snapshot is captured only once it is verified.
func (p *ResumePoints) ObserveBlock(chain *replay.Chain, block *event.Block, isLive bool) {
	p.trackBlock(chain)
	isDue := isLive && block.Height%p.store.genesis.Profile().CountBlocks(resumeIntervalMs) == 0 && block.OperationCount <= SmallBlockOperationsMax
	if isDue && block.Theft == nil && p.store.CountUnverifiedBlocks() == 0 {
		p.captureHead(chain)
	}
}

// Run saves the captured blocks that become final, until ctx ends.
func (p *ResumePoints) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-p.unsaved:
			p.saveUnlessPaused(request)
		}
	}
}

func (p *ResumePoints) saveUnlessPaused(request *saveRequest) {
	defer request.isFinished.Store(true)
	start := time.Now()
	if start.Before(p.pauseEnd) {
		return
	}
	if err := p.replaceFile(request); err != nil {
		p.store.logger.Debug("saving a resume point failed", "error", err)
	}
	p.pauseEnd = start.Add(min(resumePauseFactor*time.Since(start), resumePauseMax))
}

func (p *ResumePoints) replaceFile(request *saveRequest) error {
	if err := os.MkdirAll(p.directory, 0o700); err != nil {
		return err
	}
	obsoletePaths := p.listPaths()
	file, err := os.CreateTemp(p.directory, "*.snapshot")
	if err != nil {
		return err
	}
	p.store.saveVoidedBallots(file.Name(), request, os.WriteFile)
	_, err = writeSnapshot(file, request.checkpoint, request.encode)
	if err != nil {
		obsoletePaths = []string{file.Name(), file.Name() + ballotsSuffix}
	}
	for _, path := range obsoletePaths {
		p.store.removeFile(path)
	}
	return errors.Join(err, file.Close())
}

func (p *ResumePoints) listPaths() (paths []string) {
	entries, _ := os.ReadDir(p.directory) // A missing directory has no files.
	for _, entry := range entries {
		paths = append(paths, filepath.Join(p.directory, entry.Name()))
	}
	return paths
}

// FindNewest returns the height of the newest complete resume point, or 0, and its path.
func (p *ResumePoints) FindNewest() (height uint64, newestPath string) {
	for _, path := range p.listPaths() {
		file, header, err := openFile(path)
		if err != nil {
			continue
		}
		_ = file.Close()
		if header.Checkpoint.Height > height {
			height = header.Checkpoint.Height
			newestPath = path
		}
	}
	return height, newestPath
}

// LoadChain returns the chain of the resume point at path. It must precede Run, which replaces that file.
func (p *ResumePoints) LoadChain(path string) (*replay.Chain, error) {
	return p.store.loadWithVoidedBallots(path)
}
