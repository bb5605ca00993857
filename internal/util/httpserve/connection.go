package httpserve

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentBytesMax keeps a 1 Gbit/s link busy for half a millisecond, which is enough for the next write to arrive.
const unsentBytesMax = 64 << 10

type connectionKey struct{}

// attachConnection is the http.Server.ConnContext of a budgetedListener.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// AssignConnection counts request's connection for clientKey instead of its network address, so that other clients
// at that address cannot cause its eviction. It does nothing outside Serve.
func AssignConnection(request *http.Request, clientKey string) {
	if connection, found := request.Context().Value(connectionKey{}).(*budgetedConnection); found {
		connection.reservation.Reassign(clientKey)
	}
}

// LimitUnsentBytes makes a write to request's connection block until the kernel has sent nearly all of it. Otherwise
// megabytes wait in the socket, where no later response can overtake them. It does nothing outside Serve on TCP.
func LimitUnsentBytes(request *http.Request) {
	connection, found := request.Context().Value(connectionKey{}).(*budgetedConnection)
	if !found {
		return
	}
	if socket, isTCP := connection.Conn.(*net.TCPConn); isTCP {
		// These calls fail only on a closed connection.
		if raw, err := socket.SyscallConn(); err == nil {
			_ = LimitSocketUnsentBytes(raw)
		}
	}
}

// LimitSocketUnsentBytes is LimitUnsentBytes for any TCP socket.
func LimitSocketUnsentBytes(socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytesMax)
	})
	return errors.Join(err, optionErr)
}
