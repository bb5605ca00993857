package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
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
	// ChainLock keeps the chain that ObserveBlock is given from changing. Run holds it for about 0.1 ms at a time.
	ChainLock sync.Locker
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
	downloadSlots      downloadSlots

	// captures holds the snapshots of the local chain that are not saved yet. Only ObserveBlock uses it.
	captures []*capture
	// unsaved holds at most one final snapshot. A newer one replaces it, so a slow disk builds no backlog.
	unsaved      chan *saveRequest
	unsavedMutex sync.Mutex
}

type capture struct {
	*exchange.Snapshot
	// request is nil until the block is final.
	request *saveRequest
}

type saveRequest struct {
	checkpoint protocol.Checkpoint
	encode     func(io.Writer) error
	// isFinished is set when the request has succeeded, has failed or has been replaced.
	isFinished atomic.Bool
}

// NewService returns a Service over store, with the attestations saved in store's directory.
func NewService(store *Store, options Options) *Service {
	s := &Service{
		store:          store,
		options:        options,
		attestations:   newAttestationTable(),
		requestLimiter: httpserve.NewRateLimiter(requestsPerSecondMax, requestBurstMax),
		unsaved:        make(chan *saveRequest, 1),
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
	s.captures = slices.DeleteFunc(s.captures, func(captured *capture) bool { return captured.isObsolete(chain) })
	for _, captured := range s.captures {
		captured.TrackBlock()
		if captured.request == nil && captured.Checkpoint.Height <= chain.Final().Height {
			encode := func(output io.Writer) error { return captured.EncodeTo(output, s.options.ChainLock) }
			captured.request = s.enqueueSave(captured.Checkpoint, encode)
		}
	}
	// While catching up, skip a snapshot that a later one is certain to replace.
	isSuperseded := ledger.ComputeFinalHeight(ledgerHeight)/s.options.IntervalBlocks > block.Height/s.options.IntervalBlocks
	if s.isDue(block, chain.State().OperationCount()) && !isSuperseded && block.Theft == nil {
		s.captures = append(s.captures, &capture{Snapshot: chain.State().CaptureSnapshot()})
	}
}

// isObsolete reports whether c's save is over, or its block is no longer part of chain.
func (c *capture) isObsolete(chain *replay.Chain) bool {
	if c.request != nil {
		return c.request.isFinished.Load()
	}
	current, _ := chain.GetCheckpoint(c.Checkpoint.Height)
	return current != c.Checkpoint
}

func (s *Service) isDue(block *event.Block, operationCount uint64) bool {
	countBefore := operationCount - uint64(block.OperationCount)
	return block.Height%s.options.IntervalBlocks == 0 ||
		operationCount/s.options.IntervalOperations > countBefore/s.options.IntervalOperations
}

func (s *Service) enqueueSave(checkpoint protocol.Checkpoint, encode func(io.Writer) error) *saveRequest {
	s.unsavedMutex.Lock()
	defer s.unsavedMutex.Unlock()
	select {
	case replaced := <-s.unsaved:
		replaced.isFinished.Store(true)
	default:
	}
	request := &saveRequest{checkpoint: checkpoint, encode: encode}
	s.unsaved <- request
	return request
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
		case request := <-s.unsaved:
			s.saveSnapshot(request)
		}
	}
}

func (s *Service) saveSnapshot(request *saveRequest) {
	defer request.isFinished.Store(true)
	start, logger := time.Now(), s.store.logger.With("height", request.checkpoint.Height)
	stateBytes, err := s.store.saveSnapshot(request.checkpoint, request.encode)
	if err != nil {
		s.Counters.SaveFailures.Add(1)
		logger.Warn("saving a snapshot failed", "error", err)
		return
	}
	s.Counters.Saved.Add(1)
	logger.Info("saved a snapshot", "bytes", stateBytes, "duration", time.Since(start))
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
