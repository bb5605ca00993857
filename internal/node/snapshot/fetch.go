package snapshot

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/protocol"
)

// downloadSetupTime is what a download may take, for the handshake and TCP's slow start, beyond its size at the
// required rate.
const downloadSetupTime = 3 * time.Second

// downloadRatesMin are in bytes a second. Every candidate is tried at one rate before any is tried at the next, so
// a peer that sends slowly delays a fetch by little more than an honest one would need.
var downloadRatesMin = [...]uint64{8 << 20, 1 << 20, 128 << 10}

// ErrUnavailable means that no endpoint served a snapshot that is high enough, attested and valid.
var ErrUnavailable = errors.New("no usable snapshot is available")

// FetchRequest says where to look for a snapshot and which ones are acceptable.
type FetchRequest struct {
	// Endpoints are all asked at once.
	Endpoints []string
	// OpenStream connects to an endpoint's ServeStream. The stream must close when ctx ends.
	OpenStream func(ctx context.Context, endpoint string) (net.Conn, error)
	// GetHeightMin returns the lowest useful height, which rises while the caller replays.
	GetHeightMin func() uint64
	// VerifyAttestations returns nil if a majority of the weight signed checkpoint.
	VerifyAttestations func(checkpoint protocol.Checkpoint, attestations []protocol.Attestation) error
	// RestoreLock is held while a state is decoded and hashed, and never while waiting for a peer.
	RestoreLock sync.Locker
}

// FetchChain downloads the newest acceptable snapshot, trying one endpoint after another until the
// content matches the attested hash, and queues it to be saved locally.
func (s *Service) FetchChain(ctx context.Context, request FetchRequest) (*replay.Chain, error) {
	candidates := selectCandidates(s.collectAnswers(ctx, &request))
	for _, rateMin := range downloadRatesMin {
		var slowCandidates []candidate
		for _, candidate := range candidates {
			if candidate.checkpoint.Height < request.GetHeightMin() {
				break
			}
			chain, err := s.fetchCandidate(ctx, &request, candidate, rateMin)
			if err == nil || ctx.Err() != nil {
				return chain, err
			}
			s.Counters.FetchFailures.Add(1)
			s.store.logger.Warn("rejected a peer's snapshot", "endpoint", candidate.endpoint,
				"height", candidate.checkpoint.Height, "error", err)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				slowCandidates = append(slowCandidates, candidate)
			}
		}
		candidates = slowCandidates
	}
	return nil, ErrUnavailable
}

func (s *Service) fetchCandidate(
	ctx context.Context, request *FetchRequest, candidate candidate, rateMin uint64,
) (*replay.Chain, error) {
	start := time.Now()
	state, err := downloadState(ctx, request, candidate, rateMin)
	if err != nil {
		return nil, err
	}
	downloadDuration := time.Since(start)
	request.RestoreLock.Lock()
	defer request.RestoreLock.Unlock()
	chain, err := restoreChain(s.store.genesis, candidate.checkpoint, state)
	if err != nil {
		return nil, err
	}
	s.Counters.Fetched.Add(1)
	s.store.logger.Info("fetched a snapshot", "endpoint", candidate.endpoint, "height", candidate.checkpoint.Height,
		"bytes", len(state), "download", downloadDuration, "duration", time.Since(start))
	s.enqueueSave(candidate.checkpoint, func(output io.Writer) error {
		_, err := output.Write(state)
		return err
	})
	return chain, nil
}

// downloadState fails with os.ErrDeadlineExceeded as soon as the transfer falls behind rateMin.
func downloadState(ctx context.Context, request *FetchRequest, candidate candidate, rateMin uint64) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := time.Now().Add(downloadSetupTime)
	stream, err := sendRequest(ctx, request, candidate.endpoint, candidate.checkpoint.Height, deadline)
	if err != nil {
		return nil, err
	}
	state := make([]byte, candidate.stateBytes)
	for chunk := range slices.Chunk(state, chunkBytes) {
		deadline = deadline.Add(time.Duration(len(chunk)) * time.Second / time.Duration(rateMin))
		if err := stream.SetDeadline(deadline); err != nil {
			return nil, err
		}
		if _, err := io.ReadFull(stream, chunk); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// sendRequest sets deadline before the first write, which performs the handshake.
func sendRequest(
	ctx context.Context, request *FetchRequest, endpoint string, height uint64, deadline time.Time,
) (net.Conn, error) {
	stream, err := request.OpenStream(ctx, endpoint)
	if err == nil {
		err = stream.SetDeadline(deadline)
	}
	if err == nil {
		_, err = stream.Write(peer.AppendFrame(nil, encodeRequest(height)))
	}
	return stream, err
}
