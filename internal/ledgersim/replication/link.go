package replication

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	messagesPath = "/raft/messages"
	// framedProtocol carries frames in place of Raft messages.
	framedProtocol = "kaldera-raft-frames"
	// messageBytesMax fits a command with the three blocks of the deepest fork.
	messageBytesMax     = 4 * ledger.BlockBytesMax
	queuedMessagesMax   = 256
	redialDelay         = 100 * time.Millisecond
	pingTimeout         = 3 * time.Second
	retransmissionDelay = time.Second
	// appendPingTimeout exceeds pingTimeout, because such a ping follows the chunks that are in flight.
	appendPingTimeout  = 4 * time.Second
	appendPingInterval = 500 * time.Millisecond
	writeTimeout       = time.Minute
)

// link sends Raft messages to one replica. It may lose any of them, which Raft tolerates. Entries have
// their own connection, because a block can occupy it for longer than the election timeout.
type link struct {
	peers       *Peers
	scheduler   *egress.Scheduler
	index       int
	appends     chan *raftpb.Message
	controls    chan *raftpb.Message
	isConnected atomic.Bool
	isLearner   atomic.Bool
	// isDiskLow is that of the replica's last timedStatus.
	isDiskLow atomic.Bool
	// allLinks is Group.links.
	allLinks []*link
	// roundTripMin is the time.Duration of a recentMinimum of the pings on the current connection.
	roundTripMin atomic.Int64
	// roundTripPeak is the longest time.Duration of a ping in the last peakPeriod or two.
	roundTripPeak atomic.Int64
	// timelyPongTime is when the last pong within pongDelayMax of that arrived.
	timelyPongTime atomic.Pointer[time.Time]
	// datagramAddress is resolved with each connection, because a congested replica could not reach a name server.
	datagramAddress atomic.Pointer[net.UDPAddr]
	// connectionTime is when isConnected was last set.
	connectionTime atomic.Pointer[time.Time]
	echoes         echoRecord
	// inboundControls is the connection on which the replica last sent a control message, such as an acknowledgement.
	inboundControls atomic.Pointer[websocket.Conn]
	// spareKeepalives is unbuffered, so only an idle spare connection takes one. spareLimiter spaces them.
	spareKeepalives chan *raftpb.Message
	spareLimiter    *rate.Limiter
	// transfers is unbuffered, so at most one waits behind currentTransfer.
	transfers       chan *transfer
	currentTransfer atomic.Pointer[transfer]
	forwardedChunks chan frame
}

func newLink(peers *Peers, scheduler *egress.Scheduler, allLinks []*link, index int) *link {
	created := &link{
		peers: peers, scheduler: scheduler, allLinks: allLinks, index: index,
		appends: make(chan *raftpb.Message, queuedMessagesMax), controls: make(chan *raftpb.Message, queuedMessagesMax),
		transfers: make(chan *transfer), forwardedChunks: make(chan frame, queuedMessagesMax),
		spareKeepalives: make(chan *raftpb.Message), spareLimiter: rate.NewLimiter(rate.Every(spareKeepaliveInterval), 1),
	}
	created.timelyPongTime.Store(new(time.Time))
	return created
}

// offerValue drops value if queue is full.
func offerValue[T any](queue chan<- T, value T) {
	select {
	case queue <- value:
	default:
	}
}

// sendMessage never blocks.
func (l *link) sendMessage(message *raftpb.Message) {
	switch {
	case !l.isConnected.Load():
	case message.GetType() == raftpb.MsgApp:
		offerValue(l.appends, message)
	default:
		offerValue(l.controls, message)
	}
}

func (l *link) maintainConnections(ctx context.Context, logger *slog.Logger) {
	logSampler := rate.Sometimes{Interval: logInterval}
	for {
		// An established connection is replaced at once, because the retirement of a key closes those of all replicas.
		redialTime := time.Now().Add(redialDelay)
		err := l.runConnections(ctx)
		if !wait.Sleep(ctx, time.Until(redialTime)) {
			return
		}
		if member, found := l.peers.GetMembers().FindIndex(l.index); found {
			logSampler.Do(func() { logger.Warn("cannot reach a replica", "address", member.Address, "error", err) })
		}
	}
}

