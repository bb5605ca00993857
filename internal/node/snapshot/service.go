package snapshot

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Options configures a Service.
type Options struct {
	// ChainLock keeps the chain that ObserveBlock is given from changing. Run holds it for about 0.1 ms at a time.
	ChainLock sync.Locker
	// IsElected, unless nil, reports whether a peer's key belongs to an elected operator.
	IsElected func(ledger.PublicKey) bool
}

// Counters counts a Service's work since it started.
type Counters struct {
	Saved, SaveFailures, Served, Fetched, FetchFailures atomic.Uint64
}

// Service takes, serves and fetches snapshots. Its methods are safe for concurrent use, except that only one
// goroutine may call ObserveBlock.
type Service struct {
	Counters Counters

	store          *Store
	requestLimiter *httpserve.RateLimiter
	isElected      func(ledger.PublicKey) bool
	// Candidates and the public have their own slots, so they cannot keep a signer from recovering.
	peerSlots, candidateSlots, publicSlots downloadSlots

	*captureQueue
	// Only ObserveBlock uses schedule.
	schedule            schedule
	unsavedCertificates chan prover.Certificate
}

// NewService returns a Service over store.
func NewService(store *Store, options Options) *Service {
	return &Service{
		store:               store,
		isElected:           options.IsElected,
		captureQueue:        newCaptureQueue(options.ChainLock),
		requestLimiter:      httpserve.NewRateLimiter(requestsPerSecondMax, requestBurstMax),
		unsavedCertificates: make(chan prover.Certificate, retainedCount),
	}
}

// ObserveBlock captures the head of chain if a snapshot is due there. It passes the captures that became final to
// Run, and certificate too if it covers a snapshot. It only reads chain.
func (s *Service) ObserveBlock(chain *replay.Chain, certificate prover.Certificate, ledgerHeight uint64) {
	s.store.removeConflicting(chain.Final())
	s.trackBlock(chain)
	if slices.ContainsFunc(certificate.Checkpoints, s.hasSnapshot) {
		s.enqueueCertificate(certificate)
	}
	isDue := s.schedule.advanceTo(chain.State(), ledgerHeight)
	if isDue && chain.State().Theft() == nil {
		s.captureHead(chain)
	}
}

func (s *Service) hasSnapshot(checkpoint protocol.Checkpoint) bool {
	return slices.ContainsFunc(s.captures, func(captured *capture) bool { return captured.Checkpoint == checkpoint }) ||
		slices.Contains(s.store.ListCheckpoints(), checkpoint)
}

func (s *Service) enqueueCertificate(certificate prover.Certificate) {
	select {
	case s.unsavedCertificates <- certificate:
	default: // The disk is several snapshots behind.
	}
}

// Run encodes and saves snapshots and their certificates until ctx ends. A failure is logged and skipped.
func (s *Service) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-s.unsaved:
			s.saveSnapshot(request)
		case certificate := <-s.unsavedCertificates:
			s.saveCertificate(certificate)
		}
	}
}

func (s *Service) saveSnapshot(request *saveRequest) {
	defer request.isFinished.Store(true)
	start := time.Now()
	logger := s.store.logger.With("height", request.checkpoint.Height)
	s.store.saveVoidedBallots(s.store.getPath(request.checkpoint.Height), request, fileio.Save)
	stateBytes, err := s.store.saveSnapshot(request.checkpoint, request.encode)
	if err != nil && request.isAbandoned.Load() {
		logger.Info("abandoned a snapshot for lack of processor time")
		return
	}
	if err != nil {
		s.Counters.SaveFailures.Add(1)
		logger.Warn("saving a snapshot failed", "error", err)
		return
	}
	s.Counters.Saved.Add(1)
	logger.Info("saved a snapshot", "bytes", stateBytes, "duration", time.Since(start))
}

// saveCertificate first saves the queued snapshot, which certificate may cover.
func (s *Service) saveCertificate(certificate prover.Certificate) {
	select {
	case request := <-s.unsaved:
		s.saveSnapshot(request)
	default:
	}
	if err := s.store.saveCertificate(certificate); err != nil {
		s.Counters.SaveFailures.Add(1)
		s.store.logger.Warn("saving a snapshot's certificate failed", "error", err)
	}
}
