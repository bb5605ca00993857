package connect

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/internal/connect/account"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	apiSocketPath = "/ws-api/v3"
	// pingIntervalMax is Binance's interval. A socket ends if a pong or a write takes longer than socketTimeout.
	pingIntervalMax = 20 * time.Second
	socketTimeout   = time.Minute
	// userSubscriptionID names the only user data stream of a socket.
	userSubscriptionID = 0
	// queuedSubscriptionsMax bounds the requests that wait behind a subscription. Beyond it, the socket is not read.
	queuedSubscriptionsMax = 1024
)

// socket is one WebSocket, of the API or of the streams.
type socket struct {
	*Connector
	subscriber
	connection *websocket.Conn
	// isAPI is set at apiSocketPath, and isCombined where each event is wrapped with its stream's name.
	isAPI, isCombined bool
	// subscriptions has the function that ends each subscription. Only the functions of subscriptionQueue use it while the socket is read.
	subscriptions map[string]func()
	// subscriptionQueue keeps the changes of subscriptions in order, and their waits off the reading goroutine.
	subscriptionQueue chan func()
	calls             sync.WaitGroup
	callSlots         chan struct{}
	// lastAdmission is closed once the last call that was read is admitted or refused.
	lastAdmission chan struct{}
}

type socketRequest struct {
	ID     json.RawMessage `json:"id"`
	Method string          `json:"method"`
	Params json.RawMessage `json:"params"`
}

// parseSocketPath returns the streams that the URL of a socket names. CCXT appends a number to the path, which names none.
func parseSocketPath(request *http.Request) (names []string, err error) {
	text, isRaw := strings.CutPrefix(strings.TrimPrefix(request.URL.Path, "/stream")+"/", "/ws/")
	switch {
	case request.URL.Path == "/stream":
		text = request.URL.Query().Get("streams")
	case request.URL.Path == apiSocketPath:
		return nil, nil
	case !isRaw:
		return nil, errUnsupported
	}
	return slices.DeleteFunc(strings.Split(text, "/"), func(name string) bool { return strings.Trim(name, "0123456789") == "" }), nil
}

func (c *Connector) serveSocket(ctx context.Context, writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancel(ctx)
	s := &socket{
		Connector: c, subscriber: subscriber{disconnect: cancel, queued: wait.NewSignal()},
		isAPI: request.URL.Path == apiSocketPath, isCombined: request.URL.Path == "/stream",
		subscriptions: map[string]func(){}, callSlots: make(chan struct{}, account.PendingCountMax),
		subscriptionQueue: make(chan func(), queuedSubscriptionsMax), lastAdmission: make(chan struct{}),
	}
	close(s.lastAdmission)
	defer func() {
		cancel()
		s.calls.Wait()
		s.unsubscribe(slices.Collect(maps.Keys(s.subscriptions))...)
	}()
	names, err := parseSocketPath(request)
	if err == nil {
		err = s.subscribe(ctx, names)
	}
	if err != nil {
		writeResponse(writer, nil, err)
		return
	}
	if s.connection, err = websocket.Accept(writer, request, nil); err != nil {
		return // Accept has answered.
	}
	defer s.connection.CloseNow()
	s.connection.SetReadLimit(requestBytesMax)
	s.calls.Go(func() { s.writeMessages(ctx) })
	s.calls.Go(func() { s.sendPings(ctx) })
	s.calls.Go(func() {
		for changeSubscriptions := range s.subscriptionQueue {
			changeSubscriptions()
		}
	})
	defer close(s.subscriptionQueue)
	for {
		_, text, err := s.connection.Read(ctx)
		if err != nil {
			return
		}
		var decoded socketRequest
		switch {
		case json.Unmarshal(text, &decoded) != nil:
			s.respond(nil, nil, newError(codeIllegalCharacter, "The message is not a JSON object with an id, a method and params."))
		case s.isAPI:
			s.handleCall(ctx, decoded)
		default:
			s.subscriptionQueue <- func() { s.handleSubscription(ctx, decoded) }
		}
	}
}

func (s *socket) writeMessages(ctx context.Context) {
	defer s.disconnect()
	for s.queued.Receive(ctx) {
		for _, next := range s.takeMessages() {
			writeCtx, cancel := context.WithTimeout(ctx, socketTimeout)
			err := wsjson.Write(writeCtx, s.connection, s.wrapMessage(next))
			if cancel(); err != nil {
				return
			}
		}
	}
}

func (s *socket) wrapMessage(next message) any {
	if event, isDeferred := next.content.(accountEvent); isDeferred {
		next.content = formatExecutionReport(event.change, event.eventMs)
	}
	switch {
	case next.stream == userStream && s.isAPI:
		return object{"subscriptionId": userSubscriptionID, "event": next.content}
	case next.stream == userStream && s.isCombined:
		return object{"stream": s.options.getListenKey(), "data": next.content}
	case next.stream != "" && s.isCombined:
		return object{"stream": next.stream, "data": next.content}
	default:
		return next.content
	}
}

