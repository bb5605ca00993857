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
	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	messagesPath = "/raft/messages"
	// compressedProtocol compresses each message, and allows padding. A replica of an earlier release does not select it.
	compressedProtocol = "kaldera-raft-zstd"
	// messageBytesMax fits a command with the three blocks of the deepest fork.
	messageBytesMax     = 4 * ledger.BlockBytesMax
	queuedMessagesMax   = 256
	redialDelay         = 100 * time.Millisecond
	pingTimeout         = 3 * time.Second
	retransmissionDelay = time.Second
	writeTimeout        = time.Minute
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
	// allLinks is Group.links.
	allLinks []*link
	// roundTripMin is the shortest time.Duration of a ping on the current connection.
	roundTripMin     atomic.Int64
	isWritingEntries atomic.Bool
}

func newLink(peers *Peers, scheduler *egress.Scheduler, allLinks []*link, index int) *link {
	return &link{
		peers: peers, scheduler: scheduler, allLinks: allLinks, index: index,
		appends: make(chan *raftpb.Message, queuedMessagesMax), controls: make(chan *raftpb.Message, queuedMessagesMax),
	}
}

func offerMessage(queue chan<- *raftpb.Message, message *raftpb.Message) {
	select {
	case queue <- message:
	default:
	}
}

// sendMessage never blocks.
func (l *link) sendMessage(message *raftpb.Message) {
	switch {
	case !l.isConnected.Load():
	case message.GetType() == raftpb.MsgApp:
		offerMessage(l.appends, message)
	default:
		offerMessage(l.controls, message)
	}
}

func (l *link) maintainConnections(ctx context.Context, logger *slog.Logger) {
	logSampler := rate.Sometimes{Interval: logInterval}
	for {
		err := l.runConnections(ctx)
		if !wait.Sleep(ctx, redialDelay) {
			return
		}
		logSampler.Do(func() { logger.Warn("cannot reach a replica", "address", l.peers.Addresses[l.index], "error", err) })
	}
}

// runConnections uses both connections until either fails.
func (l *link) runConnections(ctx context.Context) error {
	appends, err := l.dialConnection(ctx, compressedProtocol)
	if err != nil {
		return err
	}
	defer appends.CloseNow()
	controls, err := l.dialConnection(ctx)
	if err != nil {
		return err
	}
	defer controls.CloseNow()
	l.isConnected.Store(true)
	defer l.isConnected.Store(false)
	tasks, ctx := errgroup.WithContext(controls.CloseRead(appends.CloseRead(ctx)))
	tasks.Go(func() error { return l.writeMessages(ctx, appends, l.appends) })
	tasks.Go(func() error { return l.writeMessages(ctx, controls, l.controls) })
	tasks.Go(func() error { return l.writePadding(ctx, appends) })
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
	l.roundTripMin.Store(int64(pingTimeout))
	sendPing := func() error {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout)
		defer cancel()
		recordPong, startTime := l.scheduler.RecordPing(), time.Now()
		err := connection.Ping(ctx)
		if err == nil {
			roundTrip := time.Since(startTime)
			mutex.Lock()
			defer mutex.Unlock()
			roundTripMin := min(time.Duration(l.roundTripMin.Load()), roundTrip)
			l.roundTripMin.Store(int64(roundTripMin))
			recordPong(roundTrip, roundTripMin)
		}
		return err
	}
	for wait.Sleep(ctx, egress.PingInterval) {
		tasks.Go(sendPing)
	}
}

// repetitionFilter limits retransmissions. While Raft probes a follower, it sends the same entries again
// after every heartbeat, and the copies of a large block would saturate the link.
type repetitionFilter struct {
	term          uint64
	previousIndex uint64
	writeTime     time.Time
}

func (f *repetitionFilter) isRepeated(message *raftpb.Message) bool {
	return len(message.Entries) > 0 && message.GetTerm() == f.term && message.GetIndex() == f.previousIndex &&
		time.Since(f.writeTime) < retransmissionDelay
}

func (f *repetitionFilter) recordWrite(message *raftpb.Message) {
	if len(message.Entries) > 0 {
		*f = repetitionFilter{term: message.GetTerm(), previousIndex: message.GetIndex(), writeTime: time.Now()}
	}
}

func (l *link) writeMessages(ctx context.Context, connection *websocket.Conn, queue <-chan *raftpb.Message) error {
	var filter repetitionFilter
	for {
		var message *raftpb.Message
		select {
		case <-ctx.Done():
			return nil
		case message = <-queue:
		}
		if filter.isRepeated(message) {
			continue
		}
		if err := l.writeMessage(ctx, connection, message); err != nil {
			return err
		}
		filter.recordWrite(message)
	}
}

func (l *link) writeMessage(ctx context.Context, connection *websocket.Conn, message *raftpb.Message) error {
	if len(message.Entries) > 0 {
		l.isWritingEntries.Store(true)
		defer l.isWritingEntries.Store(false)
	}
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	if connection.Subprotocol() == compressedProtocol {
		encoded = compression.Compress(encoded)
	}
	l.waitForNearerLinks(ctx, len(encoded))
	l.scheduler.RecordRaftBytes(len(encoded))
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return connection.Write(ctx, websocket.MessageBinary, encoded)
}

// receiveMessages is the other end of a link's connection.
func (g *Group) receiveMessages(writer http.ResponseWriter, request *http.Request) {
	connection, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{compressedProtocol}})
	if err != nil {
		return // Accept has answered.
	}
	defer connection.CloseNow()
	connection.SetReadLimit(messageBytesMax)
	for {
		messageType, encoded, err := connection.Read(g.lifetime)
		if err == nil && messageType == paddingMessageType {
			continue
		}
		if err == nil && connection.Subprotocol() == compressedProtocol {
			encoded, err = compression.Decompress(encoded, messageBytesMax)
		}
		message := new(raftpb.Message)
		if err != nil || proto.Unmarshal(encoded, message) != nil {
			return
		}
		offerMessage(g.inbox, message)
	}
}
