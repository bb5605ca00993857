package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

const testMessageBytesMax = 32 << 10

// firstEVMKeyIndex and the indexes above it select secp256k1 keys.
const firstEVMKeyIndex = 200

func deriveKey(index int) *ledger.PrivateKey {
	if index >= firstEVMKeyIndex {
		return ledger.NewEVMPrivateKey(ledger.Seed{byte(index)})
	}
	return ledger.NewPrivateKey(ledger.Seed{byte(index)})
}

// testNode is a running Transport that echoes streams and refuses the message "malformed".
type testNode struct {
	*Transport
	key         ledger.PublicKey
	endpoint    string
	messages    chan string
	changeCount atomic.Int32
}

func startNode(t testing.TB, keyIndex int) *testNode {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node := &testNode{key: deriveKey(keyIndex).PublicKey(), endpoint: listener.Addr().String(), messages: make(chan string)}
	node.Transport, err = NewTransport(deriveKey(keyIndex), Config{
		MessageBytesMax:        testMessageBytesMax,
		Logger:                 slog.New(slog.DiscardHandler),
		HandleConnectionChange: func(ledger.PublicKey) { node.changeCount.Add(1) },
		HandleStream:           func(_ ledger.PublicKey, stream net.Conn) { _, _ = io.Copy(stream, stream) },
		HandleMessage: func(_ ledger.PublicKey, message []byte) error {
			if string(message) == "malformed" {
				return errors.New("malformed")
			}
			select {
			case node.messages <- string(message):
			case <-t.Context().Done():
			}
			return nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { node.Run(t.Context(), listener) })
	t.Cleanup(running.Wait)
	return node
}

// connectNodes makes dialer dial each of acceptors, which do not dial back.
func connectNodes(t *testing.T, dialer *testNode, acceptors ...*testNode) {
	t.Helper()
	endpoints := map[ledger.PublicKey]string{}
	for _, acceptor := range acceptors {
		acceptor.SetPeers(map[ledger.PublicKey]string{dialer.key: ""})
		endpoints[acceptor.key] = acceptor.endpoint
	}
	dialer.SetPeers(endpoints)
	for _, acceptor := range acceptors {
		waittest.WaitUntil(t, "both sides are connected", func() bool { return shareConnection(dialer, acceptor) })
	}
}

func (n *testNode) getConnection(key ledger.PublicKey) *connection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if peer := n.peers[key]; peer != nil && !peer.isDialing {
		return peer.connection
	}
	return nil
}

// shareConnection reports whether both nodes have finished dialing and use the same socket.
func shareConnection(first, second *testNode) bool {
	forward, backward := first.getConnection(second.key), second.getConnection(first.key)
	return forward != nil && backward != nil && forward.socket.LocalAddr().String() == backward.socket.RemoteAddr().String()
}

// dialRaw performs the client's side of the handshake with acceptor, without a Transport.
func dialRaw(t *testing.T, acceptor *testNode, local *credentials, protocols ...string) (*tls.Conn, error) {
	t.Helper()
	config := local.newTLSConfig(func(ledger.PublicKey) bool { return true }, protocols...)
	socket, err := dialTLS(t.Context(), acceptor.endpoint, config)
	if err != nil {
		t.Fatal(err)
	}
	closeOnDone(t.Context(), socket.NetConn())
	_, err = ReadFrame(socket, 0)
	return socket, err
}

func createCredentials(t *testing.T, keyIndex int, genesisHash ledger.Hash) *credentials {
	t.Helper()
	created, err := newCredentials(deriveKey(keyIndex), genesisHash)
	if err != nil {
		t.Fatal(err)
	}
	return created
}

func TestCrossingDialsLeaveOneConnectionThatDeliversInOrder(t *testing.T) {
	t.Parallel()
	for index := range 10 {
		first, second := startNode(t, 2*index), startNode(t, 2*index+1)
		first.SetPeers(map[ledger.PublicKey]string{second.key: second.endpoint})
		second.SetPeers(map[ledger.PublicKey]string{first.key: first.endpoint})
		waittest.WaitUntil(t, "one connection remains", func() bool { return shareConnection(first, second) })
		for value := range 100 {
			first.Send(second.key, []byte{byte(value)})
		}
		for value := range 100 {
			if actual := <-second.messages; actual[0] != byte(value) {
				t.Fatalf("message %d has value %d", value, actual[0])
			}
		}
	}
}

func TestHandshakeRequiresAuthorizedKeyGenesisAndProtocol(t *testing.T) {
	t.Parallel()
	acceptor := startNode(t, 0)
	acceptor.SetPeers(map[ledger.PublicKey]string{deriveKey(1).PublicKey(): ""})
	authorized, unknown := createCredentials(t, 1, ledger.Hash{}), createCredentials(t, 2, ledger.Hash{})
	otherNetwork := createCredentials(t, 1, ledger.Hash{1})
	withoutPrivateKey := *authorized
	withoutPrivateKey.certificate.PrivateKey = unknown.certificate.PrivateKey
	for name, local := range map[string]*credentials{
		"unknown key": unknown, "other genesis": otherNetwork, "certificate without its private key": &withoutPrivateKey,
	} {
		if _, err := dialRaw(t, acceptor, local, local.messageProtocols[0]); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	if _, err := dialRaw(t, acceptor, authorized); err == nil {
		t.Error("a handshake without a protocol was accepted")
	}
	if _, err := dialRaw(t, acceptor, authorized, authorized.messageProtocols[0]); err != nil {
		t.Errorf("the authorized key was refused: %v", err)
	}
}

func TestDialRefusesAnotherKeyAtTheEndpoint(t *testing.T) {
	t.Parallel()
	dialer, acceptor := startNode(t, 0), startNode(t, 1)
	acceptor.SetPeers(map[ledger.PublicKey]string{dialer.key: ""})
	if err := dialer.dialPeer(t.Context(), new(peerState), deriveKey(2).PublicKey(), acceptor.endpoint); err == nil {
		t.Error("dialPeer accepted another key")
	}
}

func TestOnlyTheLatestKeyAtAPeersEndpointMayConnect(t *testing.T) {
	t.Parallel()
	local, remote := startNode(t, 0), startNode(t, 1)
	connectNodes(t, local, remote)
	remote.SetPeers(map[ledger.PublicKey]string{local.key: local.endpoint})
	for _, keyIndex := range []int{2, 3} {
		remote.key = deriveKey(keyIndex).PublicKey()
		require.NoError(t, remote.SetKey(deriveKey(keyIndex)))
		waittest.WaitUntil(t, "the new key is connected", func() bool { return shareConnection(local, remote) })
	}
	require.Equal(t, false, local.isPeer(deriveKey(2).PublicKey()))
	if _, err := echoFrame(require.Value(remote.OpenStream(t.Context(), local.endpoint))); err == nil {
		t.Error("a key that only answers at an endpoint was served a stream")
	}
	local.SetPeers(nil)
	require.Equal(t, false, local.isPeer(remote.key))
}

func TestRestartedPeerReplacesItsHalfOpenConnection(t *testing.T) {
	t.Parallel()
	for _, keyIndexes := range [][2]int{{0, 1}, {1, 0}} { // Either key order must work.
		survivor, original := startNode(t, keyIndexes[0]), startNode(t, keyIndexes[1])
		connectNodes(t, survivor, original)
		restarted := startNode(t, keyIndexes[1])
		connectNodes(t, restarted, survivor)
		survivor.Send(restarted.key, []byte("state"))
		if actual := <-restarted.messages; actual != "state" {
			t.Errorf("received %q", actual)
		}
	}
}

func TestPeerThatStopsReadingLosesOnlyItsOwnConnection(t *testing.T) {
	t.Parallel()
	sender, stuck, healthy := startNode(t, 0), startNode(t, 1), startNode(t, 2)
	connectNodes(t, sender, stuck, healthy)
	toStuck, toHealthy := sender.getConnection(stuck.key), sender.getConnection(healthy.key)
	for message := make([]byte, testMessageBytesMax); toStuck.ctx.Err() == nil; {
		sender.Send(stuck.key, message)
		sender.Send(healthy.key, []byte("signature"))
		<-healthy.messages
	}
	if cause := context.Cause(toStuck.ctx); !errors.Is(cause, errQueueFull) || toHealthy.ctx.Err() != nil {
		t.Errorf("stuck connection ended with %v, healthy connection with %v", cause, context.Cause(toHealthy.ctx))
	}
}

func TestInvalidMessageClosesTheConnectionAndTheDialerReconnects(t *testing.T) {
	t.Parallel()
	for _, message := range [][]byte{[]byte("malformed"), make([]byte, testMessageBytesMax+1)} {
		dialer, acceptor := startNode(t, 0), startNode(t, 1)
		connectNodes(t, dialer, acceptor)
		dialer.Send(acceptor.key, message)
		waittest.WaitUntil(t, "a connection, its loss and another connection are reported", func() bool {
			return dialer.changeCount.Load() == 3 && shareConnection(dialer, acceptor)
		})
	}
}

func TestRemovedPeerIsDisconnectedAndNewKeyConnects(t *testing.T) {
	t.Parallel()
	dialer, acceptor := startNode(t, 0), startNode(t, 1)
	connectNodes(t, dialer, acceptor)
	acceptor.SetPeers(map[ledger.PublicKey]string{deriveKey(2).PublicKey(): ""})
	waittest.WaitUntil(t, "the dialer is disconnected", func() bool { return dialer.GetProtocolVersion(acceptor.key) == 0 })
	if err := dialer.SetKey(deriveKey(2)); err != nil {
		t.Fatal(err)
	}
	waittest.WaitUntil(t, "the new key is connected", func() bool { return acceptor.GetProtocolVersion(deriveKey(2).PublicKey()) != 0 })
}

// SIGNER-5.
func TestKeyAtAnEndpointIsAPeerOnlyAsAnUnknownSuccessor(t *testing.T) {
	t.Parallel()
	local, remote := startNode(t, 0), startNode(t, 1)
	otherKey := deriveKey(2).PublicKey()
	findOtherKey := func() {
		local.mutex.Lock()
		peer := local.peers[remote.key]
		local.mutex.Unlock()
		local.recordEndpointKey(peer, remote.key, otherKey)
	}
	local.SetPeers(map[ledger.PublicKey]string{remote.key: "", otherKey: ""})
	findOtherKey()
	local.SetPeers(map[ledger.PublicKey]string{remote.key: ""})
	if local.isPeer(otherKey) {
		t.Fatal("the retired key is still a peer")
	}
	if findOtherKey(); !local.isPeer(otherKey) {
		t.Fatal("the successor is no peer")
	}
	remote.SetPeers(map[ledger.PublicKey]string{local.key: local.endpoint})
	waittest.WaitUntil(t, "the expected key's connection has ended the other key's access", func() bool { return !local.isPeer(otherKey) })
}

func TestSilentPeerGetsKeepAlivesAndThenTimesOut(t *testing.T) {
	t.Parallel()
	acceptor, local := startNode(t, 0), createCredentials(t, 1, ledger.Hash{})
	acceptor.SetPeers(map[ledger.PublicKey]string{local.key: ""})
	socket, err := dialRaw(t, acceptor, local, local.messageProtocols[0])
	if err != nil {
		t.Fatal(err)
	}
	accepted := acceptor.getConnection(local.key)
	for range idleTimeoutTicks / 2 {
		accepted.checkIdle()
	}
	if _, err := ReadFrame(socket, 0); err != nil {
		t.Fatalf("no keep-alive arrived: %v", err)
	}
	for range idleTimeoutTicks {
		accepted.checkIdle()
	}
	if cause := context.Cause(accepted.ctx); !errors.Is(cause, errIdleTimeout) {
		t.Errorf("connection ended with %v, expected %v", cause, errIdleTimeout)
	}
}

func TestIdleSocketsDoNotKeepAPeerOut(t *testing.T) {
	t.Parallel()
	dialer, acceptor := startNode(t, 0), startNode(t, 1)
	for range pendingHandshakesMax {
		socket, err := net.Dial("tcp", acceptor.endpoint)
		if err != nil {
			t.Fatal(err)
		}
		closeOnDone(t.Context(), socket)
	}
	acceptor.SetPeers(map[ledger.PublicKey]string{dialer.key: ""})
	if err := dialer.dialPeer(t.Context(), new(peerState), acceptor.key, acceptor.endpoint); err != nil {
		t.Errorf("the first dial failed: %v", err)
	}
}

func echoFrame(stream net.Conn) ([]byte, error) {
	if _, err := stream.Write(AppendFrame(nil, []byte("request"))); err != nil {
		return nil, err
	}
	return ReadFrame(stream, 16)
}

// Otherwise an operator that keeps replacing its key could hold any number of streams, each under another key.
func TestStreamIsServedOnlyWhileItsKeyIsAPeer(t *testing.T) {
	t.Parallel()
	client, server := startNode(t, 0), startNode(t, 1)
	if _, err := echoFrame(require.Value(client.OpenStream(t.Context(), server.endpoint))); err == nil {
		t.Error("an unknown key was served")
	}
	server.SetPeers(map[ledger.PublicKey]string{client.key: ""})
	stream := require.Value(client.OpenStream(t.Context(), server.endpoint))
	require.Equal(t, "request", string(require.Value(echoFrame(stream))))
	server.SetPeers(nil)
	waittest.WaitUntil(t, "the stream is closed", func() bool {
		_, err := echoFrame(stream)
		return err != nil
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(AppendFrame(nil, []byte("payload")))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		payload, err := ReadFrame(bytes.NewReader(input), 64)
		if err == nil && (len(payload) > 64 || !bytes.HasPrefix(input, AppendFrame(nil, payload))) {
			t.Fatalf("ReadFrame(%x) returned %x", input, payload)
		}
	})
}

func FuzzParseHint(f *testing.F) {
	f.Add(identity{key: deriveKey(1).PublicKey(), instance: 7}.formatHint())
	f.Fuzz(func(t *testing.T, hint string) {
		expected, _ := parseHint(hint)
		if actual, err := parseHint(expected.formatHint()); err != nil || actual != expected {
			t.Fatalf("round trip returned %v, %v, expected %v", actual, err, expected)
		}
	})
}

func TestPeerWhoseEndpointHangsIsAcceptedWhenItDials(t *testing.T) {
	t.Parallel()
	lower, higher := startNode(t, 0), startNode(t, 1)
	if lower.key.Compare(higher.key) > 0 {
		lower, higher = higher, lower
	}
	hanging := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer hanging.Close()
	lower.SetPeers(map[ledger.PublicKey]string{higher.key: hanging.Addr().String()})
	socket := require.Value(hanging.Accept())
	defer socket.Close()
	require.Value(socket.Read(make([]byte, 1))) // The handshake has begun.
	time.Sleep(handshakePrecedence)
	_, err := lower.admitHandshake(&tls.ClientHelloInfo{ServerName: higher.credentials.Load().formatHint()})
	require.NoError(t, err)
}