// sendPings ends a socket whose bot has stopped. A pong on the user data stream shows that the bot is active.
func (s *socket) sendPings(ctx context.Context) {
	defer s.disconnect()
	interval := pingIntervalMax
	if s.options.CancelAfter > 0 {
		interval = min(interval, s.options.CancelAfter/account.RenewalsPerPeriod)
	}
	for wait.Sleep(ctx, interval) {
		pingCtx, cancel := context.WithTimeout(ctx, socketTimeout)
		err := s.connection.Ping(pingCtx)
		if cancel(); err != nil {
			return
		}
		if s.streams.hasSubscriber(userStream, &s.subscriber) {
			s.account.RecordActivity()
		}
	}
}

func (s *socket) respond(id json.RawMessage, result any, err error) {
	response, status := object{"id": id, "result": result}, http.StatusOK
	if err != nil {
		converted := convertError(err)
		response, status = object{"id": id, "error": converted}, converted.status
	}
	if s.isAPI {
		response["status"] = status
	}
	s.queueMessages("", response)
}

func (s *socket) authenticateCall(required access, request socketRequest) (parameters, error) {
	values, err := decodeObject(request.Params)
	if err != nil {
		return nil, err
	}
	return values, s.authenticate(required, values["apiKey"], buildObjectPayload(values), values)
}

func (s *socket) handleCall(ctx context.Context, request socketRequest) {
	method := strings.TrimPrefix(request.Method, "v3/")
	switch selected, found := routesByMethod[method]; {
	case method == "userDataStream.subscribe.signature":
		_, err := s.authenticateCall(accessSigned, request)
		s.subscriptionQueue <- func() {
			if err == nil {
				// Hummingbot takes the next message for the response, so no event may precede it.
				err = s.subscribeToUser(ctx, func() { s.respond(request.ID, object{"subscriptionId": userSubscriptionID}, nil) })
			}
			if err != nil {
				s.respond(request.ID, nil, err)
			}
		}
	case method == "userDataStream.unsubscribe":
		s.subscriptionQueue <- func() {
			s.unsubscribe(userStream)
			s.respond(request.ID, object{}, nil)
		}
	case !found:
		s.respond(request.ID, nil, errUnsupported)
	case len(s.callSlots) == cap(s.callSlots):
		s.respond(request.ID, nil, account.ErrBusy)
	default:
		s.startCall(ctx, selected, request)
	}
}

// startCall authenticates and executes the calls of the socket concurrently, but admits them in the order in which they were read.
func (s *socket) startCall(ctx context.Context, selected route, request socketRequest) {
	previousAdmission, admission := s.lastAdmission, make(chan struct{})
	s.lastAdmission = admission
	s.callSlots <- struct{}{}
	s.calls.Go(func() {
		var call admittedCall
		var result any
		values, err := s.authenticateCall(selected.access, request)
		if <-previousAdmission; err == nil {
			call, err = s.admitCall(selected, values)
		}
		if close(admission); err == nil {
			result, err = s.executeCall(ctx, call)
		}
		s.respond(request.ID, result, err)
		<-s.callSlots
	})
}

func (s *socket) handleSubscription(ctx context.Context, request socketRequest) {
	var names []string
	switch {
	case request.Method == "LIST_SUBSCRIPTIONS":
		s.respond(request.ID, slices.AppendSeq([]string{}, maps.Keys(s.subscriptions)), nil)
	case request.Method != "SUBSCRIBE" && request.Method != "UNSUBSCRIBE":
		s.respond(request.ID, nil, errUnsupported)
	case json.Unmarshal(request.Params, &names) != nil:
		s.respond(request.ID, nil, newError(codeMissingParameter, "params is not a list of stream names."))
	case request.Method == "SUBSCRIBE":
		s.respond(request.ID, nil, s.subscribe(ctx, names))
	default:
		s.unsubscribe(mapList(names, func(name *string) string { return s.resolveStream(*name) })...)
		s.respond(request.ID, nil, nil)
	}
}

// resolveStream returns userStream only for the listen key.
func (s *socket) resolveStream(name string) string {
	switch name {
	case s.options.getListenKey():
		return userStream
	case userStream:
		return ""
	default:
		return name
	}
}

func (s *socket) subscribe(ctx context.Context, names []string) error {
	for _, name := range names {
		switch name = s.resolveStream(name); {
		case s.subscriptions[name] != nil:
		case name == userStream:
			if err := s.subscribeToUser(ctx, func() {}); err != nil {
				return err
			}
		default:
			release, err := s.subscribeToMarket(name, &s.subscriber)
			if err != nil {
				return err
			}
			s.subscriptions[name] = release
		}
	}
	return nil
}

// subscribeToUser waits until the start has loaded the account's earlier blocks, whose events an earlier process may have sent.
func (s *socket) subscribeToUser(ctx context.Context, sendFirst func()) error {
	ctx, cancel := context.WithTimeout(ctx, s.options.RequestTimeout)
	defer cancel()
	if err := s.account.WaitUntilSettled(ctx); err != nil {
		return err
	}
	s.streams.addSubscriberAfter(userStream, &s.subscriber, sendFirst)
	s.subscriptions[userStream] = func() {}
	return nil
}

func (s *socket) unsubscribe(names ...string) {
	for _, name := range names {
		if release := s.subscriptions[name]; release != nil {
			s.streams.removeSubscriber(name, &s.subscriber)
			delete(s.subscriptions, name)
			release()
		}
	}
}
