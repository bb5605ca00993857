package peer

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/tcpsocket"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// connectTimeout and backoffMax are short so that a healed partition is noticed within a block.
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	backoffInitial   = 100 * time.Millisecond
	backoffMax       = 2 * time.Second
)

// dialer keeps the lookup of an endpoint's name out of connectTimeout.
var dialer = tcpsocket.NewDialer(connectTimeout)

// startDials dials every disconnected peer whose backoff has elapsed.
func (t *Transport) startDials(ctx context.Context) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for key, peer := range t.peers {
		if peer.connection != nil || peer.isDialing || peer.endpoint == "" || now.Before(peer.nextDial) {
			continue
		}
		peer.backoff = backoff.ComputeNext(peer.backoff, backoffInitial, backoffMax)
		peer.isDialing, peer.nextDial = true, now.Add(peer.backoff)
		endpoint := peer.endpoint
		t.goroutines.Go(func() {
			if err := t.dialPeer(ctx, peer, key, endpoint); err != nil {
				t.config.Logger.Debug("dial failed", "peer", key, "endpoint", endpoint, "error", err)
			}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			peer.isDialing = false
		})
	}
}

func (t *Transport) dialPeer(ctx context.Context, peer *peerState, key ledger.PublicKey, endpoint string) error {
	handshakeCtx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	isExpected := func(actual ledger.PublicKey) bool {
		t.recordEndpointKey(peer, key, actual)
		return actual == key
	}
	local := t.credentials.Load()
	config := local.newTLSConfig(isExpected, local.messageProtocols...)
	config.ServerName = local.formatHint()
	socket, err := dialTLS(handshakeCtx, endpoint, config)
	if err != nil {
		return err
	}
	peer.handshakeStartTime.Store(new(time.Now()))
	defer peer.handshakeStartTime.Store(nil)
	keepOpen := closeOnDone(handshakeCtx, socket.NetConn())
	remote, err := completeHandshake(socket)
	if err != nil {
		return err
	}
	// A TLS 1.3 client finishes before the server has checked its key. The server's first keep-alive
	// says that it accepted the connection.
	if _, err := ReadFrame(socket, 0); err != nil {
		return err
	}
	keepOpen()
	t.adoptConnection(t.newConnection(ctx, socket, remote, true))
	return nil
}

// recordEndpointKey lets the node at peer's endpoint connect with actualKey, which it must then prove to own.
func (t *Transport) recordEndpointKey(peer *peerState, expectedKey, actualKey ledger.PublicKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A known key is no successor. It may be the predecessor, which must stop being a peer when it loses its seat.
	if _, isKnown := t.endpoints[actualKey]; isKnown || actualKey == expectedKey || peer.connection != nil {
		actualKey = ledger.PublicKey{}
	}
	t.setSuccessorKey(peer, actualKey)
}

func (t *Transport) setSuccessorKey(peer *peerState, key ledger.PublicKey) {
	if peer.successorKey != key {
		peer.successorKey = key
		t.updatePeers()
	}
}

type streamKeyKey struct{}

// WithStreamKey returns a context with which OpenStream authenticates with key instead of the Transport's own.
func WithStreamKey(ctx context.Context, key *ledger.PrivateKey) context.Context {
	return context.WithValue(ctx, streamKeyKey{}, key)
}

// OpenStream opens a stream to the node at endpoint. The stream closes when ctx ends. That node
// authenticates the caller but may itself have any key, because a node that is far behind does not
// know the current operators: the caller must verify what it reads.
func (t *Transport) OpenStream(ctx context.Context, endpoint string) (net.Conn, error) {
	local := t.credentials.Load()
	if key, found := ctx.Value(streamKeyKey{}).(*ledger.PrivateKey); found && key.PublicKey() != local.key {
		var err error
		if local, err = newCredentials(key, t.config.GenesisHash); err != nil {
			return nil, err
		}
	}
	socket, err := dialTLS(ctx, endpoint, local.newTLSConfig(func(ledger.PublicKey) bool { return true }, local.streamProtocol))
	if err != nil {
		return nil, err
	}
	closeOnDone(ctx, socket.NetConn())
	return socket, nil
}

// dialTLS returns a client socket whose first read or write performs the handshake.
func dialTLS(ctx context.Context, endpoint string, config *tls.Config) (*tls.Conn, error) {
	socket, err := dialer.DialContext(ctx, "tcp", endpoint)
	if err != nil {
		return nil, err
	}
	return tls.Client(socket, config), nil
}

func completeHandshake(socket *tls.Conn) (identity, error) {
	if err := socket.Handshake(); err != nil {
		return identity{}, err
	}
	return readIdentity(socket.ConnectionState())
}
