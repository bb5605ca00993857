package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	requestsPerSecondMax   = 4
	requestBurstMax        = 16
	concurrentDownloadsMax = 4

	// ChunkBytes is the unit of a transfer's timeouts.
	ChunkBytes   = 1 << 20
	chunkTimeout = 10 * time.Second
)

// ErrBusy means that every download slot is taken, or that the requester has one.
var ErrBusy = fmt.Errorf("this requester or %d others are already downloading a snapshot", concurrentDownloadsMax)

// SendFunc transmits sizeBytes of content.
type SendFunc = func(content io.Reader, sizeBytes uint64) error

// ListSnapshots returns the snapshots that the node serves.
func (s *Service) ListSnapshots() api.Snapshots { return api.Snapshots{Items: s.store.listCertified()} }

// ServePublic passes a certificate or a state to send. Its error is ErrBusy, fs.ErrNotExist or a failure of I/O.
func (s *Service) ServePublic(clientKey string, resource Resource, send SendFunc) error {
	return s.serveFile(&s.publicSlots, clientKey, resource, send)
}

// ServeStream answers one request of an authenticated peer.
func (s *Service) ServeStream(requester ledger.PublicKey, stream net.Conn) {
	if err := s.serveRequest(requester, stream); err != nil {
		s.store.logger.Debug("snapshot request failed", "peer", requester, "error", err)
	}
}

func (s *Service) serveRequest(key ledger.PublicKey, stream net.Conn) error {
	requester, slots := key.String(), &s.candidateSlots
	if s.isElected != nil && s.isElected(key) {
		slots = &s.peerSlots
	}
	if !s.requestLimiter.Allow(requester, 1) {
		return fmt.Errorf("more than %d requests a second", requestsPerSecondMax)
	}
	if err := stream.SetDeadline(time.Now().Add(chunkTimeout)); err != nil {
		return err
	}
	request, err := peer.ReadFrame(stream, requestBytesMax)
	if err != nil {
		return err
	}
	resource, err := decodeRequest(request)
	if err != nil {
		return err
	}
	if resource.Part == partList {
		return json.NewEncoder(stream).Encode(s.ListSnapshots())
	}
	return s.serveFile(slots, requester, resource, func(content io.Reader, _ uint64) error {
		_, err := io.CopyBuffer(deadlineWriter{stream}, content, make([]byte, ChunkBytes))
		return err
	})
}

func (s *Service) serveFile(slots *downloadSlots, requester string, resource Resource, send SendFunc) error {
	// A requester may ask for the state before the transfer of the certificate has ended here.
	slot := download{requester, resource.Part}
	if !slots.acquireSlot(slot) {
		return ErrBusy
	}
	defer slots.releaseSlot(slot)
	file, sizeBytes, err := s.store.openResource(resource)
	if err != nil {
		return err
	}
	defer file.Close()
	err = send(io.LimitReader(file, int64(sizeBytes)), sizeBytes)
	if err == nil && resource.Part == PartState {
		s.Counters.Served.Add(1)
	}
	return err
}

func (s *Store) openResource(resource Resource) (file *os.File, sizeBytes uint64, err error) {
	for _, stored := range s.listCertified() {
		switch {
		case stored.Height != resource.Height:
		case resource.Part == PartCertificate:
			file, err = os.Open(s.getCertificatePath(stored.Height))
			return file, stored.CertificateBytes, err
		default:
			file, _, err = openFile(s.getPath(stored.Height))
			return file, stored.StateBytes, err
		}
	}
	return nil, 0, fs.ErrNotExist
}

// deadlineWriter gives each write chunkTimeout.
type deadlineWriter struct{ stream net.Conn }

func (w deadlineWriter) Write(chunk []byte) (int, error) {
	err := w.stream.SetDeadline(time.Now().Add(chunkTimeout))
	writtenBytes, writeErr := w.stream.Write(chunk)
	return writtenBytes, errors.Join(err, writeErr)
}

type download struct {
	requester string
	part      Part
}

// downloadSlots admits each download once, so a slow requester cannot keep the others out.
type downloadSlots struct {
	mutex     sync.Mutex
	downloads []download
}

func (d *downloadSlots) acquireSlot(slot download) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.downloads) == concurrentDownloadsMax || slices.Contains(d.downloads, slot) {
		return false
	}
	d.downloads = append(d.downloads, slot)
	return true
}

func (d *downloadSlots) releaseSlot(slot download) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.downloads = slices.DeleteFunc(d.downloads, func(other download) bool { return other == slot })
}
