package replication

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/tcpsocket"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// recipientHeader names the replica that the sender means to reach, which exposes differing Memberships.
	recipientHeader = "Kaldera-Replica"
	// senderHeader has the sender's own address, for a recipient that has lost the membership with its disk.
	senderHeader  = "Kaldera-Replica-Sender"
	changedSuffix = " of a changed membership"
	dialTimeout   = 2 * time.Second
	// responseIdleTimeout is the longest pause in a response of any length.
	responseIdleTimeout = 10 * time.Second
	errorBytesMax       = 1 << 10
)

const (
	// ForwardedRequestsMax is the number of clients' requests that a replica may have in progress at the leader.
	ForwardedRequestsMax = 640
	// connectionsPerPeerMax adds Raft's links, spare connections and queries.
	connectionsPerPeerMax = ForwardedRequestsMax + 64
	// replicaConnectionsMax is the number of connections that a replica accepts from four others. During a move, the further ones share them.
	replicaConnectionsMax = 4 * connectionsPerPeerMax
)

// Peers is the HTTP client with which one replica reaches the others. Both ends of each connection prove
// that they hold the producer key.
type Peers struct {
	Membership
	// Differences is set before Open, or stays nil.
	Differences DifferenceCodec
	identities  atomic.Pointer[[]*identity]
	transport   *http.Transport
	dialer      *tcpsocket.Dialer
	payloads    payloadCache
	adopted     consensus.Members
	// storage is set by Open.
	storage *consensus.Storage
	// isFast is Config.IsFast from Open on.
	isFast atomic.Bool
}

// NewPeers does not connect.
func NewPeers(membership Membership, producerKey *ledger.PrivateKey) (*Peers, error) {
	peers := &Peers{Membership: membership, transport: httpclient.NewTransport()}
	peers.transport.Proxy = nil
	peers.transport.MaxConnsPerHost = connectionsPerPeerMax // A dial continues after its request has taken another connection.
	peers.transport.MaxIdleConns, peers.transport.MaxIdleConnsPerHost = connectionsPerPeerMax, connectionsPerPeerMax
	// With a connection for each request, a payout never waits behind a large submission.
	peers.transport.ForceAttemptHTTP2 = false
	peers.dialer = tcpsocket.NewDialer(dialTimeout)
	peers.transport.DialTLSContext = peers.dialTLS
	if membership.CountReceivedBytes == nil {
		peers.CountReceivedBytes = new(inboundCounter).countReceivedBytes
	}
	peers.ElectionWaitTimeout = cmp.Or(membership.ElectionWaitTimeout, electionWaitTimeout)
	if membership.WithPingTimeout == nil {
		peers.WithPingTimeout = func(ctx context.Context, _ int, timeout time.Duration) (context.Context, context.CancelFunc) {
			return context.WithTimeout(ctx, timeout)
		}
	}
	return peers, peers.SetKeys(producerKey)
}

// bindSockets opens the default Listener and Datagrams. Raft works without the latter, as it does behind a firewall for UDP.
func (p *Peers) bindSockets(logger *slog.Logger) (err error) {
	if p.Listener == nil {
		p.Listener, err = net.Listen("tcp", p.GetAddress())
	}
	if err != nil || p.Datagrams != nil || p.DialContext != nil {
		return err
	}
	if p.Datagrams, err = net.ListenPacket("udp", p.Listener.Addr().String()); err != nil {
		logger.Warn("this replica sends its keepalives only by TCP; free its UDP port and restart it", "error", err)
	}
	return nil
}

// Close closes the idle connections.
func (p *Peers) Close() { p.transport.CloseIdleConnections() }

// GetURL returns the base URL of the replica at index, for use with RoundTrip.
func (p *Peers) GetURL(index int) *url.URL {
	return &url.URL{Scheme: "https", Host: p.findAddress(index)}
}

// describeRecipient names all replicas only while the flags do, because members apply a change at different times.
func (p *Peers) describeRecipient(address string) string {
	if len(p.Addresses) == 0 || p.GetMembers().IsChanged() {
		return address + changedSuffix
	}
	return address + " of " + strings.Join(p.Addresses, ",")
}

