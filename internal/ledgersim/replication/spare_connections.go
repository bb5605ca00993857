package replication

import (
	"context"
	"sync"
	"time"

	"github.com/coder/websocket"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// An idle TCP connection can send one message without an acknowledgement. So where UDP does not work, a link keeps
// spare connections, and sends each keepalive on the next.

const (
	// keepaliveProtocol carries only keepalives.
	keepaliveProtocol = "kaldera-raft-keepalives"
	// spareKeepaliveInterval lets an election timeout survive the loss of one keepalive.
	spareKeepaliveInterval = 400 * time.Millisecond
	// spareConnectionCount lasts for congestionDurationMax without any acknowledgement.
	spareConnectionCount = int64(congestionDurationMax / spareKeepaliveInterval)
	// echoTimeout is the time for which TCP must work without an echo before UDP counts as blocked.
	echoTimeout = 2 * time.Second
)

// maintainSpareConnections returns once ctx has ended and they are closed. They outlast the link's other connections,
// whose pings fail during a burst.
func (l *link) maintainSpareConnections(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	for slots := semaphore.NewWeighted(spareConnectionCount); slots.Acquire(ctx, 1) == nil; {
		if l.isUDPBlocked() {
			if connection, err := l.dialConnection(ctx, keepaliveProtocol); err == nil {
				connections.Go(func() {
					defer slots.Release(1)
					l.writeKeepalives(ctx, connection)
				})
				continue
			}
		}
		slots.Release(1)
		wait.Sleep(ctx, redialDelay)
	}
}

func (l *link) isUDPBlocked() bool {
	pongTime := *l.timelyPongTime.Load()
	return l.isConnected.Load() && pongTime.Sub(*l.connectionTime.Load()) > echoTimeout && pongTime.Sub(l.echoes.getArrivalTime()) > echoTimeout
}

// writeKeepalives runs until connection fails. It takes the next keepalive only after a pong has shown that it is idle again.
func (l *link) writeKeepalives(ctx context.Context, connection *websocket.Conn) {
	defer connection.CloseNow()
	_ = writeQueued(connection.CloseRead(ctx), connection, l.spareKeepalives, // The caller dials a replacement.
		func(ctx context.Context, connection *websocket.Conn, keepalive *raftpb.Message) error {
			ctx, cancel := context.WithTimeout(ctx, congestionDurationMax+congestionHoldTime)
			defer cancel()
			if err := l.writeMessage(ctx, connection, keepalive); err != nil {
				return err
			}
			return connection.Ping(ctx)
		})
}
