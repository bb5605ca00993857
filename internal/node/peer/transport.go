package peer

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const maintenanceInterval = 500 * time.Millisecond

// Config describes the local node and what it does with its peers' traffic. The handlers run on the
// goroutine of one connection, so a handler that blocks slows only that peer.
type Config struct {
	GenesisHash ledger.Hash
	// MessageBytesMax is the size above which a received message closes its connection.
	MessageBytesMax int
	Logger          *slog.Logger

	// HandleConnectionChange reports that a connection opened or closed, so that earlier messages to
	// that peer may have been lost. Calls can overlap: GetProtocolVersion has the current state.
	HandleConnectionChange func(peer ledger.PublicKey)
	// HandleMessage receives a message, which it may keep. An error closes the connection.
	HandleMessage func(peer ledger.PublicKey, message []byte) error
	// HandleStream serves a stream that a key of SetPeers opened. The stream closes when it returns, or when that key is removed.
	HandleStream func(peer ledger.PublicKey, stream net.Conn)
}

// Transport keeps one connection to each peer. Its methods are safe for concurrent use.
type Transport struct {
	config      Config
	credentials atomic.Pointer[credentials]
	// dialSignal asks Run to look for due dials before the next tick.
	dialSignal        wait.Signal
	goroutines        sync.WaitGroup
	congestionWarning sync.Once

	mutex sync.Mutex
	// peers holds the keys of endpoints and their successors.
	peers     map[ledger.PublicKey]*peerState
	endpoints map[ledger.PublicKey]string
}

// peerState is guarded by Transport.mutex.
type peerState struct {
	// lifetime ends when the key is no longer a peer's.
	lifetime    context.Context
	endLifetime context.CancelFunc
	endpoint    string
	// successorKey, unless zero, is the other key that the last dial to endpoint found.
	successorKey ledger.PublicKey
	connection   *connection
	isDialing    bool
	// handshakeStartTime is set for the part of a dial that follows the TCP connection.
	handshakeStartTime atomic.Pointer[time.Time]
	// nextDial and backoff space out consecutive dials.
	nextDial time.Time
	backoff  time.Duration
}

// NewTransport returns a Transport with no peers.
func NewTransport(key *ledger.PrivateKey, config Config) (*Transport, error) {
	t := &Transport{config: config, dialSignal: wait.NewSignal(), peers: map[ledger.PublicKey]*peerState{}}
	return t, t.SetKey(key)
}

// SetKey sets the key that the Transport authenticates with, and closes the connections of the previous one.
func (t *Transport) SetKey(key *ledger.PrivateKey) error {
	credentials, err := newCredentials(key, t.config.GenesisHash)
	if err != nil {
		return err
	}
	t.credentials.Store(credentials)
	t.visitConnections(func(c *connection) { c.close(errKeyChanged) })
	return nil
}

// Run accepts and dials connections until ctx ends. It then closes listener and all connections, and
// returns once no handler is running.
func (t *Transport) Run(ctx context.Context, listener net.Listener) {
	defer t.goroutines.Wait()
	closeOnDone(ctx, listener)
	t.goroutines.Go(func() { t.acceptConnections(ctx, listener) })
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.dialSignal:
		case <-ticker.C:
			t.visitConnections((*connection).checkIdle)
		}
		t.startDials(ctx)
	}
}

// SetPeers replaces the authorized keys and their endpoints, and disconnects every other key but their successors.
// A peer with an empty endpoint is accepted but not dialed. The caller must not modify endpoints afterwards.
func (t *Transport) SetPeers(endpoints map[ledger.PublicKey]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endpoints = endpoints
	t.updatePeers()
}

