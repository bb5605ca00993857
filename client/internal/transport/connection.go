package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// handshakeTimeout ends the wait for a greeting. A proxy may also ignore a WebSocket instead of refusing it.
	handshakeTimeout = 5 * time.Second
	// busyHandshakeTimeout replaces it while all nodes are busy, because a new attempt would start at the end of the same queue.
	busyHandshakeTimeout = 15 * time.Second
	// deadConnectionMargin is by how much an update may be late before its connection is closed. Senders leave it much sooner.
	deadConnectionMargin = 8 * time.Second
	// announcedTimeMax bounds the silence that a node can announce.
	announcedTimeMax = 20 * time.Second
	// roundTripTimeMax bounds what a slow handshake adds to the response time.
	roundTripTimeMax = 500 * time.Millisecond
	// Resubmissions and the transactions of Sender.Send ask for no credit. They wait in the queue beyond overdraftBytes of debt,
	// unless an urgent one follows, and beyond writtenCountMax. A node would decline them soon after either.
	overdraftBytes  = 1 << 20
	writtenCountMax = 60_000
	// requestBytesOverhead exceeds what a request adds to its transaction.
	requestBytesOverhead = 16
)

var errSilentConnection = errors.New("the node's stream is silent")

// follow is one transaction on a connection.
type follow struct {
	*Transaction
	link *streamLink
	tag  uint64
	// isWritten is set once it has left the queue, and isIncluded while the node says that a block holds it.
	isWritten, isIncluded bool
	// writeTime is zero once it has had a statement, and unless it has traderstream.FlagMempool.
	writeTime time.Time
	// addTime is zero after its first inclusion.
	addTime time.Time
}

// connection is one WebSocket of a stream, whose mutex guards it.
type connection struct {
	stream *stream
	cancel context.CancelCauseFunc
	// endHandshake closes handshakeEnded after the first update, or at the end of the connection.
	handshakeEnded <-chan struct{}
	endHandshake   context.CancelFunc
	// watchdog ends a connection that has become silent.
	watchdog *time.Timer
	// responseTime is the time within which an update follows a request. It is roundTripTime and heartbeat, or the status's heartbeat if that is longer.
	responseTime, roundTripTime, heartbeat time.Duration

	lastTag uint64
	follows map[uint64]*follow
	// activeLinks holds the links with follows, of which unincludedCount are in no block.
	activeLinks     map[*streamLink]bool
	unincludedCount int
	// queue and releasedTags wait for the writer, which hasRequests wakes.
	queue        []*follow
	releasedTags []uint64
	hasRequests  wait.Signal
	// lastWriteTime is when a follow last left queue.
	lastWriteTime time.Time
	// unanswered lists the follows that have had a writeTime, in that order.
	unanswered []*follow

	// usedCreditBytes counts what is written as the node does, and the rest by Transaction.SizeBytes.
	usedCreditBytes, creditLimitBytes uint64
	creditQueue                       []*streamLink
	// queuedBytes is the part of usedCreditBytes in queue, and lastUrgentTag that of the last urgent follow.
	queuedBytes, lastUrgentTag uint64
	writtenCount               int
	// status is nil before the first update.
	status  *traderstream.Status
	isStale bool

	detector slowNodeDetector
	// isRetired is set by Stream.Retire.
	isRetired bool
}

func startConnection(s *stream) *connection {
	ctx, cancel := context.WithCancelCause(context.Background())
	handshake, endHandshake := context.WithCancel(context.Background())
	timeout := handshakeTimeout
	if s.caller.WereAllSilent() {
		timeout = busyHandshakeTimeout
	}
	c := &connection{
		handshakeEnded: handshake.Done(), endHandshake: endHandshake,
		stream: s, cancel: cancel, responseTime: s.computeConnectTime(), follows: map[uint64]*follow{}, activeLinks: map[*streamLink]bool{},
		hasRequests: wait.NewSignal(), creditLimitBytes: traderstream.InitialCreditBytes,
		watchdog: time.AfterFunc(timeout, func() { cancel(errSilentConnection) }),
	}
	go c.run(ctx)
	return c
}

func (c *connection) isLive() bool {
	return c.status != nil && c.status.State == api.StateLive && !c.isStale
}

func (c *connection) hasCredit() bool { return c.usedCreditBytes < c.creditLimitBytes }

func (f *follow) getCreditBytes(sizeBytes int) uint64 {
	if f.IsUrgent {
		return 0
	}
	return uint64(sizeBytes)
}

func (c *connection) addFollow(link *streamLink, transaction *Transaction) {
	c.lastTag++
	added := &follow{Transaction: transaction, link: link, tag: c.lastTag, addTime: time.Now()}
	c.follows[added.tag], link.follows[added.ID], c.activeLinks[link] = added, added, true
	c.queue, c.usedCreditBytes = append(c.queue, added), c.usedCreditBytes+added.getCreditBytes(added.SizeBytes)
	if c.queuedBytes += added.getCreditBytes(added.SizeBytes); added.IsUrgent {
		c.lastUrgentTag = added.tag
	}
	if c.unincludedCount++; c.unincludedCount == 1 && c.status != nil {
		c.watchdog.Reset(c.responseTime + deadConnectionMargin)
	}
	c.hasRequests.Send()
}

