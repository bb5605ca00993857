package snapshot

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/peer"
	"github.com/kaldera-market/kaldera/internal/replay"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	offersTimeout = 3 * time.Second
	// offersGracePeriod is how long the first usable offer waits for a newer one from a slower peer.
	offersGracePeriod = 300 * time.Millisecond
)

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

// candidate is an offer with verified attestations.
type candidate struct {
	offer
	endpoint string
}

// FetchChain downloads the newest acceptable snapshot, trying one endpoint after another until the
// content matches the attested hash, and queues it to be saved locally.
func (s *Service) FetchChain(ctx context.Context, request FetchRequest) (*replay.Chain, error) {
	for _, candidate := range s.collectCandidates(ctx, &request) {
		if candidate.checkpoint.Height < request.GetHeightMin() {
			break
		}
		start := time.Now()
		logger := s.store.logger.With("endpoint", candidate.endpoint, "height", candidate.checkpoint.Height)
		state, err := downloadState(ctx, &request, candidate)
		downloadDuration := time.Since(start)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		var chain *replay.Chain
		if err == nil {
			request.RestoreLock.Lock()
			chain, err = restoreChain(s.store.genesis, candidate.checkpoint, state)
			request.RestoreLock.Unlock()
		}
		if err != nil {
			s.Counters.FetchFailures.Add(1)
			logger.Warn("rejected a peer's snapshot", "error", err)
			continue
		}
		s.Counters.Fetched.Add(1)
		logger.Info("fetched a snapshot", "bytes", len(state), "download", downloadDuration, "duration", time.Since(start))
		s.enqueueSave(candidate.checkpoint, func(output io.Writer) error {
			_, err := output.Write(state)
			return err
		})
		return chain, nil
	}
	return nil, ErrUnavailable
}

// collectCandidates returns each endpoint's newest acceptable offer, newest first. Sizes are not
// attested, so the smallest comes first on a tie: a peer that inflates its size is tried last.
func (s *Service) collectCandidates(ctx context.Context, request *FetchRequest) []candidate {
	ctx, cancel := context.WithTimeout(ctx, offersTimeout)
	defer cancel()
	var candidates []candidate
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, endpoint := range request.Endpoints {
		queries.Go(func() {
			offer, err := queryOffer(ctx, request, endpoint)
			if err != nil {
				s.store.logger.Debug("peer offers no snapshot", "endpoint", endpoint, "error", err)
				return
			}
			time.AfterFunc(offersGracePeriod, cancel)
			mutex.Lock()
			defer mutex.Unlock()
			candidates = append(candidates, candidate{offer, endpoint})
		})
	}
	queries.Wait()
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.checkpoint.Height, a.checkpoint.Height), cmp.Compare(a.stateBytes, b.stateBytes))
	})
	return candidates
}

func queryOffer(ctx context.Context, request *FetchRequest, endpoint string) (offer, error) {
	stream, err := sendRequest(ctx, request, endpoint, listRequestHeight)
	if err != nil {
		return offer{}, err
	}
	encoded, err := peer.ReadFrame(stream, offersBytesMax)
	if err != nil {
		return offer{}, err
	}
	offers, err := decodeOffers(encoded)
	if err != nil {
		return offer{}, err
	}
	err = ErrUnavailable
	for _, offer := range offers {
		if offer.checkpoint.Height < request.GetHeightMin() {
			continue
		}
		if err = request.VerifyAttestations(offer.checkpoint, offer.attestations); err == nil {
			return offer, nil
		}
	}
	return offer{}, err
}

// downloadState allocates as the bytes arrive, not for the size that the peer claims.
func downloadState(ctx context.Context, request *FetchRequest, candidate candidate) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := sendRequest(ctx, request, candidate.endpoint, candidate.checkpoint.Height)
	if err != nil {
		return nil, err
	}
	var chunks [][]byte
	for offset := uint64(0); offset < candidate.stateBytes; offset += chunkBytes {
		if err := stream.SetDeadline(time.Now().Add(chunkTimeout)); err != nil {
			return nil, err
		}
		chunk := make([]byte, min(chunkBytes, candidate.stateBytes-offset))
		if _, err := io.ReadFull(stream, chunk); err != nil {
			return nil, err
		}
		chunks = append(chunks, chunk)
	}
	return slices.Concat(chunks...), nil
}

func sendRequest(ctx context.Context, request *FetchRequest, endpoint string, height uint64) (net.Conn, error) {
	stream, err := request.OpenStream(ctx, endpoint)
	if err != nil {
		return nil, err
	}
	_, err = stream.Write(peer.AppendFrame(nil, encodeRequest(height)))
	return stream, err
}