// updatePeers also accepts the key that answers at a peer's endpoint instead of the expected one. Its operator may
// have replaced a lost key in a block that this node can get only from that peer.
func (t *Transport) updatePeers() {
	endpoints := map[ledger.PublicKey]string{}
	for key := range t.endpoints {
		if peer := t.peers[key]; peer != nil && !peer.successorKey.IsZero() {
			endpoints[peer.successorKey] = ""
		}
	}
	maps.Copy(endpoints, t.endpoints)
	for key, peer := range t.peers {
		if _, found := endpoints[key]; found {
			continue
		}
		delete(t.peers, key)
		peer.endLifetime()
		if peer.connection != nil {
			peer.connection.close(errNotPeer)
		}
	}
	for key, endpoint := range endpoints {
		if t.peers[key] == nil {
			t.peers[key] = new(peerState)
			t.peers[key].lifetime, t.peers[key].endLifetime = context.WithCancel(context.Background())
		}
		if peer := t.peers[key]; peer.endpoint != endpoint {
			peer.endpoint = endpoint
			peer.nextDial = time.Time{}
			peer.backoff = 0
			t.dialSignal.Send()
		}
	}
}

// Send queues message for one peer without blocking, or drops it if the peer is not connected.
// The caller must not modify message afterwards.
func (t *Transport) Send(key ledger.PublicKey, message []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[key]; peer != nil && peer.connection != nil {
		peer.connection.enqueueMessage(message)
	}
}

// GetProtocolVersion returns the version that the open connection to key uses, or 0 if none is open.
func (t *Transport) GetProtocolVersion(key ledger.PublicKey) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[key]; peer != nil && peer.connection != nil {
		return peer.connection.protocolVersion
	}
	return 0
}

func (t *Transport) isPeer(key ledger.PublicKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[key] != nil
}

func (t *Transport) visitConnections(visit func(*connection)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, peer := range t.peers {
		if peer.connection != nil {
			visit(peer.connection)
		}
	}
}

// adoptConnection makes c the connection to its peer, or closes it if the existing one takes precedence.
func (t *Transport) adoptConnection(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[c.remote.key]
	if peer == nil {
		c.close(errNotPeer)
		return
	}
	if existing := peer.connection; existing != nil {
		if !t.shouldReplace(existing, c) {
			c.close(errReplaced)
			return
		}
		existing.close(errReplaced)
	}
	peer.connection = c
	t.setSuccessorKey(peer, ledger.PublicKey{}) // No further dial would clear it.
	t.goroutines.Go(func() { c.close(c.writeMessages()) })
	t.goroutines.Go(func() { t.serveConnection(peer, c) })
}

// shouldReplace chooses between two connections to one peer, such that both sides choose the same.
// A restarted peer, or a side that dials again, has abandoned the existing connection. Of two dials
// that crossed, the one by the lower key remains.
func (t *Transport) shouldReplace(existing, candidate *connection) bool {
	if existing.remote.instance != candidate.remote.instance || existing.isOutbound == candidate.isOutbound {
		return true
	}
	isLocalKeyLower := t.credentials.Load().key.Compare(candidate.remote.key) < 0
	return candidate.isOutbound == isLocalKeyLower || existing.ctx.Err() != nil
}

func (t *Transport) serveConnection(peer *peerState, c *connection) {
	key, start := c.remote.key, time.Now()
	t.config.Logger.Debug("peer connected", "peer", key, "outbound", c.isOutbound)
	t.config.HandleConnectionChange(key)
	c.close(c.readMessages(t.config.MessageBytesMax, t.config.HandleMessage))
	t.config.Logger.Debug("peer disconnected", "peer", key, "cause", context.Cause(c.ctx))

	t.mutex.Lock()
	isCurrent := peer.connection == c
	if isCurrent {
		peer.connection = nil
		if time.Since(start) > backoffMax {
			peer.backoff = 0
		}
	}
	t.mutex.Unlock()
	if isCurrent {
		t.dialSignal.Send()
		t.config.HandleConnectionChange(key)
	}
}

// closeOnDone closes closer when ctx ends, which unblocks every call on it, unless stop is called first.
func closeOnDone(ctx context.Context, closer io.Closer) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = closer.Close() })
}