func (c *connection) releaseFollow(released *follow) {
	if c.removeFollow(released); released.isWritten {
		c.releasedTags = append(c.releasedTags, released.tag)
		c.hasRequests.Send()
		return
	}
	creditBytes := released.getCreditBytes(released.SizeBytes)
	if c.usedCreditBytes, c.queuedBytes = c.usedCreditBytes-creditBytes, c.queuedBytes-creditBytes; len(c.queue) > 2*len(c.follows) {
		c.queue = slices.DeleteFunc(c.queue, func(queued *follow) bool { return c.follows[queued.tag] == nil })
	}
}

func (c *connection) removeFollow(removed *follow) {
	c.setIncluded(removed, true)
	if delete(c.follows, removed.tag); removed.isWritten {
		c.writtenCount--
	}
	if delete(removed.link.follows, removed.ID); len(removed.link.follows) == 0 {
		delete(c.activeLinks, removed.link)
	}
}

func (c *connection) setIncluded(f *follow, isIncluded bool) {
	if f.isIncluded && !isIncluded {
		c.unincludedCount++
	} else if !f.isIncluded && isIncluded {
		c.unincludedCount--
	}
	f.isIncluded = isIncluded
}

func (c *connection) run(ctx context.Context) {
	defer c.endHandshake()
	socket, err := c.open(ctx)
	isOpen := err == nil
	if isOpen {
		go func() { c.cancel(c.writeRequests(ctx, socket)) }()
		err = newUpdateReader(c).readUpdates(socket)
	}
	c.cancel(err)
	c.watchdog.Stop()
	// Whatever else fails the handshake, such as a proxy or an older node, may still pass HTTP requests. So does a node that
	// lacks the capacity for a stream, because only a request can show that it carries a cancel.
	answer, isAnswer := errors.AsType[*api.Error](err)
	isNodeFailure := Classify(err).Kind == submit.FailureDeclined || (isAnswer && answer.Status >= http.StatusInternalServerError) ||
		(isConnectionFailure(ctx, err) && c.stream.wasRecentlyLive()) || (!isOpen && c.isNodeSlow(ctx))
	lacksCapacity := isAnswer && (answer.Code == api.CodeOverloaded || answer.Code == api.CodeRateLimited)
	usesHTTP := !isOpen && (lacksCapacity || !isNodeFailure) && !errors.Is(err, ErrOtherGenesis)
	if err = context.Cause(ctx); usesHTTP && c.stream.hasSeenOtherGenesis.Load() {
		statusErr := c.stream.checkStatusGenesis(context.WithoutCancel(ctx))
		usesHTTP, err = statusErr == nil, cmp.Or(statusErr, err)
	}
	c.end(err, usesHTTP)
}

// isNodeSlow reports whether the handshake has timed out, and the node is as slow to answer a request. HTTP would cost it five times as much.
func (c *connection) isNodeSlow(ctx context.Context) bool {
	caller := c.stream.caller
	return errors.Is(context.Cause(ctx), errSilentConnection) &&
		(caller.WereAllSilent() || caller.IsUnresponsive(context.WithoutCancel(ctx), c.stream.node, handshakeTimeout/2))
}

// checkStatusGenesis stands in for a greeting, because a node of 699c950e ignores api.GenesisHeader.
func (s *stream) checkStatusGenesis(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	status, err := s.caller.FetchStatus(ctx, s.node)
	if err != nil {
		return err
	}
	return s.checkGenesis(status.GenesisHash)
}

// checkGenesis ends the use of HTTP unless the node's genesisHash is that of the network.
func (s *stream) checkGenesis(genesisHash ledger.Hash) error {
	if genesisHash == s.network.GenesisHash {
		return nil
	}
	s.hasSeenOtherGenesis.Store(true)
	s.liveTime.Store(nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.upgradeTime = time.Time{}
	return fmt.Errorf("%w: it has genesis %s, expected %s", ErrOtherGenesis, genesisHash, s.network.GenesisHash)
}

// isConnectionFailure reports whether the handshake that ended with err got no answer.
func isConnectionFailure(ctx context.Context, err error) bool {
	return errors.Is(context.Cause(ctx), errSilentConnection) || errors.Is(err, io.EOF) || errors.As(err, new(*net.OpError))
}

// open returns the socket after its greeting. The end of ctx closes it.
func (c *connection) open(ctx context.Context) (*websocket.Conn, error) {
	startTime := time.Now()
	socket, err := c.stream.caller.DialStream(ctx, c.stream.node, traderstream.Path)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.CloseNow() }) // It has no further use.
	_, message, err := socket.Read(ctx)
	if err != nil {
		return nil, err
	}
	greeting, err := traderstream.DecodeGreeting(message)
	if err != nil {
		return nil, err
	}
	if err := c.stream.checkGenesis(greeting.GenesisHash); err != nil {
		return nil, err
	}
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	// A handshake takes at least two round trips, unless it reuses an idle connection.
	c.roundTripTime, c.heartbeat = min(time.Since(startTime)/2, roundTripTimeMax), convertAnnouncedTime(greeting.HeartbeatMs)
	c.responseTime, c.stream.upgradeTime = c.roundTripTime+c.heartbeat, time.Time{}
	c.detector.blockInterval = convertAnnouncedTime(greeting.BlockIntervalMs)
	return socket, nil
}

