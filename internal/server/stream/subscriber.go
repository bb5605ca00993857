package stream

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/server/render"
)

const (
	requestBytesMax = 1024
	// queuedMessagesMax leaves room to resume every topic from the start of the window.
	queuedMessagesMax = topicsPerSubscriberMax * (windowBlocksMax + 32)
	writeTimeout      = 15 * time.Second
	pingInterval      = 30 * time.Second
)

// ErrSlowSubscriber is the result of ServeConnection for a client that did not read its messages in time.
var ErrSlowSubscriber = errors.New("subscriber does not read its messages")

// subscriber is one WebSocket connection.
type subscriber struct {
	disconnect context.CancelCauseFunc
	// channels holds the subscriptions by topic name. Hub.mutex guards it.
	channels map[string]*channel
	// ready holds a signal while queue is not empty.
	ready chan struct{}

	mutex sync.Mutex
	queue [][]byte
}

func newSubscriber(disconnect context.CancelCauseFunc) *subscriber {
	return &subscriber{disconnect: disconnect, channels: make(map[string]*channel), ready: make(chan struct{}, 1)}
}

// queueMessage never blocks. If the queue is full, it ends the connection.
func (s *subscriber) queueMessage(message []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == queuedMessagesMax {
		s.disconnect(ErrSlowSubscriber)
		return
	}
	if s.queue = append(s.queue, message); len(s.queue) == 1 {
		s.ready <- struct{}{}
	}
}

// takeMessages empties the queue. It must follow a receive from s.ready.
func (s *subscriber) takeMessages() (messages [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	messages, s.queue = s.queue, nil
	return messages
}

// RequestLimiter is called for each message from the client, and returns an error to refuse it.
type RequestLimiter func(hasCursor bool) error

// ServeConnection upgrades request to a WebSocket, serves it, and returns why it ended.
func (h *Hub) ServeConnection(writer http.ResponseWriter, request *http.Request, allowRequest RequestLimiter) error {
	// Any origin may connect: every topic is public, and no request carries ambient credentials.
	connection, err := websocket.Accept(writer, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return err
	}
	defer connection.CloseNow()
	connection.SetReadLimit(requestBytesMax)
	ctx, disconnect := context.WithCancelCause(request.Context())
	s := newSubscriber(disconnect)
	defer h.removeSubscriber(s)

	var group sync.WaitGroup
	group.Go(func() { disconnect(s.writeMessages(ctx, connection)) })
	for ctx.Err() == nil {
		_, encoded, err := connection.Read(ctx)
		if err != nil {
			disconnect(err)
			break
		}
		h.handleRequest(ctx, s, encoded, allowRequest)
	}
	group.Wait()
	return context.Cause(ctx)
}

func (s *subscriber) writeMessages(ctx context.Context, connection *websocket.Conn) error {
	pingTicks := time.Tick(pingInterval)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-pingTicks:
			go s.checkLiveness(ctx, connection)
		case <-s.ready:
			if err := writeBatch(ctx, connection, s.takeMessages()); err != nil {
				return err
			}
		}
	}
}

func writeBatch(ctx context.Context, connection *websocket.Conn, messages [][]byte) error {
	ctx, cancel := context.WithTimeoutCause(ctx, writeTimeout, ErrSlowSubscriber)
	defer cancel()
	for _, message := range messages {
		if ctx.Err() != nil {
			break // After an overflow the queue has a gap, which no client may see.
		}
		if err := connection.Write(ctx, websocket.MessageText, message); err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
	return context.Cause(ctx)
}

// checkLiveness ends the connection unless the client answers a ping.
func (s *subscriber) checkLiveness(ctx context.Context, connection *websocket.Conn) {
	ctx, cancel := context.WithTimeout(ctx, pingInterval)
	defer cancel()
	if err := connection.Ping(ctx); err != nil {
		s.disconnect(err)
	}
}

// handleRequest executes one message from the client, or answers it with an error message.
func (h *Hub) handleRequest(ctx context.Context, s *subscriber, encoded []byte, allowRequest RequestLimiter) {
	var request api.StreamRequest
	err := json.Unmarshal(encoded, &request)
	if err = cmp.Or(allowRequest(request.Cursor != ""), err); err == nil {
		err = h.executeRequest(ctx, s, request)
	}
	if err == nil {
		return
	}
	refusal, isRefusal := errors.AsType[*api.Error](err)
	if !isRefusal {
		refusal = render.NewError(api.CodeInvalidRequest, "%v", err)
	}
	s.queueMessage(encodeMessage(api.StreamMessage{Type: api.MessageError, Topic: fmt.Sprintf("%.80s", request.Topic), Error: refusal}))
}

func (h *Hub) executeRequest(ctx context.Context, s *subscriber, request api.StreamRequest) error {
	t, err := parseTopic(h.catalog, request.Topic)
	switch {
	case err != nil:
		return err
	case request.Type == api.RequestSubscribe:
		return h.subscribe(ctx, s, t, request.Cursor)
	case request.Type == api.RequestUnsubscribe:
		h.unsubscribe(s, t)
		return nil
	default:
		return fmt.Errorf("request type %.40q is unknown, expected subscribe or unsubscribe", request.Type)
	}
}
