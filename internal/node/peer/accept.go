package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// pendingHandshakesMax bounds the unauthenticated sockets. A new one evicts the oldest, so sockets
	// that send nothing cannot keep a peer out.
	pendingHandshakesMax = 256
	// The rate of handshakes for each source address. The burst admits a whole network on one machine.
	handshakesPerSecondMax = 100
	handshakeBurstMax      = 400
	// handshakePrecedence is how long a local handshake excludes the peer's own dial. Its endpoint may never answer.
	handshakePrecedence = time.Second
)

func (t *Transport) acceptConnections(ctx context.Context, listener net.Listener) {
	limiter := httpserve.NewRateLimiter(handshakesPerSecondMax, handshakeBurstMax)
	// NewWithEvict fails only for a size below 1.
	pending, _ := lru.NewWithEvict(pendingHandshakesMax, func(_ net.Conn, cancel context.CancelFunc) { cancel() })
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.config.Logger.Warn("accepting a peer connection failed", "error", err)
			time.Sleep(maintenanceInterval)
			continue
		}
		if host, _, _ := net.SplitHostPort(socket.RemoteAddr().String()); !limiter.Allow(host, 1) {
			_ = socket.Close()
			continue
		}
		handshakeCtx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		keepOpen := closeOnDone(handshakeCtx, socket)
		pending.Add(socket, cancel)
		t.goroutines.Go(func() {
			secureSocket := tls.Server(socket, &tls.Config{GetConfigForClient: t.admitHandshake})
			remote, err := completeHandshake(secureSocket)
			isAuthenticated := err == nil && keepOpen()
			pending.Remove(socket)
			if isAuthenticated {
				t.serveInbound(ctx, secureSocket, remote)
			} else {
				t.config.Logger.Debug("handshake refused", "address", socket.RemoteAddr(), "error", err)
			}
		})
	}
}

// admitHandshake refuses a dial that crosses the local one and would lose to it in shouldReplace. When a
// whole network starts at once, nearly every pair dials in both directions.
func (t *Transport) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	local := t.credentials.Load()
	if claimed, err := parseHint(hello.ServerName); err == nil && local.key.Compare(claimed.key) < 0 && t.hasDialed(claimed) {
		return nil, errReplaced
	}
	return local.newTLSConfig(t.isPeer, slices.Concat(local.messageProtocols, []string{local.streamProtocol})...), nil
}

// hasDialed reports whether a local dial to remote has just begun its handshake or has succeeded.
func (t *Transport) hasDialed(remote identity) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[remote.key]
	if peer == nil {
		return false
	}
	if existing := peer.connection; existing != nil && existing.isOutbound && existing.remote == remote {
		existing.enqueueKeepAlive() // If the peer dials because it has closed its end, the answer is a reset.
		return true
	}
	startTime := peer.handshakeStartTime.Load()
	return startTime != nil && time.Since(*startTime) < handshakePrecedence
}

func (t *Transport) serveInbound(ctx context.Context, socket *tls.Conn, remote identity) {
	if socket.ConnectionState().NegotiatedProtocol == t.credentials.Load().streamProtocol {
		t.serveStream(ctx, socket, remote.key)
		return
	}
	inbound := t.newConnection(ctx, socket, remote, false)
	inbound.enqueueKeepAlive() // dialPeer waits for it.
	t.adoptConnection(inbound)
}

// serveStream serves neither a successor nor a removed key. HandleStream limits each key, and an operator can create any number of those.
func (t *Transport) serveStream(ctx context.Context, socket *tls.Conn, key ledger.PublicKey) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closeOnDone(ctx, socket.NetConn())
	t.mutex.Lock()
	_, isAuthorized := t.endpoints[key]
	peer := t.peers[key]
	t.mutex.Unlock()
	if isAuthorized {
		defer context.AfterFunc(peer.lifetime, cancel)()
		t.config.HandleStream(key, socket)
	}
}