func convertAnnouncedTime(durationMs uint64) time.Duration {
	return time.Duration(min(durationMs, uint64(announcedTimeMax.Milliseconds()))) * time.Millisecond
}

// end fails the transactions of c with err, or moves them to HTTP.
func (c *connection) end(err error, usesHTTP bool) {
	c.stream.mutex.Lock()
	if c.stream.connection = nil; usesHTTP || !c.stream.upgradeTime.IsZero() {
		c.stream.upgradeTime = time.Now().Add(upgradeRetryDelay)
	}
	failedIDs := map[*streamLink][]ledger.Hash{}
	for link := range c.activeLinks {
		var transactions []*Transaction
		for _, f := range slices.SortedFunc(maps.Values(link.follows), func(a, b *follow) int { return cmp.Compare(a.tag, b.tag) }) {
			if transactions = append(transactions, f.Transaction); !usesHTTP {
				failedIDs[link] = append(failedIDs[link], f.ID)
			}
		}
		if clear(link.follows); usesHTTP {
			link.sendOverHTTP(transactions)
		}
	}
	waitingLinks := c.creditQueue
	for _, link := range waitingLinks {
		link.awaitsCredit = false
	}
	clear(c.follows)
	c.stream.mutex.Unlock()
	for link, ids := range failedIDs {
		link.handler.HandleFailure(ids, err)
	}
	for _, link := range waitingLinks {
		link.handler.HandleCredit()
	}
}

// writeRequests puts into each message whatever has arrived during the last one, so a busy connection needs few writes.
func (c *connection) writeRequests(ctx context.Context, socket *websocket.Conn) error {
	var message []byte
	for {
		requests, follows := c.takeRequests()
		if len(requests)+len(follows) == 0 {
			select {
			case <-c.hasRequests:
				continue
			case <-ctx.Done():
				return nil
			}
		}
		signTransactions(follows, func(f *follow) { f.Sign() })
		var overestimateBytes uint64
		for _, f := range follows {
			encoded := f.Sign().Encode()
			requests = append(requests, traderstream.Request{Kind: traderstream.RequestSubmit, Tag: f.tag, Flags: f.Flags, Transaction: encoded})
			overestimateBytes += f.getCreditBytes(f.SizeBytes - len(encoded))
		}
		c.stream.mutex.Lock()
		c.usedCreditBytes -= overestimateBytes
		c.stream.mutex.Unlock()
		message = traderstream.AppendRequests(message[:0], requests)
		if err := socket.Write(context.WithoutCancel(ctx), websocket.MessageBinary, message); err != nil {
			return err
		}
	}
}

// takeRequests returns the releases and the submissions of one message.
func (c *connection) takeRequests() (releases []traderstream.Request, follows []*follow) {
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	for ; len(c.releasedTags) > 0 && len(releases) < traderstream.RequestsMax/2; c.releasedTags = c.releasedTags[1:] {
		releases = append(releases, traderstream.Request{Kind: traderstream.RequestRelease, Tag: c.releasedTags[0]})
	}
	// The first transactions of a long queue should not wait for the signatures of the last.
	const followCountMax = 256
	byteCount := (len(releases) + 1) * requestBytesOverhead
	for ; len(c.queue) > 0 && len(follows) < followCountMax; c.queue[0], c.queue = nil, c.queue[1:] {
		next := c.queue[0]
		if c.follows[next.tag] == nil {
			continue
		}
		isInDebt := c.usedCreditBytes-c.queuedBytes > min(c.creditLimitBytes, c.usedCreditBytes)+overdraftBytes && next.tag > c.lastUrgentTag
		byteCount += next.SizeBytes + requestBytesOverhead
		if isInDebt || c.writtenCount >= writtenCountMax || (byteCount > traderstream.RequestMessageBytesMax && len(follows) > 0) {
			break
		}
		next.isWritten, follows = true, append(follows, next)
		if next.Flags&traderstream.FlagMempool != 0 {
			next.writeTime, c.unanswered = time.Now(), append(c.unanswered, next)
		}
		c.writtenCount, c.queuedBytes = c.writtenCount+1, c.queuedBytes-next.getCreditBytes(next.SizeBytes)
	}
	if len(follows) > 0 {
		c.lastWriteTime = time.Now()
	}
	return releases, follows
}
