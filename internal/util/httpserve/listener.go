package httpserve

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// DefaultConnectionsMax is the number of connections that Serve holds.
	DefaultConnectionsMax  = 16_384
	reservedDescriptorsMax = 2048
	// closingCountMax bounds the reserved descriptors that evicted connections hold until they have closed.
	closingCountMax = 128
	// headerBytesPerConnection counts large headers as further connections: parsed, this many bytes of
	// short header lines take about as much memory as an idle connection.
	headerBytesPerConnection = 1 << 10
	// readBufferBytes is how much net/http reads at once, so up to that much may be the start of a body.
	readBufferBytes = 4 << 10
)

// ComputeConnectionCapacity leaves up to a quarter of the process's file descriptors to its databases and its
// other connections, so that clients cannot cut a node off from the ledger or from its peers.
func ComputeConnectionCapacity(connectionsMax int) (int, error) {
	var descriptors syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors)
	return int(min(uint64(connectionsMax), descriptors.Cur-min(descriptors.Cur/4, reservedDescriptorsMax))), err
}

// ConnectionLimit returns how many connections the client at address may have at once.
type ConnectionLimit func(address netip.Addr) int

// budgetedListener closes a client's connections beyond its limit, and those that its Budget evicts.
type budgetedListener struct {
	net.Listener
	connections *Budget
	getLimit    ConnectionLimit
	// ctx ends when the server shuts down.
	ctx          context.Context
	closingCount atomic.Int64
}

func (l *budgetedListener) Accept() (net.Conn, error) {
	for {
		for l.closingCount.Load() >= closingCountMax {
			time.Sleep(time.Millisecond)
		}
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		remote, _ := netip.ParseAddrPort(socket.RemoteAddr().String()) // Clients without an IP address count as one.
		address := remote.Addr().Unmap()
		connection := &budgetedConnection{Conn: socket}
		connection.reservation = l.connections.TryReserve(formatClientKey(address), l.getLimit(address), func() { l.evictConnection(connection) })
		if connection.reservation != nil {
			l.addShutdownHook(connection)
			return connection, nil
		}
		_ = socket.Close() // Nothing was written.
	}
}

// evictConnection does not wait for Close, which returns only once the connection's goroutine has run. On a busy server,
// new connections and every request would wait that long for the Budget.
func (l *budgetedListener) evictConnection(connection *budgetedConnection) {
	l.closingCount.Add(1)
	go func() {
		defer l.closingCount.Add(-1)
		_ = connection.closeSocket() // The client repeats what it lacks.
	}()
}

func (l *budgetedListener) addShutdownHook(connection *budgetedConnection) {
	// http.Server.Shutdown would wait for a connection that a client has dialed and never used.
	connection.cancelShutdownHook = context.AfterFunc(l.ctx, func() {
		if !connection.hasHeaders.Load() {
			_ = connection.closeSocket()
		}
	})
}

type budgetedConnection struct {
	net.Conn
	// socketMutex keeps closeSocket from missing the result of ReplaceSocket.
	socketMutex        sync.Mutex
	reservation        *Reservation
	cancelShutdownHook func() bool
	// hasHeaders is set from the end of a request's headers to the end of its response.
	hasHeaders  atomic.Bool
	headerBytes atomic.Int64
}

func (c *budgetedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.hasHeaders.Load() {
		c.setHeaderBytes(c.headerBytes.Load() + int64(count))
	}
	return count, err
}

func (c *budgetedConnection) setHeaderBytes(count int64) {
	if extra := count / headerBytesPerConnection; extra != c.headerBytes.Swap(count)/headerBytesPerConnection {
		if count > readBufferBytes {
			c.reservation.MarkOldest() // Large headers must not displace a node's block stream at the same address.
		}
		c.reservation.Resize(1 + int(extra))
	}
}

func (c *budgetedConnection) Close() error {
	c.cancelShutdownHook()
	c.reservation.Release()
	return c.closeSocket()
}

func (c *budgetedConnection) closeSocket() error {
	c.socketMutex.Lock()
	defer c.socketMutex.Unlock()
	return c.Conn.Close()
}

// observeConnectionState is the http.Server.ConnState of a budgetedListener.
func observeConnectionState(socket net.Conn, state http.ConnState) {
	switch connection := socket.(*budgetedConnection); state {
	case http.StateActive:
		connection.hasHeaders.Store(true)
		if connection.headerBytes.Load() <= readBufferBytes {
			connection.reservation.setIdle(false)
		}
	case http.StateIdle:
		connection.hasHeaders.Store(false)
		connection.setHeaderBytes(0)
		connection.reservation.setIdle(true) // A proxy's longest idle connection goes before its streams and waiting requests.
	}
}
