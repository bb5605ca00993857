package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/event"
	"github.com/kaldera-market/kaldera/internal/httpserve"
	"github.com/kaldera-market/kaldera/internal/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	attestationsFileName     = "attestations"
	attestationsSaveInterval = 10 * time.Second
)

// Options configures a Service.
type Options struct {
	// A snapshot is due at each multiple of IntervalBlocks, and in each block in which the count of all
	// operations since genesis passes a multiple of IntervalOperations. Both depend only on the chain.
	IntervalBlocks, IntervalOperations uint64
	// HandleSaved is called after each new snapshot, so that the node sends an announcement.
	HandleSaved func()
	// FilterChunk may modify each chunk of a state before it is served. Fault injection uses it.
	FilterChunk func(chunk []byte)
}

// Counters counts a Service's work since it started.
type Counters struct {
	Saved, SaveFailures, Served, Fetched, FetchFailures atomic.Uint64
}

// Service takes, announces, serves and fetches snapshots. Its methods are safe for concurrent use,
// except that only one goroutine may call ObserveBlock.
type Service struct {
	Counters Counters

	store        *Store
	options      Options
	attestations *attestationTable
	// hasNewAttestations is set while the table differs from its file.
	hasNewAttestations atomic.Bool
	requestLimiter     *httpserve.RateLimiter
	downloadSlots      *semaphore.Weighted

	// captures holds the snapshots of blocks that are not final yet, in ascending order.
	captures []capture
	// unsaved holds at most one final snapshot. A newer one replaces it, so a slow disk costs no memory.
	unsaved      chan capture
	unsavedMutex sync.Mutex
}

type capture struct {
	checkpoint protocol.Checkpoint
	encode     func() []byte
}

// NewService returns a Service over store, with the attestations saved in store's directory.
func NewService(store *Store, options Options) *Service {
	s := &Service{
		store:          store,
		options:        options,
		attestations:   newAttestationTable(),
		requestLimiter: httpserve.NewRateLimiter(requestsPerSecondMax, requestBurstMax),
		downloadSlots:  semaphore.NewWeighted(concurrentDownloadsMax),
		unsaved:        make(chan capture, 1),
	}
	if err := s.attestations.loadFile(s.getAttestationsPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		store.logger.Warn("ignoring the saved snapshot attestations", "error", err)
	}
	return s
}

// ObserveBlock captures the state if a snapshot is due at block, which is the head of chain, and passes
// the captures that became final to Run. It only reads chain.
func (s *Service) ObserveBlock(chain *replay.Chain, block *event.Block, ledgerHeight uint64) {
	s.store.removeConflicting(chain.Final())
	var remaining []capture
	for _, captured := range s.captures {
		current, _ := chain.GetCheckpoint(captured.checkpoint.Height)
		switch {
		case current != captured.checkpoint: // A fork replaced the block.
		case current.Height <= chain.Final().Height:
			s.enqueueSave(captured)
		default:
			remaining = append(remaining, captured)
		}
	}
	s.captures = remaining
	// While catching up, skip a snapshot that a later one is certain to replace.
	isSuperseded := ledger.ComputeFinalHeight(ledgerHeight)/s.options.IntervalBlocks > block.Height/s.options.IntervalBlocks
	if s.isDue(block, chain.State().OperationCount()) && !isSuperseded && block.Theft == nil {
		s.captures = append(s.captures, capture{block.Checkpoint, chain.CaptureSnapshot().Encode})
	}
}

func (s *Service) isDue(block *event.Block, operationCount uint64) bool {
	countBefore := operationCount - uint64(block.OperationCount)
	return block.Height%s.options.IntervalBlocks == 0 ||
		operationCount/s.options.IntervalOperations > countBefore/s.options.IntervalOperations
}

func (s *Service) enqueueSave(captured capture) {
	s.unsavedMutex.Lock()
	defer s.unsavedMutex.Unlock()
	select {
	case <-s.unsaved:
	default:
	}
	s.unsaved <- captured
}

// Run encodes and saves snapshots, and saves attestations, until ctx ends. A failure is logged and skipped.
func (s *Service) Run(ctx context.Context) {
	defer s.saveAttestations()
	ticker := time.NewTicker(attestationsSaveInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.saveAttestations()
		case captured := <-s.unsaved:
			s.saveCapture(captured)
		}
	}
}

func (s *Service) saveCapture(captured capture) {
	start := time.Now()
	state := captured.encode()
	logger := s.store.logger.With("height", captured.checkpoint.Height, "bytes", len(state))
	if err := s.store.saveSnapshot(captured.checkpoint, state); err != nil {
		s.Counters.SaveFailures.Add(1)
		logger.Warn("saving a snapshot failed", "error", err)
		return
	}
	s.Counters.Saved.Add(1)
	logger.Info("saved a snapshot", "duration", time.Since(start))
	s.options.HandleSaved()
}

func (s *Service) saveAttestations() {
	if !s.hasNewAttestations.Swap(false) {
		return
	}
	if err := s.attestations.saveFile(s.getAttestationsPath()); err != nil {
		s.store.logger.Warn("saving snapshot attestations failed", "error", err)
	}
}

func (s *Service) getAttestationsPath() string {
	return filepath.Join(s.store.directory, attestationsFileName)
}

// SignAnnouncement returns the message by which key attests the stored snapshots, or nil if there are none.
func (s *Service) SignAnnouncement(key *ledger.PrivateKey) []byte {
	var attestations []protocol.Attestation
	for _, checkpoint := range s.store.ListCheckpoints() {
		attestations = append(attestations, protocol.SignCheckpoint(s.store.genesis.ChainID, checkpoint, key))
	}
	if len(attestations) == 0 {
		return nil
	}
	s.attestations.addAttestations(attestations)
	return encodeAttestations(attestations[:min(len(attestations), retainedCount)])
}

// HandleAnnouncement records the result of an authenticated peer's SignAnnouncement.
func (s *Service) HandleAnnouncement(sender ledger.PublicKey, message []byte) error {
	attestations, err := decodeAttestations(message, retainedCount)
	if err != nil {
		return fmt.Errorf("decode snapshot announcement: %w", err)
	}
	for _, attestation := range attestations {
		if attestation.Key != sender {
			return fmt.Errorf("snapshot announcement of %s names another key, %s", sender, attestation.Key)
		}
	}
	s.attestations.addAttestations(attestations)
	s.hasNewAttestations.Store(true)
	return nil
}
