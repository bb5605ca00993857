package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"github.com/kaldera-market/kaldera/ledger"
)

// PushConfig lets a node send blocks to a peer that refuses its key, because that peer lacks the block that registers it.
// A push is a separate connection. It authorizes nothing, so Receive must verify everything that it reads.
type PushConfig struct {
	// ShouldSend reports whether to open a push to the peer that has just refused a dial.
	ShouldSend func(recipient ledger.PublicKey) bool
	// ShouldReceive reports whether to accept a push, from any key.
	ShouldReceive func() bool
	// The connection closes when Send or Receive returns, or when ctx ends.
	Send, Receive func(ctx context.Context, connection net.Conn) error
}

// isRefusal reports whether err is a TLS alert from the other side.
func isRefusal(err error) bool {
	failure, found := errors.AsType[*net.OpError](err)
	return found && failure.Op == "remote error"
}

func (t *Transport) sendPush(ctx context.Context, key ledger.PublicKey, endpoint string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	local := t.credentials.Load()
	socket, err := dialTLS(ctx, endpoint, local.newTLSConfig(func(actual ledger.PublicKey) bool { return actual == key }, local.pushProtocol))
	if err != nil {
		return err
	}
	closeOnDone(ctx, socket.NetConn())
	return t.config.Push.Send(ctx, socket)
}

func (t *Transport) receivePush(ctx context.Context, socket *tls.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closeOnDone(ctx, socket.NetConn())
	if err := t.config.Push.Receive(ctx, socket); err != nil {
		t.config.Logger.Debug("receiving pushed blocks failed", "address", socket.RemoteAddr(), "error", err)
	}
}
