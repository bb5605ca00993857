package snapshot

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/kaldera-market/kaldera/internal/peer"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	requestsPerSecondMax   = 4
	requestBurstMax        = 16
	concurrentDownloadsMax = 4

	// Each side gives up on a transfer when one chunk takes longer than chunkTimeout.
	chunkBytes   = 1 << 20
	chunkTimeout = 5 * time.Second
)

// ServeStream answers one request of an authenticated peer.
func (s *Service) ServeStream(requester ledger.PublicKey, stream net.Conn) {
	if err := s.serveRequest(requester, stream); err != nil {
		s.store.logger.Debug("snapshot request failed", "peer", requester, "error", err)
	}
}

func (s *Service) serveRequest(requester ledger.PublicKey, stream net.Conn) error {
	if !s.requestLimiter.Allow(string(requester[:]), 1) {
		return fmt.Errorf("more than %d requests a second", requestsPerSecondMax)
	}
	if err := stream.SetDeadline(time.Now().Add(chunkTimeout)); err != nil {
		return err
	}
	request, err := peer.ReadFrame(stream, requestBytesMax)
	if err != nil {
		return err
	}
	height, err := decodeRequest(request)
	if err != nil {
		return err
	}
	if height != listRequestHeight {
		return s.serveState(stream, height)
	}
	var offers []offer
	for _, header := range s.store.listHeaders() {
		offers = append(offers, offer{header.Checkpoint, header.StateBytes, s.attestations.findAttestations(header.Checkpoint)})
	}
	_, err = stream.Write(peer.AppendFrame(nil, encodeOffers(offers[:min(len(offers), retainedCount)])))
	return err
}

func (s *Service) serveState(stream net.Conn, height uint64) error {
	if !s.downloadSlots.TryAcquire(1) {
		return fmt.Errorf("%d downloads are already running", concurrentDownloadsMax)
	}
	defer s.downloadSlots.Release(1)
	file, _, err := openFile(s.store.getPath(height))
	if err != nil {
		return err
	}
	defer file.Close()
	for chunk := make([]byte, chunkBytes); ; {
		size, err := file.Read(chunk)
		if errors.Is(err, io.EOF) {
			s.Counters.Served.Add(1)
			return nil
		}
		if err = errors.Join(err, stream.SetDeadline(time.Now().Add(chunkTimeout))); err != nil {
			return err
		}
		s.options.FilterChunk(chunk[:size])
		if _, err := stream.Write(chunk[:size]); err != nil {
			return err
		}
	}
}
