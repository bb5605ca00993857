package httpserve

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/tcpsocket"
)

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

// ReplaceSocket makes the hijacked connection of request use the result of replace, unless that fails. No read or write may be in
// progress. It does nothing outside Serve.
func ReplaceSocket(request *http.Request, replace func(socket net.Conn) (net.Conn, error)) error {
	connection, found := request.Context().Value(connectionKey{}).(*budgetedConnection)
	if !found {
		return nil
	}
	connection.socketMutex.Lock()
	defer connection.socketMutex.Unlock()
	replacement, err := replace(connection.Conn)
	if err == nil {
		connection.Conn = replacement
	}
	return err
}

// GetRoundTripMin is tcpsocket.GetRoundTripMin on request's connection. It finds nothing outside Serve on TCP.
func GetRoundTripMin(request *http.Request) (roundTrip time.Duration, found bool) {
	if connection, found := request.Context().Value(connectionKey{}).(*budgetedConnection); found {
		return tcpsocket.GetRoundTripMin(connection.Conn)
	}
	return 0, false
}

// LimitUnsentBytes is tcpsocket.LimitUnsentBytes on request's connection. It does nothing outside Serve on TCP.
func LimitUnsentBytes(request *http.Request) {
	if connection, found := request.Context().Value(connectionKey{}).(*budgetedConnection); found {
		_ = tcpsocket.LimitUnsentBytes(connection.Conn) // On TCP it fails only if the connection is closed.
	}
}
