package snapshot

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	requestsPerSecondMax   = 4
	requestBurstMax        = 16
	concurrentDownloadsMax = 4

	// The serving side gives up on a transfer when one chunk takes longer than chunkTimeout.
	chunkBytes   = 1 << 20
	chunkTimeout = 10 * time.Second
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
		return s.serveState(requester, stream, height)
	}
	var offers []offer
	for _, header := range s.store.listHeaders() {
		offers = append(offers, offer{header.Checkpoint, header.StateBytes, s.attestations.findAttestations(header.Checkpoint)})
	}
	_, err = stream.Write(peer.AppendFrame(nil, encodeOffers(offers[:min(len(offers), retainedCount)])))
	return err
}

// downloadSlots admits one download for each requester, so a slow reader cannot keep the others out.
type downloadSlots struct {
	mutex      sync.Mutex
	requesters []ledger.PublicKey
}

func (d *downloadSlots) acquireSlot(requester ledger.PublicKey) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.requesters) == concurrentDownloadsMax || slices.Contains(d.requesters, requester) {
		return false
	}
	d.requesters = append(d.requesters, requester)
	return true
}

func (d *downloadSlots) releaseSlot(requester ledger.PublicKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.requesters = slices.DeleteFunc(d.requesters, func(key ledger.PublicKey) bool { return key == requester })
}

func (s *Service) serveState(requester ledger.PublicKey, stream net.Conn, height uint64) error {
	if !s.downloadSlots.acquireSlot(requester) {
		return fmt.Errorf("the peer or %d others are already downloading", concurrentDownloadsMax)
	}
	defer s.downloadSlots.releaseSlot(requester)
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