// runConnections uses both connections until either fails.
func (l *link) runConnections(ctx context.Context) error {
	appends, err := l.dialConnection(ctx, differenceProtocol, framedProtocol)
	if err != nil {
		return err
	}
	defer appends.CloseNow()
	controls, err := l.dialConnection(ctx)
	if err != nil {
		return err
	}
	defer controls.CloseNow()
	if l.peers.Datagrams != nil {
		address, err := net.ResolveUDPAddr("udp", l.peers.dialer.GetConnectedAddress(l.peers.findAddress(l.index)))
		if err != nil {
			return err
		}
		l.datagramAddress.Store(address)
	}
	l.connectionTime.Store(new(time.Now()))
	l.isConnected.Store(true)
	defer l.isConnected.Store(false)
	tasks, ctx := errgroup.WithContext(controls.CloseRead(appends.CloseRead(ctx)))
	tasks.Go(func() error { return writeQueued(ctx, appends, l.transfers, l.writeTransfer) })
	tasks.Go(func() error { return writeQueued(ctx, appends, l.forwardedChunks, l.writeForwardedChunk) })
	tasks.Go(func() error { return l.probeConnection(ctx, appends) })
	tasks.Go(func() error { return l.writePadding(ctx, appends) })
	tasks.Go(func() error { return writeQueued(ctx, appends, l.appends, l.skipRepetitions(l.newAppendWriter())) })
	tasks.Go(func() error { return writeQueued(ctx, controls, l.controls, l.writeMessage) })
	l.sendPings(ctx, controls, tasks)
	return cmp.Or(tasks.Wait(), net.ErrClosed)
}

func (l *link) dialConnection(ctx context.Context, subprotocols ...string) (*websocket.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: l.peers}, Subprotocols: subprotocols}
	//nolint:bodyclose // The library closes the response.
	connection, _, err := websocket.Dial(ctx, l.peers.GetURL(l.index).String()+messagesPath, options)
	return connection, err
}

// sendPings does not wait for a pong before the next ping, because the pongs advance the egress.Scheduler.
// At most pingTimeout / egress.PingInterval pings are outstanding in tasks.
func (l *link) sendPings(ctx context.Context, connection *websocket.Conn, tasks *errgroup.Group) {
	var mutex sync.Mutex
	var peak recentPeak
	var minimum recentMinimum
	l.roundTripMin.Store(int64(pingTimeout))
	sendPing := func() error {
		recordPong, isIdle, startTime := l.scheduler.RecordPing(), l.scheduler.IsIdle(), time.Now()
		err := l.pingConnection(ctx, connection, pingTimeout)
		if err == nil {
			roundTrip := time.Since(startTime)
			mutex.Lock()
			defer mutex.Unlock()
			roundTripMin := minimum.addSample(roundTrip, isIdle, time.Now())
			l.roundTripMin.Store(int64(roundTripMin))
			l.roundTripPeak.Store(int64(peak.addSample(roundTrip, time.Now())))
			recordPong(roundTrip, roundTripMin)
			if roundTrip < roundTripMin+pongDelayMax {
				l.timelyPongTime.Store(new(time.Now()))
			}
		}
		return err
	}
	for wait.Sleep(ctx, egress.PingInterval) {
		tasks.Go(sendPing)
	}
}

// probeConnection fails once connection stops delivering. A firewall can lose the state of one connection, and Raft's
// heartbeats would continue on the other.
func (l *link) probeConnection(ctx context.Context, connection *websocket.Conn) (err error) {
	for err == nil && wait.Sleep(ctx, appendPingInterval) {
		err = l.pingConnection(ctx, connection, appendPingTimeout)
	}
	return err
}

func (l *link) pingConnection(ctx context.Context, connection *websocket.Conn, timeout time.Duration) error {
	ctx, cancel := l.peers.WithPingTimeout(ctx, l.index, timeout)
	defer cancel()
	return connection.Ping(ctx)
}

// writeQueued calls write with each value of queue, until that fails or ctx ends.
func writeQueued[T any](ctx context.Context, connection *websocket.Conn, queue <-chan T, write writeFunc[T]) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case value := <-queue:
			if err := write(ctx, connection, value); err != nil {
				return err
			}
		}
	}
}

type writeFunc[T any] func(context.Context, *websocket.Conn, T) error

// skipRepetitions limits retransmissions. While Raft probes a follower, it sends the same entries again
// after every heartbeat, and the copies of a large block would saturate the link. It repeats them at once
// if the follower has reconnected, because the acknowledgement may have been lost then.
func (l *link) skipRepetitions(write writeFunc[*raftpb.Message]) writeFunc[*raftpb.Message] {
	var term, previousIndex uint64
	var writeTime time.Time
	var inboundControls *websocket.Conn
	return func(ctx context.Context, connection *websocket.Conn, message *raftpb.Message) error {
		if len(message.Entries) > 0 {
			isRepetition := message.GetTerm() == term && message.GetIndex() == previousIndex
			if isRepetition && time.Since(writeTime) < retransmissionDelay && l.inboundControls.Load() == inboundControls {
				return nil
			}
			inboundControls = l.inboundControls.Load()
			defer func() { term, previousIndex, writeTime = message.GetTerm(), message.GetIndex(), time.Now() }()
		}
		return write(ctx, connection, message)
	}
}

// writeMessage writes to a connection without framedProtocol.
func (l *link) writeMessage(ctx context.Context, connection *websocket.Conn, message *raftpb.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	l.scheduler.RecordRaftBytes(len(encoded))
	return writeBinary(ctx, connection, encoded)
}

func writeBinary(ctx context.Context, connection *websocket.Conn, encoded []byte) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return connection.Write(ctx, websocket.MessageBinary, encoded)
}