func (p *Peers) dialReplica(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := p.dialer.DialContext(ctx, network, address)
	if err == nil {
		_ = tcpsocket.LimitUnsentBytes(socket) // It affects only speed.
		p.selectCongestionControl(socket)
	}
	return socket, err
}

// selectCongestionControl ignores a refusal, about which the process warns at its start. In the fast profile, one of BBR's probes
// would last for longer than a block's commit.
func (p *Peers) selectCongestionControl(socket net.Conn) {
	if tcpsocket.SelectCongestionControl(socket) == nil && p.isFast.Load() {
		tcpsocket.SkipRoundTripProbes(socket)
	}
}

// RoundTrip implements http.RoundTripper.
func (p *Peers) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(recipientHeader, p.describeRecipient(request.URL.Host))
	request.Header.Set(senderHeader, p.GetAddress())
	return p.transport.RoundTrip(request)
}

// Fetch requests path from the replica at index and passes the body of a successful response to read.
func (p *Peers) Fetch(ctx context.Context, index int, path string, read func(io.Reader) error) error {
	return p.FetchAddress(ctx, p.findAddress(index), path, read)
}

// FetchAddress is Fetch for the replica at address.
func (p *Peers) FetchAddress(ctx context.Context, address, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(responseIdleTimeout, cancel)
	defer idleTimer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, nil)
	if err != nil {
		return err
	}
	response, err := p.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("reach replica %s: %w", address, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, errorBytesMax)) // A partial message is still useful.
		return fmt.Errorf("replica %s answered %s", address, bytes.TrimSpace(message))
	}
	body := httpclient.NewTimedReader(response.Body, idleTimer, responseIdleTimeout)
	if err := read(body); err != nil {
		return err
	}
	// A JSON decoder can stop before the final newline, and the transport reuses a connection only after the body's end.
	_, _ = io.CopyN(io.Discard, body, errorBytesMax)
	return nil
}

// serveReplicas serves handler to the other replicas until ctx ends.
func (p *Peers) serveReplicas(ctx context.Context, handler http.Handler) error {
	return p.serveListener(ctx, p.Listener, handler)
}

// serveListener closes socket when it returns.
func (p *Peers) serveListener(ctx context.Context, socket net.Listener, handler http.Handler) error {
	checkRecipient := func(writer http.ResponseWriter, request *http.Request) {
		expected, actual := request.Header.Get(recipientHeader), p.describeRecipient(p.GetAddress())
		isChanged := strings.HasSuffix(expected, changedSuffix) || strings.HasSuffix(actual, changedSuffix)
		if expected != actual && (!isChanged || !strings.HasPrefix(expected, p.GetAddress()+" of ")) {
			httpserve.WriteError(writer, http.StatusConflict, fmt.Sprintf("this replica is %s, not %s", actual, expected))
			return
		}
		if strings.HasPrefix(request.URL.Path, "/raft/") {
			httpserve.AssignConnection(request, "raft") // Forwarded requests from the same address must not evict a link.
		}
		handler.ServeHTTP(writer, request)
	}
	_, connectionsMax, err := DivideConnectionCapacity()
	if err != nil {
		return err
	}
	listener := tls.NewListener(watchingListener{socket, p}, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: p.selectServerConfig})
	return httpserve.ServeWithLimit(ctx, listener, http.HandlerFunc(checkRecipient), connectionsMax, httpserve.GetNoLimit)
}

// DivideConnectionCapacity returns how many connections a replica may accept from clients and from other replicas.
// Their sum leaves file descriptors for its store and its outgoing connections.
func DivideConnectionCapacity() (clientCount, replicaCount int, err error) {
	const totalMax = httpserve.DefaultConnectionsMax + replicaConnectionsMax
	capacity, err := httpserve.ComputeConnectionCapacity(totalMax)
	replicaCount = min(replicaConnectionsMax, capacity/2)
	return capacity - replicaCount, replicaCount, err
}
