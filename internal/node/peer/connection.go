package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/util/tcpsocket"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	queuedMessagesMax = 256
	queuedBytesMax    = 4 << 20
	writeBytesTarget  = 16 << 10

	// A peer above these rates is read more slowly, which fills its own queue and nobody else's.
	messagesPerSecondMax = 500
	bytesPerSecondMax    = 4 << 20

	// Idle time is counted in maintenance ticks, not by the clock, so a process that was paused does
	// not conclude on resuming that all its peers are dead.
	keepAliveTicks   = 8
	idleTimeoutTicks = 20
)

var (
	errQueueFull   = fmt.Errorf("send queue exceeds %d messages or %d bytes", queuedMessagesMax, queuedBytesMax)
	errIdleTimeout = fmt.Errorf("nothing received for %s", idleTimeoutTicks*maintenanceInterval)
	errReplaced    = errors.New("replaced by another connection")
	errKeyChanged  = errors.New("local signing key changed")
	errNotPeer     = errors.New("key is not in the peer set")
)

// connection is an authenticated message connection. An empty frame is a keep-alive.
type connection struct {
	socket          *tls.Conn
	remote          identity
	isOutbound      bool
	protocolVersion int
	queue           chan []byte
	queuedBytes     atomic.Int64
	// ctx ends when the connection closes, with the reason as its cause.
	ctx   context.Context
	close context.CancelCauseFunc

	ticksSinceRead, ticksSinceWrite atomic.Int32
}

func (t *Transport) newConnection(ctx context.Context, socket *tls.Conn, remote identity, isOutbound bool) *connection {
	c := &connection{socket: socket, remote: remote, isOutbound: isOutbound, queue: make(chan []byte, queuedMessagesMax)}
	c.protocolVersion = messageProtocolVersionMax - slices.Index(t.credentials.Load().messageProtocols, socket.ConnectionState().NegotiatedProtocol)
	c.ctx, c.close = context.WithCancelCause(ctx)
	closeOnDone(c.ctx, socket.NetConn())
	if err := tcpsocket.SelectCongestionControl(socket.NetConn()); err != nil {
		t.congestionWarning.Do(func() {
			t.config.Logger.Warn("selecting BBR failed, so large blocks reach distant peers later; set net.ipv4.tcp_congestion_control=bbr", "error", err)
		})
	}
	return c
}

func (c *connection) enqueueMessage(message []byte) {
	queuedBytes := c.queuedBytes.Add(int64(len(message)))
	if queuedBytes > queuedBytesMax {
		c.close(errQueueFull)
		return
	}
	select {
	case c.queue <- message:
	default:
		c.close(errQueueFull)
	}
}

// enqueueKeepAlive makes sure that something is sent. It cannot fill the queue.
func (c *connection) enqueueKeepAlive() {
	if len(c.queue) == 0 {
		c.enqueueMessage(nil)
	}
}

func (c *connection) writeMessages() error {
	var buffer []byte
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case message := <-c.queue:
			buffer = c.appendDequeued(buffer[:0], message)
		}
		for len(c.queue) > 0 && len(buffer) < writeBytesTarget {
			buffer = c.appendDequeued(buffer, <-c.queue)
		}
		if _, err := c.socket.Write(buffer); err != nil {
			return err
		}
		c.ticksSinceWrite.Store(0)
	}
}

func (c *connection) appendDequeued(buffer, message []byte) []byte {
	c.queuedBytes.Add(-int64(len(message)))
	return AppendFrame(buffer, message)
}

func (c *connection) readMessages(messageBytesMax int, handle func(ledger.PublicKey, []byte) error) error {
	const costMin = bytesPerSecondMax / messagesPerSecondMax
	limiter := rate.NewLimiter(bytesPerSecondMax, bytesPerSecondMax+messageBytesMax)
	for {
		message, err := ReadFrame(c.socket, messageBytesMax)
		if err != nil {
			return err
		}
		c.ticksSinceRead.Store(0)
		if err := limiter.WaitN(c.ctx, max(len(message), costMin)); err != nil {
			return err
		}
		if len(message) == 0 {
			continue
		}
		if err := handle(c.remote.key, message); err != nil {
			return err
		}
	}
}

// checkIdle is called once for each maintenance tick.
func (c *connection) checkIdle() {
	if c.ticksSinceRead.Add(1) > idleTimeoutTicks {
		c.close(errIdleTimeout)
	} else if c.ticksSinceWrite.Add(1) == keepAliveTicks {
		c.enqueueKeepAlive()
	}
}
