package replication

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/tcpsocket"
	"github.com/kaldera-market/kaldera/ledger"
)

const certificateName = "replica.kaldera.invalid"

// identity is what a replica derives from one producer key. Using that key for TLS is safe: a block's signature covers a
// 32-byte digest, and every message that TLS or X.509 signs is longer.
type identity struct {
	// serverConfig selects no protocol. clientConfig offers hint as one, so that a server with two keys knows which to use.
	serverConfig, clientConfig *tls.Config
	hint                       string
	datagramKey                datagramKey
	// lifetime ends when the key retires.
	lifetime context.Context
	retire   context.CancelFunc
}

func newIdentity(producerKey *ledger.PrivateKey) (*identity, error) {
	seed := producerKey.Seed()
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{certificateName},
		NotAfter: time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC),
	}
	// Ed25519 is deterministic, so every replica derives the same certificate, and trusts only that one.
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, err
	}
	created := &identity{hint: "kaldera-key-" + producerKey.PublicKey().String()}
	created.lifetime, created.retire = context.WithCancel(context.Background())
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(certificate)
	created.serverConfig = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}},
		ServerName:   certificateName,
		RootCAs:      trusted,
		ClientCAs:    trusted,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// A ticket would outlive the key.
		SessionTicketsDisabled: true,
	}
	created.clientConfig = created.serverConfig.Clone()
	created.clientConfig.NextProtos = []string{created.hint}
	created.datagramKey, err = hkdf.Key(sha256.New, seed[:], nil, "kaldera replica datagram", sha256.Size)
	return created, err
}

// SetKeys replaces the producer keys with which this replica proves and accepts a connection. The first is the present one.
// A second covers a handover, which the replicas apply at different times.
// It closes the accepted connections of every other key. The caller serializes the calls.
func (p *Peers) SetKeys(keys ...*ledger.PrivateKey) error {
	var identities []*identity
	retired := slices.Clone(*cmp.Or(p.identities.Load(), new([]*identity)))
	for _, key := range keys {
		held, err := newIdentity(key)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(retired, func(previous *identity) bool { return previous.hint == held.hint }); index >= 0 {
			held = retired[index]
			retired = slices.Delete(retired, index, index+1)
		}
		identities = append(identities, held)
	}
	p.identities.Store(&identities)
	p.transport.CloseIdleConnections()
	for _, dropped := range retired {
		dropped.retire()
	}
	return nil
}

func (p *Peers) getDatagramKey() datagramKey { return (*p.identities.Load())[0].datagramKey }

func (p *Peers) selectServerConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	identities := *p.identities.Load()
	index := slices.IndexFunc(identities, func(held *identity) bool { return slices.Contains(hello.SupportedProtos, held.hint) })
	selected, accepted := identities[max(0, index)], hello.Conn.(*acceptedConnection)
	accepted.stopWatching.Store(new(context.AfterFunc(selected.lifetime, func() { _ = accepted.Conn.Close() })))
	return selected.serverConfig, nil
}

// watchingListener accepts connections that selectServerConfig can bind to a key.
type watchingListener struct {
	net.Listener
	peers *Peers
}

func (l watchingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.peers.selectCongestionControl(socket)
	if l.peers.isFast.Load() {
		// With large packets, the kernel's tuning can leave the window at one packet for seconds, also during writePadding.
		_ = tcpsocket.GrowReceiveBuffer(socket, ledger.DefaultBlockBytesMax) // It affects only speed.
	}
	return &acceptedConnection{Conn: socket}, nil
}

type acceptedConnection struct {
	net.Conn
	stopWatching atomic.Pointer[func() bool]
}

func (c *acceptedConnection) Close() error {
	if stop := c.stopWatching.Load(); stop != nil {
		(*stop)()
	}
	return c.Conn.Close()
}

// dialTLS tries the newest key first, so that few connections end when the other retires.
func (p *Peers) dialTLS(ctx context.Context, network, address string) (_ net.Conn, handshakeErrs error) {
	dial := p.dialReplica
	if p.DialContext != nil {
		dial = p.DialContext
	}
	for _, held := range slices.Backward(*p.identities.Load()) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		connection := tls.Client(socket, held.clientConfig)
		handshakeContext, cancel := context.WithTimeout(ctx, p.transport.TLSHandshakeTimeout)
		err = connection.HandshakeContext(handshakeContext)
		if cancel(); err == nil {
			return connection, nil
		}
		handshakeErrs = errors.Join(handshakeErrs, err, socket.Close())
	}
	return nil, handshakeErrs
}
