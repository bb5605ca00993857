package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	requestBytesMax = 1024
	pingInterval    = 30 * time.Second
	skippedPingsMax = 4
	// pingResolution lets the timers of many connections share one wake-up of the process.
	pingResolution = 250 * time.Millisecond
	// rateLimitDelay is how long a connection is not read after a request above the rate limit.
	rateLimitDelay = time.Second
)

// subscriber is one connection.
type subscriber struct {
	// writeMessages may block. It is never called concurrently.
	writeMessages      func(messages []outgoingMessage) error
	disconnect         context.CancelCauseFunc
	watchTransaction   TransactionWatcher
	allowRead          func() bool
	account            WorkAccount
	chargeRecords      func(recordCount int) error
	chargeBytes        func(byteCount, firstCopyBytes int) error
	clientKey          string
	acceptsDifferences *atomic.Bool
	reservation        *httpserve.Reservation
	// hasWritten is set by each delivery, and cleared when a ping is due.
	hasWritten atomic.Bool
	// hasBacklog is set by each delivery that leaves messages in the queue, and cleared when a ping is due.
	hasBacklog atomic.Bool

	// Hub.mutex guards the other fields. channels holds the subscriptions by topic name.
	channels map[string]*channel
	// watches holds the function that ends each subscription to a transaction, by topic name.
	watches map[string]context.CancelFunc
	queue   []outgoingMessage
	// queuedBytes is the sum of getSize over queue.
	queuedBytes int
	// memoryBytes is the size of reservation.
	memoryBytes int
	// screenValueCount counts the channels that are isScreenValue.
	screenValueCount int
	// isScheduled is set while the subscriber is in Hub.scheduled or Hub.held, or its messages are being written.
	isScheduled bool
	// hasOverflowed stays set, so that no message follows a dropped one.
	hasOverflowed bool
}

func newSubscriber(disconnect context.CancelCauseFunc, writeMessages func([]outgoingMessage) error) *subscriber {
	return &subscriber{
		writeMessages: writeMessages, disconnect: disconnect, allowRead: func() bool { return true }, acceptsDifferences: new(atomic.Bool),
		chargeRecords: func(int) error { return nil }, chargeBytes: func(int, int) error { return nil }, account: freeAccount{},
		channels: make(map[string]*channel), watches: make(map[string]context.CancelFunc),
	}
}

// RequestLimiter is called for each message from the client, and returns an error to refuse it.
// isCostly is set for a request with a cursor, and for one that names candles or the value of an account.
type RequestLimiter func(isCostly bool) error

// ServeConnection serves and closes connection, until ctx ends at the latest, and returns why it ended.
func (h *Hub) ServeConnection(ctx context.Context, connection *Connection, watchTransaction TransactionWatcher) error {
	defer connection.library.CloseNow()
	connection.library.SetReadLimit(requestBytesMax)
	// Ending ctx ends Read, which closes the connection and so ends a blocked write.
	ctx, disconnect := context.WithCancelCause(ctx)
	s := newSubscriber(disconnect, connection.writeMessages)
	s.watchTransaction, s.allowRead, s.acceptsDifferences = watchTransaction, connection.allowRead, &connection.acceptsDifferences
	s.chargeRecords, s.account, s.clientKey = connection.ChargeRecords, connection.Account, connection.clientKey
	s.chargeBytes = func(byteCount, firstCopyBytes int) error {
		return connection.ChargeBytes(ctx, byteCount, firstCopyBytes)
	}
	h.reserveMemory(s, connection.clientKey)
	defer s.reservation.Release()
	defer h.removeSubscriber(s)
	s.schedulePing(ctx, connection.library.Ping, 0)
	for ctx.Err() == nil {
		if _, encoded, err := connection.library.Read(ctx); err != nil {
			disconnect(err)
		} else {
			h.handleRequest(ctx, s, encoded, connection.allowRequest)
		}
	}
	return context.Cause(ctx)
}

// schedulePing pings the client at intervals until it fails to answer, which ends the connection. While messages keep
// the connection open through proxies, it skips up to skippedPingsMax in a row, of which skippedCount are used.
func (s *subscriber) schedulePing(ctx context.Context, sendPing func(context.Context) error, skippedCount int) {
	// The jitter spreads the pings of clients that reconnected together.
	dueTime := time.Now().Add(pingInterval - rand.N(pingInterval/2)).Truncate(pingResolution)
	time.AfterFunc(time.Until(dueTime), func() {
		// A ping would wait behind the backlog, whose writes have a timeout of their own.
		if s.hasBacklog.Swap(false) {
			skippedCount = 0
		}
		if s.hasWritten.Swap(false) && skippedCount < skippedPingsMax {
			s.schedulePing(ctx, sendPing, skippedCount+1)
			return
		}
		pingCtx, cancel := context.WithTimeout(ctx, pingInterval)
		defer cancel()
		if err := sendPing(pingCtx); err != nil {
			s.disconnect(err)
		} else {
			s.schedulePing(ctx, sendPing, 0)
		}
	})
}

// handleRequest executes one message from the client, or answers it with an error message.
func (h *Hub) handleRequest(ctx context.Context, s *subscriber, encoded []byte, allowRequest RequestLimiter) {
	var request api.StreamRequest
	err := json.Unmarshal(encoded, &request, json.RejectUnknownMembers(true))
	t, topicErr := parseTopic(h.chainID, h.Catalog.Get(), request.Topic)
	if request == (api.StreamRequest{Type: api.RequestDifferences}) {
		topicErr = nil
	}
	readsHistory := request.Type == api.RequestSubscribe && (t.IsAccountValue() || t.Prefix == api.TopicCandlesPrefix)
	err = cmp.Or(allowRequest(request.Cursor != "" || readsHistory), err, topicErr)
	if err == nil {
		err = h.executeRequest(ctx, s, t, request)
	}
	if err == nil {
		return
	}
	refusal := convertError(err)
	message := encodeMessage(api.StreamMessage{
		Type: api.MessageError, Topic: fmt.Sprintf("%.80s", request.Topic), Error: refusal,
	})
	h.mutex.Lock()
	h.queueMessage(s, message)
	h.mutex.Unlock()
	if refusal.Code == api.CodeRateLimited {
		wait.Sleep(ctx, rateLimitDelay) // A refusal costs as much time and memory as a request.
	}
}

func (h *Hub) executeRequest(ctx context.Context, s *subscriber, t topic, request api.StreamRequest) error {
	switch request.Type {
	case api.RequestSubscribe:
		return h.subscribe(ctx, s, t, request.Cursor)
	case api.RequestUnsubscribe:
		h.unsubscribe(s, t)
		return nil
	case api.RequestDifferences:
		s.acceptsDifferences.Store(true)
		return nil
	default:
		return fmt.Errorf("request type %.40q is unknown, expected subscribe, unsubscribe or differences", request.Type)
	}
}

func convertError(err error) *api.Error {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	if !isRefusal {
		refusal = render.NewError(api.CodeInvalidRequest, "%v", err)
	}
	return refusal
}
