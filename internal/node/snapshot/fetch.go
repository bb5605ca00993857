package snapshot

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// downloadSetupTime is what a download may take, for the handshake and TCP's slow start, beyond its size at the
// required rate.
const downloadSetupTime = 3 * time.Second

// downloadRatesMin are in bytes a second. Every candidate is tried at one rate before any is tried at the next, so
// a source that sends slowly delays a fetch by little more than an honest one would need.
var downloadRatesMin = [...]uint64{8 << 20, 1 << 20, 128 << 10}

// ErrUnavailable means that no source served a snapshot that is high enough, certified and valid.
var ErrUnavailable = errors.New("no usable snapshot is available")

// FetchRequest says where to look for a snapshot and which ones are useful.
type FetchRequest struct {
	// Sources are all asked at once.
	Sources []Source
	// GetHeightMin returns the lowest useful height, which rises while the caller replays.
	GetHeightMin func() uint64
	// Ledger is required on an EVM chain. It is the node's own deriver, in whose blocks a certificate is checked.
	Ledger proof.BlockSource
	// CheckEpoch, unless nil, returns an error for the header of a certificate's block that the ledger may have lost.
	CheckEpoch func(context.Context, ledger.Header) error
	// RestoreLock is held while a state is decoded and hashed, and never while waiting for a source.
	RestoreLock sync.Locker
}

// FetchChain downloads the newest snapshot whose state hash custody has published, trying one source after
// another. It queues the snapshot to be saved locally and to be verified by replay.
func (s *Service) FetchChain(ctx context.Context, request FetchRequest) (*replay.Chain, error) {
	return s.fetchChain(ctx, request, stateGrowthBytesMax)
}

// fetchChain tries the offers that exceed the median size by over excessBytesMax only after all others have failed.
func (s *Service) fetchChain(ctx context.Context, request FetchRequest, excessBytesMax uint64) (*replay.Chain, error) {
	plausible, oversized := rankCandidates(s.collectAnswers(ctx, &request), excessBytesMax)
	chain, err := s.fetchFirstValid(ctx, &request, plausible)
	// A source whose snapshot is too old was not tried, so nothing refutes its size.
	isUntried := func(c candidate) bool { return c.Height < request.GetHeightMin() }
	if errors.Is(err, ErrUnavailable) && !slices.ContainsFunc(plausible, isUntried) {
		return s.fetchFirstValid(ctx, &request, oversized)
	}
	return chain, err
}

func (s *Service) fetchFirstValid(ctx context.Context, request *FetchRequest, candidates []candidate) (*replay.Chain, error) {
	for _, rateMin := range downloadRatesMin {
		var slowCandidates []candidate
		for _, candidate := range candidates {
			if candidate.Height < request.GetHeightMin() {
				break
			}
			chain, err := s.fetchCandidate(ctx, request, candidate, rateMin)
			if err == nil || ctx.Err() != nil {
				return chain, err
			}
			s.Counters.FetchFailures.Add(1)
			s.store.logger.Warn("rejected a snapshot", "source", candidate.source.name, "height", candidate.Height, "error", err)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				slowCandidates = append(slowCandidates, candidate)
			}
		}
		candidates = slowCandidates
	}
	return nil, ErrUnavailable
}

func (s *Service) fetchCandidate(ctx context.Context, request *FetchRequest, c candidate, rateMin uint64) (*replay.Chain, error) {
	start := time.Now()
	certificate, err := c.source.downloadResource(ctx, Resource{PartCertificate, c.Height}, c.CertificateBytes, rateMin)
	if err != nil {
		return nil, err
	}
	certifying, err := verifyCertificate(ctx, proof.NewVerifier(s.store.genesis).WithDeriver(request.Ledger), c.Checkpoint, certificate)
	if err != nil {
		return nil, err
	}
	if request.CheckEpoch != nil {
		if err := request.CheckEpoch(ctx, certifying); err != nil {
			return nil, err
		}
	}
	state, err := c.source.downloadResource(ctx, Resource{PartState, c.Height}, c.StateBytes, rateMin)
	if err != nil {
		return nil, err
	}
	downloadDuration := time.Since(start)
	request.RestoreLock.Lock()
	defer request.RestoreLock.Unlock()
	chain, err := restoreChain(s.store.genesis, c.Checkpoint, state)
	if err != nil {
		return nil, err
	}
	s.Counters.Fetched.Add(1)
	s.store.logger.Info("fetched a snapshot", "source", c.source.name, "height", c.Height,
		"bytes", len(state), "download", downloadDuration, "duration", time.Since(start))
	s.storeFetched(c.Checkpoint, state, certificate)
	return chain, nil
}

func (s *Service) storeFetched(checkpoint protocol.Checkpoint, state, certificate []byte) {
	s.store.verification.setTarget(checkpoint)
	s.enqueueSave(&saveRequest{checkpoint: checkpoint, encode: func(output io.Writer) error {
		_, err := output.Write(state)
		return err
	}})
	s.enqueueCertificate(prover.Certificate{
		Checkpoints: []protocol.Checkpoint{checkpoint},
		Encode:      func(uint64) ([]byte, error) { return certificate, nil },
	})
}

// downloadResource fails with os.ErrDeadlineExceeded as soon as the transfer falls behind rateMin.
func (s Source) downloadResource(ctx context.Context, resource Resource, sizeBytes, rateMin uint64) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline := time.Now().Add(downloadSetupTime)
	timer := time.AfterFunc(downloadSetupTime, func() { cancel(os.ErrDeadlineExceeded) })
	defer timer.Stop()
	input, err := s.open(ctx, resource)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer input.Close()
	content := make([]byte, sizeBytes)
	for chunk := range slices.Chunk(content, ChunkBytes) {
		deadline = deadline.Add(time.Duration(len(chunk)) * time.Second / time.Duration(rateMin))
		timer.Reset(time.Until(deadline))
		if _, err := io.ReadFull(input, chunk); err != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
	return content, nil
}
